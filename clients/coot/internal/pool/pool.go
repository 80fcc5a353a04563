// Package pool implements transfers.md: held transfers, their status, and a proposer's candidates.
// Its only I/O is through a Log and the chain.
package pool

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// item is a transfer whose signature has verified under its list's key.
type item struct {
	types.SignedTransfer
	hash types.Root
	forwardingMark
}

type forwardingMark struct {
	// targetSlot is the latest slot for which the transfer was forwarded, by this node or to it.
	targetSlot uint64
	// sentIndex is the index that TakeUnsent gave a queued transfer for that slot.
	sentIndex int32
}

// itemBytes allows for the slack of slices and for one list per transfer.
const itemBytes = int(unsafe.Sizeof(item{})) + 96

// senderList has one sender's transfers in nonce order.
type senderList struct {
	member uint64
	key    types.EdKey
	items  []item
	// waitingSince is the monotonic time at which a queue got its present first item.
	waitingSince time.Duration
}

// findNonce returns the index of the first item with at least that nonce.
func (l *senderList) findNonce(nonce uint64) int {
	isAtLeast := func(index int) bool { return index == len(l.items) || l.items[index].Transfer.Nonce >= nonce }
	if isAtLeast(0) {
		return 0
	}
	// Nonces are nearly always consecutive.
	if guess := int(min(nonce-l.items[0].Transfer.Nonce, uint64(len(l.items)))); isAtLeast(guess) && !isAtLeast(guess-1) {
		return guess
	}
	return sort.Search(len(l.items), isAtLeast)
}

// findItem returns the first item with a nonce that matches, or nil. The list may be nil.
func (l *senderList) findItem(nonce uint64, matches func(*item) bool) *item {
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
	return l.findItem(nonce, func(current *item) bool { return current.hash == hash })
}

func (l *senderList) hasVerified(signed *types.SignedTransfer, key *types.EdKey) bool {
	return l != nil && l.key == *key && l.findItem(signed.Transfer.Nonce, func(current *item) bool { return current.SignedTransfer == *signed }) != nil
}

// senderLists counts the items of each member.
type senderLists struct {
	lists        map[uint64]*senderList
	totalCount   int
	memberCounts [types.MaxMembers]int
	// now is the waitingSince of a new list.
	now time.Duration
}

func (s *senderLists) ensureList(sender uint64, account *state.Account) *senderList {
	if s.lists[sender] == nil {
		s.lists[sender] = &senderList{member: account.Member, key: account.PublicKey, waitingSince: s.now}
	}
	return s.lists[sender]
}

// setItems replaces the items of an existing list, and removes an empty list.
func (s *senderLists) setItems(sender uint64, list *senderList, items []item) {
	s.totalCount += len(items) - len(list.items)
	s.memberCounts[list.member] += len(items) - len(list.items)
	if cap(items) > 2*len(items)+1 {
		items = slices.Clone(items) // Releases the memory of removed items.
	}
	list.items = items
	if len(items) == 0 {
		delete(s.lists, sender)
	}
}

const resubmittedLength = 8192

