package syncer

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// minAheadDistance is the lead, in blocks or finalized slots, from which a peer is ahead.
const minAheadDistance = 3

// UnknownAgeMs is the reached_age_ms of a node that has no such evidence (API-SYNC-1).
const UnknownAgeMs = math.MaxUint32

// Survey is what the peers' statuses say at one moment (NET-STATUS-5).
type Survey struct {
	HasCurrentPeer bool
	// IsThirdAhead is true if AheadStake exceeds a third also with any one client disregarded (SYNC-ROUND-5).
	IsThirdAhead bool
	// ClockStake and ReachedStake include the node's own member. SampledStake is that of the members with a live peer.
	ClockStake, ReachedStake, AheadStake, SampledStake, TotalStake uint64
	// ReachedPeers has the member of each peer that is current, established and not ahead.
	ReachedPeers map[types.EdKey]uint64
	// ReachedAgeMs is the age of the evidence that more than a third of the stake has finalized no further than the view (API-SYNC-1).
	ReachedAgeMs uint64
}

// SurveyPeers compares the authenticated peers with view. It takes no lock of the chain or the store.
func SurveyPeers(network *types.Network, view *chain.View, peers Peers, ownMember uint64, nowMs int64) Survey {
	voters, head, statuses := view.HeadSchedule.Committee, &view.GetHead().Header, listAuthenticated(peers)
	survey := Survey{ReachedPeers: map[types.EdKey]uint64{}, TotalStake: voters.GetActiveStake()}
	liveCounts, currentCounts := map[uint64]uint64{ownMember: 1}, map[uint64]uint64{ownMember: 1}
	reached, sampled, isAhead := map[uint64]bool{ownMember: true}, map[uint64]bool{}, map[types.EdKey]bool{}
	memberAgesMs := map[uint64]uint64{ownMember: 0}
	for _, status := range statuses {
		hasLead := status.Head.Outranks(head) && status.Head.Height >= head.Height+minAheadDistance || status.FinalizedHorizon >= head.Slot+minAheadDistance
		isInFuture := status.IsCurrent(&network.Config, nowMs) && network.IsFuture(status.Head.Slot, nowMs)
		if hasLead && (isInFuture || GetNeed(network, view, &status.Status, nowMs).CallsForFetch()) {
			isAhead[status.Key] = true
		}
		if status.IsLive {
			sampled[status.Member] = true
			liveCounts[status.Member]++
		}
		if !status.IsCurrent(&network.Config, nowMs) {
			continue
		}
		survey.HasCurrentPeer = true
		currentCounts[status.Member]++
		if status.IsEstablished && !isAhead[status.Key] {
			survey.ReachedPeers[status.Key], reached[status.Member] = status.Member, true
			ageMs := status.GetEvidenceAgeMs(nowMs)
			if lowestMs, found := memberAgesMs[status.Member]; status.FinalizedHorizon <= view.FinalizedHorizon && (!found || ageMs < lowestMs) {
				memberAgesMs[status.Member] = ageMs
			}
		}
	}
	sumAheadStake := func(subset []wire.PeerStatus) uint64 {
		ahead := map[uint64]bool{}
		for _, status := range subset {
			ahead[status.Member] = ahead[status.Member] || isAhead[status.Key]
		}
		return SumStake(voters, ahead)
	}
	for member, currentCount := range currentCounts {
		high, low := bits.Mul64(voters.GetMemberStake(member), currentCount)
		share, _ := bits.Div64(high, low, liveCounts[member])
		survey.ClockStake += share
	}
	survey.ReachedStake, survey.ReachedAgeMs = SumStake(voters, reached), computeReachedAgeMs(voters, memberAgesMs)
	survey.AheadStake, survey.SampledStake = sumAheadStake(statuses), SumStake(voters, sampled)
	survey.IsThirdAhead = ExceedsThird(survey.AheadStake, survey.TotalStake) && !slices.ContainsFunc(omitEachClient(statuses, voters), func(subset []wire.PeerStatus) bool {
		return !ExceedsThird(sumAheadStake(subset), survey.TotalStake)
	})
	return survey
}

// computeReachedAgeMs returns the least age up to which the members hold more than a third of the stake.
func computeReachedAgeMs(voters *committee.Committee, memberAgesMs map[uint64]uint64) uint64 {
	var stake uint64
	for _, member := range slices.SortedFunc(maps.Keys(memberAgesMs), func(a, b uint64) int { return cmp.Compare(memberAgesMs[a], memberAgesMs[b]) }) {
		stake += voters.GetMemberStake(member)
		if ExceedsThird(stake, voters.GetActiveStake()) {
			return min(memberAgesMs[member], UnknownAgeMs)
		}
	}
	return UnknownAgeMs
}

// omitEachClient returns, for each client that can be disregarded, the statuses of the other clients (SYNC-ROUND-5).
func omitEachClient(statuses []wire.PeerStatus, voters *committee.Committee) (subsets [][]wire.PeerStatus) {
	clients := map[string]bool{}
	for _, status := range statuses {
		clients[status.Client] = true
	}
	for client := range clients {
		subset := slices.DeleteFunc(slices.Clone(statuses), func(status wire.PeerStatus) bool { return status.Client == client })
		if slices.ContainsFunc(subset, func(status wire.PeerStatus) bool {
			return status.IsLive && status.IsEstablished && voters.GetMemberStake(status.Member) > 0
		}) {
			subsets = append(subsets, subset)
		}
	}
	return subsets
}

// listAuthenticated returns the latest status of each authenticated peer, live or not.
func listAuthenticated(peers Peers) []wire.PeerStatus {
	live := slices.DeleteFunc(peers.ListStatuses(), func(status wire.PeerStatus) bool { return !status.IsLive })
	return append(live, peers.ListSilentStatuses()...)
}

// SumStake returns the stake of the members for which isCounted is true.
func SumStake(voters *committee.Committee, isCounted map[uint64]bool) (stake uint64) {
	for member := range isCounted {
		if isCounted[member] {
			stake += voters.GetMemberStake(member)
		}
	}
	return stake
}

// ExceedsThird reports whether stake overlaps every quorum of totalStake.
func ExceedsThird(stake, totalStake uint64) bool { return stake > totalStake/3 }
