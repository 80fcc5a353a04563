package pool

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// maxCompetitors bounds the candidates with one sender and nonce, so that a search stays short.
const maxCompetitors = 8

// candidate is a forwarded transfer (FORWARD-4).
type candidate struct {
	transfer   types.TransferRecord
	hashPrefix [8]byte
	slot       uint64
}

// candidateList has one sender's candidates in ascending nonce order, with gaps and competitors.
type candidateList struct {
	key     types.EdKey
	member  uint64
	entries []candidate
}

// searchNonce returns the index of the first candidate at or above nonce.
func (l *candidateList) searchNonce(nonce uint64) int {
	return sort.Search(len(l.entries), func(index int) bool { return l.entries[index].transfer.GetNonce() >= nonce })
}

// findNonce returns the candidates with a nonce, in place. The list may be nil.
func (l *candidateList) findNonce(nonce uint64) []candidate {
	if l == nil {
		return nil
	}
	start := l.searchNonce(nonce)
	end := start
	for end < len(l.entries) && l.entries[end].transfer.GetNonce() == nonce {
		end++
	}
	return l.entries[start:end]
}

func (p *Pool) getCandidateLimit() int { return max(3*p.blockLimit, 4096) }

// MeasureCandidates returns the approximate bytes of the candidates, and their limit.
func (p *Pool) MeasureCandidates() (size, limit int) {
	return len(p.candidates)*senderBytes + p.candidateCount*candidateBytes, p.getCandidateLimit() * (senderBytes + candidateBytes)
}

// refreshDuplicate raises the slot of a candidate with the same hash, and reports whether there is one.
func (p *Pool) refreshDuplicate(transfer *types.TransferRecord, slot uint64) bool {
	competitors := p.candidates[transfer.GetSender()].findNonce(transfer.GetNonce())
	for index := range competitors {
		if current := &competitors[index]; current.transfer.HasSameTransfer(transfer) {
			current.slot = max(current.slot, slot)
			return true
		}
	}
	return false
}

// FilterForwarded refreshes the duplicates in a batch for slot, and returns at most allowance of the
// other transfers, without those that evictCandidates would drop. It overwrites transfers.
func (p *Pool) FilterForwarded(transfers types.Transfers, slot uint64, allowance int) types.Transfers {
	fresh, isOverLimit := transfers[:0], p.newLimitPredicate()
	for index := range transfers.Len() {
		if transfer := transfers.Get(index); !p.refreshDuplicate(transfer, slot) && fresh.Len() < allowance && !isOverLimit(transfer) {
			fresh = append(fresh, transfer[:]...)
		}
	}
	return fresh
}

// newLimitPredicate returns a test for a transfer that would extend a list of one of the members with
// the most candidates while the limit is reached.
func (p *Pool) newLimitPredicate() func(*types.TransferRecord) bool {
	if p.candidateCount < p.getCandidateLimit() {
		return func(*types.TransferRecord) bool { return false }
	}
	counts := p.countMemberCandidates()
	maxCount := slices.Max(counts[:])
	return func(transfer *types.TransferRecord) bool {
		list := p.candidates[transfer.GetSender()]
		return list != nil && counts[list.member]+1 >= maxCount && list.searchNonce(transfer.GetNonce()) == len(list.entries)
	}
}

func (p *Pool) countMemberCandidates() (counts [types.MaxMembers]int) {
	for _, list := range p.candidates {
		counts[list.member] += len(list.entries)
	}
	return counts
}

