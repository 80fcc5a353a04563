package syncer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// The head is recent within maxHeadAgeSlots, and its justified slot within maxJustifiedAgeSlots (SYNC-ROUND-2).
	maxHeadAgeSlots      = 2
	maxJustifiedAgeSlots = 4
	// Peers' horizons count only while the justified slot is within maxHorizonAgeSlots. After an outage, a false one could not be refuted.
	maxHorizonAgeSlots = 8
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
}

type pass struct {
	startedAt         time.Duration
	startHorizon      uint64
	peers             []wire.PeerStatus
	mode              checkpointSyncMode
	wasPinEstablished bool
	visitedCount      int
	fetches           []*fetch
	isFinished        bool
}

// LacksStake reports whether only a condition on stake keeps the node syncing, so that it should dial more members (NET-PEERS-6).
func (s *Syncer) LacksStake() bool { return s.lacksStake.Load() }

func (s *Syncer) stepPasses(ctx context.Context) time.Duration {
	s.cancelObsoleteFetches()
	if periodStart := s.getPeriodStart(); s.passes.periodStart != periodStart {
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
	for s.getTimeUntilIdle() == 0 && current.visitedCount < len(current.peers) && !current.summarize().hasAppliedAnchor {
		s.visitPeer(ctx, current, &current.peers[current.visitedCount])
		current.visitedCount++
	}
	if wait := s.getTimeUntilIdle(); wait > 0 || current.visitedCount < len(current.peers) && !current.summarize().hasAppliedAnchor {
		return wait
	}
	s.finishPass(current)
	return 0
}

// startPass returns zero if it has started one, and otherwise the time to wait.
func (s *Syncer) startPass() (wait time.Duration) {
	passes, peers := &s.passes, s.listPeers()
	isUrgent := passes.latest == nil || passes.latest.wasPinEstablished != s.Chain.IsPinEstablished()
	for _, peer := range peers {
		if peer.ReceivedAt >= passes.periodStart && (passes.firstStatusAt == 0 || peer.ReceivedAt < passes.firstStatusAt) {
			passes.firstStatusAt = peer.ReceivedAt
		}
		isUrgent = isUrgent || !slices.ContainsFunc(passes.latest.peers, func(other wire.PeerStatus) bool {
			return other.Key == peer.Key && other.Member == peer.Member && other.FinalizedHorizon >= peer.FinalizedHorizon &&
				(other.Head == peer.Head || !s.needsBlocks(&peer) || s.needsFetch(&other))
		})
	}
	if s.Network.IsConfigured() && (len(peers) == 0 || passes.firstStatusAt == 0) {
		s.setProgress("connecting", 0, 0)
		return s.getDuration(1)
	}
	now := s.Clock.Elapsed()
	if now < passes.nextPassAt && !isUrgent {
		return passes.nextPassAt - now
	}
	passes.latest = &pass{startedAt: now, startHorizon: s.Chain.GetView().Horizon, peers: peers, mode: passes.nextMode, wasPinEstablished: s.Chain.IsPinEstablished()}
	return 0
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
	if !needsChain && !s.needsFetch(peer) {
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

// delaysExit reports whether exit (b) of SYNC-ROUND-2 waits for open. A first fetch that imports nothing
// counts for one request timeout (REQ-LIMIT-3) per chain, so that known blocks cannot extend the wait.
func (s *Syncer) delaysExit(open *fetch) bool {
	if open.hasImportedBlock.Load() {
		return true
	}
	openChain := open.openChain.Load()
	hasTimedOut := openChain != nil && s.Clock.Elapsed() > openChain.startedAt+wire.GetRequestTimeout(&s.Chain.Network.Config)
	return s.passes.firstBlockFetches[open.peer.Member] == open && !hasTimedOut
}

// summarize returns the union of the outcomes of the fetches that have ended.
func (p *pass) summarize() (union outcome) {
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
	passes, result := &s.passes, finished.summarize()
	finished.isFinished = true
	passes.nextPassAt, passes.nextMode = finished.startedAt+s.getDuration(1), checkpointSyncIfFar
	if waitEndsAt := passes.firstStatusAt + s.getDuration(1); passes.firstStatusAt > 0 && finished.startedAt < waitEndsAt {
		passes.nextPassAt = waitEndsAt
	}
	switch {
	case result.hasImported || s.Chain.GetView().Horizon > finished.startHorizon:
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
	cause, lacksStake := s.findExit(finished, result.hasImported)
	if s.lacksStake.Swap(lacksStake) != lacksStake {
		s.Host.HandleStateChange()
	}
	if cause != "" {
		s.endSyncing(cause)
	}
}

// findExit evaluates SYNC-ROUND-2. It returns the cause for becoming ready, or else whether only a condition on stake is unmet.
func (s *Syncer) findExit(finished *pass, hasImported bool) (cause string, lacksStake bool) {
	completed := map[uint64]bool{}
	for _, peer := range finished.peers {
		// A status from before a pause or a clock step says nothing about the present (SYNC-ROUND-4).
		if peer.IsLive() && peer.ReceivedAt >= s.passes.periodStart && !s.needsFetch(&peer) && !s.isUnusableHead(&peer.Head) {
			completed[peer.Member] = true
		}
	}
	live := slices.DeleteFunc(s.Network.ListStatuses(), func(peer wire.PeerStatus) bool { return !peer.IsLive() })
	view, now, isConfigured := s.Chain.GetView(), s.Clock.Now(), s.Network.IsConfigured()
	committee := view.HeadState.Committee
	if view.Waiting != nil || !s.Chain.IsPinEstablished() || isConfigured && (len(completed) == 0 || len(live) == 0) {
		return "", false
	}
	isFinalizing := !s.Chain.Network.IsOlderThan(view.Head.Header.JustifiedSlot, maxHorizonAgeSlots, now)
	if s.isMostStakeUnusable(live, committee) || isFinalizing && isMostReadyStakeAhead(live, committee, view.Horizon) {
		return "", true
	}
	isRecent := !s.Chain.Network.IsOlderThan(view.Head.Header.Slot, maxHeadAgeSlots, now)
	if isRecent && !s.Chain.Network.IsOlderThan(view.Head.Header.JustifiedSlot, maxJustifiedAgeSlots, now) {
		return "the head is recent and certified", false
	}

	// No recent certificate vouches for the head, so members must.
	hasMarker := s.HasSyncedMarker()
	completed[s.OwnMember] = completed[s.OwnMember] || hasMarker
	if isConfigured && 4*committee.SumMemberStakes(completed) < committee.GetTotalStake() && !s.isQuarterWaived() {
		return "", true
	}
	if isConfigured && finished.startedAt < s.passes.firstStatusAt+s.getDuration(1) {
		return "", false
	}
	if isRecent {
		return "the head is recent", false
	}
	if !hasMarker || hasImported || slices.ContainsFunc(s.fetches, s.delaysExit) {
		return "", false
	}

	if 3*committee.SumMemberStakes(s.listMembersAhead(live)) >= committee.GetTotalStake() {
		return "", true
	}
	return "no members with a third of the stake have a better head", false
}

func (s *Syncer) isQuarterWaived() bool {
	defer s.lock()()
	return s.AssumeSynced && !s.wasReady
}

// isMostStakeUnusable reports whether members with most of the sampled stake announce only heads that this node cannot import.
func (s *Syncer) isMostStakeUnusable(live []wire.PeerStatus, committee *state.Committee) bool {
	sampled, usable := map[uint64]bool{}, map[uint64]bool{}
	for _, peer := range live {
		sampled[peer.Member] = true
		usable[peer.Member] = usable[peer.Member] || !s.isUnusableHead(&peer.Head)
	}
	return 2*committee.SumMemberStakes(usable) < committee.SumMemberStakes(sampled)
}

// isMostReadyStakeAhead reports whether members with most of the ready members' stake have finalized beyond horizon.
func isMostReadyStakeAhead(live []wire.PeerStatus, committee *state.Committee, horizon uint64) bool {
	ready, ahead := map[uint64]bool{}, map[uint64]bool{}
	for _, peer := range live {
		if peer.IsReady {
			ready[peer.Member] = true
			ahead[peer.Member] = ahead[peer.Member] || peer.FinalizedHorizon > horizon
		}
	}
	return 2*committee.SumMemberStakes(ahead) > committee.SumMemberStakes(ready)
}

// listMembersAhead returns the members with a live peer whose status calls for a fetch.
func (s *Syncer) listMembersAhead(peers []wire.PeerStatus) map[uint64]bool {
	members := map[uint64]bool{}
	for _, peer := range peers {
		if peer.IsLive() && s.needsFetch(&peer) {
			members[peer.Member] = true
		}
	}
	return members
}

// endSyncing writes syncedFlag and makes the node ready, unless the pass's period has ended (SYNC-ROUND-4).
// The write may wait for the disk, so it runs without the mutex and the check is repeated after it.
func (s *Syncer) endSyncing(cause string) {
	if s.getPeriodStart() != s.passes.periodStart {
		return
	}
	s.writeSyncedMarker()
	defer s.lock()()
	s.refreshState()
	if s.state == Syncing && s.periodStart == s.passes.periodStart {
		s.wasReady = true
		s.setState(Ready, cause)
	}
}

// excludePeersWithEmptyFetches excludes the peers that have twice announced something and not delivered it (SYNC-ROUND-3).
func (s *Syncer) excludePeersWithEmptyFetches(finished *pass) {
	now, emptyFetchAt := s.Clock.Elapsed(), s.passes.emptyFetchAt
	maps.DeleteFunc(emptyFetchAt, func(_ types.EdKey, endedAt time.Duration) bool { return now > endedAt+s.getDuration(exclusionSlots) })
	for _, ended := range finished.fetches {
		peer := &ended.peer
		if !ended.isDone.Load() || ended.hasImported || ended.hasRecord || ended.hasDeferred || ended.isSuperseded || !s.needsFetch(peer) {
			continue
		}
		if emptyFetchAt[peer.Key] > 0 {
			s.excludePeer(peer, false, fmt.Errorf("a second fetch got nothing toward head_slot=%d and finalized_horizon=%d", peer.Head.Slot, peer.FinalizedHorizon))
		}
		emptyFetchAt[peer.Key] = now
	}
}
