package pool

import (
	"cmp"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/edbatch"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// verificationBatchLength entries are checked under a new key at once.
const verificationBatchLength = 4096

// queueLoader rebuilds queues from the log, in memory that does not grow with the log.
type queueLoader struct {
	*Pool
	// marks has those of the items that were in memory. A collision of prefixes only delays a transfer by two slots.
	marks map[types.HashPrefix]forwardingMark
}

// reloadQueues rebuilds the queues of some senders, or of all if senders is nil.
func (p *Pool) reloadQueues(senders map[uint64]bool) {
	p.isScanningLog.Store(true)
	defer p.isScanningLog.Store(false)
	defer p.log.lock()()
	if senders != nil {
		p.queues.memberShare = p.queues.computeMemberShare()
		p.readQueues(senders)
		return
	}
	// After a start or a reorg, the members' shares are unknown until the log has been read once.
	p.queues.memberShare = 0
	p.readQueues(nil)
	p.queues.memberShare = p.queues.computeMemberShare()
	if len(p.queues.overflows) > 0 {
		p.readQueues(nil)
	}
}

func (p *Pool) readQueues(senders map[uint64]bool) {
	isSelected := func(sender uint64) bool { return senders == nil || senders[sender] }
	r := queueLoader{p, map[types.HashPrefix]forwardingMark{}}
	for _, sender := range slices.AppendSeq(slices.Collect(maps.Keys(p.queues.lists)), maps.Keys(p.queues.overflows)) {
		if list := p.queues.lists[sender]; list != nil && isSelected(sender) {
			for index := range list.items {
				if sent := &list.items[index]; sent.targetSlot > 0 {
					r.marks[sent.hash.GetPrefix()] = sent.forwardingMark
				}
			}
		}
		if isSelected(sender) {
			p.queues.removeSender(sender)
		}
	}
	maps.DeleteFunc(p.irregular, func(sender uint64, _ irregularSender) bool { return isSelected(sender) })

	// Nearly always, a sender's transfers are one chain in the order of the log.
	branching, repeated := map[uint64]bool{}, repeatedRuns{}
	r.scanUnpassed(isSelected, func(_ int, entry *LogEntry, account *state.Account) {
		transfer := &entry.Signed.Transfer
		switch tail, isVerified := p.queues.getTail(transfer.GetSender(), account), entry.isVerifiedBy(account); {
		case isVerified && getLink(transfer) == tail:
			p.queues.appendItem(account, r.makeItem(entry))
		case isVerified && transfer.Nonce < tail.nonce && len(repeated) < maxRepeatedRuns:
			repeated.addEntry(entry, tail)
		default:
			branching[transfer.GetSender()] = true
		}
	})
	r.removeDuplicateRuns(repeated)
	for end := range repeated {
		branching[end.sender] = true
	}
	if len(branching) > 0 {
		r.resolveBranches(branching)
	}
}

func (e *LogEntry) isVerifiedBy(account *state.Account) bool {
	return e.Key == account.PublicKey && !edbatch.HasSmallOrder(e.Key) // That includes the zero key.
}

func (r queueLoader) makeItem(entry *LogEntry) item {
	r.forwarding.unsent[entry.Signed.Transfer.GetSender()] = 0
	return item{SignedTransfer: entry.Signed, hash: entry.Hash, forwardingMark: r.marks[entry.Hash.GetPrefix()]}
}

func (r queueLoader) markIrregular(sender uint64, hasUnlinked bool) {
	marked := describeSender(r.view.HeadState.Accounts.Get(sender))
	marked.hasUnlinked, marked.staleEnd = hasUnlinked || r.irregular[sender].hasUnlinked, r.irregular[sender].staleEnd
	r.irregular[sender] = marked
}

func (r queueLoader) markStale(transfer *types.Transfer) {
	r.markIrregular(transfer.GetSender(), false)
	marked := r.irregular[transfer.GetSender()]
	marked.staleEnd = max(marked.staleEnd, transfer.Nonce+1)
	r.irregular[transfer.GetSender()] = marked
}

// scanUnpassed visits the entries that could still be included, with their position in the log. It marks the senders of superseded ones.
func (r queueLoader) scanUnpassed(isSelected func(sender uint64) bool, visit func(position int, entry *LogEntry, account *state.Account)) {
	superseded, position := newSupersededFilter(r.view.FinalizedState), 0
	visited := new(state.Account) // One allocation for all entries.
	r.log.scanUnpassedLocked(func(entry *LogEntry) {
		transfer := &entry.Signed.Transfer
		position++
		if !isSelected(transfer.GetSender()) {
			return
		}
		switch isSuperseded, account := superseded.isSuperseded(entry), r.view.HeadState.Accounts.Get(transfer.GetSender()); {
		case account != nil && transfer.Nonce < account.Nonce:
		case account == nil || isSuperseded:
			r.markIrregular(transfer.GetSender(), false)
		default:
			*visited = *account
			visit(position, entry, visited)
		}
	})
}

// edge is a held transfer that verifies under its sender's key in the head state.
type edge struct {
	from, to link
	position int
}

// resolveBranches replaces the queues of senders with their longest chains.
func (r queueLoader) resolveBranches(senders map[uint64]bool) {
	targets := map[int]*item{}
	edgesBySender := r.collectEdges(senders)
	for _, sender := range slices.Sorted(maps.Keys(edgesBySender)) {
		edges, account := edgesBySender[sender], r.view.HeadState.Accounts.Get(sender)
		slices.SortStableFunc(edges, func(left, right edge) int {
			return cmp.Or(cmp.Compare(left.to.nonce, right.to.nonce), slices.Compare(left.to.previousHash[:], right.to.previousHash[:]))
		})
		edges = slices.CompactFunc(edges, func(left, right edge) bool { return left.from == right.from && left.to == right.to })
		longest := findLongestChain(edges, getAccountLink(account))
		if len(longest) < len(edges) {
			r.markIrregular(sender, true)
		}
		r.queues.removeSender(sender)
		loadedCount := 0
		for ; loadedCount < len(longest) && r.queues.fitsInMemory(sender, account.Member); loadedCount++ {
			r.queues.appendItem(account, item{SignedTransfer: types.SignedTransfer{Transfer: types.Transfer{SenderWord: sender}}})
		}
		for index, loaded := range longest[:loadedCount] {
			targets[loaded.position] = &r.queues.lists[sender].items[index]
		}
		if loadedCount < len(longest) {
			r.queues.addOverflow(sender, account.Member, len(longest)-loadedCount, longest[loadedCount].from, longest[len(longest)-1].to)
		}
	}
	r.scanUnpassed(func(sender uint64) bool { return senders[sender] }, func(position int, entry *LogEntry, _ *state.Account) {
		if target := targets[position]; target != nil {
			*target = r.makeItem(entry)
		}
	})
}

// collectEdges marks the senders of stale transfers (HOLD-4). Past the pool's limit it leaves senders out,
// which then keep the chain that the order of the log gave.
func (r queueLoader) collectEdges(senders map[uint64]bool) map[uint64][]edge {
	edges, isLeftOut, edgeCount := map[uint64][]edge{}, map[uint64]bool{}, 0
	add := func(position int, entry *LogEntry) {
		transfer := &entry.Signed.Transfer
		edgeCount++
		if edgeCount > 2*r.queues.maxItemCount+minWindowItems || isLeftOut[transfer.GetSender()] {
			edgeCount -= 1 + len(edges[transfer.GetSender()])
			isLeftOut[transfer.GetSender()] = true
			delete(edges, transfer.GetSender())
			r.markIrregular(transfer.GetSender(), true)
			return
		}
		edges[transfer.GetSender()] = append(edges[transfer.GetSender()], edge{getLink(transfer), getSuccessorLink(transfer, entry.Hash), position})
	}
	var unverified []*LogEntry
	var positions []int
	var checks []verify.TransferCheck
	runChecks := func() {
		for _, index := range r.chain.Processor.FindRefusedTransfers(checks) {
			r.markStale(&unverified[index].Signed.Transfer)
			unverified[index] = nil
		}
		for index, entry := range unverified {
			if entry != nil {
				add(positions[index], entry)
			}
		}
		unverified, positions, checks = nil, nil, nil
	}
	r.scanUnpassed(func(sender uint64) bool { return senders[sender] }, func(position int, entry *LogEntry, account *state.Account) {
		if entry.isVerifiedBy(account) {
			add(position, entry)
			return
		}
		copied := *entry
		unverified, positions = append(unverified, &copied), append(positions, position)
		checks = append(checks, copied.makeCheck(&account.PublicKey))
		if len(checks) == verificationBatchLength {
			runChecks()
		}
	})
	runChecks()
	return edges
}

func (e *LogEntry) makeCheck(key *types.EdKey) verify.TransferCheck {
	return verify.TransferCheck{Key: key, Hash: &e.Hash, Signature: &e.Signed.Signature}
}

// findLongestChain returns the longest chain from start among edges, which are in nonce order.
func findLongestChain(edges []edge, start link) (longest []edge) {
	type tail struct{ index, length int }
	best := make(map[link]tail, len(edges))
	for index, current := range slices.Backward(edges) {
		if length := best[current.to].length + 1; length > best[current.from].length {
			best[current.from] = tail{index, length}
		}
	}
	for next := best[start]; next.length > 0; next = best[edges[next.index].to] {
		longest = append(longest, edges[next.index])
	}
	return longest
}