// AddCandidates keeps the transfers of a verified batch that the head has not passed (FORWARD-4).
func (p *Pool) AddCandidates(head *state.State, batch *Batch, slot uint64) {
	indices := batch.listValid()
	slices.SortStableFunc(indices, func(a, b int) int {
		first, second := batch.transfers.Get(a), batch.transfers.Get(b)
		return cmp.Or(cmp.Compare(first.GetSender(), second.GetSender()), cmp.Compare(first.GetNonce(), second.GetNonce()))
	})
	var scratch candidateList
	for len(indices) > 0 {
		sender, count := batch.transfers.Get(indices[0]).GetSender(), 1
		for count < len(indices) && batch.transfers.Get(indices[count]).GetSender() == sender {
			count++
		}
		if account := head.GetAccount(sender); account != nil && batch.checks[indices[0]].key == *account.GetKey() {
			p.addSenderCandidates(account, batch, indices[:count], slot, &scratch)
		}
		indices = indices[count:]
	}
	p.evictCandidates()
}

// addSenderCandidates merges one sender's transfers, in ascending nonce order, into its list. added is scratch memory.
func (p *Pool) addSenderCandidates(account *types.AccountRecord, batch *Batch, indices []int, slot uint64, added *candidateList) {
	sender := batch.transfers.Get(indices[0]).GetSender()
	list := p.candidates[sender]
	if list == nil {
		list = &candidateList{key: *account.GetKey(), member: account.GetMember()}
	}
	added.entries = added.entries[:0]
	for _, index := range indices {
		transfer := batch.transfers.Get(index)
		competitors := added.findNonce(transfer.GetNonce())
		if transfer.GetNonce() >= account.GetNonce() && !p.refreshDuplicate(transfer, slot) &&
			len(competitors)+len(list.findNonce(transfer.GetNonce())) < maxCompetitors &&
			!slices.ContainsFunc(competitors, func(other candidate) bool { return other.transfer.HasSameTransfer(transfer) }) {
			added.entries = append(added.entries, candidate{*transfer, [8]byte(batch.hashes[index][:]), slot})
		}
	}
	if len(added.entries) == 0 {
		return
	}
	old := len(list.entries) - 1
	list.entries = append(list.entries, added.entries...)
	for position, next := range slices.Backward(added.entries) {
		for ; old >= 0 && list.entries[old].transfer.GetNonce() > next.transfer.GetNonce(); old-- {
			list.entries[old+position+1] = list.entries[old]
		}
		list.entries[old+position+1] = next
	}
	p.candidates[sender] = list
	p.candidateCount += len(added.entries)
}

// evictCandidates drops the excess from the members that have the most, and within a member the
// highest nonces of its longest lists.
func (p *Pool) evictCandidates() {
	excess := p.candidateCount - p.getCandidateLimit()
	if excess <= 0 {
		return
	}
	counts, dropCounts := p.countMemberCandidates(), [types.MaxMembers]int{}
	for range excess {
		member := slices.Index(counts[:], slices.Max(counts[:]))
		counts[member]--
		dropCounts[member]++
	}
	for _, list := range slices.SortedFunc(maps.Values(p.candidates), func(a, b *candidateList) int { return cmp.Compare(len(b.entries), len(a.entries)) }) {
		dropCount := min(dropCounts[list.member], len(list.entries))
		list.entries = list.entries[:len(list.entries)-dropCount]
		dropCounts[list.member] -= dropCount
	}
	p.filterCandidates(func(uint64, *candidateList) {})
}

// ExpireCandidates drops the candidates for which clock_slot > slot + 1.
func (p *Pool) ExpireCandidates(nowMs int64) {
	p.filterCandidates(func(_ uint64, list *candidateList) {
		list.entries = slices.DeleteFunc(list.entries, func(c candidate) bool { return p.network.IsOlderThan(c.slot, 1, nowMs) })
	})
}

// filterCandidates lets filter shorten each list, then releases what is unused.
func (p *Pool) filterCandidates(filter func(sender uint64, list *candidateList)) {
	p.candidateCount = 0
	for sender, list := range p.candidates {
		filter(sender, list)
		if len(list.entries) == 0 {
			delete(p.candidates, sender)
		} else if cap(list.entries) > 2*len(list.entries) {
			list.entries = slices.Clone(list.entries)
		}
		p.candidateCount += len(list.entries)
	}
}