// Pool is safe for concurrent use.
type Pool struct {
	// CandidateSignal is notified when VerifyStreamedCandidates must run.
	CandidateSignal limits.Signal
	// HandleQueued is called when transfers may have been queued, before they are durable. HandleVerified is called when candidates have been added.
	// Neither may block, and they may be replaced only before the pool's first use.
	HandleQueued, HandleVerified func()
	// IsProposing reports whether an attached group is the proposer of the clock slot. The same rules apply to it.
	IsProposing func() bool
	// HasBuildLimit reports whether the node has a limit by FORWARD-6. The same rules apply to it.
	HasBuildLimit func() bool
	// Arrivals has the times at which the unfinalized transfers were accepted.
	Arrivals Arrivals
	// nextVerificationAt belongs to VerifyStreamedCandidates.
	nextVerificationAt time.Duration

	chain *chain.Chain
	clock clock.Clock
	log   *markedLog
	// configuredLimit is --pool-transfers, or 0 for the default.
	configuredLimit int
	// batcher verifies one batch at a time, without the lock, so that on one core an import gets at least half of it.
	batcher parallel.Batcher[verify.TransferCheck]
	// verifiedParts has the digests of previewed parts, each with its senders' keys, whose signatures are all valid.
	verifiedParts *lru.Cache[[sha256.Size]byte, struct{}]

	// partsMutex is held while VerifyPreviewParts runs. It is taken before mutex.
	partsMutex sync.Mutex
	// searchMutex makes status queries take turns at reading the whole log.
	searchMutex sync.Mutex
	// admissionMutex serializes the large parts of forwarded batches. It is taken before mutex.
	admissionMutex sync.Mutex
	// verificationMutex is held from taking a batch out of unverified until it is in candidates. It is taken after admissionMutex and before mutex.
	verificationMutex sync.Mutex
	// isScanningLog says that mutex is held for a read of the log.
	isScanningLog atomic.Bool

	mutex sync.Mutex
	// view is the one that the queues continue.
	view   *chain.View
	queues queueSet
	// irregular has the senders with held transfers that are neither queued nor passed by the head.
	irregular map[uint64]irregularSender
	// heldTails has, for a sender, a link all of whose unfinalized predecessors are in the log (HOLD-5).
	heldTails map[uint64]link
	// staleCounts has each member's stale transfers, as of the current submission.
	staleCounts map[uint64]int
	forwarding  forwardingPass
	backlog     backlogTracker
	candidates  senderLists
	// unverified candidates wait for enough others to fill a batch.
	unverified []submission
	// resubmitted has the digests of the included transfers that were recently written for SUBMIT-5, so that a retry writes nothing.
	resubmitted *lru.Cache[[sha256.Size]byte, struct{}]
	quotas      map[quotaKey]quota
}

// New loads the queues from the log. limit is --pool-transfers, or 0 for the default.
func New(blockChain *chain.Chain, timeSource clock.Clock, log Log, limit int) *Pool {
	p := &Pool{
		CandidateSignal: limits.NewSignal(), HandleQueued: func() {}, HandleVerified: func() {}, IsProposing: func() bool { return true },
		HasBuildLimit: func() bool { return false },
		chain:         blockChain, clock: timeSource, log: &markedLog{Log: log, passedBy: map[uint32]*chain.Entry{}}, configuredLimit: limit,
		batcher:       parallel.Batcher[verify.TransferCheck]{Verify: blockChain.Processor.FindRefusedTransfers},
		verifiedParts: limits.NewCache[[sha256.Size]byte, struct{}](maxVerifiedParts),
		resubmitted:   limits.NewCache[[sha256.Size]byte, struct{}](resubmittedLength),
		queues:        queueSet{senderLists: senderLists{lists: map[uint64]*senderList{}}, overflows: map[uint64]*overflow{}},
		candidates:    senderLists{lists: map[uint64]*senderList{}},
		irregular:     map[uint64]irregularSender{}, heldTails: map[uint64]link{}, staleCounts: map[uint64]int{}, quotas: map[quotaKey]quota{},
		forwarding: forwardingPass{unsent: map[uint64]uint64{}},
		backlog:    backlogTracker{summaries: limits.NewCache[types.Root, blockSummary](maxBlockSummaries)},
	}
	p.setView(blockChain.GetView())
	p.backlog.clockSlot = blockChain.Network.GetNonNegativeSlot(timeSource.Now())
	p.reloadQueues(nil)
	return p
}

// setView also follows the block limit, which the consortium can change.
func (p *Pool) setView(view *chain.View) {
	p.view, p.queues.now = view, p.clock.Elapsed()
	p.queues.blockLength = p.chain.Network.GetBlockLimit(&view.HeadState.StateCore)
	p.queues.maxItemCount = cmp.Or(p.configuredLimit, max(200_000, 4*p.queues.blockLength))
}

