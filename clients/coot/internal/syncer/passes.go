package syncer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/readiness"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// passState describes the passes of one period of syncing (SYNC-ROUND-1). Its times are monotonic, or zero.
type passState struct {
	periodStart               time.Duration
	firstStatusAt, nextPassAt time.Duration
	// latest is nil before the first pass.
	latest   *pass
	nextMode checkpointSyncMode
	// emptyFetchAt has the end of each peer's last fetch that delivered nothing.
	emptyFetchAt map[types.EdKey]time.Duration
	// firstBlockFetches has each member's first fetch of blocks.
	firstBlockFetches map[uint64]*fetch
	// fetchingSince is the first decision with the reason fetching since the head's justified position rose to justified.
	fetchingSince time.Duration
	justified     types.Position
}

type pass struct {
	startedAt                    time.Duration
	startHorizon                 types.Position
	peers                        []wire.PeerStatus
	mode                         checkpointSyncMode
	wasPinEstablished, wasBacked bool
	visitedCount                 int
	fetches                      []*fetch
	isExtended, isFinished       bool
}

// LacksStake reports whether only a condition on stake keeps the node syncing, so that it should dial more members (NET-PEERS-6).
func (s *Syncer) LacksStake() bool { return s.lacksStake.Load() }

func (s *Syncer) stepPasses(ctx context.Context) time.Duration {
	s.cancelObsoleteFetches()
	if periodStart := s.refreshPeriodStart(); s.passes.periodStart != periodStart {
		s.passes = passState{periodStart: periodStart, emptyFetchAt: map[types.EdKey]time.Duration{}, firstBlockFetches: map[uint64]*fetch{}}
	}
	if s.passes.latest == nil || s.passes.latest.isFinished {
		wait := s.startPass()
		if wait > 0 {
			return wait
		}
	}
	current := s.passes.latest
	// A checkpoint sync ends the pass, so that new nodes fetch blocks from the peers found meanwhile and not all from a boot node.
	for s.refreshFetches() == 0 && current.visitedCount < len(current.peers) && !current.mergeOutcomes().hasAppliedAnchor {
		s.visitPeer(ctx, current, &current.peers[current.visitedCount])
		current.visitedCount++
	}
	if wait := s.refreshFetches(); wait > 0 || current.visitedCount < len(current.peers) && !current.mergeOutcomes().hasAppliedAnchor {
		return wait
	}
	if s.extendPass(current) {
		return s.stepPasses(ctx)
	}
	s.finishPass(current)
	return 0
}

// extendPass appends the peers that have announced a higher horizon during the pass, and reports whether there are any.
// A replay can take seconds, and the node must not become ready with the finalized block of its start.
// It does so only once, because a slow node would find a further segment finalized each time.
func (s *Syncer) extendPass(current *pass) bool {
	if current.isExtended || current.mergeOutcomes().hasAppliedAnchor {
		return false
	}
	current.isExtended = true
	for _, peer := range s.listPeers() {
		hasFailed := func(visited wire.PeerStatus) bool { return visited.Key == peer.Key && s.needsFetch(&visited) }
		if s.needsRecord(&peer) && !slices.ContainsFunc(current.peers, hasFailed) {
			current.peers = append(current.peers, peer)
		}
	}
	return current.visitedCount < len(current.peers)
}

// startPass returns zero if it has started one, and otherwise the time to wait.
func (s *Syncer) startPass() (wait time.Duration) {
	passes, peers := &s.passes, s.listPeers()
	isUrgent := passes.latest == nil || passes.latest.wasPinEstablished != s.Chain.IsPinEstablished() || !passes.latest.wasBacked && s.Host.IsBacked()
	for _, peer := range peers {
		if peer.ReceivedAt >= passes.periodStart && (passes.firstStatusAt == 0 || peer.ReceivedAt < passes.firstStatusAt) {
			passes.firstStatusAt = peer.ReceivedAt
		}
		isUrgent = isUrgent || !slices.ContainsFunc(passes.latest.peers, func(other wire.PeerStatus) bool {
			return other.Key == peer.Key && other.Member == peer.Member && !other.FinalizedHorizon.IsBefore(peer.FinalizedHorizon) &&
				(other.Head == peer.Head || !s.needsBlocks(&peer) || s.needsFetch(&other)) &&
				(s.isFresh(&other) || !s.isFresh(&peer)) && (!other.IsUnbacked || peer.IsUnbacked)
		})
	}
	if s.Network.IsConfigured() && (len(peers) == 0 || passes.firstStatusAt == 0) {
		s.setProgress("connecting", 0, 0)
		return s.getDuration(timing.Slot)
	}
	now := s.Clock.Elapsed()
	if now < passes.nextPassAt && !isUrgent {
		return passes.nextPassAt - now
	}
	passes.latest = &pass{
		startedAt: now, startHorizon: s.Chain.GetView().Horizon, peers: peers, mode: passes.nextMode,
		wasPinEstablished: s.Chain.IsPinEstablished(), wasBacked: s.Host.IsBacked(),
	}
	return 0
}

func (s *Syncer) isFresh(peer *wire.PeerStatus) bool {
	return peer.GetAge(s.Clock.Now()) <= s.getDuration(readiness.MaxFreshAgeSlots)
}

