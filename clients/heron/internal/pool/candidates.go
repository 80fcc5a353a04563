package pool

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

type candidate struct {
	entry
	// slot is the latest slot for which it was forwarded.
	slot uint64
}

// candidateList is a sender's candidates, ordered by nonce.
type candidateList struct {
	member uint64
	key    types.EdKey
	items  []candidate
}

// listAt returns the candidates with nonce.
func (l *candidateList) listAt(nonce uint64) []candidate {
	start := l.searchNonce(nonce)
	end := start
	for end < len(l.items) && l.items[end].Transfer.Nonce == nonce {
		end++
	}
	return l.items[start:end]
}

func (l *candidateList) searchNonce(nonce uint64) int {
	return sort.Search(len(l.items), func(i int) bool { return l.items[i].Transfer.Nonce >= nonce })
}

// quotaKey names the member whose nodes forwarded a batch, and the batch's slot.
type quotaKey struct{ member, slot uint64 }

// quotaUsage counts what FORWARD-4 limits for one quotaKey.
type quotaUsage struct{ receivedCount, invalidCount int }

// Limits of FORWARD-4.
const (
	minCandidateCapacity = 4096
	capacityBlocks       = 3
	memberQuotaBlocks    = 2
	maxInvalidSignatures = 256
)

// maxCompetitors bounds the candidates for one nonce, and so the time of a lookup.
const maxCompetitors = 16

// candidateSet holds forwarded transfers (FORWARD-4).
type candidateSet struct {
	lists       map[uint64]*candidateList
	count       int
	usages      map[quotaKey]*quotaUsage
	blockLimit  int
	getCapacity func() int
	// nextSlot selects the senders that a full set keeps.
	nextSlot uint64
	// expiredSlot is the clock slot of the latest dropExpired.
	expiredSlot int64
}

func newCandidateSet() *candidateSet {
	s := &candidateSet{lists: map[uint64]*candidateList{}, usages: map[quotaKey]*quotaUsage{}}
	s.getCapacity = func() int { return max(capacityBlocks*s.blockLimit, minCandidateCapacity) }
	return s
}

func (s *candidateSet) getUsage(key quotaKey) *quotaUsage {
	if s.usages[key] == nil {
		s.usages[key] = new(quotaUsage)
	}
	return s.usages[key]
}

func (s *candidateSet) findCandidate(transfer *types.Transfer, key *types.EdKey) *candidate {
	if list := s.lists[transfer.GetSender()]; list != nil && list.key == *key {
		competitors := list.listAt(transfer.Nonce)
		for i := range competitors {
			if competitors[i].Transfer == *transfer {
				return &competitors[i]
			}
		}
	}
	return nil
}

// admitTransfer reports whether a forwarded transfer is new and within the forwarding member's quota. It raises the slot of a duplicate.
func (s *candidateSet) admitTransfer(transfer *types.Transfer, account *types.Account, slot uint64, usage *quotaUsage) bool {
	if transfer.Nonce < account.Nonce {
		return false
	}
	if duplicate := s.findCandidate(transfer, &account.PublicKey); duplicate != nil {
		duplicate.slot = max(duplicate.slot, slot)
		return false
	}
	usage.receivedCount++
	return usage.receivedCount <= memberQuotaBlocks*s.blockLimit && usage.invalidCount < maxInvalidSignatures
}

// addCandidates merges one sender's transfers, in any order, into its list.
func (s *candidateSet) addCandidates(added []candidate, account *types.Account) {
	compareNonces := func(a, b candidate) int { return cmp.Compare(a.Transfer.Nonce, b.Transfer.Nonce) }
	sender := added[0].Transfer.GetSender()
	if s.lists[sender] == nil {
		s.lists[sender] = &candidateList{member: account.Member, key: account.PublicKey}
	}
	list := s.lists[sender]
	start := list.searchNonce(slices.MinFunc(added, compareNonces).Transfer.Nonce)
	items := append(list.items, added...)
	slices.SortStableFunc(items[start:], compareNonces)
	kept, firstCompetitor := items[:start], start
	for _, item := range items[start:] {
		if len(kept) > firstCompetitor && kept[firstCompetitor].Transfer.Nonce != item.Transfer.Nonce {
			firstCompetitor = len(kept)
		}
		competitors := kept[firstCompetitor:]
		if index := slices.IndexFunc(competitors, func(other candidate) bool { return other.hash == item.hash }); index >= 0 {
			competitors[index].slot = max(competitors[index].slot, item.slot)
		} else if len(competitors) < maxCompetitors {
			kept = append(kept, item)
		}
	}
	s.setItems(sender, kept)
}

