package syncer

import (
	"math/bits"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// PeerView is a readiness.View with the key of each of its peers.
type PeerView struct {
	readiness.View
	keys []types.EdKey
}

var peerViews = sync.Pool{New: func() any { return new(PeerView) }}

// Release lets ViewPeers reuse the memory of a view that is no longer referenced. Calling it is optional.
func (v *PeerView) Release() { peerViews.Put(v) }

// ViewPeers fills the fields of a readiness.View that the chain and the peers decide. passStatuses is nil
// outside a pass. It takes no lock of the chain or the store.
func ViewPeers(config *types.Config, view *chain.View, peers Peers, passStatuses map[types.EdKey]wire.Status, nowMs int64) *PeerView {
	described := peerViews.Get().(*PeerView)
	described.keys, described.View = described.keys[:0], readiness.View{
		Config: config, NowMs: nowMs, Head: view.GetHead().Header, FinalizedHorizon: view.FinalizedHorizon, WaitingHorizon: view.WaitingHorizon,
		Stakes: view.HeadSchedule.ListMemberStakes(), Peers: described.Peers[:0],
	}
	live := slices.DeleteFunc(peers.ListStatuses(), func(status wire.PeerStatus) bool { return !status.IsLive })
	statuses := append(live, peers.ListSilentStatuses()...)
	defer wire.ReleaseStatusList(statuses)
	for index := range statuses {
		status := &statuses[index]
		peer := readiness.Peer{
			Member: status.Member, Client: status.Client, IsLive: status.IsLive, IsEstablished: status.IsEstablished, IsBacked: !status.IsUnbacked,
			Latest: newReport(view, &status.Status),
		}
		if passStatus, found := passStatuses[status.Key]; found {
			peer.Pass = new(newReport(view, &passStatus))
		}
		described.Peers, described.keys = append(described.Peers, peer), append(described.keys, status.Key)
	}
	return described
}

// newReport does not search the tree for the head. Being known matters only for a head that outranks the node's,
// and no block of the tree does.
func newReport(view *chain.View, status *wire.Status) readiness.Report {
	report := readiness.Report{
		ClockMs: status.ClockMs, Head: status.Head, FinalizedHorizon: status.FinalizedHorizon, IsReady: status.IsReady, HeadState: readiness.HeadUnknown,
	}
	if view.HasHeaderFailed(&status.Head) {
		report.HeadState = readiness.HeadFailed
	}
	return report
}

// Survey is what the peers' statuses say at one moment (NET-STATUS-5).
type Survey struct {
	// ClockStake and ReachedStake include the node's own member. SampledStake is that of the members with a live peer.
	ClockStake, ReachedStake, AheadStake, SampledStake, TotalStake uint64
	// ReachedPeers has the member of each peer that is current, established and not ahead.
	ReachedPeers map[types.EdKey]uint64
}

// SurveyPeers compares the authenticated peers with view. It takes no lock of the chain or the store.
func SurveyPeers(network *types.Network, view *chain.View, peers Peers, ownMember uint64, nowMs int64) Survey {
	voters, described := view.HeadSchedule.Committee, ViewPeers(&network.Config, view, peers, nil, nowMs)
	defer described.Release()
	survey := Survey{ReachedPeers: map[types.EdKey]uint64{}, TotalStake: voters.GetActiveStake()}
	liveCounts, currentCounts := map[uint64]uint64{ownMember: 1}, map[uint64]uint64{ownMember: 1}
	reached, sampled, ahead := map[uint64]bool{ownMember: true}, map[uint64]bool{}, map[uint64]bool{}
	for index := range described.Peers {
		peer := &described.Peers[index]
		isAhead := described.IsAhead(peer)
		ahead[peer.Member] = ahead[peer.Member] || isAhead
		if peer.IsLive {
			sampled[peer.Member] = true
			liveCounts[peer.Member]++
		}
		if !described.IsCurrent(peer) {
			continue
		}
		currentCounts[peer.Member]++
		if peer.IsEstablished && !isAhead {
			survey.ReachedPeers[described.keys[index]], reached[peer.Member] = peer.Member, true
		}
	}
	for member, currentCount := range currentCounts {
		high, low := bits.Mul64(voters.GetMemberStake(member), currentCount)
		share, _ := bits.Div64(high, low, liveCounts[member])
		survey.ClockStake += share
	}
	survey.ReachedStake, survey.AheadStake, survey.SampledStake = SumStake(voters, reached), SumStake(voters, ahead), SumStake(voters, sampled)
	return survey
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
