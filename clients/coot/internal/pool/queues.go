package pool

import (
	"sort"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// minWindowItems of a sender may be in memory beyond one block's worth, so that one sender's backlog does not stop the member's others.
const minWindowItems = 8

// link is what a transfer must have to follow an account or another transfer.
type link struct {
	nonce        uint64
	previousHash types.HashPrefix
}

func getLink(transfer *types.Transfer) link      { return link{transfer.Nonce, transfer.PreviousHash} }
func getAccountLink(account *state.Account) link { return link{account.Nonce, account.PreviousHash} }

func getSuccessorLink(transfer *types.Transfer, hash types.Root) link {
	return link{transfer.Nonce + 1, hash.GetPrefix()}
}

// overflow is the part of a sender's queue that follows its items in memory and is on disk only (HOLD-2).
type overflow struct {
	member uint64
	count  int
	// first is the link of the first of them, and tail follows the last.
	first, tail link
}

// queueSet has each sender's queue.
type queueSet struct {
	senderLists
	overflows            map[uint64]*overflow
	overflowCount        int
	memberOverflowCounts [types.MaxMembers]int
	// blockLength is the block limit, and maxItemCount is --pool-transfers.
	blockLength, maxItemCount int
	// memberShare is the result of computeMemberShare at the last reload.
	memberShare int
}

func (q *queueSet) countAll() int { return q.totalCount + q.overflowCount }
func (q *queueSet) countMember(member uint64) int {
	return q.memberCounts[member] + q.memberOverflowCounts[member]
}

// getTail returns the link that follows a sender's queue.
func (q *queueSet) getTail(sender uint64, account *state.Account) link {
	if rest := q.overflows[sender]; rest != nil {
		return rest.tail
	}
	if list := q.lists[sender]; list != nil {
		last := &list.items[len(list.items)-1]
		return getSuccessorLink(&last.Transfer, last.hash)
	}
	return getAccountLink(account)
}

// fitsInMemory reports whether the next transfer of a sender's queue goes into memory. A node forwards or proposes at most
// one block's worth in a slot, so beyond that there is room only for members and senders that would otherwise lose their turn.
func (q *queueSet) fitsInMemory(sender, member uint64) bool {
	if q.totalCount >= q.maxItemCount {
		return false
	}
	list, memberCount := q.lists[sender], q.memberCounts[member]
	return list == nil || q.totalCount < q.blockLength || memberCount < q.memberShare ||
		memberCount < 2*q.memberShare && len(list.items) < minWindowItems
}

// computeMemberShare returns the most transfers that the rounds of FORWARD-5 take from one member's queues for one block.
func (q *queueSet) computeMemberShare() int {
	if q.countAll() < q.blockLength {
		return q.blockLength
	}
	return sort.Search(q.blockLength, func(share int) bool {
		selectedCount := 0
		for member := range uint64(types.MaxMembers) {
			selectedCount += min(share, q.countMember(member))
		}
		return selectedCount >= q.blockLength
	})
}

// appendItem appends the transfer that follows a sender's queue.
func (q *queueSet) appendItem(account *state.Account, added item) {
	sender := added.Transfer.GetSender()
	if q.overflows[sender] == nil && q.fitsInMemory(sender, account.Member) {
		list := q.ensureList(sender, account)
		q.setItems(sender, list, append(list.items, added))
	} else {
		q.addOverflow(sender, account.Member, 1, getLink(&added.Transfer), getSuccessorLink(&added.Transfer, added.hash))
	}
}

func (q *queueSet) addOverflow(sender, member uint64, count int, first, tail link) {
	if q.overflows[sender] == nil {
		q.overflows[sender] = &overflow{member: member, first: first}
	}
	q.overflows[sender].count += count
	q.overflows[sender].tail = tail
	q.overflowCount += count
	q.memberOverflowCounts[member] += count
}

func (q *queueSet) removeSender(sender uint64) {
	if list := q.lists[sender]; list != nil {
		q.setItems(sender, list, nil)
	}
	if rest := q.overflows[sender]; rest != nil {
		q.addOverflow(sender, rest.member, -rest.count, link{}, link{})
		delete(q.overflows, sender)
	}
}

// irregularSender is the account as it was when the sender's transfers were last read from disk.
type irregularSender struct {
	link link
	key  types.EdKey
	// hasUnlinked says that a validly signed transfer is not queued.
	hasUnlinked bool
	// staleEnd follows the highest nonce of a stale transfer (HOLD-4), or is zero.
	staleEnd uint64
}

func describeSender(account *state.Account) irregularSender {
	if account == nil {
		return irregularSender{}
	}
	return irregularSender{link: getAccountLink(account), key: account.PublicKey}
}

// followHead advances the queues in memory from a previous head, and reads from disk only what does not simply continue.
func (p *Pool) followHead(previous *state.State) {
	accounts, changed, previousCount := &p.view.HeadState.Accounts, map[uint64]bool{}, p.queues.totalCount
	for sender, queue := range p.queues.lists {
		account := accounts.Get(sender)
		remaining := queue.items[queue.findNonce(account.Nonce):]
		if len(remaining) > 0 && (account.PublicKey != queue.key || getLink(&remaining[0].Transfer) != getAccountLink(account)) {
			changed[sender] = true
		}
		if len(remaining) < len(queue.items) {
			queue.waitingSince = p.queues.now
		}
		p.queues.setItems(sender, queue, remaining)
	}
	// Memory is below one block's worth if an earlier reload has removed items, for example after a key rotation.
	hasFreeRoom := p.queues.totalCount < max(previousCount, min(p.queues.blockLength, p.queues.maxItemCount))
	for sender, rest := range p.queues.overflows {
		account := accounts.Get(sender)
		_, isIrregular := p.irregular[sender]
		isUnlinked := p.queues.lists[sender] == nil && (getAccountLink(account) != rest.first || account.PublicKey != previous.Accounts.Get(sender).PublicKey)
		if isUnlinked || isIrregular && hasFreeRoom {
			changed[sender] = true
		}
	}
	for sender, last := range p.irregular {
		if current := describeSender(accounts.Get(sender)); last.link != current.link || last.key != current.key {
			changed[sender] = true
		}
	}
	if len(changed) > 0 {
		p.reloadQueues(changed)
	}
	if hasFreeRoom && p.queues.overflowCount > 0 {
		if unordered := p.refillQueues(); len(unordered) > 0 {
			p.reloadQueues(unordered)
		}
	}
}

// recountStale reloads the senders whose stale transfers a new finalized state may have superseded (HOLD-3).
func (p *Pool) recountStale(previous *state.State) {
	changed := map[uint64]bool{}
	for sender, marked := range p.irregular {
		if marked.staleEnd > 0 && describeSender(previous.Accounts.Get(sender)).link != describeSender(p.view.FinalizedState.Accounts.Get(sender)).link {
			changed[sender] = true
		}
	}
	if len(changed) > 0 {
		p.reloadQueues(changed)
	}
}
