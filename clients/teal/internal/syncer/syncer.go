package syncer

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// gossipGraceDivisor gives the fraction of a slot that a ready node leaves to gossip (SYNC-FETCH-3).
	gossipGraceDivisor       = 6
	maxResumeRoots           = 256
	conflictLogIntervalSlots = 8
	// maxTrackedPeers bounds each cache of what peers cannot serve.
	maxTrackedPeers = 1024
)

// Peers is the peer port; see p2p.Host.
type Peers interface {
	// ListStatuses returns a list that belongs to the caller.
	ListStatuses() []wire.PeerStatus
	ListSilentStatuses() []wire.PeerStatus
	Request(ctx context.Context, key types.EdKey, kind uint8, request any, receive func(payload []byte) error) error
	PenalizePeer(key types.EdKey, amount int, cause error)
}

// Node is the node that a Syncer fills. It ends the process on a fatal error, so its methods return
// only rejections.
type Node interface {
	GetTimeMs() int64
	ArePeersConfigured() bool
	GetView() *chain.View
	// GetSyncState returns the state and the time of its last change.
	GetSyncState() (State, time.Time)
	// UpdateChain calls update with exclusive access to the chain.
	UpdateChain(update func(*chain.Chain) error) error
	ImportFetched(block *types.SignedBlock) error
	// GetSyncDelay returns how long a block should be left to its assembly or its import, or 0.
	GetSyncDelay(root types.Root) time.Duration
	// AddPeerCertificate verifies and handles a certificate of NET-STATUS-3, if its sets are known.
	AddPeerCertificate(certificate *types.Certificate) error
	// GetPendingPin returns the root of --wss-checkpoint while the finalized epoch is below the pin's.
	GetPendingPin() (root types.Root, isPending bool)
	// GetUnestablishedPinSlot returns the first slot of the pin's epoch until the pin is established.
	GetUnestablishedPinSlot() (slot uint64, isUnestablished bool)
	// IsBacked implements SYNC-BACKING-1.
	IsBacked() bool
	// FinishPass applies SYNC-READY-2, and makes the node ready if that says so.
	FinishPass(pass Pass) readiness.Decision
	// GetBackfillFloor returns the slot down to which history is needed, and false to pause.
	GetBackfillFloor() (uint64, bool)
	// ExitOnError ends the process if err is not nil.
	ExitOnError(err error)
}

// Progress describes a syncing node (SYNC-STATE-1).
type Progress struct {
	Phase                string
	Percent, SecondsLeft uint64
}

// Syncer runs passes while the node is syncing, and follows its peers' statuses otherwise.
type Syncer struct {
	node         Node
	peers        Peers
	clock        Clock
	store        *store.Store
	verifier     *committee.Verifier
	logger       *slog.Logger
	slotDuration time.Duration
	wake         chan struct{}
	download     atomic.Pointer[download]
	missed       atomic.Pointer[missedBlock]

	importCount      atomic.Int64
	lastImportedRoot atomic.Pointer[types.Root]
	// anchorRoot is the block of the latest verified anchor, which may be in the tree (SYNC-JUMP-2).
	anchorRoot atomic.Pointer[types.Root]
	// hasNewAnchor restarts the backfill of records after a checkpoint sync.
	hasNewAnchor atomic.Bool
	// resumeRoots has the last block of each peer's fetch that ended early, until the next locator.
	resumeRoots *lru.Cache[types.EdKey, types.Root]
	// pinMissTimes has when each peer last answered that it lacks the pin, or zero once it has delivered.
	pinMissTimes *lru.Cache[types.EdKey, time.Time]
	// futureFetchTimes has when each peer was last asked for the ancestors of a head in the future.
	futureFetchTimes *lru.Cache[types.EdKey, time.Time]
	// pinnedHeader is nil until a peer has supplied it. It makes the records of peers that lack the pin usable.
	pinnedHeader atomic.Pointer[types.BlockHeader]
	// deliveringCount counts the open fetches that have imported a block.
	deliveringCount    atomic.Int64
	firstFetches       firstFetchTracker
	reputation         *reputation
	fetches            sync.WaitGroup
	conflictLogLimiter rate.Sometimes

	mutex      sync.Mutex // Guards the next two fields.
	progress   Progress
	phaseStart time.Time

	// The remaining fields belong to the goroutine of Run.
	firstStatusAt   time.Time
	fetching        fetchingPeriod
	attempts        map[types.EdKey]*attempt
	backgroundFetch *fetch // The latest that was slow from its start.
	// abandonCount is the number of stalled downloads since the last that succeeded.
	abandonCount       int
	pacer              repeatPacer
	anchorAskedAt      time.Time
	handoffsAskedAt    time.Time
	handlePinnedHeader func(*types.BlockHeader)
}

