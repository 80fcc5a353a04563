package pool

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// source yields one sender's transfers in order, and then nil.
type source func() *types.TransferRecord

// shareFairly implements the rounds of FORWARD-5 and appends at most limit transfers to output.
// getSource returns the member and the source of a sender, or a nil source.
func shareFairly(output types.Transfers, limit int, slot uint64, memberCount int, senders []uint64, getSource func(sender uint64) (uint64, source)) types.Transfers {
	slices.Sort(senders)
	members := make([][]source, memberCount)
	for _, sender := range slices.Compact(senders) {
		if member, next := getSource(sender); next != nil {
			position := (member + uint64(memberCount) - slot%uint64(memberCount)) % uint64(memberCount)
			members[position] = append(members[position], next)
		}
	}
	for limit > 0 && len(members) > 0 {
		for index, sources := range members {
			for isServed := false; !isServed && limit > 0 && len(sources) > 0; sources = sources[1:] {
				if transfer := sources[0](); transfer != nil {
					output, sources, isServed = append(output, transfer[:]...), append(sources, sources[0]), true
					limit--
				}
			}
			members[index] = sources
		}
		members = slices.DeleteFunc(members, func(sources []source) bool { return len(sources) == 0 })
	}
	return output
}

// SelectTransfers implements FORWARD-5 for a block at slot. It leaves out the senders of the members
// for which isCensored is true, which only fault injection does.
func (p *Pool) SelectTransfers(parent *state.State, slot uint64, isCensored func(member uint64) bool) types.Transfers {
	senders := slices.AppendSeq(slices.Collect(maps.Keys(p.queues)), maps.Keys(p.candidates))
	limit := int(p.network.MaxTransfersPerBlock)
	output := make(types.Transfers, 0, min(limit, p.loadedCount+p.candidateCount)*types.TransferSize)
	return shareFairly(output, limit, slot, len(parent.Core.Members), senders, func(sender uint64) (uint64, source) {
		account := parent.GetAccount(sender)
		if account == nil || isCensored(account.GetMember()) {
			return 0, nil
		}
		current, held, list := getSequence(account), p.queues[sender], p.candidates[sender]
		return account.GetMember(), func() *types.TransferRecord {
			if queued := held.findLoaded(current.nonce); queued != nil && held.key == current.key && queued.GetPreviousHash() == current.previousHash {
				current.nonce, current.previousHash = current.nonce+1, [8]byte(held.findHash(current.nonce)[:])
				return queued
			}
			competitors := list.findNonce(current.nonce)
			for index := range competitors {
				if next := &competitors[index]; list.key == current.key && next.transfer.GetPreviousHash() == current.previousHash {
					current.nonce, current.previousHash = current.nonce+1, next.hashPrefix
					return &next.transfer
				}
			}
			return nil
		}
	})
}

// Plan is the sequence of transfers that a node sends to every node of one slot's route (FORWARD-3).
// Transfers only grows, so a sender can keep an offset into it.
type Plan struct {
	Slot       uint64
	Transfers  types.Transfers
	generation uint64
}

// UpdatePlan returns the plan for slot with the newly queued transfers: the same plan extended, or a
// new one after a change of slot or a reload. With isResuming, a new plan continues after a full
// one, as a diverged node does. plan may be nil.
func (p *Pool) UpdatePlan(plan *Plan, slot uint64, memberCount int, isResuming bool) *Plan {
	limit := int(p.network.MaxTransfersPerBlock)
	if plan == nil || plan.Slot != slot || plan.generation != p.generation {
		if !isResuming || plan == nil || plan.Transfers.Len() < limit || len(p.listUnplanned()) == 0 {
			for _, held := range p.queues {
				held.plannedNonce = 0
			}
		}
		plan = &Plan{Slot: slot, Transfers: make(types.Transfers, 0, min(limit, p.loadedCount)*types.TransferSize), generation: p.generation}
	}
	if room := limit - plan.Transfers.Len(); room > 0 {
		plan.Transfers = shareFairly(plan.Transfers, room, slot, memberCount, p.listUnplanned(), func(sender uint64) (uint64, source) {
			held := p.queues[sender]
			return held.member, func() *types.TransferRecord {
				next := held.findUnplanned()
				if next != nil {
					held.plannedNonce = next.GetNonce() + 1
				}
				return next
			}
		})
	}
	return plan
}

func (q *queue) findUnplanned() *types.TransferRecord {
	return q.findLoaded(max(q.plannedNonce, q.firstNonce))
}

func (p *Pool) listUnplanned() (senders []uint64) {
	for sender, held := range p.queues {
		if held.findUnplanned() != nil {
			senders = append(senders, sender)
		}
	}
	return senders
}
