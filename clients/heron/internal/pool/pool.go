// Package pool holds transfers: those that this node has acknowledged, and the candidates that
// other nodes forward to it (transfers.md). It touches no file except through the chain's store.
package pool

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// entryBytes allows for the slack of a growing slice and for a list of one entry. It overstates a
// backlog, of which memory holds only the hashes.
const entryBytes = 384

// entry is a transfer whose signature verifies under the key of the list that holds it.
type entry struct {
	types.SignedTransfer
	hash types.Root
}

func (e *entry) getID() types.TransferID {
	return types.TransferID{Sender: e.Transfer.GetSender(), Nonce: e.Transfer.Nonce, Hash: e.hash}
}

// continuation is the nonce and previous hash that an account's next transfer must have.
type continuation struct {
	nonce        uint64
	previousHash [8]byte
}

func getAccountContinuation(account *types.Account) continuation {
	return continuation{account.Nonce, account.PreviousHash}
}
func getTransferContinuation(transfer *types.Transfer) continuation {
	return continuation{transfer.Nonce, transfer.PreviousHash}
}

// getNext returns what follows the transfer with hash that continues p.
func (p continuation) getNext(hash *types.Root) continuation {
	return continuation{p.nonce + 1, [8]byte(hash[:])}
}

// Hooks are called without the pool's mutex, and must not block.
type Hooks struct {
	// OnAccepted gets the newly held transfers of a submission, before their fsync.
	OnAccepted func([]types.TransferID)
	// OnBatchWaiting follows the first batch that is left to VerifyDueBatches, and OnCandidates a verification.
	OnBatchWaiting, OnCandidates func()
	// IsProposing reports whether an attached group is the proposer of the clock slot.
	IsProposing func() bool
	// HasBuildLimit reports whether late blocks have set a build limit (FORWARD-6).
	HasBuildLimit func() bool
}

// Pool is safe for concurrent use. Its lock is taken inside chain.Read, never the reverse.
type Pool struct {
	Hooks Hooks
	chain *chain.Chain
	// capacity is --pool-transfers, or 0 for the default.
	capacity int

	// receiving lets one forwarded batch be verified at a time, which bounds the memory when all
	// nodes send at once, and verifies a transfer that two of them send only once.
	receiving       sync.Mutex
	received        []forwardedBatch
	receivedCount   int
	isVerifyingMany atomic.Bool
	// nextVerificationAt is the monotonic time from which a small batch is verified (SEGMENT-FORWARD-1).
	nextVerificationAt time.Duration
	// firstReceivedAt is the monotonic time of received[0].
	firstReceivedAt time.Duration

	// nextReleaseHeight follows the finalized height of the latest scan by ReleaseFinalized, which owns it.
	nextReleaseHeight uint64

	mutex sync.Mutex
	// view is the chain that the queues and candidates continue; nil before the first use.
	view                    *chain.View
	queues                  map[uint64]*queue
	queuedCount, staleCount int
	// isHeadFrozen is set while the queues start at the finalized nonces, since the head may be orphaned (FORWARD-3).
	isHeadFrozen bool
	// memberCounts counts each member's queued and stale transfers.
	memberCounts [types.MaxMembers]int
	// acceptedCount counts the transfers that were ever accepted.
	acceptedCount atomic.Int64
	// lastAcceptedSlot is the clock slot of the latest accepted transfer, if hasAccepted.
	lastAcceptedSlot int64
	hasAccepted      bool
	// forwardSlot is the slot for which the queues' forwarding progress counts.
	forwardSlot uint64
	// isProgressLost is set from a reload of the queues until the next AppendUnsent.
	isProgressLost bool
	backlog        backlogHistory
	// heldBuffer is the memory of submission.held, which only the holder of mutex uses.
	heldBuffer []store.LoggedTransfer
	// unsent holds the queues that may have entries to forward.
	unsent     map[uint64]*queue
	candidates *candidateSet
	// contested is nil unless the head is contested.
	contested *contestedHead
	omissions omissionDetector
}

// New returns the pool of the transfers in the chain's store.
func New(c *chain.Chain, capacity int) *Pool {
	p := &Pool{chain: c, capacity: capacity, queues: map[uint64]*queue{}, unsent: map[uint64]*queue{}}
	p.candidates = newCandidateSet()
	p.Hooks = Hooks{
		OnAccepted: func([]types.TransferID) {}, OnBatchWaiting: func() {}, OnCandidates: func() {},
		IsProposing: func() bool { return true }, HasBuildLimit: func() bool { return false },
	}
	return p
}

