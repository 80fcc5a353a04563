package pool

import (
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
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
func findSuccessor(q *queue, list *candidateList, key *types.EdKey, next position) (found successor, isFound bool) {
	if q != nil && q.key == *key {
		if index := q.findIndex(next.nonce); index >= 0 && q.getPosition(index) == next {
			return successor{hash: &q.hashes[index], queue: q, index: index}, true
		}
	}
	if list != nil && list.key == *key {
		competitors := list.listAt(next.nonce)
		for i := range competitors {
			if competitors[i].Transfer.PreviousHash == next.previousHash {
				return successor{hash: &competitors[i].hash, candidate: &competitors[i]}, true
			}
		}
	}
	return successor{}, false
}

// visitSuccessors visits up to limit consecutive transfers that continue account, and returns their number.
func (p *Pool) visitSuccessors(sender uint64, account *types.Account, limit int, visit func(successor)) (count int) {
	q, list := p.queues[sender], p.candidates.lists[sender]
	for next := getAccountPosition(account); count < limit; count++ {
		found, isFound := findSuccessor(q, list, &account.PublicKey, next)
		if !isFound {
			break
		}
		visit(found)
		next = next.getNext(found.hash)
	}
	return count
}

// listAvailableRuns counts, for each sender, the transfers that continue its account in parent.
func (p *Pool) listAvailableRuns(parent *state.State, limit int, isExcluded func(member uint64) bool) []run {
	runs := make([]run, 0, len(p.queues)+len(p.candidates.lists))
	addRun := func(sender uint64) {
		if account := parent.GetAccount(sender); account != nil && (isExcluded == nil || !isExcluded(account.Member)) {
			runs = append(runs, run{account.Member, sender, p.visitSuccessors(sender, account, limit, func(successor) {})})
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

// SelectTransfers implements FORWARD-5 and sets the proposal's transfers. It leaves out the
// accounts of the members for which isExcluded, if set, is true.
func (p *Pool) SelectTransfers(parent *state.State, slot uint64, isExcluded func(member uint64) bool, proposal *transition.Proposal) {
	limit := int(p.chain.Rules.Config.MaxTransfersPerBlock)
	if p.receiving.TryLock() { // A proposal does not queue behind other nodes' batches.
		p.verifyReceived()
		p.receiving.Unlock()
	}
	p.access(func(*chain.View) {
		p.candidates.dropExpired(p.chain.GetClockSlot())
		runs := p.listAvailableRuns(parent, limit, isExcluded)
		shareFairly(runs, limit, slot, len(parent.Core.Members))
		proposal.Transfers = make([]types.SignedTransfer, 0, sumCounts(runs))
		proposal.TransferHashes = make([]ssz.Hash, 0, cap(proposal.Transfers))
		l := p.newLookup()
		defer l.close()
		for _, r := range runs {
			p.visitSuccessors(r.sender, parent.GetAccount(r.sender), r.count, func(found successor) {
				proposal.TransferHashes = append(proposal.TransferHashes, *found.hash)
				if found.candidate != nil {
					proposal.Transfers = append(proposal.Transfers, found.candidate.SignedTransfer)
				} else {
					proposal.Transfers = append(proposal.Transfers, l.loadTransfers(found.queue, found.index+1)[found.index])
				}
			})
		}
	})
}
