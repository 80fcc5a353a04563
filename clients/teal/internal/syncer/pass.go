package syncer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// attempt is what the syncer last did about one peer's announcements.
type attempt struct {
	statusAt    time.Time
	certificate *types.Certificate
	// recordStatusAt is the arrival of the last status that fetchNewRecords acted on.
	recordStatusAt time.Time
	// undeliveredAt is when a pass last got nothing of what the peer had announced.
	undeliveredAt time.Time
}

func (s *Syncer) ensureAttempt(key types.EdKey) *attempt {
	if s.attempts[key] == nil {
		s.attempts[key] = new(attempt)
	}
	return s.attempts[key]
}

// Pass is the outcome of one pass (SYNC-ROUND-1), with the fields of a readiness.View that follow from it.
type Pass struct {
	// SyncingSince is the start of the period of syncing in which the pass started.
	SyncingSince          time.Time
	IsSettled, IsFetching bool
	// FetchingTime is fetching_ms.
	FetchingTime time.Duration
	// Statuses has the pass status of each peer that took part.
	Statuses map[types.EdKey]wire.Status
}

// fetchingPeriod starts with the first evaluation that gives the reason fetching, and ends when either other field changes.
type fetchingPeriod struct {
	startedAt, syncingSince time.Time
	justified               types.Position
}

// measureFetching returns fetching_ms of readiness.md.
func (s *Syncer) measureFetching(syncingSince time.Time) time.Duration {
	justified := s.node.GetView().GetHead().Header.JustifiedPosition
	if !s.fetching.syncingSince.Equal(syncingSince) || justified.IsAfter(s.fetching.justified) {
		s.fetching = fetchingPeriod{syncingSince: syncingSince, justified: justified}
	}
	if s.fetching.startedAt.IsZero() {
		return 0
	}
	return s.measureSince(s.fetching.startedAt)
}

// runPassAndWait runs one sync pass and waits until the next is due (SYNC-ROUND-1).
func (s *Syncer) runPassAndWait(ctx context.Context, syncingSince time.Time) {
	start, known, wasBacked := s.clock.Now(), s.peers.ListStatuses(), s.node.IsBacked()
	statuses := s.listUsable()
	if s.firstStatusAt.Before(syncingSince) {
		// Only a status of this period counts: after a pause, the older ones say nothing.
		if !slices.ContainsFunc(statuses, func(status wire.PeerStatus) bool { return status.ReceivedAt.After(syncingSince) }) && s.node.ArePeersConfigured() {
			s.setProgress("connecting", 0, 1)
			s.waitForTimeout(ctx, s.slotDuration, s.wake)
			return
		}
		s.firstStatusAt = start
	}
	startCount, startHorizon := s.importCount.Load(), s.node.GetView().FinalizedHorizon
	s.runPass(ctx, statuses)
	pass := Pass{SyncingSince: syncingSince, IsSettled: start.Sub(s.firstStatusAt) >= s.slotDuration, Statuses: s.selectPassStatuses(statuses, syncingSince)}
	// importCount is read last, so that a fetch that imports a block and ends meanwhile is not missed.
	pass.IsFetching = s.firstFetches.hasOpenFetch(syncingSince) || s.deliveringCount.Load() > 0 || s.importCount.Load() > startCount
	hasNews := s.newNewsPredicate(known, pass.Statuses)
	pass.FetchingTime = s.measureFetching(syncingSince)
	decision := s.node.FinishPass(pass)
	if decision.Reason.IsOfStake() {
		s.reputation.readmitSlowPeers()
	}
	deadline := s.firstStatusAt.Add(s.slotDuration) // From then on a pass is settled.
	if !start.Before(deadline) {
		deadline = start.Add(s.slotDuration)
	}
	if maxTime := readiness.MaxFetchingSlots * s.slotDuration; decision.Reason == readiness.ReasonFetching && pass.FetchingTime < maxTime {
		s.fetching.startedAt = cmp.Or(s.fetching.startedAt, s.clock.Now())
		if limit := s.fetching.startedAt.Add(maxTime); limit.Before(deadline) {
			deadline = limit
		}
	}
	for ctx.Err() == nil && s.clock.Now().Before(deadline) {
		state, _ := s.node.GetSyncState()
		hasAdvanced := s.importCount.Load() > startCount || s.node.GetView().FinalizedHorizon.IsAfter(startHorizon)
		if state != StateSyncing || hasAdvanced || !wasBacked && s.node.IsBacked() || slices.ContainsFunc(s.listUsable(), hasNews) {
			return
		}
		s.waitForTimeout(ctx, deadline.Sub(s.clock.Now()), s.wake)
	}
}

