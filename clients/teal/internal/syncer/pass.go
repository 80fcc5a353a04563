package syncer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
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

func (s *Syncer) getAttempt(key types.EdKey) *attempt {
	if s.attempts[key] == nil {
		s.attempts[key] = new(attempt)
	}
	return s.attempts[key]
}

// runPassAndWait runs one sync pass and waits until the next is due (SYNC-ROUND-1).
func (s *Syncer) runPassAndWait(ctx context.Context, syncingSince time.Time) {
	start, known := time.Now(), s.peers.ListStatuses()
	statuses := s.listUsable()
	if s.firstStatusAt.Before(syncingSince) {
		// Only a status of this period counts: after a pause, the older ones say nothing.
		if !slices.ContainsFunc(statuses, func(status wire.PeerStatus) bool { return status.ReceivedAt.After(syncingSince) }) && s.node.ArePeersConfigured() {
			s.setProgress("connecting", 0, 1)
			sleep(ctx, s.slotDuration, s.wake)
			return
		}
		s.firstStatusAt = start
	}
	startCount, startHorizon := s.importCount.Load(), s.node.GetView().FinalizedHorizon
	s.runPass(ctx, statuses)
	pass := s.describePass(statuses, syncingSince)
	// importCount is read last, so that a fetch that imports a block and ends meanwhile is not missed.
	pass.HasOpenFirstFetch = s.firstFetches.hasOpenFetch(syncingSince)
	pass.HasImported, pass.Delay = s.deliveringCount.Load() > 0 || s.importCount.Load() > startCount, start.Sub(s.firstStatusAt)
	verdict := s.node.FinishPass(pass)
	if verdict == VerdictLacksStake {
		s.reputation.readmitSlowPeers()
	}

	isNew := func(status wire.PeerStatus) bool {
		mayVouch := status.IsEstablished && status.ReceivedAt.After(pass.EndedAt) && status.IsFresh(&s.verifier.Config, s.node.GetTimeMs())
		if mayVouch && pass.CompletedMembers[status.Member] && !pass.VouchingMembers[status.Member] {
			return true
		}
		return !slices.ContainsFunc(known, func(old wire.PeerStatus) bool {
			return old.Key == status.Key && old.IsLive == status.IsLive && old.FinalizedHorizon >= status.FinalizedHorizon &&
				(old.Head == status.Head || !pass.CompletedMembers[status.Member] || !s.getNeed(&status).Blocks)
		})
	}
	hasAdvanced := func() bool {
		return s.importCount.Load() > startCount || s.node.GetView().FinalizedHorizon > startHorizon
	}
	deadline := s.firstStatusAt.Add(s.slotDuration) // The end of the wait of SYNC-ROUND-2.
	if !start.Before(deadline) {
		deadline = start.Add(s.slotDuration)
	}
	for !hasAdvanced() && ctx.Err() == nil && time.Now().Before(deadline) {
		if state, _ := s.node.GetSyncState(); state != StateSyncing || slices.ContainsFunc(s.listUsable(), isNew) {
			return
		}
		sleep(ctx, time.Until(deadline), s.wake)
	}
}

func (s *Syncer) runPass(ctx context.Context, statuses []wire.PeerStatus) {
	startCount, hasTriedCheckpointSync, sawUnavailable := s.importCount.Load(), false, false
	s.fetchPinnedHeader(ctx)
	for index := range statuses {
		status, countBefore := &statuses[index], s.importCount.Load()
		need := s.getNeed(status)
		err := s.runFetch(ctx, status, (*fetch).fetchRecord)
		if !hasTriedCheckpointSync && inspect(s, func(tree *chain.Chain) bool { return ShouldSyncFromCheckpoint(tree, false) }) {
			hasTriedCheckpointSync = true
			s.syncFromCheckpoint(ctx, false)
			if s.importCount.Load() > countBefore {
				return // The next pass starts at once, and has the peers that connected meanwhile.
			}
		}
		if err == nil || errors.Is(err, wire.ErrUnavailable) {
			err = s.runFetch(ctx, status, (*fetch).fetchBlocks)
			sawUnavailable = sawUnavailable || errors.Is(err, wire.ErrUnavailable)
		}
		if !errors.Is(err, errSlow) && s.importCount.Load() == countBefore {
			s.checkDelivery(status, need)
		}
	}
	if sawUnavailable && s.importCount.Load() == startCount && inspect(s, func(tree *chain.Chain) bool { return ShouldSyncFromCheckpoint(tree, true) }) {
		s.syncFromCheckpoint(ctx, true)
	}
}

