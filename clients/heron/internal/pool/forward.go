package pool

import (
	"maps"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// AppendUnsent appends to sent the queued transfers that it has not yet taken for slot, up to
// max_transfers_per_block in all (FORWARD-3). A diverged node continues where it stopped in the
// previous slot.
func (p *Pool) AppendUnsent(sent []types.SignedTransfer, slot uint64) []types.SignedTransfer {
	isDiverged := p.chain.IsDiverged()
	p.access(func(view *chain.View) {
		if slot != p.forwardSlot && (!isDiverged || len(p.unsent) == 0) {
			p.unsent = maps.Clone(p.queues)
			for _, q := range p.queues {
				q.sentCount = 0
			}
		}
		p.forwardSlot = slot
		room := int(p.chain.Rules.Config.MaxTransfersPerBlock) - len(sent)
		if room == 0 || len(p.unsent) == 0 {
			return
		}
		var runs []run
		for sender, q := range p.unsent {
			runs = append(runs, run{q.member, sender, len(q.entries) - q.sentCount})
		}
		shareFairly(runs, room, slot, len(view.HeadState.Core.Members))
		for _, r := range runs {
			q := p.unsent[r.sender]
			for _, queued := range q.entries[q.sentCount:][:r.count] {
				sent = append(sent, queued.SignedTransfer)
			}
			if q.sentCount += r.count; q.sentCount == len(q.entries) {
				delete(p.unsent, r.sender)
			}
		}
	})
	return sent
}

// minVerifiedBatch forwarded transfers are verified together. Nodes forward a few at a time, and
// one signature alone costs five times as much. A proposal verifies the rest, in about 3 ms.
const minVerifiedBatch = 256

// forwardedBatch is a batch that waits for verification.
type forwardedBatch struct {
	quotaKey
	transfers []types.SignedTransfer
}

// ReceiveBatch implements FORWARD-4 for a batch from the node with nodeKey. It keeps batch.Transfers.
func (p *Pool) ReceiveBatch(nodeKey types.EdKey, batch *wire.TransferBatch) {
	if firstSlot := uint64(max(p.chain.GetClockSlot(), 0)); batch.Slot < firstSlot || batch.Slot > firstSlot+2 || len(batch.Transfers) == 0 {
		return
	}
	p.receiving.Lock()
	defer p.receiving.Unlock()
	p.received = append(p.received, forwardedBatch{quotaKey{nodeKey, batch.Slot}, batch.Transfers})
	if p.receivedCount += len(batch.Transfers); p.receivedCount >= minVerifiedBatch {
		// A sender that was behind has sent what the running import is verifying and will include.
		p.chain.WaitForImport()
		p.verifyReceived()
	}
}

// verifyReceived turns the waiting batches into candidates. The caller holds p.receiving.
func (p *Pool) verifyReceived() {
	var verifiedState *state.State
	var unverified []int
	fresh, slots := make([]types.SignedTransfer, 0, p.receivedCount), make([]uint64, 0, p.receivedCount)
	p.access(func(view *chain.View) {
		verifiedState = view.HeadState
		for _, batch := range p.received {
			for index := range batch.transfers {
				transfer := &batch.transfers[index]
				account := verifiedState.GetAccount(transfer.Transfer.Sender)
				if account == nil || !p.candidates.admit(&transfer.Transfer, account, batch.quotaKey) {
					continue
				}
				if !p.isVerified(transfer, &account.PublicKey) {
					unverified = append(unverified, len(fresh))
				}
				fresh, slots = append(fresh, *transfer), append(slots, batch.slot)
			}
		}
	})
	p.received, p.receivedCount = nil, 0
	hashes := types.HashTransfers(fresh)
	invalid := p.chain.Rules.FindInvalidTransfers(verifiedState, fresh, hashes, unverified)
	bySender := map[uint64][]candidate{}
	for index := range fresh {
		if sender := fresh[index].Transfer.Sender; len(invalid) > 0 && invalid[0] == index {
			invalid = invalid[1:]
		} else {
			bySender[sender] = append(bySender[sender], candidate{entry{fresh[index], hashes[index]}, slots[index]})
		}
	}
	p.access(func(view *chain.View) {
		for sender, added := range bySender {
			if account := view.HeadState.GetAccount(sender); account != nil && account.PublicKey == verifiedState.GetAccount(sender).PublicKey {
				p.candidates.add(added, account)
			}
		}
		p.candidates.dropExcess(len(view.HeadState.Core.Members))
	})
}

// findSuccessor returns a transfer at next that is verified under key: this node's own if it has one.
func findSuccessor(q *queue, list *candidateList, key *types.EdKey, next position) *entry {
	if q != nil && q.key == *key {
		if queued := q.find(next.nonce); queued != nil && queued.Transfer.PreviousHash == next.previousHash {
			return queued
		}
	}
	if list != nil && list.key == *key {
		competitors := list.listAt(next.nonce)
		for i := range competitors {
			if competitors[i].Transfer.PreviousHash == next.previousHash {
				return &competitors[i].entry
			}
		}
	}
	return nil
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
		var runs []run
		var available []*entry
		firstIndices := map[uint64]int{}
		collect := func(sender uint64) {
			account := parent.GetAccount(sender)
			if _, isCollected := firstIndices[sender]; isCollected || account == nil || isExcluded != nil && isExcluded(account.Member) {
				return
			}
			q, list, firstIndex := p.queues[sender], p.candidates.lists[sender], len(available)
			for next := getAccountPosition(account); len(available)-firstIndex < limit; {
				successor := findSuccessor(q, list, &account.PublicKey, next)
				if successor == nil {
					break
				}
				available, next = append(available, successor), successor.getNextPosition()
			}
			firstIndices[sender], runs = firstIndex, append(runs, run{account.Member, sender, len(available) - firstIndex})
		}
		for sender := range p.queues {
			collect(sender)
		}
		for sender := range p.candidates.lists {
			collect(sender)
		}
		shareFairly(runs, limit, slot, len(parent.Core.Members))
		proposal.Transfers = make([]types.SignedTransfer, 0, min(limit, len(available)))
		proposal.TransferHashes = make([]ssz.Hash, 0, cap(proposal.Transfers))
		for _, r := range runs {
			for _, selected := range available[firstIndices[r.sender]:][:r.count] {
				proposal.Transfers, proposal.TransferHashes = append(proposal.Transfers, selected.SignedTransfer), append(proposal.TransferHashes, selected.hash)
			}
		}
	})
}
