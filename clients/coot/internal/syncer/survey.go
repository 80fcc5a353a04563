package syncer

import (
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The limits of NET-STATUS-5.
const (
	maxFreshAgeSlots   = 2
	maxCurrentAgeSlots = 5
	minAheadDistance   = 3
)

// PeerSurvey is what the peers' latest statuses say at one moment (NET-STATUS-5).
type PeerSurvey struct {
	types.NodeClock
	ReachedStake uint64
	// ReachedPeers maps the peers that count toward ReachedStake to their members.
	ReachedPeers map[types.EdKey]uint64

	// reachedStatuses has the latest status of each of ReachedPeers.
	reachedStatuses []*wire.PeerStatus
	hasCurrentPeer  bool
	// isThirdAhead is the test of SYNC-RETURN-1 (d).
	isThirdAhead             bool
	sampledStake, aheadStake uint64
}

// isAhead does not look the peer's head up in the tree, which may wait for the disk: a block of the tree never outranks the head.
func (s *Syncer) isAhead(peer *wire.PeerStatus) bool {
	head := &s.Chain.GetView().Head.Header
	isBetter := types.CompareRank(&peer.Head, head) > 0
	isDistant := isBetter && peer.Head.Height >= head.Height+minAheadDistance || peer.FinalizedHorizon >= head.Slot+minAheadDistance
	// A current peer's head is in the future if this node's clock is slightly behind.
	hasFutureHead := s.isCurrent(peer) && s.isFutureHead(&peer.Head)
	return isDistant && (hasFutureHead || s.needsRecord(peer) || s.needsWaitingSource(peer) || isBetter && !s.isUnusableHead(&peer.Head))
}

// SurveyPeers takes no lock that a write or an import can hold (SYNC-RETURN-2).
func (s *Syncer) SurveyPeers() *PeerSurvey {
	statuses := s.listAuthenticatedPeers()
	now, committee := s.Clock.Now(), s.Chain.GetView().HeadState.Committee
	survey := &PeerSurvey{ReachedPeers: map[types.EdKey]uint64{}}
	liveCounts, currentCounts, reached := map[uint64]uint64{s.OwnMember: 1}, map[uint64]uint64{s.OwnMember: 1}, map[uint64]bool{s.OwnMember: true}
	sampled, ahead := map[uint64]bool{}, map[types.EdKey]bool{}
	for index := range statuses {
		peer := &statuses[index]
		ahead[peer.Key] = s.isAhead(peer)
		if !peer.IsLive() {
			continue
		}
		sampled[peer.Member] = true
		liveCounts[peer.Member]++
		if !s.isCurrent(peer) {
			continue
		}
		currentCounts[peer.Member]++
		survey.hasCurrentPeer = true
		if peer.IsEstablished && !ahead[peer.Key] {
			reached[peer.Member], survey.ReachedPeers[peer.Key] = true, peer.Member
			survey.reachedStatuses = append(survey.reachedStatuses, peer)
		}
	}
	survey.NodeClock = types.NodeClock{ClockMs: uint64(now.UnixMilli()), TotalStake: committee.GetTotalStake()}
	for member, currentCount := range currentCounts {
		high, low := bits.Mul64(committee.GetMemberStake(member), currentCount)
		share, _ := bits.Div64(high, low, liveCounts[member])
		survey.ClockStake += share
	}
	survey.ReachedStake = committee.SumMemberStakes(reached)
	sumAheadStake := func(peers []wire.PeerStatus) uint64 {
		return committee.SumMemberStakes(selectMembers(peers, func(peer *wire.PeerStatus) bool { return ahead[peer.Key] }))
	}
	survey.sampledStake, survey.aheadStake = committee.SumMemberStakes(sampled), sumAheadStake(statuses)
	survey.isThirdAhead = holdsWithoutEachClient(statuses, committee, func(peers []wire.PeerStatus) bool { return sumAheadStake(peers) > survey.TotalStake/3 })
	return survey
}

// listAuthenticatedPeers returns the latest status of each authenticated peer, live or not.
func (s *Syncer) listAuthenticatedPeers() []wire.PeerStatus {
	live := slices.DeleteFunc(s.Network.ListStatuses(), func(peer wire.PeerStatus) bool { return !peer.IsLive() })
	return append(live, s.Network.ListSilentStatuses()...)
}

func (s *Syncer) isCurrent(peer *wire.PeerStatus) bool {
	return peer.IsLive() && peer.GetAge(s.Clock.Now()) <= s.getDuration(maxCurrentAgeSlots)
}

func (s *Syncer) isFresh(peer *wire.PeerStatus) bool {
	return peer.GetAge(s.Clock.Now()) <= s.getDuration(maxFreshAgeSlots)
}

// selectMembers returns the members with a peer that matches.
func selectMembers(peers []wire.PeerStatus, matches func(*wire.PeerStatus) bool) map[uint64]bool {
	members := map[uint64]bool{}
	for index := range peers {
		if matches(&peers[index]) {
			members[peers[index].Member] = true
		}
	}
	return members
}

// holdsWithoutEachClient reports whether test holds for peers, and also with any one client disregarded (SYNC-ROUND-5).
func holdsWithoutEachClient(peers []wire.PeerStatus, committee *state.Committee, test func([]wire.PeerStatus) bool) bool {
	if !test(peers) {
		return false
	}
	clients := map[string]bool{}
	for _, peer := range peers {
		clients[peer.Client] = true
	}
	for client := range clients {
		others := slices.DeleteFunc(slices.Clone(peers), func(peer wire.PeerStatus) bool { return peer.Client == client })
		canDisregard := slices.ContainsFunc(others, func(peer wire.PeerStatus) bool {
			return peer.IsLive() && peer.IsEstablished && committee.GetMemberStake(peer.Member) > 0
		})
		if canDisregard && !test(others) {
			return false
		}
	}
	return true
}