// runLocked calls use with the pool locked and brought up to date with a chain that does not change.
func (p *Pool) runLocked(use func(view *chain.View)) {
	hasBuildLimit := p.Hooks.HasBuildLimit()
	p.chain.Read(func(view *chain.View) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.backlog.followClock(p.chain.GetCurrentSlot(), p.queuedCount, hasBuildLimit)
		previousCount := p.queuedCount
		isHeadFrozen, isHeadNew := p.chain.IsHeadFrozen(), true
		isRootChanged := p.view != nil && view.Head.Root != p.view.Head.Root
		followsHead := p.view != nil && !p.isHeadFrozen && !isHeadFrozen
		if p.view == nil || view.ReorgCount != p.view.ReorgCount || isHeadFrozen != p.isHeadFrozen ||
			isHeadFrozen && (view.Head.Root != p.view.Head.Root || view.Finalized.Root != p.view.Finalized.Root) {
			var previous *state.State
			if followsHead {
				previous = p.view.HeadState
			}
			p.view, p.isHeadFrozen = view, isHeadFrozen
			p.reloadQueues(previous)
			p.isProgressLost = true
		} else if view.Head.Root != p.view.Head.Root {
			p.view = view
			p.advanceQueues()
		} else {
			isHeadNew = false
		}
		p.view, p.candidates.blockLimit = view, p.chain.GetBlockLimit()
		p.candidates.nextSlot = p.chain.GetCurrentSlot() + 1
		if isHeadNew && followsHead {
			p.backlog.recordHead(previousCount - p.queuedCount)
		} else if isRootChanged {
			p.backlog.recordHead(0) // The queues did not follow the head, so their change is no inclusion.
		}
		if isHeadNew {
			p.detectOmission()
		}
		isContestChanged := p.followContestedHead(view)
		if isHeadNew || isContestChanged {
			p.candidates.dropIncluded(p.getIncludedState())
		}
		use(view)
	})
}

// FollowChain releases the memory of what the head includes and of expired candidates. It returns each omission once, or else nil.
func (p *Pool) FollowChain() (omission *Omission) {
	p.runLocked(func(*chain.View) {
		p.candidates.dropExpired(p.chain.GetClockSlot())
		omission = p.omissions.takeOmission()
	})
	return omission
}

// GetQueuedCount returns the number of transfers in the queues.
func (p *Pool) GetQueuedCount() (count int) {
	p.runLocked(func(*chain.View) { count = p.queuedCount })
	return count
}

// IsActive implements the condition of FORWARD-2.
func (p *Pool) IsActive() (isActive bool) {
	p.runLocked(func(*chain.View) {
		isActive = p.queuedCount > 0 || p.hasAccepted && p.chain.GetClockSlot()-p.lastAcceptedSlot <= 32
	})
	return isActive
}

// isVerified reports whether the pool has verified these bytes under key.
func (p *Pool) isVerified(transfer *types.SignedTransfer, key *types.EdKey) bool {
	// With a frozen head, a queue may begin with transfers that an earlier key signed.
	if q := p.queues[transfer.Transfer.GetSender()]; q != nil && q.key == *key && !p.isHeadFrozen {
		if index := q.findIndex(transfer.Transfer.Nonce); index >= 0 && index < len(q.transfers) && q.transfers[index] == *transfer {
			return true
		}
	}
	candidate := p.candidates.findCandidate(&transfer.Transfer, key)
	return candidate != nil && candidate.Signature == transfer.Signature
}

// ListUnverified returns the indices of the transfers that the pool has not verified under their
// sender's key in parent. It leaves out unknown senders, and does not read the chain.
func (p *Pool) ListUnverified(parent *state.State, transfers []types.SignedTransfer) []int {
	indices := make([]int, 0, len(transfers))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range transfers {
		if sender := transfers[index].Transfer.GetSender(); parent.HasAccount(sender) && !p.isVerified(&transfers[index], parent.Accounts.GetKey(int(sender))) {
			indices = append(indices, index)
		}
	}
	return indices
}

// GetUsage reports the pool's memory.
func (p *Pool) GetUsage() []bounded.Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return []bounded.Usage{
		bounded.NewUsage("transfer_queues", p.queuedCount, p.getCapacity(), entryBytes),
		bounded.NewUsage("transfer_candidates", p.candidates.count, p.candidates.getCapacity(), entryBytes),
	}
}

// getCapacity returns --pool-transfers. Its default follows the block limit, which the consortium can change.
func (p *Pool) getCapacity() int { return cmp.Or(p.capacity, max(200_000, 4*p.chain.GetBlockLimit())) }

// GetAcceptedCount returns the number of transfers that this process has accepted.
func (p *Pool) GetAcceptedCount() int64 { return p.acceptedCount.Load() }

// ListQueue returns up to limit transfers of a sender's queue from firstNonce on. They are fsynced (HOLD-1).
func (p *Pool) ListQueue(sender, firstNonce uint64, limit int) (transfers []types.SignedTransfer) {
	p.runLocked(func(*chain.View) {
		q := p.queues[sender]
		if q == nil {
			return
		}
		l := p.newLookup()
		defer l.close()
		for index := q.findIndex(max(firstNonce, q.start.nonce)); index >= 0 && index < len(q.hashes) && len(transfers) < limit; index++ {
			transfers = append(transfers, l.readTransfer(q, index))
		}
	})
	p.chain.Store.HeldLog.Sync()
	return transfers
}
