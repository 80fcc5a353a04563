package pool

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// queue is a sender's longest chain of held transfers that continues the head's account. A sender
// without a queue has no held transfer at or above the head's nonce.
type queue struct {
	sender, member uint64
	key            types.EdKey
	start          position
	entries        []entry
	// sentCount entries have been taken for Pool.forwardSlot.
	sentCount int
	// hasOthers is set if the disk has transfers at or above start that are not in entries.
	hasOthers bool
	// isTruncated is set if the chain continues on disk because the pool is full.
	isTruncated bool
}

func newQueue(sender uint64, account *types.Account) *queue {
	return &queue{sender: sender, member: account.Member, key: account.PublicKey, start: getAccountPosition(account)}
}

func (q *queue) getEnd() position {
	if len(q.entries) == 0 {
		return q.start
	}
	return q.entries[len(q.entries)-1].getNextPosition()
}

func (q *queue) find(nonce uint64) *entry {
	if nonce < q.start.nonce || nonce-q.start.nonce >= uint64(len(q.entries)) {
		return nil
	}
	return &q.entries[nonce-q.start.nonce]
}

func (p *Pool) addToCounts(q *queue, count int) {
	p.queuedCount += count
	p.memberCounts[q.member] += count
}

func (p *Pool) appendEntries(q *queue, entries ...entry) {
	q.entries = append(q.entries, entries...)
	p.addToCounts(q, len(entries))
	p.queues[q.sender], p.unsent[q.sender] = q, q
}

func (p *Pool) deleteQueue(q *queue) {
	p.addToCounts(q, -len(q.entries))
	delete(p.queues, q.sender)
	delete(p.unsent, q.sender)
}

// isStale implements HOLD-4.
func (p *Pool) isStale(held *store.Held, key *types.EdKey) bool {
	return (held.VerifiedKey != *key || *key == unknownKey) && !p.chain.Rules.VerifyTransfer(key, held.Hash, &held.Signature)
}

// extendQueue appends the longest chain on disk that continues the queue, as far as it fits.
func (p *Pool) extendQueue(q *queue, cursor *store.HeldCursor) {
	type link struct {
		entry
		parent int
	}
	end := q.getEnd()
	var links []link
	// linkIndices maps the position after each reachable transfer to its link.
	linkIndices := map[position]int{end: -1}
	lastNonce, room := end.nonce, uint64(max(0, p.capacity-p.queuedCount))
	q.isTruncated = false
	for held := cursor.Seek(types.TransferID{Sender: q.sender, Nonce: end.nonce}); held != nil && held.Transfer.Sender == q.sender; held = cursor.Next() {
		if held.Transfer.Nonce > lastNonce {
			q.hasOthers = true
			break
		}
		if held.IsSuperseded {
			continue
		}
		parent, isReachable := linkIndices[getTransferPosition(&held.Transfer)]
		if !isReachable || p.isStale(held, &q.key) {
			q.hasOthers = true
			continue
		}
		if held.Transfer.Nonce-end.nonce >= room {
			q.hasOthers, q.isTruncated = true, true
			break
		}
		links = append(links, link{entry{held.SignedTransfer, held.Hash}, parent})
		next := links[len(links)-1].getNextPosition()
		linkIndices[next], lastNonce = len(links)-1, next.nonce
	}
	var longest []entry
	for index := len(links) - 1; index >= 0; index = links[index].parent {
		longest = append(longest, links[index].entry)
	}
	slices.Reverse(longest)
	if q.hasOthers = q.hasOthers || len(longest) < len(links); q.hasOthers || len(longest) > 0 {
		p.appendEntries(q, longest...)
	}
}

func (p *Pool) loadQueue(sender uint64, cursor *store.HeldCursor) {
	account := p.view.HeadState.GetAccount(sender)
	if account == nil { // A reorg removed the account; a later block may open it again.
		p.queues[sender] = &queue{sender: sender, hasOthers: true}
		return
	}
	p.extendQueue(newQueue(sender, account), cursor)
}

// reloadQueues reads all queues from disk, at the start and after a reorg.
func (p *Pool) reloadQueues() {
	for _, q := range p.queues {
		p.deleteQueue(q)
	}
	cursor := p.chain.Store.NewHeldCursor()
	defer cursor.Close()
	for held := cursor.Seek(types.TransferID{}); held != nil; {
		sender := held.Transfer.Sender
		p.loadQueue(sender, cursor)
		held = cursor.Seek(types.TransferID{Sender: sender + 1})
	}
}

// advanceQueues follows a head that descends from the previous one.
func (p *Pool) advanceQueues() {
	var outdated, truncated []*queue
	for _, q := range p.queues {
		account := p.view.HeadState.GetAccount(q.sender)
		if account == nil {
			continue
		}
		start := getAccountPosition(account)
		isUnchanged := start == q.start && account.PublicKey == q.key && account.Member == q.member
		first := q.find(start.nonce)
		switch {
		case isUnchanged:
		case first != nil && account.PublicKey == q.key && first.Transfer.PreviousHash == start.previousHash:
			includedCount := int(start.nonce - q.start.nonce)
			q.entries, q.start, q.sentCount = slices.Clone(q.entries[includedCount:]), start, max(0, q.sentCount-includedCount)
			p.addToCounts(q, -includedCount)
		default:
			if p.deleteQueue(q); q.hasOthers || first != nil {
				outdated = append(outdated, q)
			}
			continue
		}
		if q.isTruncated {
			truncated = append(truncated, q)
		}
	}
	if len(outdated)+len(truncated) == 0 {
		return
	}
	cursor := p.chain.Store.NewHeldCursor()
	defer cursor.Close()
	for _, q := range outdated {
		p.loadQueue(q.sender, cursor)
	}
	for _, q := range truncated {
		p.extendQueue(q, cursor)
	}
}