// checkDelivery excludes a peer whose announcement was met by nothing in two passes.
func (s *Syncer) checkDelivery(status *wire.PeerStatus, needBefore Need) {
	if !needBefore.CallsForFetch() || s.lacksPin(status) || s.getNeed(status) != needBefore {
		return
	}
	last := s.getAttempt(status.Key)
	if time.Since(last.undeliveredAt) < exclusionSlots*s.slotDuration {
		s.handleFailure(status, errNoDelivery)
	}
	last.statusAt, last.undeliveredAt = status.ReceivedAt, time.Now()
}

// describePass compares the peers with the chain after a pass over statuses.
func (s *Syncer) describePass(statuses []wire.PeerStatus, syncingSince time.Time) Pass {
	view, nowMs, network := inspect(s, (*chain.Chain).GetView), s.node.GetTimeMs(), s.verifier.Network
	pass := Pass{
		IsConfigured: s.node.ArePeersConfigured(), SyncingSince: syncingSince, EndedAt: time.Now(),
		CompletedMembers: map[uint64]bool{}, VouchingMembers: map[uint64]bool{},
	}
	usable, hasUsableHead := s.listUsable(), map[uint64]bool{}
	authenticated := listAuthenticated(s.peers)
	pass.Claims = s.collectClaims(authenticated, view, nowMs)
	for _, subset := range omitEachClient(authenticated, view.HeadSchedule.Committee) {
		pass.Alternatives = append(pass.Alternatives, s.collectClaims(subset, view, nowMs))
	}
	for _, status := range authenticated {
		need, member := GetNeed(network, view, &status.Status, nowMs), status.Member
		if !status.IsLive {
			continue
		}
		hasUsableHead[member] = hasUsableHead[member] || !need.IsHeadUnusable
		hasKey := func(other wire.PeerStatus) bool { return other.Key == status.Key }
		index := slices.IndexFunc(statuses, hasKey)
		if index < 0 || !slices.ContainsFunc(usable, hasKey) {
			continue
		}
		// A status from before a pause completes no pass (SYNC-ROUND-4).
		initial := &statuses[index]
		if !initial.ReceivedAt.After(syncingSince) || GetNeed(network, view, &initial.Status, nowMs) != (Need{}) {
			continue
		}
		pass.CompletedMembers[member] = true
		if status.IsEstablished && (initial.IsFresh(&network.Config, nowMs) || status.IsFresh(&network.Config, nowMs) && !need.CallsForFetch()) {
			pass.VouchingMembers[member] = true
		}
	}
	for member, isUsable := range hasUsableHead {
		stake := view.HeadSchedule.GetMemberStake(member)
		pass.SampledStake += stake
		if !isUsable {
			pass.UnusableStake += stake
		}
	}
	return pass
}

// hadRecentHead reports whether blocks were being made when status was written, by its writer's clock.
func (s *Syncer) hadRecentHead(status *wire.Status) bool {
	const maxDistanceSlots = 4
	slot := uint64(max(0, s.verifier.GetSlotAt(int64(min(status.ClockMs, 1<<62)))))
	return max(slot, status.Head.Slot)-min(slot, status.Head.Slot) <= maxDistanceSlots
}