// selectPassStatuses leaves out the peers that were excluded during the pass, and statuses from before a pause (SYNC-ROUND-4).
func (s *Syncer) selectPassStatuses(statuses []wire.PeerStatus, syncingSince time.Time) map[types.EdKey]wire.Status {
	selected := map[types.EdKey]wire.Status{}
	for _, status := range s.reputation.selectUsable(statuses) {
		if status.ReceivedAt.After(syncingSince) {
			selected[status.Key] = status.Status
		}
	}
	return selected
}

// newNewsPredicate returns a test for a status that starts the next pass at once. known has the statuses
// from the start of the pass that has just ended.
func (s *Syncer) newNewsPredicate(known []wire.PeerStatus, passStatuses map[types.EdKey]wire.Status) func(wire.PeerStatus) bool {
	config, endedAt := &s.verifier.Config, s.clock.Now()
	view, hasCompleted, hasVouched := ViewPeers(config, s.node.GetView(), s.peers, passStatuses, s.node.GetTimeMs()), map[uint64]bool{}, map[uint64]bool{}
	for _, peer := range view.Peers {
		hasCompleted[peer.Member] = hasCompleted[peer.Member] || view.HasCompletedPass(&peer)
		hasVouched[peer.Member] = hasVouched[peer.Member] || view.IsVouching(&peer)
	}
	return func(status wire.PeerStatus) bool {
		mayVouch := status.IsEstablished && !status.IsUnbacked && status.ReceivedAt.After(endedAt) && status.IsFresh(config, s.node.GetTimeMs())
		if mayVouch && hasCompleted[status.Member] && !hasVouched[status.Member] {
			return true
		}
		return !slices.ContainsFunc(known, func(old wire.PeerStatus) bool {
			return old.Key == status.Key && old.IsLive == status.IsLive && !old.FinalizedHorizon.IsBefore(status.FinalizedHorizon) &&
				(old.Head == status.Head || !hasCompleted[status.Member] || !s.getNeed(&status).Blocks)
		})
	}
}

func (s *Syncer) runPass(ctx context.Context, statuses []wire.PeerStatus) {
	s.fetchPinnedHeader(ctx)
	s.fetchLatestRecords(ctx, s.fetchFromPeers(ctx, statuses))
}

// fetchFromPeers fetches what statuses announce, and returns the error of each peer's fetch.
func (s *Syncer) fetchFromPeers(ctx context.Context, statuses []wire.PeerStatus) map[types.EdKey]error {
	startCount, hasTriedCheckpointSync, sawUnavailable, fetchErrors := s.importCount.Load(), false, false, map[types.EdKey]error{}
	for index := range statuses {
		status, countBefore := &statuses[index], s.importCount.Load()
		need := s.getNeed(status)
		if s.needsParallelRequests(status) {
			fetchErrors[status.Key] = s.runFetch(ctx, status, (*fetch).fetchRecordAndBlocks)
			continue
		}
		err := s.runFetch(ctx, status, (*fetch).fetchRecord)
		if !hasTriedCheckpointSync && inspectChain(s, func(tree *chain.Chain) bool { return ShouldSyncFromCheckpoint(tree, false) }) {
			hasTriedCheckpointSync = true
			abandonCount := s.abandonCount
			s.syncFromCheckpoint(ctx, false)
			if s.importCount.Load() > countBefore || s.abandonCount > abandonCount {
				return fetchErrors // The next pass starts at once, and has the peers that connected meanwhile.
			}
		}
		if err == nil || errors.Is(err, wire.ErrUnavailable) {
			err = s.runFetch(ctx, status, (*fetch).fetchBlocks)
			sawUnavailable = sawUnavailable || errors.Is(err, wire.ErrUnavailable)
		}
		fetchErrors[status.Key] = err
		if !errors.Is(err, errSlow) && s.importCount.Load() == countBefore {
			s.checkDelivery(status, need)
		}
	}
	if sawUnavailable && s.importCount.Load() == startCount && inspectChain(s, func(tree *chain.Chain) bool { return ShouldSyncFromCheckpoint(tree, true) }) {
		s.syncFromCheckpoint(ctx, true)
	}
	return fetchErrors
}

// fetchLatestRecords ends a pass. A replay can take slots, and the node must not become ready with a finalized block
// that its peers have passed meanwhile (SYNC-ROUND-1.1). It skips the peers whose fetch has failed or is slow.
func (s *Syncer) fetchLatestRecords(ctx context.Context, fetchErrors map[types.EdKey]error) {
	for _, status := range s.listUsable() {
		if !status.IsLive || fetchErrors[status.Key] != nil || !s.getNeed(&status).Record {
			continue
		}
		if s.needsParallelRequests(&status) {
			_ = s.runFetch(ctx, &status, (*fetch).fetchRecordAndBlocks)
			continue
		}
		err := s.runFetch(ctx, &status, (*fetch).fetchRecord)
		// A distant source is left to the next pass, which may use checkpoint sync. The waiting proof prevents readiness.
		if err == nil && s.node.GetView().IsProofWaiting && s.isNearHead(&status) {
			_ = s.runFetch(ctx, &status, (*fetch).fetchBlocks)
		}
	}
}

