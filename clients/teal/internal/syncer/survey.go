package syncer

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// minAheadDistance is the lead, in blocks or finalized slots, from which a peer is ahead.
const minAheadDistance = 3

// Survey is what the peers' statuses say at one moment (NET-STATUS-5).
type Survey struct {
	HasCurrentPeer bool
	// ClockStake and ReachedStake include the node's own member. SampledStake is that of the members with a live peer.
	ClockStake, ReachedStake, AheadStake, SampledStake, TotalStake uint64
	// ReachedPeers has the member of each peer that is current, established and not ahead.
	ReachedPeers map[types.EdKey]uint64
}

// SurveyPeers compares the authenticated peers with view. It takes no lock of the chain or the store.
func SurveyPeers(network *types.Network, view *chain.View, peers Peers, ownMember uint64, nowMs int64) Survey {
	survey, head := Survey{ReachedPeers: map[types.EdKey]uint64{}}, &view.GetHead().Header
	current, reached, ahead, sampled := map[uint64]bool{ownMember: true}, map[uint64]bool{ownMember: true}, map[uint64]bool{}, map[uint64]bool{}
	for _, status := range listAuthenticated(peers) {
		hasLead := status.Head.Outranks(head) && status.Head.Height >= head.Height+minAheadDistance || status.FinalizedHorizon >= head.Slot+minAheadDistance
		isAhead := hasLead && GetNeed(network, view, &status.Status, nowMs).CallsForFetch()
		ahead[status.Member] = ahead[status.Member] || isAhead
		sampled[status.Member] = sampled[status.Member] || status.IsLive
		if !status.IsCurrent(&network.Config, nowMs) {
			continue
		}
		survey.HasCurrentPeer, current[status.Member] = true, true
		if status.IsEstablished && !isAhead {
			survey.ReachedPeers[status.Key], reached[status.Member] = status.Member, true
		}
	}
	voters := view.HeadSchedule.Committee
	survey.ClockStake, survey.ReachedStake = SumStake(voters, current), SumStake(voters, reached)
	survey.AheadStake, survey.SampledStake, survey.TotalStake = SumStake(voters, ahead), SumStake(voters, sampled), voters.GetActiveStake()
	return survey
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
