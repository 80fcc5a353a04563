package pool

import (
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// successor is a transfer that continues an account: a candidate, or else the one at index in queue.
type successor struct {
	hash      *types.Root
	candidate *candidate
	queue     *queue
	index     int
}

// findSuccessor returns a transfer at next that is verified under key: this node's own if it has one.
// Without hasLedgers it skips a candidate with a writer, which would be invalid (FORWARD-5).
func findSuccessor(q *queue, list *candidateList, key *types.EdKey, next continuation, hasLedgers bool) (found successor, isFound bool) {
	if q != nil && q.key == *key {
		if index := q.findIndex(next.nonce); index >= 0 && q.getContinuation(index) == next {
			return successor{hash: &q.hashes[index], queue: q, index: index}, true
		}
	}
	if list != nil && list.key == *key {
		competitors := list.listAt(next.nonce)
		for i := range competitors {
			if transfer := &competitors[i].Transfer; transfer.PreviousHash == next.previousHash && (hasLedgers || transfer.GetWriter() == 0) {
				return successor{hash: &competitors[i].hash, candidate: &competitors[i]}, true
			}
		}
	}
	return successor{}, false
}

// visitSuccessors visits up to limit consecutive transfers of an existing sender after prefix, and returns their number.
func (p *Pool) visitSuccessors(prefix *Prefix, slot, sender uint64, limit int, visit func(successor)) (count int) {
	account := prefix.parent.GetAccount(sender)
	next, hasLedgers := prefix.getNext(sender, account), prefix.parent.GetParameters().GetVersion(slot).HasLedgers()
	q, list := p.queues[sender], p.candidates.lists[sender]
	for ; count < limit; count++ {
		found, isFound := findSuccessor(q, list, &account.PublicKey, next, hasLedgers)
		if !isFound {
			break
		}
		visit(found)
		next = next.getNext(found.hash)
	}
	return count
}

// listAvailableRuns counts, for each sender, the transfers that continue prefix.
func (p *Pool) listAvailableRuns(prefix *Prefix, slot uint64, limit int, isExcluded func(member uint64) bool) (runs []senderRun) {
	addRun := func(sender uint64) {
		account := prefix.parent.GetAccount(sender)
		if account == nil || isExcluded != nil && isExcluded(account.Member) {
			return
		}
		if count := p.visitSuccessors(prefix, slot, sender, limit, func(successor) {}); count > 0 {
			runs = append(runs, senderRun{account.Member, sender, count})
		}
	}
	for sender := range p.queues {
		addRun(sender)
	}
	for sender := range p.candidates.lists {
		if p.queues[sender] == nil {
			addRun(sender)
		}
	}
	return runs
}

// SelectTransfers returns up to limit transfers that continue prefix, and their hashes (FORWARD-5).
// It leaves out the accounts of the members for which isExcluded, if set, is true.
func (p *Pool) SelectTransfers(prefix *Prefix, slot uint64, limit int, isExcluded func(member uint64) bool) (transfers []types.SignedTransfer, hashes []ssz.Hash) {
	if p.receiving.TryLock() { // A proposal does not queue behind other nodes' batches.
		p.verifyReceived()
		p.receiving.Unlock()
	}
	p.runLocked(func(*chain.View) {
		if p.isHeadFrozen {
			return
		}
		runs := p.listAvailableRuns(prefix, slot, limit, isExcluded)
		shareFairly(runs, limit, slot, len(prefix.parent.Core.Members))
		transfers = make([]types.SignedTransfer, 0, sumCounts(runs))
		hashes = make([]ssz.Hash, 0, cap(transfers))
		l := p.newLookup()
		defer l.close()
		for _, r := range runs {
			p.visitSuccessors(prefix, slot, r.sender, r.count, func(found successor) {
				hashes = append(hashes, *found.hash)
				if found.candidate != nil {
					transfers = append(transfers, found.candidate.SignedTransfer)
				} else {
					transfers = append(transfers, l.readTransfer(found.queue, found.index))
				}
			})
		}
	})
	return transfers, hashes
}

// CountAvailable returns an upper bound on the transfers that a block on the head could take.
func (p *Pool) CountAvailable() (count int) {
	p.runLocked(func(*chain.View) { count = p.queuedCount + p.candidates.count })
	return count
}