func (s *candidateSet) setItems(sender uint64, items []candidate) {
	list := s.lists[sender]
	s.count += len(items) - len(list.items)
	list.items = items
	if len(items) == 0 {
		delete(s.lists, sender)
	}
}

// dropIncluded drops the candidates whose nonce the head has passed, or whose key has changed.
func (s *candidateSet) dropIncluded(head *state.State) {
	for sender, list := range s.lists {
		if account := head.GetAccount(sender); account == nil || account.PublicKey != list.key || account.Member != list.member {
			s.setItems(sender, nil)
		} else {
			s.setItems(sender, list.items[list.searchNonce(account.Nonce):])
		}
	}
}

func (s *candidateSet) dropExpired(clockSlot int64) {
	if clockSlot == s.expiredSlot {
		return
	}
	s.expiredSlot = clockSlot
	maps.DeleteFunc(s.usages, func(key quotaKey, _ *quotaUsage) bool { return int64(key.slot)+1 < clockSlot })
	for sender, list := range s.lists {
		s.setItems(sender, slices.DeleteFunc(list.items, func(item candidate) bool { return clockSlot > int64(item.slot)+1 }))
	}
}

// shareCapacity returns each sender's share of the capacity if the runs in added were candidates too.
func (s *candidateSet) shareCapacity(added map[uint64]senderRun, memberCount int) []senderRun {
	runs := make([]senderRun, 0, len(s.lists)+len(added))
	for sender, list := range s.lists {
		runs = append(runs, senderRun{list.member, sender, len(list.items) + added[sender].count})
	}
	for sender, r := range added {
		if s.lists[sender] == nil {
			runs = append(runs, r)
		}
	}
	shareFairly(runs, s.getCapacity(), s.nextSlot, memberCount)
	return runs
}

// arrival is a forwarded transfer that admit has passed.
type arrival struct {
	transfer     *types.SignedTransfer
	member, slot uint64
	usage        *quotaUsage
}

// trimArrivals removes the arrivals that dropExcess would drop, which saves their verification.
// It removes no candidate: the arrivals may be forged.
func (s *candidateSet) trimArrivals(arrivals []arrival, memberCount int) []arrival {
	if s.count+len(arrivals) <= s.getCapacity() {
		return arrivals
	}
	added := map[uint64]senderRun{}
	for _, a := range arrivals {
		sender := a.transfer.Transfer.GetSender()
		added[sender] = senderRun{a.member, sender, added[sender].count + 1}
	}
	shares := make(map[uint64]int, len(added))
	for _, r := range s.shareCapacity(added, memberCount) {
		if added[r.sender].count > 0 {
			shares[r.sender] = r.count
		}
	}
	return slices.DeleteFunc(arrivals, func(a arrival) bool {
		transfer, lowerCount := &a.transfer.Transfer, 0
		if list := s.lists[transfer.GetSender()]; list != nil {
			lowerCount = list.searchNonce(transfer.Nonce)
		}
		shares[transfer.GetSender()]--
		return shares[transfer.GetSender()] < lowerCount
	})
}

// dropExcess drops from the members that have the most, highest nonces first.
func (s *candidateSet) dropExcess(memberCount int) {
	if s.count <= s.getCapacity() {
		return
	}
	for _, r := range s.shareCapacity(nil, memberCount) {
		if items := s.lists[r.sender].items; r.count < len(items) {
			s.setItems(r.sender, slices.Clone(items[:r.count]))
		}
	}
}
