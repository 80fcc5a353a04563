package pool

import (
	"maps"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// requeueReverted adapts the queues to a reorg. It hashes only the transfers that the reorg returned
// and puts the existing queues after them, except for senders whose held transfers are not one chain.
func (p *Pool) requeueReverted(head *state.State) error {
	// tails has the queues that start above their accounts' nonces.
	tails, queueCount := map[uint64]*queue{}, len(p.queues)
	for sender, held := range p.queues {
		if _, isDetached := p.detached[sender]; isDetached {
			p.removeQueue(sender)
		} else if getSequence(head.GetAccount(sender)).nonce < held.firstNonce {
			tails[sender] = held
			p.removeQueue(sender)
		}
	}
	if len(p.queues) < queueCount {
		p.generation++
	}
	p.dropIncluded(head)
	clear(p.detached)
	kept := maps.Clone(p.queues)
	maps.Copy(kept, tails)
	if err := p.enqueueFromLog(head, func(senderNonce types.SenderNonce) bool {
		held := kept[senderNonce.Sender]
		return held == nil || senderNonce.Nonce < held.firstNonce
	}); err != nil {
		return err
	}
	firstNonces := map[uint64]uint64{}
	for sender, tail := range tails {
		if !p.appendTail(sender, tail) {
			p.resetSender(sender, firstNonces)
		}
	}
	return p.enqueueSenders(head, firstNonces)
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
		loadedCount = min(len(tail.loaded), p.countReloadableTransfers())
	}
	held.hashes, held.loaded = append(held.hashes, tail.hashes...), append(held.loaded, tail.loaded[:loadedCount]...)
	p.addCounts(held, len(tail.hashes), loadedCount)
	return true
}