// visitPeer updates a peer's status, and starts the fetch that it calls for.
func (s *Syncer) visitPeer(ctx context.Context, current *pass, peer *wire.PeerStatus) {
	usable := s.listPeers()
	index := slices.IndexFunc(usable, func(other wire.PeerStatus) bool { return other.Key == peer.Key })
	if index < 0 {
		return
	}
	*peer = usable[index]
	needsChain := s.needsBlocks(peer) || s.needsCertifiedBlock(s.listHints(usable)[peer.Key])
	if !needsChain && !s.needsFetch(peer) && !s.isFutureFetchDue(peer) || s.reputation.isExcluded(peer.Key) && current.mergeOutcomes().hasImported {
		return
	}
	started := s.startFetch(ctx, *peer, func(f *fetch) {
		f.fetchRecord()
		f.applyDeferredBundle()
		f.syncCheckpointIfDue(current.mode)
		if !f.hasAppliedAnchor && !f.hasDeferred {
			f.fetchChains()
		}
	})
	if started == nil {
		return
	}
	current.fetches = append(current.fetches, started)
	if needsChain {
		s.passes.recordBlockFetch(started)
	}
}

// recordBlockFetch stores started if it is its member's first. A fetch that ended at a checkpoint sync requested no blocks, so it is replaced.
func (p *passState) recordBlockFetch(started *fetch) {
	first := p.firstBlockFetches[started.peer.Member]
	if first == nil || first.isDone.Load() && (first.hasAppliedAnchor || first.hasDeferred) {
		p.firstBlockFetches[started.peer.Member] = started
	}
}

// delaysExit reports whether open counts for is_fetching of SYNC-READY-2.
func (s *Syncer) delaysExit(open *fetch) bool {
	return open.hasImportedBlock.Load() || s.passes.firstBlockFetches[open.peer.Member] == open
}

// mergeOutcomes returns the union of the outcomes of the fetches that have ended.
func (p *pass) mergeOutcomes() (union outcome) {
	for _, ended := range p.fetches {
		if ended.isDone.Load() {
			union.hasImported = union.hasImported || ended.hasImported
			union.hasAppliedAnchor = union.hasAppliedAnchor || ended.hasAppliedAnchor
			union.hasDeferred = union.hasDeferred || ended.hasDeferred
			union.lacksHistory = union.lacksHistory || ended.lacksHistory
		}
	}
	return union
}

func (s *Syncer) finishPass(finished *pass) {
	passes, result := &s.passes, finished.mergeOutcomes()
	finished.isFinished = true
	passes.nextPassAt, passes.nextMode = finished.startedAt+s.getDuration(timing.Slot), checkpointSyncIfFar
	if waitEndsAt := passes.firstStatusAt + s.getDuration(timing.Slot); passes.firstStatusAt > 0 && finished.startedAt < waitEndsAt {
		passes.nextPassAt = waitEndsAt
	}
	switch {
	case result.hasImported || s.Chain.GetView().Horizon.IsAfter(finished.startHorizon):
		passes.nextPassAt = 0
	case finished.mode == checkpointSyncIfFar && result.hasDeferred:
		passes.nextPassAt, passes.nextMode = 0, checkpointSyncNever
	case finished.mode == checkpointSyncIfFar && result.lacksHistory && s.Chain.GetView().Waiting != nil:
		passes.nextPassAt, passes.nextMode = 0, checkpointSyncAlways
	}
	s.excludePeersWithEmptyFetches(finished)
	// visitPeer has not recorded a fetch that started before this period, or that needed blocks only later.
	for _, open := range s.fetches {
		if open.openChain.Load() != nil {
			passes.recordBlockFetch(open)
		}
	}
	if justified := s.Chain.GetView().Head.Header.JustifiedPosition; justified.IsAfter(passes.justified) {
		passes.justified, passes.fetchingSince = justified, 0
	}
	now := s.Clock.Elapsed()
	decision := s.evaluatePass(passSummary{
		periodStart: passes.periodStart, statuses: finished.peers, isSettled: finished.startedAt >= passes.firstStatusAt+s.getDuration(timing.Slot),
		isFetching: result.hasImported || slices.ContainsFunc(s.fetches, s.delaysExit), fetchingTime: now - cmp.Or(passes.fetchingSince, now),
	})
	if decision.Reason == readiness.ReasonFetching {
		passes.fetchingSince = cmp.Or(passes.fetchingSince, now)
		passes.nextPassAt = min(passes.nextPassAt, passes.fetchingSince+s.getDuration(readiness.FetchingTimeoutSlots))
	}
	s.Logger.Debug("a sync pass has ended", "is_ready", decision.IsReady, "reason", decision.Reason)
	if s.lacksStake.Swap(decision.LacksStake) != decision.LacksStake {
		s.Host.HandleStateChange()
	}
}

// excludePeersWithEmptyFetches excludes the peers that have twice announced something and not delivered it (SYNC-ROUND-3).
func (s *Syncer) excludePeersWithEmptyFetches(finished *pass) {
	now, emptyFetchAt := s.Clock.Elapsed(), s.passes.emptyFetchAt
	maps.DeleteFunc(emptyFetchAt, func(_ types.EdKey, endedAt time.Duration) bool { return now > endedAt+s.getDuration(timing.Exclusion) })
	for _, ended := range finished.fetches {
		peer := &ended.peer
		if !ended.isDone.Load() || ended.hasImported || ended.hasRecord || ended.hasDeferred || ended.isSuperseded || ended.lacksPin || !s.needsFetch(peer) {
			continue
		}
		if emptyFetchAt[peer.Key] > 0 {
			s.excludePeer(peer, false, fmt.Errorf("a second fetch got nothing toward head_position=%d and finalized_horizon=%d",
				peer.Head.Position, peer.FinalizedHorizon))
		}
		emptyFetchAt[peer.Key] = now
	}
}
