package pool

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

type quotaKey struct {
	nodeKey types.EdKey
	slot    uint64
}

func (p *Pool) getCandidateLimit() int { return max(4*int(p.chain.MaxTransfersPerBlock), 65_536) }

// AddCandidates implements FORWARD-4 for a batch from the node with nodeKey.
func (p *Pool) AddCandidates(nodeKey types.EdKey, batch *types.TransferBatch) {
	clockSlot := uint64(max(p.chain.GetSlotAt(p.clock.Now()), 0))
	if batch.Slot < clockSlot || batch.Slot > clockSlot+2 {
		return
	}
	hashes := types.HashTransfers(batch.Transfers)
	var admitted []submission
	quota := quotaKey{nodeKey, batch.Slot}
	unlock := p.lock()
	room := int(p.chain.MaxTransfersPerBlock) - p.quotas[quota]
	counts := p.candidates.memberCounts
	highestCount := slices.Max(counts[:])
	for index := range batch.Transfers {
		signed := &batch.Transfers[index]
		account := p.view.HeadState.Accounts.Get(signed.Transfer.Sender)
		if account == nil || signed.Transfer.Nonce < account.Nonce || p.renewCandidate(&signed.Transfer, hashes[index], batch.Slot) || len(admitted) >= room {
			continue
		}
		// What would be evicted at once is not worth a verification.
		if counts[account.Member] >= highestCount && p.candidates.totalCount+len(admitted) >= p.getCandidateLimit() {
			continue
		}
		counts[account.Member]++
		admitted = append(admitted, submission{LogEntry: LogEntry{Signed: *signed, Hash: hashes[index]}})
	}
	p.quotas[quota] += len(admitted)
	checks, checked := p.listChecks(admitted)
	unlock()
	p.runChecks(checks, checked)

	defer p.lock()()
	for index := range admitted {
		current := &admitted[index]
		transfer := &current.Signed.Transfer
		account := p.view.HeadState.Accounts.Get(transfer.Sender)
		if !current.isValid || account == nil || account.PublicKey != *current.checkedKey || transfer.Nonce < account.Nonce || p.renewCandidate(transfer, current.Hash, batch.Slot) {
			continue
		}
		list := p.candidates.getList(transfer.Sender, account)
		p.candidates.setItems(transfer.Sender, list, slices.Insert(list.items, list.findNonce(transfer.Nonce), item{current.Signed, current.Hash, batch.Slot}))
	}
	p.evictCandidates()
}

// renewCandidate reports whether the transfer is a candidate already, and then raises its slot.
func (p *Pool) renewCandidate(transfer *types.Transfer, hash types.Root, slot uint64) bool {
	existing := p.candidates.lists[transfer.Sender].findHash(transfer.Nonce, hash)
	if existing != nil {
		existing.mark = max(existing.mark, slot)
	}
	return existing != nil
}

// evictCandidates drops the highest nonces of the members that have the most.
func (p *Pool) evictCandidates() {
	targets := p.candidates.memberCounts
	for range p.candidates.totalCount - p.getCandidateLimit() {
		targets[slices.Index(targets[:], slices.Max(targets[:]))]--
	}
	for targets != p.candidates.memberCounts {
		counts := p.candidates.memberCounts
		for sender, list := range p.candidates.lists {
			// Each list gives up its share of the member's excess, rounded up.
			if excess := p.candidates.memberCounts[list.member] - targets[list.member]; excess > 0 {
				share := (counts[list.member]-targets[list.member])*len(list.items)/counts[list.member] + 1
				p.candidates.setItems(sender, list, list.items[:len(list.items)-min(share, excess, len(list.items))])
			}
		}
	}
}

func (p *Pool) expireCandidates() {
	clockSlot := uint64(max(p.chain.GetSlotAt(p.clock.Now()), 0))
	isObsolete := func(slot uint64) bool { return clockSlot > slot+1 || slot > clockSlot+2 }
	maps.DeleteFunc(p.quotas, func(key quotaKey, _ int) bool { return isObsolete(key.slot) })
	for sender, list := range p.candidates.lists {
		var remaining []item
		if account := p.view.HeadState.Accounts.Get(sender); account != nil && account.PublicKey == list.key && account.Member == list.member {
			remaining = slices.DeleteFunc(list.items[list.findNonce(account.Nonce):], func(current item) bool { return isObsolete(current.mark) })
		}
		p.candidates.setItems(sender, list, remaining)
	}
}
