package pool

import (
	"cmp"
	"iter"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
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

// listAvailableRuns yields, for each sender, up to senderLimit transfers that continue the selection's prefix.
func (p *Pool) listAvailableRuns(selection *Selection, senderLimit int) iter.Seq[senderRun] {
	return func(yield func(senderRun) bool) {
		yieldRun := func(sender uint64) (shouldContinue bool) {
			account := selection.Prefix.parent.GetAccount(sender)
			if account == nil || selection.IsExcluded != nil && selection.IsExcluded(account.Member) {
				return true
			}
			count := p.visitSuccessors(selection.Prefix, selection.Slot, sender, senderLimit, func(successor) {})
			return count == 0 || yield(senderRun{account.Member, sender, count})
		}
		if p.isHeadFrozen {
			return
		}
		for sender := range p.queues {
			if !yieldRun(sender) {
				return
			}
		}
		for sender := range p.candidates.lists {
			if p.queues[sender] == nil && !yieldRun(sender) {
				return
			}
		}
	}
}

// Selection describes the transfers that a block takes.
type Selection struct {
	// Prefix is what they continue.
	Prefix *Prefix
	Slot   uint64
	Limit  int
	// Unless UnreservedCount is 0, a sender's transfers past that many are excess (SEGMENT-SHARE-1). They leave ReservedCount
	// of Limit to the others, and number at most ExcessLimit or twice the others.
	UnreservedCount, ReservedCount, ExcessLimit int
	// IsExcluded, if set, names the members whose accounts are left out.
	IsExcluded func(member uint64) bool
}

// selectRuns returns the sorted runs within the selection's limits. It visits no more of a long queue than a block can take.
func (p *Pool) selectRuns(s *Selection) []senderRun {
	memberCount := len(s.Prefix.parent.Core.Members)
	runs := slices.Collect(p.listAvailableRuns(s, min(cmp.Or(s.UnreservedCount, s.Limit), s.Limit)))
	shareFairly(runs, s.Limit, s.Slot, memberCount)
	excessLimit := min(s.Limit-s.ReservedCount-sumCounts(runs), max(s.ExcessLimit, 2*sumCounts(runs)))
	if s.UnreservedCount == 0 || excessLimit <= 0 {
		return runs
	}
	excess := slices.Clone(runs)
	for index, r := range runs {
		excess[index].count = 0
		if r.count == s.UnreservedCount {
			excess[index].count = p.visitSuccessors(s.Prefix, s.Slot, r.sender, r.count+excessLimit, func(successor) {}) - r.count
		}
	}
	shareFairly(excess, excessLimit, s.Slot, memberCount)
	for index := range runs { // Both are now in the same order.
		runs[index].count += excess[index].count
	}
	return runs
}

// HasIncludable reports whether a block of slot on parent could take a transfer.
func (p *Pool) HasIncludable(parent *state.State, slot uint64, isExcluded func(member uint64) bool) (hasIncludable bool) {
	p.runLocked(func(*chain.View) {
		for range p.listAvailableRuns(&Selection{Prefix: NewPrefix(parent), Slot: slot, IsExcluded: isExcluded}, 1) {
			hasIncludable = true
			break
		}
	})
	return hasIncludable
}

// SelectTransfers returns the selected transfers, and their hashes (FORWARD-5).
func (p *Pool) SelectTransfers(selection Selection) (transfers []types.SignedTransfer, hashes []ssz.Hash) {
	if !p.isVerifyingMany.Load() { // A proposal does not queue behind other nodes' large batches.
		p.receiving.Lock()
		p.verifyReceived()
		p.receiving.Unlock()
	}
	p.runLocked(func(*chain.View) {
		runs := p.selectRuns(&selection)
		transfers = make([]types.SignedTransfer, 0, sumCounts(runs))
		hashes = make([]ssz.Hash, 0, cap(transfers))
		l := p.newLookup()
		defer l.close()
		for _, r := range runs {
			p.visitSuccessors(selection.Prefix, selection.Slot, r.sender, r.count, func(found successor) {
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