// needsParallelRequests reports whether a peer must be asked with fetchRecordAndBlocks.
func (s *Syncer) needsParallelRequests(status *wire.PeerStatus) bool {
	need := s.getNeed(status)
	return need.Record && need.Blocks && s.reputation.wasSlow(status) && s.isNearHead(status)
}

// isNearHead reports whether the peer's head is so few slots ahead that the pass needs no checkpoint sync.
func (s *Syncer) isNearHead(status *wire.PeerStatus) bool {
	const maxGapSlots = 16
	return status.Head.GetSlot() <= s.node.GetView().GetHead().Header.GetSlot()+maxGapSlots
}

// checkDelivery excludes a peer whose announcement was met by nothing in two passes.
func (s *Syncer) checkDelivery(status *wire.PeerStatus, needBefore Need) {
	if !needBefore.CallsForFetch() || s.lacksPin(status) || s.getNeed(status) != needBefore {
		return
	}
	last := s.ensureAttempt(status.Key)
	if s.measureSince(last.undeliveredAt) < exclusionSlots*s.slotDuration {
		s.handleFailure(status, errNoDelivery)
	}
	last.statusAt, last.undeliveredAt = status.ReceivedAt, s.clock.Now()
}

// followPeers fetches the blocks that peers report and gossip has not delivered (SYNC-FETCH-3). It acts once on each status, and returns how long the next
// one must still wait for gossip, or 0.
func (s *Syncer) followPeers(ctx context.Context) (delay time.Duration) {
	delay = s.fetchMissedBlock(ctx)
	statuses := s.listUsable()
	for index := range statuses {
		status := &statuses[index]
		if !s.isAhead(status) {
			continue
		}
		last := s.ensureAttempt(status.Key)
		if !status.ReceivedAt.After(last.statusAt) && status.Certificate == last.certificate {
			continue
		}
		// The cap keeps the wait for an assembly (PART-SYNC-1) from delaying a later status.
		grace := s.getGrace()
		if remaining := min(grace, max(grace-s.measureSince(status.ChangedAt), s.node.GetSyncDelay(status.Head.ComputeRoot()),
			s.getHedgeDelay(status))); remaining > 0 {
			delay = min(cmp.Or(delay, remaining), remaining)
			continue
		}
		last.statusAt, last.certificate = status.ReceivedAt, status.Certificate
		err := s.runFetchAndPoll(ctx, status, (*fetch).fetchAnnounced, s.fetchNewRecords)
		s.syncPastUpgrade(ctx, errors.Is(err, wire.ErrUnavailable))
		if state, _ := s.node.GetSyncState(); state == StateSyncing {
			return time.Nanosecond
		}
	}
	view := s.node.GetView()
	if view.Record != nil && view.Record.SetNumber > uint64(len(view.Handoffs)) && len(statuses) > 0 && s.measureSince(s.handoffsAskedAt) > s.slotDuration {
		s.handoffsAskedAt = s.clock.Now()
		_ = s.runFetch(ctx, &statuses[0], func(f *fetch) error { return f.fetchMissingHandoffs(view.Record.SetNumber) })
	}
	return delay
}

// fetchNewRecords applies SYNC-FETCH-1 during a long fetch of blocks. Without the proof, the node would
// stay ready on a branch that the network has finalized past (SYNC-RETURN-1).
func (s *Syncer) fetchNewRecords(ctx context.Context) {
	for _, status := range s.listUsable() {
		if last := s.ensureAttempt(status.Key); status.FinalizedHorizon.IsAfter(s.node.GetView().FinalizedHorizon) &&
			status.ReceivedAt.After(last.recordStatusAt) {
			last.recordStatusAt = status.ReceivedAt
			_ = s.runFetch(ctx, &status, (*fetch).fetchRecord)
		}
	}
}

// isAhead is a cheap test, without the chain's lock, that is true for every status that calls for a fetch.
func (s *Syncer) isAhead(status *wire.PeerStatus) bool {
	view := s.node.GetView()
	return status.Head.Outranks(&view.GetHead().Header) || status.FinalizedHorizon.IsAfter(view.FinalizedHorizon) ||
		view.IsProofWaiting && status.FinalizedHorizon == view.FinalizedHorizon || s.hasHigherCertificate(status)
}

func (s *Syncer) hasHigherCertificate(status *wire.PeerStatus) bool {
	certificate := status.Certificate
	return certificate != nil && !certificate.Data.IsFinalize() && s.node.GetView().IsHigherCertificate(certificate.Data.Position) &&
		!s.verifier.IsFuture(certificate.Data.GetBlockSlot(), s.node.GetTimeMs())
}
