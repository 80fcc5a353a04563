// Package syncer implements sync.md. It reaches peers through a Network and reads the time from a Clock,
// and starts no goroutine of its own, so a simulation can drive it.
package syncer

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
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
	// SendRequest returns when the response has ended.
	SendRequest(ctx context.Context, request *wire.Request) error
}

// Host is what the syncer needs from the rest of the node.
type Host interface {
	// IsArriving reports whether gossip is delivering a block (PART-SYNC-1), or has delivered one that is not imported yet.
	IsArriving(root types.Root) bool
	ImportBlock(block *types.Block) error
	// IsBacked reports whether an attached signer agrees with the head (SYNC-BACKING-1). It must not block.
	IsBacked() bool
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

// Syncer fetches what the node lacks. It is safe for concurrent use, except that calls of Step must not overlap, nor those of StepBackfill.
type Syncer struct {
	Options
	// The monitor decides the sync state. Syncer reads it, and reports the end of each pass to it.
	*monitor
	// Signal is notified when Step must run.
	Signal limits.Signal

	reputation *reputation
	hints      hintTable
	cursors    chainCursors
	anchors    anchorState
	// lacksStake is that of the last pass's decision.
	lacksStake atomic.Bool
	// awaited is a status for which Step is scheduled already, or nil. In each slot, most peers announce the same one.
	awaited atomic.Pointer[types.Status]

	// These belong to Step.
	passes  passState
	follow  followState
	fetches []*fetch
	// backfill belongs to StepBackfill.
	backfill backfillState
}

// New returns a syncer in the state Syncing.
func New(options Options) *Syncer {
	s := &Syncer{Options: options, Signal: limits.NewSignal(), reputation: newReputation(options.Clock, &options.Chain.Network.Config)}
	s.monitor = newMonitor(&s.Options)
	s.hints.byPeer = map[types.EdKey]hint{}
	s.cursors.resumePoints = limits.NewCache[types.EdKey, resumePoint](maxResumePoints)

	return s
}

// HandleStatus wakes Step if a peer's new status can give it work. Most statuses only repeat this node's own head.
func (s *Syncer) HandleStatus(status *types.Status) {
	view := s.Chain.GetView()
	if awaited := s.awaited.Load(); awaited != nil && status.Head == awaited.Head && !status.FinalizedHorizon.IsAfter(awaited.FinalizedHorizon) {
		return
	}
	if s.RefreshState() != Ready || view.Waiting != nil || status.FinalizedHorizon.IsAfter(view.Horizon) ||
		types.CompareRank(&status.Head, &view.Head.Header) > 0 {
		s.Signal.Notify()
	}
}

// Step starts the fetches that are due, and returns the time after which it should run again. It never waits for a peer.
func (s *Syncer) Step(ctx context.Context) time.Duration {
	s.awaited.Store(nil)
	// The clock is read first, so that a step across the genesis ends readiness before it can write the marker.
	isAfterGenesis, current := s.getClockSlot() >= 0, s.RefreshState()
	if current == Syncing {
		return s.stepPasses(ctx)
	}
	if current == Ready && isAfterGenesis {
		s.writeSyncedMarker()
	}
	s.lacksStake.Store(false)
	return s.followPeers(ctx)
}

func (o *Options) getDuration(timer timing.SlotTimer) time.Duration {
	return o.Chain.Network.GetDuration(timer)
}

func (o *Options) getClockSlot() int64 { return o.Chain.Network.GetSlotAt(o.Clock.Now()) }

// listAuthenticatedPeers returns the latest status of each authenticated peer, live or not.
func (o *Options) listAuthenticatedPeers() []wire.PeerStatus {
	live := slices.DeleteFunc(o.Network.ListStatuses(), func(peer wire.PeerStatus) bool { return !peer.IsLive() })
	return append(live, o.Network.ListSilentStatuses()...)
}
