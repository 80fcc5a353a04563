// Package pool implements transfers.md: held transfers, their status, and a proposer's candidates.
// Its only I/O is through a Log and the chain.
package pool

import (
	"cmp"
	"slices"
	"sync"
	"unsafe"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// LogEntry is a held transfer on disk.
type LogEntry struct {
	Signed types.SignedTransfer
	Hash   types.Root
	// Key is the key under which the signature has verified, or zero.
	Key types.EdKey
}

// Log keeps held transfers in the order of acceptance. It is safe for concurrent use, and does not return if the disk fails.
type Log interface {
	Append([]LogEntry)
	// Sync makes all earlier appends durable.
	Sync()
	// Scan visits all entries. An entry is valid during the call only, and may occur more than once.
	Scan(visit func(*LogEntry))
	// Compact may delete entries that are obsolete.
	Compact(isObsolete func(*LogEntry) bool)
}

// item is a transfer whose signature has verified under its list's key.
type item struct {
	types.SignedTransfer
	hash types.Root
	// mark is the forwarding pass in which a queued transfer was last sent, or a candidate's slot.
	mark uint64
}

// itemBytes allows for the slack of slices and for one list per transfer.
const itemBytes = int(unsafe.Sizeof(item{})) + 96

// senderList has one sender's transfers in nonce order.
type senderList struct {
	member uint64
	key    types.EdKey
	items  []item
}

// findNonce returns the index of the first item with at least that nonce.
func (l *senderList) findNonce(nonce uint64) int {
	index, _ := slices.BinarySearchFunc(l.items, nonce, func(current item, nonce uint64) int { return cmp.Compare(current.Transfer.Nonce, nonce) })
	return index
}

// find returns the first item with a nonce that matches, or nil. The list may be nil.
func (l *senderList) find(nonce uint64, matches func(*item) bool) *item {
	if l == nil {
		return nil
	}
	for index := l.findNonce(nonce); index < len(l.items) && l.items[index].Transfer.Nonce == nonce; index++ {
		if matches(&l.items[index]) {
			return &l.items[index]
		}
	}
	return nil
}

func (l *senderList) findHash(nonce uint64, hash types.Root) *item {
	return l.find(nonce, func(current *item) bool { return current.hash == hash })
}

func (l *senderList) hasVerified(signed *types.SignedTransfer, key *types.EdKey) bool {
	return l != nil && l.key == *key && l.find(signed.Transfer.Nonce, func(current *item) bool { return current.SignedTransfer == *signed }) != nil
}

// senderLists counts the items of each member.
type senderLists struct {
	lists        map[uint64]*senderList
	totalCount   int
	memberCounts [types.MaxMembers]int
}

func (s *senderLists) getList(sender uint64, account *types.Account) *senderList {
	if s.lists[sender] == nil {
		s.lists[sender] = &senderList{member: account.Member, key: account.PublicKey}
	}
	return s.lists[sender]
}

// setItems replaces the items of an existing list, and removes an empty list.
func (s *senderLists) setItems(sender uint64, list *senderList, items []item) {
	s.totalCount += len(items) - len(list.items)
	s.memberCounts[list.member] += len(items) - len(list.items)
	if list.items = items; len(items) == 0 {
		delete(s.lists, sender)
	}
}

// Pool is safe for concurrent use.
type Pool struct {
	chain *chain.Chain
	clock clock.Clock
	log   Log
	// limit is --pool-transfers.
	limit int

	// compactionMutex is taken after mutex. It keeps positions in the log stable.
	compactionMutex sync.Mutex

	mutex sync.Mutex
	// view is the one that the queues continue.
	view   *chain.View
	queues queueSet
	// irregular has the senders with held transfers that are neither queued nor passed by the head.
	irregular  map[uint64]irregularSender
	forwarding forwardingPass
	candidates senderLists
	quotas     map[quotaKey]int
}

// New loads the queues from the log.
func New(blockChain *chain.Chain, timeSource clock.Clock, log Log, limit int) *Pool {
	p := &Pool{
		chain: blockChain, clock: timeSource, log: log, limit: limit, view: blockChain.GetView(),
		queues: queueSet{
			senderLists: senderLists{lists: map[uint64]*senderList{}}, overflows: map[uint64]*overflow{},
			memberWindow: windowBlocks * int(blockChain.MaxTransfersPerBlock), totalWindow: limit,
		},
		candidates: senderLists{lists: map[uint64]*senderList{}},
		irregular:  map[uint64]irregularSender{}, quotas: map[quotaKey]int{}, forwarding: forwardingPass{unsent: map[uint64]bool{}},
	}
	p.reload(nil)
	return p
}

// lock locks the pool and brings it up to date with the chain.
func (p *Pool) lock() (unlock func()) {
	p.mutex.Lock()
	old := p.view
	if p.view = p.chain.GetView(); p.view.ReorgCount != old.ReorgCount {
		p.reload(nil)
		p.expireCandidates()
	} else if p.view.Head.Root != old.Head.Root {
		p.followHead(old.HeadState)
		p.expireCandidates()
	}
	return p.mutex.Unlock
}

// Maintain drops what the head has included and what the clock has made obsolete.
func (p *Pool) Maintain() {
	defer p.lock()()
	p.expireCandidates()
}

// Compact deletes from disk what the finalized nonces have passed (HOLD-2).
func (p *Pool) Compact() {
	unlock := p.lock() // The queues must not lag behind what is deleted.
	finalized := p.view.FinalizedState
	unlock()
	p.compactionMutex.Lock()
	defer p.compactionMutex.Unlock()
	p.log.Compact(func(entry *LogEntry) bool {
		return isPassed(finalized, entry.Signed.Transfer.Sender, entry.Signed.Transfer.Nonce)
	})
}

// isPassed reports whether the sender's nonce in a state is above nonce.
func isPassed(post *state.State, sender, nonce uint64) bool {
	account := post.Accounts.Get(sender)
	return account != nil && nonce < account.Nonce
}

// CountQueued returns the number of queued transfers.
func (p *Pool) CountQueued() int {
	defer p.lock()()
	return p.queues.countAll()
}

// GetUsage reports the collections in memory.
func (p *Pool) GetUsage() []limits.Usage {
	defer p.lock()()
	return []limits.Usage{
		limits.CountUsage("transfer_queues", p.queues.totalCount, p.limit, itemBytes),
		limits.CountUsage("transfer_candidates", p.candidates.totalCount, p.getCandidateLimit(), itemBytes),
		limits.CountUsage("irregular_senders", len(p.irregular)+len(p.queues.overflows), 2*int(p.view.HeadState.Accounts.Len()), 96),
	}
}

// DropVerified is transition.Processor.DropVerified: a signature that the pool has verified under the same key is not verified again.
func (p *Pool) DropVerified(transfers []types.SignedTransfer, checks []verify.TransferCheck) []verify.TransferCheck {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remaining := checks[:0]
	for index, check := range checks {
		if !p.hasVerified(&transfers[index], check.Key) {
			remaining = append(remaining, check)
		}
	}
	return remaining
}

func (p *Pool) hasVerified(signed *types.SignedTransfer, key *types.EdKey) bool {
	sender := signed.Transfer.Sender
	return p.candidates.lists[sender].hasVerified(signed, key) || p.queues.lists[sender].hasVerified(signed, key)
}
