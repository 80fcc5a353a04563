package syncer

import (
	"math/bits"

	"puddlewick.example/puddlewick/clients/coot/internal/readiness"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// describeStatus does not look the head up in the tree, which may wait for the disk. That changes no decision:
// a block of the tree never outranks the node's head.
func (m *monitor) describeStatus(status *wire.PeerStatus) readiness.Report {
	report := readiness.Report{ClockMs: status.GetClockTime().UnixMilli(), Head: readiness.GetRank(&status.Head), Horizon: status.FinalizedHorizon,
		IsReady: status.IsReady}
	if m.Chain.Failures.HasFailedHeader(&status.Head) {
		report.HeadState = readiness.HeadFailed
	}
	return report
}

// describeView returns the readiness function's input from the chain and from statuses, with one peer for each.
// It takes no lock that a write or an import can hold (SYNC-RETURN-2).
func (m *monitor) describeView(statuses []wire.PeerStatus) *readiness.View {
	current := m.Chain.GetView()
	view := &readiness.View{
		Config: &m.Chain.Network.Config, Now: m.Clock.Now(), Head: readiness.GetRank(&current.Head.Header), Horizon: current.Horizon,
		Member: m.OwnMember, IsPinEstablished: m.Chain.IsPinEstablished(),
	}
	if current.Waiting != nil {
		view.WaitingHorizon = m.Chain.Network.GetHorizon(&current.Waiting.Proof.Data)
	}
	for member := range current.HeadState.Members {
		view.Stakes = append(view.Stakes, current.HeadState.Committee.GetMemberStake(uint64(member)))
	}
	for index := range statuses {
		status := &statuses[index]
		view.Peers = append(view.Peers, &readiness.Peer{
			Member: status.Member, Client: status.Client, IsLive: status.IsLive(), IsEstablished: status.IsEstablished, IsBacked: !status.IsUnbacked,
			Latest: m.describeStatus(status),
		})
	}
	return view
}

// PeerSurvey is what the peers' latest statuses say at one moment (NET-STATUS-5).
type PeerSurvey struct {
	types.NodeClock
	ReachedStake uint64
	// ReachedPeers maps the peers that count toward ReachedStake to their members.
	ReachedPeers map[types.EdKey]uint64
}

// SurveyPeers takes no lock that a write or an import can hold.
func (m *monitor) SurveyPeers() *PeerSurvey {
	statuses := m.listAuthenticatedPeers()
	view, committee := m.describeView(statuses), m.Chain.GetView().HeadState.Committee
	survey := &PeerSurvey{ReachedPeers: map[types.EdKey]uint64{}}
	liveCounts, currentCounts, reached := map[uint64]uint64{m.OwnMember: 1}, map[uint64]uint64{m.OwnMember: 1}, map[uint64]bool{m.OwnMember: true}
	for index, peer := range view.Peers {
		if peer.IsLive {
			liveCounts[peer.Member]++
		}
		if !view.IsCurrent(peer) {
			continue
		}
		currentCounts[peer.Member]++
		if peer.IsEstablished && !view.IsAhead(peer) {
			reached[peer.Member], survey.ReachedPeers[statuses[index].Key] = true, peer.Member
		}
	}
	survey.NodeClock = types.NodeClock{ClockMs: uint64(view.Now.UnixMilli()), TotalStake: committee.GetTotalStake()}
	for member, currentCount := range currentCounts {
		high, low := bits.Mul64(committee.GetMemberStake(member), currentCount)
		share, _ := bits.Div64(high, low, liveCounts[member])
		survey.ClockStake += share
	}
	survey.ReachedStake = committee.SumMemberStakes(reached)
	return survey
}
