package pool

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// link is what a transfer must have to follow an account or another transfer.
type link struct {
	nonce        uint64
	previousHash types.HashPrefix
}

func getLink(transfer *types.Transfer) link      { return link{transfer.Nonce, transfer.PreviousHash} }
func getAccountLink(account *types.Account) link { return link{account.Nonce, account.PreviousHash} }
func (current *item) getSuccessorLink() (next link) {
	return link{current.Transfer.Nonce + 1, current.hash.GetPrefix()}
}

// irregularSender is the account as it was when the sender's transfers were last read from disk.
type irregularSender struct {
	link link
	key  types.EdKey
	// hasUnlinked says that a validly signed transfer waits for its predecessor.
	hasUnlinked bool
}

func describeSender(account *types.Account) irregularSender {
	if account == nil {
		return irregularSender{}
	}
	return irregularSender{link: getAccountLink(account), key: account.PublicKey}
}

// followHead advances the queues in memory, and reads from disk only what does not simply continue.
func (p *Pool) followHead(isReorg bool) {
	if isReorg {
		p.reload(nil)
		return
	}
	accounts, changed := &p.view.HeadState.Accounts, map[uint64]bool{}
	for sender, queue := range p.queues.lists {
		account := accounts.Get(sender)
		remaining := queue.items[queue.findNonce(account.Nonce):]
		if len(remaining) > 0 && (account.PublicKey != queue.key || getLink(&remaining[0].Transfer) != getAccountLink(account)) {
			changed[sender] = true
		}
		p.queues.setItems(sender, queue, remaining)
	}
	for sender, last := range p.irregular {
		if last.hasUnlinked = false; last != describeSender(accounts.Get(sender)) {
			changed[sender] = true
		}
	}
	if p.hasOverflow && p.queues.totalCount <= p.limit/2 {
		p.reload(nil)
	} else if len(changed) > 0 {
		p.reload(changed)
	}
}

// supersededFilter derives HOLD-3 from the finalized state while the log is scanned in order.
// Only the superseded transfers of one branch for each sender are followed at a time, which is how they were accepted.
type supersededFilter struct {
	finalized *state.State
	next      map[uint64]link
}

func newSupersededFilter(finalized *state.State) supersededFilter {
	return supersededFilter{finalized, map[uint64]link{}}
}

func (f supersededFilter) isSuperseded(entry *LogEntry) bool {
	transfer := &entry.Signed.Transfer
	account := f.finalized.Accounts.Get(transfer.Sender)
	if account == nil || transfer.Nonce < account.Nonce {
		return false
	}
	next, hasNext := f.next[transfer.Sender]
	if transfer.Nonce == account.Nonce && transfer.PreviousHash != account.PreviousHash || hasNext && next == getLink(transfer) {
		f.next[transfer.Sender] = link{transfer.Nonce + 1, entry.Hash.GetPrefix()}
		return true
	}
	return false
}

// loadedSender has a sender's held transfers that the head has not passed.
type loadedSender struct {
	entries      []LogEntry
	highestNonce uint64
	isIrregular  bool
}

// reload rebuilds from disk the queues of some senders, or of all if senders is nil.
func (p *Pool) reload(senders map[uint64]bool) {
	isSelected := func(sender uint64) bool { return senders == nil || senders[sender] }
	previous := map[uint64]*senderList{}
	for sender, queue := range p.queues.lists {
		if isSelected(sender) {
			previous[sender] = &senderList{items: queue.items}
			p.queues.setItems(sender, queue, nil)
		}
	}
	for sender := range p.irregular {
		if isSelected(sender) {
			delete(p.irregular, sender)
		}
	}
	p.hasOverflow = p.hasOverflow && senders != nil
	for sender, loaded := range p.readLog(isSelected) {
		account := p.view.HeadState.Accounts.Get(sender)
		irregular := describeSender(account)
		if account != nil {
			valid, hasStale := p.dropStale(loaded.entries, account)
			items := findLongestChain(valid, getAccountLink(account))
			for index := range items {
				if old := previous[sender].findHash(items[index].Transfer.Nonce, items[index].hash); old != nil {
					items[index].mark = old.mark
				}
			}
			p.queues.setItems(sender, p.queues.getList(sender, account), items)
			p.forwarding.unsent[sender] = true
			irregular.hasUnlinked = len(items) < len(valid)
			loaded.isIrregular = loaded.isIrregular || hasStale || irregular.hasUnlinked
		}
		if loaded.isIrregular {
			p.irregular[sender] = irregular
		}
	}
}

