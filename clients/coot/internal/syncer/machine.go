// Package syncer implements sync.md. It reaches peers through a Network and reads the time from a Clock,
// and starts no goroutine of its own, so a simulation can drive it.
package syncer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// Network is the peers as the syncer needs them.
type Network interface {
	// ListStatuses returns the live and the unverified peers.
	ListStatuses() []wire.PeerStatus
	// ListSilentStatuses returns the other authenticated peers that have sent a status. Neither method may call the syncer.
	ListSilentStatuses() []wire.PeerStatus
	// IsConfigured reports whether the node depends on peers (SYNC-ROUND-1).
	IsConfigured() bool
	// Request returns when the response has ended.
	Request(ctx context.Context, request *wire.Request) error
}

// Host is what the syncer needs from the rest of the node.
type Host interface {
	// IsArriving reports whether gossip is delivering a block (PART-SYNC-1), or has delivered one that is not imported yet.
	IsArriving(root types.Root) bool
	ImportBlock(block *types.Block) error
	// HandleStateChange is called after a change of State or LacksStake. It must not block.
	HandleStateChange()
	// StartJob runs a function that makes requests, concurrently with its caller.
	StartJob(job func())
	// Exit ends the process after a fatal error.
	Exit(err error)
}

// ChunkStore keeps the chunks of an unfinished checkpoint sync.
type ChunkStore interface {
	WriteChunk(root types.Root, chunk []byte)
	ReadChunk(root types.Root) []byte
	DeleteChunks()
}

// Options are the dependencies of a Syncer.
type Options struct {
	Chain     *chain.Chain
	Clock     clock.Clock
	Network   Network
	Host      Host
	Chunks    ChunkStore
	Logger    *slog.Logger
	OwnMember uint64
	// ChunkRequestCount is the positive number of concurrent requests for chunks.
	ChunkRequestCount int
	// AssumeSynced is --assume-synced.
	AssumeSynced bool
}

// syncedFlag records that the node has been synced before (SYNC-ROUND-2).
const syncedFlag = "synced"

// Syncer is safe for concurrent use, except that calls of Step must not overlap, nor those of Backfill.
type Syncer struct {
	Options
	// Signal is notified when Step must run.
	Signal limits.Signal

	// These belong to Step and to Backfill.
	passes  passState
	fetches []*fetch
	// dueAt has, for each peer whose status calls for a fetch, the monotonic time at which a ready node starts it.
	dueAt               map[types.EdKey]time.Duration
	nextHandoffRepairAt time.Duration
	backfill            backfillState

	lacksStake atomic.Bool
	// hasNewAnchor restarts the backfill of records after a checkpoint sync.
	hasNewAnchor atomic.Bool
	// hasMarker is syncedFlag, for readers that must not wait for the store.
	hasMarker atomic.Bool
	// earlyOrigin is the system time at monotonic time zero if the process started before genesis. A forward clock step makes it nil.
	earlyOrigin atomic.Pointer[time.Time]
	// awaited is a status for which Step is scheduled already, or nil. In each slot, most peers announce the same one.
	awaited atomic.Pointer[types.Status]
	// nextUnusableFetchAt is the monotonic time before which no chain with a failed block or an unknown version is read again.
	nextUnusableFetchAt atomic.Int64
	// lastImported lets a fetch continue a side branch.
	lastImported atomic.Pointer[types.Root]
	// knownAnchor is a verified anchor block that the tree already had (SYNC-JUMP-2).
	knownAnchor atomic.Pointer[types.Root]
	// resumePoints has the end of each peer's last incomplete fetch (SYNC-FETCH-2).
	resumePoints   *lru.Cache[types.EdKey, resumePoint]
	pinnedHeader   atomic.Pointer[types.BlockHeader]
	deferredBundle atomic.Pointer[proof.Bundle]
	checkpointSync atomic.Pointer[checkpointSync]

	// mutex guards the fields below.
	mutex sync.Mutex
	state State
	// periodStart is the monotonic time at which the current period of syncing began.
	periodStart                            time.Duration
	wasReady                               bool
	lastTickSlot                           int64
	proofDeadlines                         []proofDeadline
	highestProofSlot, highestCertifiedSlot uint64
	// isConfigured is Network.IsConfigured as of the last tick.
	isConfigured                    bool
	nextSurveyAt, nextConflictLogAt time.Duration
	// The monotonic times since which members with a third of all stake, and with most of the sampled stake, are ahead; or zero.
	thirdAheadSince, majorityAheadSince time.Duration
	progress                            progress
	exclusions                          map[types.EdKey]exclusion
	// surplusUntil has the members that have served a surplus block (SYNC-FETCH-6).
	surplusUntil map[uint64]time.Duration
	// slowUntil has the members that are asked last (SYNC-FETCH-3).
	slowUntil map[uint64]time.Duration
	hints     map[types.EdKey]hint
	// pinRetryAt has the peers that lack the pin, with the monotonic time at which to ask each again.
	pinRetryAt map[types.EdKey]time.Duration
}

