package pool

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// memberChains has, for each member, one non-empty chain for each sender.
type memberChains [][][]*item

func (m memberChains) addChain(member uint64, chain []*item) {
	if len(chain) > 0 {
		m[member] = append(m[member], chain)
	}
}

// selectFairly takes up to limit items, one from each member in rotation, and within a member from each sender (FORWARD-5).
// It lists each sender's items together, so that in any batch of signatures they share one term.
func (m memberChains) selectFairly(slot uint64, limit int) (selected []*item) {
	itemCount := 0
	for _, chains := range m {
		for _, chain := range chains {
			itemCount += len(chain)
		}
	}
	selected = make([]*item, 0, max(0, min(itemCount, limit)))
	if itemCount <= limit {
		for _, chains := range m {
			for _, chain := range chains {
				selected = append(selected, chain...)
			}
		}
		return selected
	}
	first := slot % uint64(len(m))
	members := slices.Concat(m[first:], m[:first])
	memberCounts := make([]int, len(members))
	for index, chains := range members {
		for _, chain := range chains {
			memberCounts[index] += len(chain)
		}
	}
	// The senders' order differs in each slot, so that a member with more senders than room starves none of them.
	random := rand.New(rand.NewPCG(slot, 0))
	for index, memberShare := range shareFairly(memberCounts, limit) {
		chains := members[index]
		random.Shuffle(len(chains), func(i, j int) { chains[i], chains[j] = chains[j], chains[i] })
		senderCounts := make([]int, len(members[index]))
		for senderIndex, chain := range members[index] {
			senderCounts[senderIndex] = len(chain)
		}
		for senderIndex, senderShare := range shareFairly(senderCounts, memberShare) {
			selected = append(selected, members[index][senderIndex][:senderShare]...)
		}
	}
	return selected
}

// shareFairly lowers counts to what a rotation from index 0 takes from each until it has limit, and returns them.
func shareFairly(counts []int, limit int) []int {
	sumUpTo := func(level int) (sum int) {
		for _, count := range counts {
			sum += min(count, level)
		}
		return sum
	}
	level := sort.Search(limit, func(level int) bool { return sumUpTo(level+1) > limit })
	remainder := limit - sumUpTo(level)
	for index, count := range counts {
		counts[index] = min(count, level)
		if count > level && remainder > 0 {
			counts[index]++
			remainder--
		}
	}
	return counts
}

// Selection is the transfers that a builder has chosen so far, in block order. The zero value is empty.
type Selection struct {
	Batches []types.HashedTransfers
	Count   int

	// parent is the state that Batches continue, and tails has the link that follows each of their senders' last transfer.
	parent *state.State
	tails  map[uint64]link
}

func (s *Selection) getNextLink(sender uint64, account *state.Account) link {
	if tail, isSelected := s.tails[sender]; isSelected {
		return tail
	}
	return getAccountLink(account)
}

// Append adds a prefix of the last result of SelectForBlock.
func (s *Selection) Append(batch types.HashedTransfers) {
	for index := range batch.Transfers {
		transfer := &batch.Transfers[index].Transfer
		if index+1 == len(batch.Transfers) || batch.Transfers[index+1].Transfer.GetSender() != transfer.GetSender() {
			s.tails[transfer.GetSender()] = getSuccessorLink(transfer, batch.Hashes[index])
		}
	}
	s.Batches = append(s.Batches, batch)
	s.Count += len(batch.Transfers)
}

// rebaseChains keeps the longest prefix that is valid on another parent (PART-PREVIEW-2).
func (s *Selection) rebaseChains(parent *state.State) {
	previous := *s
	*s = Selection{parent: parent, tails: map[uint64]link{}}
	for _, batch := range previous.Batches {
		for index := range batch.Transfers {
			transfer := &batch.Transfers[index].Transfer
			account := parent.Accounts.Get(transfer.GetSender())
			if account == nil || account.PublicKey != previous.parent.Accounts.Get(transfer.GetSender()).PublicKey ||
				getLink(transfer) != s.getNextLink(transfer.GetSender(), account) {
				s.Append(batch.Slice(0, index))
				return
			}
			s.tails[transfer.GetSender()] = getSuccessorLink(transfer, batch.Hashes[index])
		}
		s.Append(batch)
	}
}

// SelectForBlock returns the transfers that continue selection on parent, until both together have limit (FORWARD-5). Call VerifyCandidates first.
// Every returned signature has verified under the parent state's key. isExcluded, if not nil, names members to leave out.
func (p *Pool) SelectForBlock(selection *Selection, parent *state.State, slot uint64, limit int, isExcluded func(member uint64) bool) types.HashedTransfers {
	if selection.parent != parent {
		selection.rebaseChains(parent)
	}
	limit -= selection.Count
	isStreaming := p.IsStreaming()
	defer p.lockAndFollowHead()()
	queues := p.queues.lists
	senders := slices.AppendSeq(slices.Collect(maps.Keys(queues)), maps.Keys(p.candidates.lists))
	slices.Sort(senders)
	senders = slices.Compact(senders)
	chains, items := make(memberChains, len(parent.Members)), make([]*item, 0, max(0, p.queues.totalCount+p.candidates.totalCount-selection.Count))
	bulkChains, excessCount := make(memberChains, len(parent.Members)), 0
	for _, sender := range senders {
		account := parent.Accounts.Get(sender)
		if account == nil || isExcluded != nil && isExcluded(account.Member) {
			continue
		}
		lists, start := [2]*senderList{queues[sender], p.candidates.lists[sender]}, len(items)
		for next := selection.getNextLink(sender, account); len(items)-start < limit; {
			successor := findSuccessor(lists, account.PublicKey, next)
			if successor == nil {
				break
			}
			items, next = append(items, successor), getSuccessorLink(&successor.Transfer, successor.hash)
		}
		end := len(items)
		if isStreaming {
			selectedCount := int(selection.getNextLink(sender, account).nonce - account.Nonce)
			end = min(end, start+max(0, senderSegmentShare-selectedCount))
			excessCount += max(0, selectedCount-senderSegmentShare)
		}
		chains.addChain(account.Member, items[start:end])
		bulkChains.addChain(account.Member, items[end:])
	}
	selected := chains.selectFairly(slot, limit)
	// There is room only if every chain was taken whole, so the rest continues it.
	room := min(limit, p.getBulkLimit(parent, slot)-selection.Count) - len(selected)
	room = min(room, p.getExcessLimit(parent, selection.Count-excessCount+len(selected))-excessCount)
	if room > 0 {
		selected = append(selected, bulkChains.selectFairly(slot, room)...)
	}
	batch := types.HashedTransfers{Transfers: make([]types.SignedTransfer, len(selected)), Hashes: make([]types.Root, len(selected))}
	for index, current := range selected {
		batch.Transfers[index], batch.Hashes[index] = current.SignedTransfer, current.hash
	}
	return batch
}

func findSuccessor(lists [2]*senderList, key types.EdKey, next link) *item {
	for _, list := range lists {
		if list != nil && list.key == key {
			if found := list.findItem(next.nonce, func(current *item) bool { return current.Transfer.PreviousHash == next.previousHash }); found != nil {
				return found
			}
		}
	}
	return nil
}