func (s *Syncer) collectClaims(statuses []wire.PeerStatus, view *chain.View, nowMs int64) Claims {
	claims := Claims{AheadMembers: map[uint64]bool{}, ReadyHorizons: map[uint64]uint64{}}
	isHeadConfirmed := slices.ContainsFunc(statuses, func(status wire.PeerStatus) bool {
		return status.IsLive && status.IsReady && status.IsFresh(&s.verifier.Config, nowMs) && GetNeed(s.verifier.Network, view, &status.Status, nowMs) == Need{}
	})
	for _, status := range statuses {
		// A ready peer's later statuses may be waiting behind the blocks that this node lacks (SYNC-ROUND-6).
		mayBeAhead := !isHeadConfirmed && status.IsReady && !status.IsFresh(&s.verifier.Config, nowMs) && s.hadRecentHead(&status.Status)
		if mayBeAhead || GetNeed(s.verifier.Network, view, &status.Status, nowMs).CallsForFetch() {
			claims.AheadMembers[status.Member] = true
		}
		if status.IsLive && status.IsReady {
			claims.ReadyHorizons[status.Member] = max(claims.ReadyHorizons[status.Member], status.FinalizedHorizon)
		}
	}
	return claims
}

// followPeers fetches the blocks that peers report and gossip has not delivered (SYNC-FETCH-3). It acts once on each status, and returns how long the next
// one must still wait for gossip, or 0.
func (s *Syncer) followPeers(ctx context.Context) (delay time.Duration) {
	statuses := s.listUsable()
	for index := range statuses {
		status := &statuses[index]
		if !s.isAhead(status) {
			continue
		}
		last := s.getAttempt(status.Key)
		if !status.ReceivedAt.After(last.statusAt) && status.Certificate == last.certificate {
			continue
		}
		// The cap keeps the wait for an assembly (PART-SYNC-1) from delaying a later status.
		grace := s.slotDuration / gossipGraceDivisor
		if remaining := min(grace, max(grace-time.Since(status.ChangedAt), s.node.GetSyncDelay(status.Head.ComputeRoot()), s.getHedgeDelay(status))); remaining > 0 {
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
	if view.Record != nil && view.Record.SetNumber > uint64(len(view.Handoffs)) && len(statuses) > 0 && time.Since(s.handoffsAskedAt) > s.slotDuration {
		s.handoffsAskedAt = time.Now()
		_ = s.runFetch(ctx, &statuses[0], func(f *fetch) error { return f.fetchMissingHandoffs(view.Record.SetNumber) })
	}
	return delay
}

// fetchNewRecords applies SYNC-FETCH-1 during a long fetch of blocks. Without the proof, the node would
// stay ready on a branch that the network has finalized past (SYNC-RETURN-1).
func (s *Syncer) fetchNewRecords(ctx context.Context) {
	for _, status := range s.listUsable() {
		if last := s.getAttempt(status.Key); status.FinalizedHorizon > s.node.GetView().FinalizedHorizon && status.ReceivedAt.After(last.recordStatusAt) {
			last.recordStatusAt = status.ReceivedAt
			_ = s.runFetch(ctx, &status, (*fetch).fetchRecord)
		}
	}
}

// isAhead is a cheap test, without the chain's lock, that is true for every status that calls for a fetch.
func (s *Syncer) isAhead(status *wire.PeerStatus) bool {
	view := s.node.GetView()
	return status.Head.Outranks(&view.GetHead().Header) || status.FinalizedHorizon > view.FinalizedHorizon ||
		view.IsProofWaiting && status.FinalizedHorizon == view.FinalizedHorizon || s.hasHigherCertificate(status)
}

func (s *Syncer) hasHigherCertificate(status *wire.PeerStatus) bool {
	certificate := status.Certificate
	return certificate != nil && s.node.GetView().IsHigherCertificate(certificate.Data.Slot) && !s.verifier.IsFuture(certificate.Data.Slot, s.node.GetTimeMs())
}
