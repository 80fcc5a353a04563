package syncer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// processingLocally is the progress time of a fetch that waits for this node, not for its peer.
const processingLocally = math.MaxInt64 / 2

// fetch is a sequence of requests to one peer.
type fetch struct {
	*Syncer
	ctx  context.Context
	peer wire.PeerStatus
	// progressAt is the monotonic time since which it waits for a frame, or processingLocally.
	progressAt atomic.Int64
	// waited is the time spent waiting since the last frame with new content. The frame's handler sets isFrameRedundant.
	waited           time.Duration
	isFrameRedundant bool
	// hasTimedOut ends its later requests at once, because its member has no other fetch meanwhile.
	hasTimedOut bool
	isDone      atomic.Bool
	// startedSlow says that it delays no other fetch, because its member was slow recently.
	startedSlow bool

	hasImportedBlock atomic.Bool
	// openChain is the chain that is being fetched, or nil.
	openChain atomic.Pointer[chainFetch]

	// The outcome may be read once isDone.
	outcome
}

type outcome struct {
	hasImported, hasRecord, hasAppliedAnchor bool
	// hasDeferred says that it asked for no blocks, because a checkpoint sync was due and did not succeed.
	hasDeferred  bool
	lacksHistory bool
	// lacksPin says that the peer has pruned the pinned block, which is no fault (SYNC-PIN-2).
	lacksPin bool
	// isSuperseded says that it stopped because gossip or another fetch delivered the same chain sooner.
	isSuperseded bool
}

func (s *Syncer) newFetch(ctx context.Context, peer wire.PeerStatus) *fetch {
	created := &fetch{Syncer: s, ctx: ctx, peer: peer}
	created.progressAt.Store(processingLocally)
	return created
}

func (s *Syncer) getSlowTimeout() time.Duration {
	return max(s.getDuration(timing.SlowFetch), 500*time.Millisecond)
}

// getTimeUntilSlow returns zero for a fetch that has ended or is slow (SYNC-FETCH-3).
func (f *fetch) getTimeUntilSlow() time.Duration {
	if f.isDone.Load() {
		return 0
	}
	silence := max(0, f.Clock.Elapsed()-time.Duration(f.progressAt.Load()))
	return max(0, f.getSlowTimeout()-silence)
}

// refreshFetches removes the ended fetches and marks the members of slow ones. It returns the time until none is making progress, and a new one may start.
func (s *Syncer) refreshFetches() (wait time.Duration) {
	s.fetches = slices.DeleteFunc(s.fetches, func(running *fetch) bool { return running.isDone.Load() })
	for _, running := range s.fetches {
		remaining := running.getTimeUntilSlow()
		if remaining == 0 && !running.isDone.Load() {
			s.reputation.markMember(running.peer.Member, markSlow)
		}
		if !running.startedSlow {
			wait = max(wait, remaining)
		}
	}
	return wait
}

// cancelObsoleteFetches ends the slow requests for chains that have arrived from elsewhere.
func (s *Syncer) cancelObsoleteFetches() {
	for _, running := range s.fetches {
		if open := running.openChain.Load(); open != nil && running.getTimeUntilSlow() == 0 && !open.isNeeded() {
			s.reputation.markMember(running.peer.Member, markSlow)
			open.cancel()
		}
	}
}

// startFetch runs a job for a peer. It returns nil if that peer's member already has a slow one.
func (s *Syncer) startFetch(ctx context.Context, peer wire.PeerStatus, job func(*fetch)) *fetch {
	if slices.ContainsFunc(s.fetches, func(running *fetch) bool { return running.peer.Member == peer.Member && !running.isDone.Load() }) {
		return nil
	}
	started := s.newFetch(ctx, peer)
	started.startedSlow = s.RefreshState() == Ready && s.reputation.hasMark(peer.Member, markSlow)
	s.fetches = append(s.fetches, started)
	s.Host.StartJob(func() {
		job(started)
		started.isDone.Store(true)
		s.Signal.Notify()
	})
	return started
}

// sendRequest excludes the peer if it times out or sends invalid data. message may be nil.
func (f *fetch) sendRequest(ctx context.Context, kind uint8, message any, handleData func([]byte) error) error {
	if f.hasTimedOut {
		return wire.ErrTimeout
	}
	noteProgress := func() { f.progressAt.Store(int64(f.Clock.Elapsed() - f.waited)) }
	stopWaiting := func() { f.waited = f.Clock.Elapsed() - time.Duration(f.progressAt.Swap(processingLocally)) }
	request := &wire.Request{Frame: wire.Frame{Kind: kind}, Peer: f.peer.Key, HandleData: func(payload []byte) error {
		stopWaiting()
		f.isFrameRedundant = false
		err := handleData(payload)
		if !f.isFrameRedundant {
			f.waited = 0
		}
		noteProgress()
		return err
	}}
	if message != nil {
		request.Payload = types.Encode(message)
	}
	startedAt := f.Clock.Elapsed()
	noteProgress()
	err := f.Network.SendRequest(ctx, request)
	stopWaiting() // The wait for the response's end counts toward the next frame (SYNC-FETCH-3).
	// A timeout that spans this node's own pause is not the peer's.
	if errors.Is(err, wire.ErrInvalid) || errors.Is(err, wire.ErrTimeout) && startedAt >= f.refreshPeriodStart() {
		f.hasTimedOut = errors.Is(err, wire.ErrTimeout)
		f.excludePeer(&f.peer, errors.Is(err, wire.ErrInvalid), fmt.Errorf("request kind=%d: %w", kind, err))
	} else if err != nil {
		f.Logger.Debug("a request failed", "peer", f.peer.Key, "request_kind", kind, "error", err)
	}
	return err
}

// requestOne makes a request whose response is one value, and passes that to handle. An empty response is wire.ErrUnavailable.
func requestOne[T any](f *fetch, kind uint8, message any, handle func(*T) error) error {
	result := wire.ErrUnavailable
	err := f.sendRequest(f.ctx, kind, message, func(payload []byte) error {
		result = nil
		value, err := wire.Decode[T](payload)
		if err != nil {
			return err
		}
		return cmp.Or(handle(value), wire.ErrStop)
	})
	return cmp.Or(err, result)
}

// listPeers returns the peers to fetch from, best head first.
func (s *Syncer) listPeers() []wire.PeerStatus {
	peers := s.Network.ListStatuses()
	usable, excluded := s.reputation.classifyPeers(slices.Clone(peers), s.lacksStake.Load())
	// While a proof is waiting, a peer without its source replaces no excluded one.
	isWaiting := s.Chain.GetView().Waiting != nil
	if len(excluded) > 0 && !slices.ContainsFunc(usable, func(peer wire.PeerStatus) bool { return !isWaiting || s.needsWaitingSource(&peer) }) {
		usable, _ = s.reputation.classifyPeers(peers, true)
	}
	return usable
}

func (s *Syncer) excludePeer(peer *wire.PeerStatus, hasSentInvalidData bool, cause error) {
	s.Logger.Warn("excluding a peer from sync (SYNC-ROUND-3)", "peer", peer.Key, "error", cause)
	s.reputation.addExclusion(peer, hasSentInvalidData)
}
