package pool

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// memberChains has, for each member, one non-empty chain for each sender.
type memberChains [][][]*item

func (m memberChains) add(member uint64, chain []*item) {
	if len(chain) > 0 {
		m[member] = append(m[member], chain)
	}
}

// selectFairly implements the order of FORWARD-5.
func (m memberChains) selectFairly(slot uint64, limit int) (selected []*item) {
	first := slot % uint64(len(m))
	members := slices.Concat(m[first:], m[:first])
	for {
		if members = slices.DeleteFunc(members, func(chains [][]*item) bool { return len(chains) == 0 }); len(members) == 0 {
			return selected
		}
		for index, chains := range members {
			if len(selected) == limit {
				return selected
			}
			chain := chains[0]
			if selected, members[index] = append(selected, chain[0]), chains[1:]; len(chain) > 1 {
				members[index] = append(members[index], chain[1:])
			}
		}
	}
}

func copyTransfers(items []*item) []types.SignedTransfer {
	transfers := make([]types.SignedTransfer, len(items))
	for index, current := range items {
		transfers[index] = current.SignedTransfer
	}
	return transfers
}

// SelectForBlock implements FORWARD-5. Every returned signature has verified under the parent state's key.
// isExcluded, if not nil, names members to leave out.
func (p *Pool) SelectForBlock(parent *state.State, slot uint64, isExcluded func(member uint64) bool) []types.SignedTransfer {
	p.verifyCandidates(1)
	defer p.lock()()
	limit, chains := int(p.chain.Network.MaxTransfersPerBlock), make(memberChains, len(parent.Members))
	senders := slices.AppendSeq(slices.Collect(maps.Keys(p.queues.lists)), maps.Keys(p.candidates.lists))
	slices.Sort(senders)
	// The order of senders rotates, so that a member with more senders than room starves none of them.
	senders = slices.Compact(senders)
	first := int(slot * 7919 % uint64(max(1, len(senders))))
	for _, sender := range slices.Concat(senders[first:], senders[:first]) {
		account := parent.Accounts.Get(sender)
		if account == nil || isExcluded != nil && isExcluded(account.Member) {
			continue
		}
		lists := [2]*senderList{p.queues.lists[sender], p.candidates.lists[sender]}
		var chain []*item
		for next := getAccountLink(account); len(chain) < limit; {
			successor := findSuccessor(lists, account.PublicKey, next)
			if successor == nil {
				break
			}
			chain, next = append(chain, successor), getSuccessorLink(&successor.Transfer, successor.hash)
		}
		chains.add(account.Member, chain)
	}
	return copyTransfers(chains.selectFairly(slot, limit))
}

func findSuccessor(lists [2]*senderList, key types.EdKey, next link) *item {
	for _, list := range lists {
		if list != nil && list.key == key {
			if found := list.find(next.nonce, func(current *item) bool { return current.Transfer.PreviousHash == next.previousHash }); found != nil {
				return found
			}
		}
	}
	return nil
}

// forwardingPass tracks which queued transfers have been sent for the current slot.
type forwardingPass struct {
	slot, number uint64
	// unsent has every sender that may have a transfer whose mark is not number.
	unsent map[uint64]bool
}

// TakeUnsent returns up to limit queued transfers that it has not yet returned for this slot (FORWARD-3).
// With isDiverged, a new slot continues where the last one stopped.
func (p *Pool) TakeUnsent(slot uint64, limit int, isDiverged bool) []types.SignedTransfer {
	defer p.lock()()
	pass := &p.forwarding
	if slot != pass.slot && (!isDiverged || len(pass.unsent) == 0 || pass.number == 0) {
		pass.number++
		for sender := range p.queues.lists {
			pass.unsent[sender] = true
		}
	}
	pass.slot = slot
	if limit == 0 {
		return nil
	}
	chains := make(memberChains, len(p.view.HeadState.Members))
	unsentCount := 0
	for _, sender := range slices.Sorted(maps.Keys(pass.unsent)) {
		if queue := p.queues.lists[sender]; queue != nil {
			var chain []*item
			for index := range queue.items {
				if queue.items[index].mark != pass.number {
					chain = append(chain, &queue.items[index])
				}
			}
			chains.add(queue.member, chain)
			unsentCount += len(chain)
		}
	}
	selected := chains.selectFairly(slot, limit)
	for _, current := range selected {
		current.mark = pass.number
	}
	if len(selected) == unsentCount {
		clear(pass.unsent)
	}
	return copyTransfers(selected)
}