// New returns a syncer that does nothing until Run.
func New(node Node, peers Peers, clock Clock, chainStore *store.Store, verifier *committee.Verifier, logger *slog.Logger) *Syncer {
	s := &Syncer{
		node: node, peers: peers, clock: clock, store: chainStore, verifier: verifier, logger: logger, slotDuration: verifier.GetDuration(1),
		wake: make(chan struct{}, 1), reputation: newReputation(clock, verifier.GetDuration(1)), attempts: map[types.EdKey]*attempt{},
		progress:    Progress{Phase: "connecting"},
		resumeRoots: lru.New[types.EdKey, types.Root](maxResumeRoots), pinMissTimes: lru.New[types.EdKey, time.Time](maxTrackedPeers),
		futureFetchTimes:   lru.New[types.EdKey, time.Time](maxTrackedPeers),
		conflictLogLimiter: rate.Sometimes{Interval: verifier.GetDuration(conflictLogIntervalSlots)},
	}
	s.pacer.clock, s.pacer.slowTimeout = clock, s.getSlowTimeout()
	return s
}

// Wake makes the syncer look at the node's state and its peers' statuses. It never blocks.
func (s *Syncer) Wake() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// IsDelivering reports whether a fetch that has imported a block is still open.
func (s *Syncer) IsDelivering() bool { return s.deliveringCount.Load() > 0 }

// GetProgress returns the progress, which is meaningful while the node is syncing.
func (s *Syncer) GetProgress() Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}

func (s *Syncer) setProgress(phase string, done, total uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if phase != s.progress.Phase || done == 0 {
		s.phaseStart = s.clock.Now()
	}
	total = max(total, done, 1)
	s.progress = Progress{phase, 100 * done / total, uint64(s.measureSince(s.phaseStart).Seconds() * float64(total-done) / float64(max(done, 1)))}
}

func (s *Syncer) waitForTimeout(ctx context.Context, duration time.Duration, wake <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-s.clock.After(duration):
	}
}

// Run works until ctx ends.
func (s *Syncer) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { s.runBackfill(ctx) })
	for ctx.Err() == nil {
		maps.DeleteFunc(s.attempts, func(_ types.EdKey, last *attempt) bool {
			return s.measureSince(last.statusAt) > exclusionSlots*s.slotDuration
		})
		if state, since := s.node.GetSyncState(); state == StateSyncing {
			s.runPassAndWait(ctx, since)
		} else if delay := s.followPeers(ctx); delay > 0 {
			// Statuses that arrive meanwhile are due later than the one that set the delay.
			s.waitForTimeout(ctx, delay, nil)
		} else {
			s.waitForTimeout(ctx, s.slotDuration, s.wake)
		}
	}
	group.Wait()
	s.fetches.Wait()
}

func inspectChain[T any](s *Syncer, read func(*chain.Chain) T) (result T) {
	_ = s.node.UpdateChain(func(tree *chain.Chain) error {
		result = read(tree)
		return nil
	})
	return result
}

func (s *Syncer) getNeed(status *wire.PeerStatus) Need {
	return GetNeed(s.verifier.Network, s.node.GetView(), &status.Status, s.node.GetTimeMs())
}
