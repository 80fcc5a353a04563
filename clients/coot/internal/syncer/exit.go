package syncer

import (
	"maps"
	"slices"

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
	// A status shows block production if its head is within maxStatusHeadAgeSlots of its own clock (SYNC-ROUND-6).
	maxStatusHeadAgeSlots = 4
)

// completesPass implements step 2 of SYNC-ROUND-1. A status from before a pause or a clock step says nothing about the present (SYNC-ROUND-4).
func (s *Syncer) completesPass(peer wire.PeerStatus) bool {
	return peer.IsLive() && peer.ReceivedAt >= s.passes.periodStart && !s.needsFetch(&peer) && !s.isUnusableHead(&peer.Head)
}

// listVouchingMembers also sets finished.isStale. latest has the peers' current statuses.
func (s *Syncer) listVouchingMembers(finished *pass, latest []wire.PeerStatus) map[uint64]bool {
	vouching := map[uint64]bool{s.OwnMember: s.HasSyncedMarker()}
	finished.isStale = map[types.EdKey]bool{}
	for _, peer := range finished.peers {
		later := peer
		if index := slices.IndexFunc(latest, func(other wire.PeerStatus) bool { return other.Key == peer.Key }); index >= 0 {
			later = latest[index]
		}
		if !s.completesPass(peer) || !later.IsEstablished {
			continue
		}
		if peer.IsEstablished && s.isFresh(&peer) || s.isFresh(&later) && !s.needsFetch(&later) {
			vouching[peer.Member] = true
		} else {
			finished.isStale[peer.Key] = true
		}
	}
	return vouching
}

// isBehindRecentCertificate reports whether the node has proof that its head is not the network's.
func (s *Syncer) isBehindRecentCertificate() bool {
	data := s.Chain.GetHighestCertified()
	return !s.Chain.Network.IsOlderThan(data.Slot, types.MaxCertificateAge, s.Clock.Now()) && !s.hasCaughtUp(proofDeadline{data: data, isCertificate: true})
}

// hadRecentHead reports whether blocks were being made when the peer wrote its status (SYNC-ROUND-6).
func (s *Syncer) hadRecentHead(peer *wire.PeerStatus) bool {
	ageSlots := s.Chain.Network.GetSlotAt(peer.GetClockTime()) - int64(min(peer.Head.Slot, types.MaxSlot))
	return -maxStatusHeadAgeSlots <= ageSlots && ageSlots <= maxStatusHeadAgeSlots
}

// findExit evaluates SYNC-ROUND-2. It returns the cause for becoming ready, or else whether only a condition on stake is unmet.
func (s *Syncer) findExit(finished *pass, hasImported bool) (cause string, lacksStake bool) {
	authenticated, survey := s.listAuthenticatedPeers(), s.SurveyPeers()
	live := slices.DeleteFunc(slices.Clone(authenticated), func(peer wire.PeerStatus) bool { return !peer.IsLive() })
	view, now, isConfigured := s.Chain.GetView(), s.Clock.Now(), s.Network.IsConfigured()
	committee := view.HeadState.Committee
	if view.Waiting != nil || !s.Chain.IsPinEstablished() || isConfigured && !slices.ContainsFunc(finished.peers, s.completesPass) {
		return "", false
	}
	if isConfigured && s.findIsolation(survey) != "" || survey.isThirdAhead {
		return "", true
	}
	isFinalizing := !s.Chain.Network.IsOlderThan(view.Head.Header.JustifiedSlot, maxHorizonAgeSlots, now)
	isHorizonAhead := func(peers []wire.PeerStatus) bool { return isMostReadyStakeAhead(peers, committee, view.Horizon) }
	if s.isMostStakeUnusable(live, committee) || isFinalizing && holdsWithoutEachClient(live, committee, isHorizonAhead) {
		return "", true
	}
	isRecent := !s.Chain.Network.IsOlderThan(view.Head.Header.Slot, maxHeadAgeSlots, now)
	if isRecent && !s.Chain.Network.IsOlderThan(view.Head.Header.JustifiedSlot, maxJustifiedAgeSlots, now) {
		return "the head is recent and certified", false
	}

	// No recent certificate vouches for the head, so members must.
	vouching := s.listVouchingMembers(finished, live)
	// If no ready peer's status arrives in time, the syncing nodes that vouch may be behind the same congestion as this one.
	hasFreshReadyPeer := slices.ContainsFunc(live, func(peer wire.PeerStatus) bool { return peer.IsReady && s.isFresh(&peer) && s.completesPass(peer) })
	mayHaveBetterHead := func(peer *wire.PeerStatus) bool {
		return s.needsFetch(peer) || !hasFreshReadyPeer && peer.IsReady && !s.isFresh(peer) && s.hadRecentHead(peer)
	}
	lacksVouchingStake := func(peers []wire.PeerStatus) bool {
		undisputed := maps.Clone(vouching)
		for member := range selectMembers(peers, mayHaveBetterHead) {
			delete(undisputed, member)
		}
		return isConfigured && committee.SumMemberStakes(undisputed) <= committee.GetTotalStake()/3 && !s.isVouchingWaived()
	}
	if lacksVouchingStake(nil) {
		return "", true
	}
	if isConfigured && finished.startedAt < s.passes.firstStatusAt+s.getDuration(1) {
		return "", false
	}
	if isRecent {
		return "the head is recent", false
	}
	if holdsWithoutEachClient(authenticated, committee, lacksVouchingStake) {
		return "", true
	}
	if !s.HasSyncedMarker() || hasImported || s.isBehindRecentCertificate() || slices.ContainsFunc(s.fetches, s.delaysExit) {
		return "", false
	}

	isThirdBetter := func(peers []wire.PeerStatus) bool {
		return 3*committee.SumMemberStakes(selectMembers(peers, mayHaveBetterHead)) >= committee.GetTotalStake()
	}
	if holdsWithoutEachClient(authenticated, committee, isThirdBetter) {
		return "", true
	}
	return "no members with a third of the stake have a better head", false
}

func (s *Syncer) isVouchingWaived() bool {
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

// endSyncing writes syncedFlag and makes the node ready, unless the pass's period has ended (SYNC-ROUND-4).
// The write may wait for the disk, so it runs without the mutex and the check is repeated after it.
func (s *Syncer) endSyncing(cause string) {
	isAfterGenesis := s.getClockSlot() >= 0
	if s.getPeriodStart() != s.passes.periodStart {
		return
	}
	if isAfterGenesis {
		s.writeSyncedMarker()
	}
	defer s.lock()()
	s.refreshState()
	if s.state == Syncing && s.periodStart == s.passes.periodStart {
		s.wasReady = true
		s.setState(Ready, cause)
	}
}