// New returns a syncer in the state Syncing.
func New(options Options) *Syncer {
	s := &Syncer{
		Options: options, Signal: limits.NewSignal(), periodStart: options.Clock.Elapsed(), highestProofSlot: options.Chain.GetHighestProof().Source.Slot,
		exclusions: map[types.EdKey]exclusion{}, surplusUntil: map[uint64]time.Duration{}, slowUntil: map[uint64]time.Duration{},
		hints: map[types.EdKey]hint{}, progress: progress{phase: "connecting"}, resumePoints: limits.NewCache[types.EdKey, resumePoint](maxResumePoints),
		pinRetryAt: map[types.EdKey]time.Duration{},
	}
	origin := s.getClockOrigin()
	s.lastTickSlot = s.getClockSlot()
	s.hasMarker.Store(s.Chain.HasFlag(syncedFlag))
	if s.lastTickSlot < 0 {
		s.earlyOrigin.Store(&origin)
	}
	if options.AssumeSynced {
		s.writeSyncedMarker()
	}
	return s
}

func (s *Syncer) writeSyncedMarker() {
	s.Chain.SetFlag(syncedFlag)
	s.hasMarker.Store(true)
}

func (s *Syncer) getClockOrigin() time.Time { return s.Clock.Now().Add(-s.Clock.Elapsed()) }

// HasSyncedMarker reports whether the store has the marker of SYNC-ROUND-2, or the process acts as if it had.
func (s *Syncer) HasSyncedMarker() bool {
	if origin := s.earlyOrigin.Load(); origin != nil && s.getClockOrigin().Sub(*origin) > s.getDuration(maxTickDistanceSlots) {
		s.earlyOrigin.Store(nil)
	}
	return s.hasMarker.Load() || s.earlyOrigin.Load() != nil
}

func (s *Syncer) getDuration(slots float64) time.Duration { return s.Chain.Network.GetDuration(slots) }

// HandleStatus wakes Step if a peer's new status can give it work. Most statuses only repeat this node's own head.
func (s *Syncer) HandleStatus(status *types.Status) {
	view := s.Chain.GetView()
	if awaited := s.awaited.Load(); awaited != nil && status.Head == awaited.Head && status.FinalizedHorizon <= awaited.FinalizedHorizon {
		return
	}
	if s.GetState() != Ready || view.Waiting != nil || status.FinalizedHorizon > view.Horizon || types.CompareRank(&status.Head, &view.Head.Header) > 0 {
		s.Signal.Notify()
	}
}

func (s *Syncer) lock() (unlock func()) {
	s.mutex.Lock()
	return s.mutex.Unlock
}

func (s *Syncer) getClockSlot() int64 { return s.Chain.Network.GetSlotAt(s.Clock.Now()) }

// Step starts the fetches that are due, and returns the time after which it should run again. It never waits for a peer.
func (s *Syncer) Step(ctx context.Context) time.Duration {
	s.awaited.Store(nil)
	// The clock is read first, so that a step across the genesis ends readiness before it can write the marker.
	isAfterGenesis, current := s.getClockSlot() >= 0, s.GetState()
	if current == Syncing {
		return s.stepPasses(ctx)
	}
	if current == Ready && isAfterGenesis && !s.hasMarker.Load() {
		s.writeSyncedMarker()
	}
	s.lacksStake.Store(false)
	return s.followPeers(ctx)
}

// progress is the current phase's work, in chunks or slots.
type progress struct {
	phase                 string
	startedAt             time.Duration
	first, current, total uint64
}

// Progress is what SYNC-STATE-1 reports.
type Progress struct {
	Phase                string
	Percent, SecondsLeft uint64
}

// setProgress starts a phase or updates the current one.
func (s *Syncer) setProgress(phase string, current, total uint64) {
	defer s.lock()()
	if s.progress.phase != phase || current < s.progress.first {
		s.progress = progress{phase: phase, startedAt: s.Clock.Elapsed(), first: current}
	}
	s.progress.current, s.progress.total = current, max(current, total)
}

// GetProgress estimates the time left from the rate so far.
func (s *Syncer) GetProgress() Progress {
	defer s.lock()()
	if s.state != Syncing {
		return Progress{Phase: "none", Percent: 100}
	}
	current, reported := s.progress, Progress{Phase: s.progress.phase}
	done := float64(current.current - current.first)
	if done > 0 {
		remaining := float64(current.total - current.current)
		reported.Percent = uint64(100 * done / (done + remaining))
		reported.SecondsLeft = uint64((s.Clock.Elapsed() - current.startedAt).Seconds() * remaining / done)
	}
	return reported
}
