package syncer

import (
	"context"
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// jumpDistanceSlots is the distance past which a jump replaces a replay (SYNC-JUMP-1).
	jumpDistanceSlots = 64
	// maxHeadAgeSlots is that of SYNC-ROUND-2 (a).
	maxHeadAgeSlots = 2
)

// roundState describes the rounds of one period of syncing. It belongs to the goroutine that calls Step.
type roundState struct {
	periodStart time.Duration
	// firstStatusAt and nextRoundAt are monotonic times, or zero.
	firstStatusAt, nextRoundAt time.Duration
	// participants are the peers of the last round.
	participants  []wire.PeerStatus
	wasPinMissing bool
}

// stepRounds implements SYNC-ROUND-1.
func (s *Syncer) stepRounds(ctx context.Context) time.Duration {
	unlock := s.lock()
	if s.rounds.periodStart != s.periodStart {
		s.rounds = roundState{periodStart: s.periodStart}
	}
	clear(s.missingParents)
	unlock()
	rounds, peers, slot := &s.rounds, s.listPeers(), s.Chain.Network.GetDuration(1)
	hasNewPeer := false
	for _, peer := range peers {
		if peer.ReceivedAt >= rounds.periodStart && (rounds.firstStatusAt == 0 || peer.ReceivedAt < rounds.firstStatusAt) {
			rounds.firstStatusAt = peer.ReceivedAt
		}
		hasNewPeer = hasNewPeer || !slices.ContainsFunc(rounds.participants, func(other wire.PeerStatus) bool { return other.Key == peer.Key && other.IsSource == peer.IsSource })
	}
	isConfigured, start := s.Network.IsConfigured(), s.Clock.Elapsed()
	if isConfigured && (len(peers) == 0 || rounds.firstStatusAt == 0) {
		s.setProgress("connecting", 0, 0)
		return slot
	}
	if start < rounds.nextRoundAt && !hasNewPeer && rounds.wasPinMissing != s.Chain.IsPinEstablished() {
		return rounds.nextRoundAt - start
	}
	rounds.participants, rounds.wasPinMissing = peers, !s.Chain.IsPinEstablished()
	importCount := s.fetches.importCount
	s.runRound(ctx, peers)
	hasImported := s.fetches.importCount > importCount
	if rounds.nextRoundAt = start + slot; hasImported {
		rounds.nextRoundAt = 0
	}
	isCompleted := !isConfigured || slices.ContainsFunc(peers, func(peer wire.PeerStatus) bool {
		// SYNC-ROUND-4: a status from before this period completes no round.
		return isLive(peer) && peer.ReceivedAt >= rounds.periodStart && !s.needsFetch(&peer)
	})
	if isCompleted {
		s.tryExit(!hasImported && (!isConfigured || start >= rounds.firstStatusAt+slot))
	}
	return 0
}

func (s *Syncer) runRound(ctx context.Context, peers []wire.PeerStatus) {
	importCount := s.fetches.importCount
	var hasTriedJump, lacksHistory bool
	for _, peer := range peers {
		if !slices.ContainsFunc(s.listPeers(), func(usable wire.PeerStatus) bool { return usable.Key == peer.Key }) {
			continue
		}
		s.fetchRecord(ctx, &peer)
		distance := uint64(jumpDistanceSlots)
		if s.Chain.GetView().Head.Header.Height == 0 {
			distance = 0
		}
		if !hasTriedJump && s.isBehindRecord(distance) {
			hasTriedJump = true
			if s.jumpToCheckpoint(ctx) {
				// The next round starts at once, with the peers found meanwhile, so that not all new nodes fetch blocks from a boot node.
				return
			}
		}
		err := s.fetchChain(ctx, &peer, func() bool { return s.needsBlocks(&peer) })
		lacksHistory = lacksHistory || errors.Is(err, wire.ErrUnavailable)
	}
	if lacksHistory && !hasTriedJump && s.fetches.importCount == importCount && s.isBehindRecord(0) {
		s.jumpToCheckpoint(ctx)
	}
}

// isBehindRecord reports whether the waiting proof's epoch starts more than distance slots after the head.
func (s *Syncer) isBehindRecord(distance uint64) bool {
	view := s.Chain.GetView()
	return view.Waiting != nil && s.Chain.Failures.GetDivergence() == nil && s.Chain.Network.GetEpochStart(view.Waiting.Proof.Data.Source.Slot) > view.Head.Header.Slot+distance
}

// tryExit implements SYNC-ROUND-2 after a completed round. isQuiet says that the round meets the conditions that exit (b) sets on it.
func (s *Syncer) tryExit(isQuiet bool) {
	live := slices.DeleteFunc(s.Network.ListStatuses(), func(peer wire.PeerStatus) bool { return !isLive(peer) })
	unusableCount := 0
	for _, peer := range live {
		if s.isUnusableHead(&peer.Head) {
			unusableCount++
		}
	}
	view := s.Chain.GetView()
	if view.Waiting != nil || 2*unusableCount > len(live) || !s.Chain.IsPinEstablished() || len(live) == 0 && s.Network.IsConfigured() {
		return
	}
	cause := "the head is recent"
	if !s.isHeadRecent(&view.Head.Header) {
		if !isQuiet || !s.Chain.HasFlag(syncedFlag) || slices.ContainsFunc(s.listPeers(), func(peer wire.PeerStatus) bool { return isLive(peer) && s.needsFetch(&peer) }) {
			return
		}
		cause = "no peer has a better head"
	}
	s.endSyncing(cause)
}

// endSyncing writes syncedFlag and makes the node ready, unless the round's period has ended (SYNC-ROUND-4).
// The write may wait for the disk, so it runs without the mutex and the check is repeated after it.
func (s *Syncer) endSyncing(cause string) {
	unlock := s.lock()
	isCurrent := s.checkRoundPeriod()
	unlock()
	if !isCurrent {
		return
	}
	s.Chain.SetFlag(syncedFlag)
	defer s.lock()()
	if s.checkRoundPeriod() {
		s.setState(Ready, cause)
	}
}

// checkRoundPeriod refreshes the state and reports whether the round's period of syncing continues. The caller holds the mutex.
func (s *Syncer) checkRoundPeriod() bool {
	s.refreshState()
	return s.state == Syncing && s.periodStart == s.rounds.periodStart
}

func (s *Syncer) isHeadRecent(head *types.BlockHeader) bool {
	return !s.Chain.Network.IsOlderThan(head.Slot, maxHeadAgeSlots, s.Clock.Now())
}
