package pool

import (
	"maps"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// requeueReverted adapts the queues to a reorg. It hashes only the transfers that the reorg returned
// and puts the existing queues after them, so its cost does not follow the backlog. It reports false,
// and Reload must follow, if held transfers compete or do not form one chain for each sender.
func (p *Pool) requeueReverted(head *state.State) (bool, error) {
	if p.hasOverflow || len(p.detached) >= maxDetachedSenders {
		return false, nil
	}
	// tails has the queues that start above their accounts' nonces.
	tails := map[uint64]*queue{}
	for sender, held := range p.queues {
		if _, isDetached := p.detached[sender]; isDetached {
			p.removeQueue(sender)
		} else if getSequence(head.GetAccount(sender)).nonce < held.firstNonce {
			tails[sender] = held
			p.removeQueue(sender)
		}
	}
	if !p.dropIncluded(head) {
		return false, nil
	}
	kept := maps.Clone(p.queues)
	maps.Copy(kept, tails)
	if err := p.enqueueFromLog(head, func(position types.Position) bool {
		held := kept[position.Sender]
		return held != nil && position.Nonce >= held.firstNonce
	}); err != nil {
		return false, err
	}
	for sender, tail := range tails {
		if !p.appendTail(sender, tail) {
			return false, nil
		}
	}
	return p.count <= p.limit, nil
}

func (p *Pool) removeQueue(sender uint64) {
	held := p.queues[sender]
	p.addCounts(held, -len(held.hashes), -len(held.loaded))
	delete(p.queues, sender)
}

// appendTail appends tail to a sender's queue and reports true, if it is the only continuation.
func (p *Pool) appendTail(sender uint64, tail *queue) bool {
	held := p.queues[sender]
	if _, isDetached := p.detached[sender]; isDetached || held == nil {
		return false
	}
	if nonce, previousHash := held.getEnd(); held.key != tail.key || nonce != tail.firstNonce || previousHash != tail.previousHash {
		return false
	}
	loadedCount := 0
	if len(held.loaded) == len(held.hashes) {
		loadedCount = min(len(tail.loaded), max(0, p.getWindow()-p.loadedCount))
	}
	held.hashes, held.loaded = append(held.hashes, tail.hashes...), append(held.loaded, tail.loaded[:loadedCount]...)
	p.addCounts(held, len(tail.hashes), loadedCount)
	return true
}
