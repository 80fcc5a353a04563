package pool

import (
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const maxSharedTransfers = 256

// source yields one sender's transfers in order, and then nil.
type source func() *types.TransferRecord

// share is a source and what has been taken from it.
type share struct {
	next       source
	takenCount int
	// priority orders the senders of one member.
	priority uint64
	// offset is where its next transfer goes in the output.
	offset int
}

// selectRoundRobin selects transfers in rounds, so that no member starves another (FORWARD-5). It takes at most limit transfers, rounds their number
// down to a multiple of unit, and appends them to output in ascending order of senders, which is the
// cheapest to verify and to execute. getSource returns the member and the source of a sender, or a nil source.
func selectRoundRobin(output types.Transfers, limit, unit int, slot uint64, memberCount int,
	senders []uint64, getSource func(sender uint64) (uint64, source)) types.Transfers {
	slices.Sort(senders)
	senders = slices.Compact(senders)
	shares, members := make([]share, len(senders)), make([]rotation, memberCount)
	for index, sender := range senders {
		if member, next := getSource(sender); next != nil {
			position := (member + uint64(memberCount) - slot%uint64(memberCount)) % uint64(memberCount)
			shares[index].priority = rand.NewPCG(slot, sender).Uint64()
			shares[index].next, members[position].shares = next, append(members[position].shares, &shares[index])
		}
	}
	for _, member := range members { // In a fixed order, a backlog would starve the last senders.
		slices.SortFunc(member.shares, func(a, b *share) int { return cmp.Compare(a.priority, b.priority) })
	}
	taken := takeInRounds(members, limit)
	taken = taken[:len(taken)-len(taken)%unit]
	for _, current := range taken {
		current.share.takenCount++
	}
	size := len(output)
	for index := range shares {
		shares[index].offset = size
		size += shares[index].takenCount * types.TransferSize
	}
	output = slices.Grow(output, size-len(output))[:size]
	for _, current := range taken {
		current.share.offset += copy(output[current.share.offset:], current.transfer[:])
	}
	return output
}

type takenTransfer struct {
	transfer *types.TransferRecord
	share    *share
}

// rotation cycles through one member's senders, and drops in place those that have no more.
type rotation struct {
	shares []*share
	// In the current cycle, nextIndex shares have had their turn, and the first keptCount are those that yielded a transfer.
	nextIndex, keptCount int
}

func (r *rotation) takeNext() (_ takenTransfer, found bool) {
	for len(r.shares) > 0 {
		if r.nextIndex == len(r.shares) {
			*r = rotation{shares: r.shares[:r.keptCount]}
			continue
		}
		current := r.shares[r.nextIndex]
		r.nextIndex++
		if transfer := current.next(); transfer != nil {
			r.shares[r.keptCount] = current
			r.keptCount++
			return takenTransfer{transfer, current}, true
		}
	}
	return takenTransfer{}, false
}

// takeInRounds cycles through the members, and within each through its senders.
func takeInRounds(members []rotation, limit int) (taken []takenTransfer) {
	for len(taken) < limit && len(members) > 0 {
		for index := 0; index < len(members) && len(taken) < limit; index++ {
			if next, found := members[index].takeNext(); found {
				taken = append(taken, next)
			}
		}
		members = slices.DeleteFunc(members, func(member rotation) bool { return len(member.shares) == 0 })
	}
	return taken
}

// Draft is the previewed start of the block of Slot (PART-PREVIEW-1). It has only full parts.
type Draft struct {
	Slot uint64
	types.HashedTransfers
	// IsCensored is true for no member, except under fault injection.
	IsCensored func(member uint64) bool
	// ReservedCount is the part of the slot's room that a sender cannot use past its first maxSharedTransfers (SEGMENT-SHARE-1).
	ReservedCount int
	// MaxExcessCount bounds those excess transfers too, unless it is below twice the number of the others. Neither bound
	// applies if ReservedCount is 0.
	MaxExcessCount int

	// ends has each drafted sender's sequence after the draft, on the post-state of parentRoot.
	ends        map[uint64]sequence
	parentRoot  types.Root
	isTruncated bool
}

func (d *Draft) getEnd(sender uint64, account *types.AccountRecord) sequence {
	if end, found := d.ends[sender]; found {
		return end
	}
	return getSequence(account)
}

// advanceEnds applies the transfers from firstIndex on to ends, and returns the index of the first that
// does not continue its sender or that isValid refuses.
func (d *Draft) advanceEnds(parent *state.State, firstIndex int, isValid func(*types.TransferRecord, *types.EdKey) bool) int {
	var end sequence
	for index := firstIndex; index < len(d.Hashes); index++ {
		transfer := d.Transfers.Get(index)
		end = d.getEnd(transfer.GetSender(), parent.GetAccount(transfer.GetSender()))
		if transfer.GetNonce() != end.nonce || transfer.GetPreviousHash() != end.previousHash || !isValid(transfer, &end.key) {
			return index
		}
		d.ends[transfer.GetSender()] = sequence{end.key, end.nonce + 1, [8]byte(d.Hashes[index][:])}
	}
	return len(d.Hashes)
}

// rebaseDraft keeps the parts that are valid on another parent (PART-PREVIEW-2).
func (p *Pool) rebaseDraft(draft *Draft, parent *state.State, parentRoot types.Root) {
	for draft.ends == nil || draft.parentRoot != parentRoot {
		draft.ends, draft.parentRoot = map[uint64]sequence{}, parentRoot
		if validCount := draft.advanceEnds(parent, 0, p.IsVerified); validCount < len(draft.Hashes) {
			draft.truncateParts(validCount)
		}
	}
}

// truncateParts keeps the full parts among the first transferCount transfers. rebaseDraft must follow.
func (d *Draft) truncateParts(transferCount int) {
	count := transferCount - transferCount%types.PartTransfers
	// Assemblies share the dropped parts, which must not be overwritten.
	d.Transfers, d.Hashes = slices.Clip(d.Transfers[:count*types.TransferSize]), slices.Clip(d.Hashes[:count])
	d.PartRoots, d.ends, d.isTruncated = slices.Clip(d.PartRoots[:count/types.PartTransfers]), nil, true
}

// ExtendDraft adds at least minPartCount full parts, or none, so that the draft has at most limit
// transfers. It returns what it added, read-only.
func (p *Pool) ExtendDraft(draft *Draft, parent *state.State, parentRoot types.Root, limit, minPartCount int) types.HashedTransfers {
	p.rebaseDraft(draft, parent, parentRoot)
	oldCount := len(draft.Hashes)
	minCount := oldCount + minPartCount*types.PartTransfers
	if draft.isTruncated || min(limit, p.loadedCount+p.candidateCount) < minCount {
		return types.HashedTransfers{}
	}
	extended := p.appendSelection(draft.Transfers, draft, parent, limit-oldCount, types.PartTransfers)
	if extended.Len() < minCount {
		return types.HashedTransfers{}
	}
	draft.Transfers = extended
	draft.HashRemainder()
	draft.advanceEnds(parent, oldCount, func(*types.TransferRecord, *types.EdKey) bool { return true })
	return types.HashedTransfers{Transfers: extended[oldCount*types.TransferSize:],
		Hashes: draft.Hashes[oldCount:], PartRoots: draft.PartRoots[oldCount/types.PartTransfers:]}
}

// SelectTransfers returns at most limit transfers for a block: the draft as far as it is valid, and then others by FORWARD-5.
func (p *Pool) SelectTransfers(draft *Draft, parent *state.State, parentRoot types.Root, limit int) types.HashedTransfers {
	if len(draft.Hashes) > limit { // The build limit has fallen since the previews (FORWARD-6).
		draft.truncateParts(limit)
	}
	p.rebaseDraft(draft, parent, parentRoot)
	selected := draft.HashedTransfers
	// The block takes over the spare capacity.
	draft.Transfers, draft.Hashes, draft.PartRoots = slices.Clip(draft.Transfers), slices.Clip(draft.Hashes), slices.Clip(draft.PartRoots)
	selected.Transfers = p.appendSelection(selected.Transfers, draft, parent, limit-len(draft.Hashes), 1)
	return selected
}

// HasIncludable reports whether SelectTransfers would return a transfer, given room for one.
func (p *Pool) HasIncludable(draft *Draft, parent *state.State) bool {
	for _, senders := range []iter.Seq[uint64]{maps.Keys(p.queues), maps.Keys(p.candidates)} {
		for sender := range senders {
			if _, next := p.openSource(draft, parent, sender); next != nil && next() != nil {
				return true
			}
		}
	}
	return false
}

// listSenders returns the senders of the queues and of the candidates, of which some may appear twice.
func (p *Pool) listSenders() []uint64 {
	return slices.AppendSeq(slices.Collect(maps.Keys(p.queues)), maps.Keys(p.candidates))
}

// countShared returns the number of drafted or includable transfers that are among their sender's first maxSharedTransfers.
func (p *Pool) countShared(draft *Draft, parent *state.State) (total int) {
	for _, sender := range slices.Compact(slices.Sorted(slices.Values(p.listSenders()))) {
		if _, next := p.openSource(draft, parent, sender); next != nil {
			count := int(draft.getEnd(sender, parent.GetAccount(sender)).nonce - parent.GetNonce(sender))
			for count < maxSharedTransfers && next() != nil {
				count++
			}
			total += min(count, maxSharedTransfers)
		}
	}
	return total
}

func (p *Pool) appendSelection(output types.Transfers, draft *Draft, parent *state.State, limit, unit int) types.Transfers {
	sharedRoom := parent.Core.GetTransferRoom(&p.network.Config, draft.Slot) - draft.ReservedCount - len(draft.Hashes)
	excessCount := 0
	for sender, end := range draft.ends {
		excessCount += max(0, int(end.nonce-parent.GetNonce(sender))-maxSharedTransfers)
	}
	countOthers := sync.OnceValue(func() int { return p.countShared(draft, parent) })
	return selectRoundRobin(output, limit, unit, draft.Slot, len(parent.Core.Members), p.listSenders(), func(sender uint64) (uint64, source) {
		member, next := p.openSource(draft, parent, sender)
		if next == nil || draft.ReservedCount == 0 {
			return member, next
		}
		firstNonce := parent.GetNonce(sender)
		return member, func() *types.TransferRecord {
			transfer := next()
			if transfer == nil {
				return nil
			}
			if transfer.GetNonce()-firstNonce >= maxSharedTransfers {
				if sharedRoom <= 0 || excessCount >= draft.MaxExcessCount && excessCount >= 2*countOthers() {
					return nil
				}
				excessCount++
			}
			sharedRoom--
			return transfer
		}
	})
}

// openSource returns the member of sender, and the source of its transfers that can follow draft on parent, or nil.
func (p *Pool) openSource(draft *Draft, parent *state.State, sender uint64) (uint64, source) {
	account := parent.GetAccount(sender)
	if account == nil || draft.IsCensored(account.GetMember()) {
		return 0, nil
	}
	hasLedgers := parent.Core.GetUpgrade().GetVersion(draft.Slot).HasLedgers()
	current, held, list := draft.getEnd(sender, account), p.queues[sender], p.candidates[sender]
	return account.GetMember(), func() *types.TransferRecord {
		if queued := held.findLoaded(current.nonce); queued != nil && held.key == current.key && queued.GetPreviousHash() == current.previousHash {
			current.nonce, current.previousHash = current.nonce+1, held.findHash(current.nonce).prefix
			return queued
		}
		competitors := list.findNonce(current.nonce)
		for index := range competitors {
			// Before version 3 a candidate with a writer is invalid, and would end the block's list.
			next := &competitors[index]
			if next.transfer.GetParties(hasLedgers).Sender == sender && list.key == current.key && next.transfer.GetPreviousHash() == current.previousHash {
				current.nonce, current.previousHash = current.nonce+1, next.hashPrefix
				return &next.transfer
			}
		}
		return nil
	}
}