// ListQueue returns the part of a sender's queue that is in memory, from a nonce on, once it is durable (HOLD-1).
func (p *Pool) ListQueue(sender, firstNonce uint64, maxCount int) (transfers []types.SignedTransfer) {
	defer p.log.Sync() // It runs without the lock.
	defer p.lockAndFollowHead()()
	if queue := p.queues.lists[sender]; queue != nil {
		items := queue.items[queue.findNonce(firstNonce):]
		for index := range min(len(items), maxCount) {
			transfers = append(transfers, items[index].SignedTransfer)
		}
	}
	return transfers
}

// lockAndFollowHead locks the pool and brings it up to date with the chain, which may read the log and verify signatures.
func (p *Pool) lockAndFollowHead() (unlock func()) {
	p.mutex.Lock()
	isUpdated := false
	defer func() {
		if !isUpdated {
			p.mutex.Unlock() // net/http recovers from a panic, and the next import needs the lock.
		}
	}()
	old, oldFinalized := p.view, p.view.FinalizedState
	p.setView(p.chain.GetView())
	queuedCount, isReorg := p.queues.countAll(), p.view.ReorgCount != old.ReorgCount
	p.backlog.noteQueueLength(p.chain.Network.GetNonNegativeSlot(p.clock.Now()), queuedCount, p.HasBuildLimit)
	if isReorg || p.view.Head.Root != old.Head.Root {
		if isReorg {
			if p.view.ReorgCount > old.ReorgCount+1 || p.view.OrphanedRoot != old.Head.Root {
				p.markAllUnsent()
			}
			p.log.forgetOrphanedMarks(p.chain)
			p.reloadQueues(nil)
		} else {
			p.followHead(old.HeadState)
		}
		p.backlog.hasNewHead = true
		p.backlog.includedCounts[0] += queuedCount - p.queues.countAll()
		p.expireCandidates()
	}
	if p.view.FinalizedState != oldFinalized {
		p.recountStale(oldFinalized)
		maps.DeleteFunc(p.heldTails, func(sender uint64, tail link) bool { return isPassed(p.view.FinalizedState, sender, tail.nonce-1) })
	}
	isUpdated = true
	return p.mutex.Unlock
}

func (p *Pool) withLock(use func()) {
	defer p.lockAndFollowHead()()
	use()
}

// DropObsolete drops what the head has included and what the clock has made obsolete.
func (p *Pool) DropObsolete() {
	defer p.lockAndFollowHead()()
	p.expireCandidates()
}

// isPassed reports whether the sender's nonce in a state is above nonce.
func isPassed(post *state.State, sender, nonce uint64) bool {
	account := post.Accounts.Get(sender)
	return account != nil && nonce < account.Nonce
}

// CountQueued returns the number of queued transfers.
func (p *Pool) CountQueued() int {
	defer p.lockAndFollowHead()()
	return p.queues.countAll()
}

// GetUsage reports the collections in memory.
func (p *Pool) GetUsage() []limits.Usage {
	defer p.lockAndFollowHead()()
	return []limits.Usage{
		limits.CountUsage("transfer_queues", p.queues.totalCount, p.queues.maxItemCount, itemBytes),
		limits.CountUsage("transfer_candidates", p.candidates.totalCount+len(p.unverified), p.getCandidateLimit()+streamBatchLength, itemBytes),
		limits.CountUsage("verified_parts", p.verifiedParts.Len(), maxVerifiedParts, 160),
		limits.CountUsage("resubmitted_transfers", p.resubmitted.Len(), resubmittedLength, 160),
		limits.CountUsage("held_tails", len(p.heldTails), int(p.view.HeadState.Accounts.Len()), 48),
		limits.CountUsage("irregular_senders", len(p.irregular)+len(p.queues.overflows), 2*int(p.view.HeadState.Accounts.Len()), 96),
	}
}

// CountSelectable returns an upper bound on the transfers that a block could take.
func (p *Pool) CountSelectable() int {
	defer p.lockAndFollowHead()()
	return p.queues.totalCount + p.candidates.totalCount + len(p.unverified)
}
