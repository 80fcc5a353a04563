// Package syncer implements sync.md. It reaches peers through a Network and reads the time from a Clock,
// and each Step runs to completion, so a simulation can drive it.
package syncer

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// State is a node's sync state, with the values of NodeStatus.state.
type State uint8

// The sync states.
const (
	Syncing State = iota
	Ready
	Diverged
)

func (s State) String() string { return [...]string{"syncing", "ready", "diverged"}[s] }

const (
	// syncedFlag records that the node has been synced before (SYNC-ROUND-2).
	syncedFlag = "synced"
	// maxTickDistanceSlots and proofTimeoutSlots are those of SYNC-RETURN-1 (a) and (c).
	maxTickDistanceSlots = 4
	proofTimeoutSlots    = 4
)

// Network is the peers as the syncer needs them.
type Network interface {
	// ListStatuses returns the live peers and the sources.
	ListStatuses() []wire.PeerStatus
	// IsConfigured reports whether there is a boot node or an address book.
	IsConfigured() bool
	// Request passes each data frame to handle. An error from handle ends the request, and wire.ErrInvalid penalizes the peer.
	Request(ctx context.Context, peer types.EdKey, kind uint8, payload []byte, handle func(payload []byte) error) error
}

// ChunkStore keeps the chunks of an unfinished jump.
type ChunkStore interface {
	WriteChunk(root types.Root, chunk []byte)
	ReadChunk(root types.Root) []byte
	DeleteChunks()
}

// Options are the dependencies of a Syncer.
type Options struct {
	Chain   *chain.Chain
	Clock   clock.Clock
	Network Network
	Chunks  ChunkStore
	Logger  *slog.Logger
	// IsArriving reports whether gossip is delivering a block (PART-SYNC-1), or has delivered one that is not imported yet.
	IsArriving func(types.Root) bool
	// NotifyChange is called after a change of State. It must not block.
	NotifyChange func()
	// ChunkRequestCount is the positive number of concurrent requests for chunks. With 1, Step starts no goroutine.
	ChunkRequestCount int
	// AssumeSynced is --assume-synced.
	AssumeSynced bool
}

// Syncer is safe for concurrent use, except that calls of Step must not overlap, nor those of Backfill.
type Syncer struct {
	Options
	rounds   roundState
	fetches  fetchState
	backfill backfillState

	mutex sync.Mutex
	state State
	// periodStart is the monotonic time at which the current period of syncing began.
	periodStart    time.Duration
	lastTickSlot   int64
	proofDeadlines []proofDeadline
	highestProof   uint64
	progress       progress
	leftOut        map[types.EdKey]exclusion
	missingParents map[types.EdKey]types.Root
	jump           *jump
}

type proofDeadline struct {
	sourceSlot uint64
	deadline   time.Duration
}

// New returns a syncer in the state Syncing.
func New(options Options) *Syncer {
	s := &Syncer{
		Options: options, periodStart: options.Clock.Elapsed(), highestProof: options.Chain.GetHighestProofSlot(),
		leftOut: map[types.EdKey]exclusion{}, missingParents: map[types.EdKey]types.Root{}, progress: progress{phase: "connecting"},
	}
	if s.lastTickSlot = s.getClockSlot(); s.lastTickSlot < 0 || options.AssumeSynced {
		s.Chain.SetFlag(syncedFlag)
	}
	return s
}

func (s *Syncer) lock() (unlock func()) {
	s.mutex.Lock()
	return s.mutex.Unlock
}

func (s *Syncer) getClockSlot() int64 { return s.Chain.Network.GetSlotAt(s.Clock.Now()) }

func (s *Syncer) setState(next State, cause string) {
	if next == Syncing {
		s.periodStart, s.progress = s.Clock.Elapsed(), progress{phase: "connecting"}
	}
	if next != s.state {
		s.state = next
		s.Logger.Info("sync state changed", "state", next.String(), "cause", cause, "head_slot", s.Chain.GetView().Head.Header.Slot)
		s.NotifyChange()
	}
}

// refreshState applies the transitions that may not wait for a tick: divergence, SYNC-RETURN-1 (a) and SYNC-ROUND-4.
// It returns the clock slot that it compared with lastTickSlot.
func (s *Syncer) refreshState() int64 {
	if isDiverged := s.Chain.Failures.GetDivergence() != nil; isDiverged {
		s.setState(Diverged, "a failed block has a certificate")
	} else if s.state == Diverged {
		s.setState(Syncing, "the failed block has imported or is obsolete")
	}
	slot := s.getClockSlot()
	if max(slot-s.lastTickSlot, s.lastTickSlot-slot) > maxTickDistanceSlots && s.state != Diverged {
		s.setState(Syncing, fmt.Sprintf("the clock moved from slot %d to %d", s.lastTickSlot, slot))
		s.lastTickSlot = slot
	}
	return slot
}

// GetState returns the state as of now.
func (s *Syncer) GetState() State {
	defer s.lock()()
	s.refreshState()
	return s.state
}

// Tick implements SYNC-RETURN-1. Call it at least once a slot.
func (s *Syncer) Tick() {
	isIsolated := s.Network.IsConfigured() && !slices.ContainsFunc(s.Network.ListStatuses(), isLive)
	defer s.lock()()
	// The clock is read once: a pause between the comparison and a second read would never be detected.
	s.lastTickSlot = s.refreshState()
	if isIsolated && s.state == Ready {
		s.setState(Syncing, "no peer is live")
	}
	now := s.Clock.Elapsed()
	if sourceSlot := s.Chain.GetHighestProofSlot(); sourceSlot > s.highestProof {
		s.highestProof, s.proofDeadlines = sourceSlot, append(s.proofDeadlines, proofDeadline{sourceSlot, now + s.Chain.Network.GetDuration(proofTimeoutSlots)})
	}
	for ; len(s.proofDeadlines) > 0 && s.proofDeadlines[0].deadline <= now; s.proofDeadlines = s.proofDeadlines[1:] {
		if sourceSlot := s.proofDeadlines[0].sourceSlot; s.state == Ready && s.Chain.GetView().Head.Header.JustifiedSlot < sourceSlot {
			s.setState(Syncing, fmt.Sprintf("the head is behind a finality proof for slot %d", sourceSlot))
		}
	}
}

func isLive(peer wire.PeerStatus) bool { return !peer.IsSource }

// IsAffectedBy reports whether a peer's new status can give Step work. Most statuses only repeat this node's own head.
func (s *Syncer) IsAffectedBy(status *types.Status) bool {
	view := s.Chain.GetView()
	return s.GetState() != Ready || view.Waiting != nil || status.FinalizedBoundary > s.Chain.GetBoundaryOf(view) || types.CompareRank(&status.Head, &view.Head.Header) > 0
}

// Step does the fetching that is due, and returns the time after which it should run again, or zero for at once.
// It should also run when a status that affects it arrives or the state changes.
func (s *Syncer) Step(ctx context.Context) time.Duration {
	if s.GetState() == Syncing {
		return s.stepRounds(ctx)
	}
	return s.stepFetches(ctx)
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
	if done := float64(current.current - current.first); done > 0 {
		remaining := float64(current.total - current.current)
		reported.Percent = uint64(100 * done / (done + remaining))
		reported.SecondsLeft = uint64((s.Clock.Elapsed() - current.startedAt).Seconds() * remaining / done)
	}
	return reported
}