// readLog reads as many transfers as the limit has room for. Past it, only those that precede a loaded one are added.
func (p *Pool) readLog(isSelected func(sender uint64) bool) map[uint64]*loadedSender {
	senders, superseded := map[uint64]*loadedSender{}, newSupersededFilter(p.view.FinalizedState)
	room := p.limit - p.queues.totalCount
	p.log.Scan(func(entry *LogEntry) {
		transfer := &entry.Signed.Transfer
		if !isSelected(transfer.Sender) {
			return
		}
		isSuperseded, account := superseded.isSuperseded(entry), p.view.HeadState.Accounts.Get(transfer.Sender)
		if account != nil && transfer.Nonce < account.Nonce {
			return
		}
		isUsable, loaded := account != nil && !isSuperseded, senders[transfer.Sender]
		if isUsable && room <= 0 && (loaded == nil || transfer.Nonce > loaded.highestNonce || room <= -p.limit) {
			p.hasOverflow = true
			return
		}
		if loaded == nil {
			loaded = new(loadedSender)
			senders[transfer.Sender] = loaded
		}
		if loaded.isIrregular = loaded.isIrregular || !isUsable; isUsable {
			loaded.entries, loaded.highestNonce = append(loaded.entries, *entry), max(loaded.highestNonce, transfer.Nonce)
			room--
		}
	})
	return senders
}

// dropStale returns the distinct transfers that verify under the account's key, in nonce order (HOLD-4).
func (p *Pool) dropStale(entries []LogEntry, account *types.Account) (valid []item, hasStale bool) {
	var checks []verify.TransferCheck
	var checked []*LogEntry
	for index := range entries {
		if entry := &entries[index]; entry.Key != account.PublicKey || entry.Key == (types.EdKey{}) {
			checks = append(checks, verify.TransferCheck{Key: &account.PublicKey, Hash: &entry.Hash, Signature: &entry.Signed.Signature})
			checked = append(checked, entry)
		}
	}
	isStale := map[*LogEntry]bool{}
	for _, index := range p.chain.FindInvalidTransfers(checks) {
		isStale[checked[index]] = true
	}
	for index := range entries {
		if !isStale[&entries[index]] {
			valid = append(valid, item{SignedTransfer: entries[index].Signed, hash: entries[index].Hash})
		}
	}
	slices.SortFunc(valid, func(left, right item) int {
		return cmp.Or(cmp.Compare(left.Transfer.Nonce, right.Transfer.Nonce), slices.Compare(left.hash[:], right.hash[:]))
	})
	return slices.CompactFunc(valid, func(left, right item) bool { return left.hash == right.hash }), len(isStale) > 0
}

// findLongestChain returns the longest chain from start among items, which are in nonce order.
func findLongestChain(items []item, start link) (longest []item) {
	type tail struct{ index, length int }
	best := make(map[link]tail, len(items))
	for index := range slices.Backward(items) {
		length := best[items[index].getSuccessorLink()].length + 1
		if key := getLink(&items[index].Transfer); length > best[key].length {
			best[key] = tail{index, length}
		}
	}
	longest = make([]item, 0, best[start].length)
	for next := best[start]; next.length > 0; next = best[items[next.index].getSuccessorLink()] {
		longest = append(longest, items[next.index])
	}
	return longest
}
