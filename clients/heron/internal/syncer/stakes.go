package syncer

import (
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// IsAboveOneThird reports whether stake overlaps every quorum of totalStake.
func IsAboveOneThird(stake, totalStake uint64) bool { return stake > totalStake/3 }

// StakeSurvey holds the stakes of NET-STATUS-5, measured against the clock reading ClockMs.
type StakeSurvey struct {
	wire.NodeClock
	// SampledStake is that of the own member and the members with a live peer.
	ReachedStake, SampledStake uint64
	// IsReached marks the members that count toward ReachedStake, and IsBacked those with a live, backed peer.
	IsReached, IsBacked readiness.MemberSet
}

// SurveyStakes leaves out the peers with omittedKeys.
func (m *Monitor) SurveyStakes(omittedKeys ...types.EdKey) StakeSurvey {
	m.mutex.Lock()
	view := m.buildView(nil, omittedKeys...)
	m.mutex.Unlock()
	reached := view.FindMembers(func(p *readiness.Peer) bool { return view.IsCurrent(p) && p.IsEstablished && !view.IsAhead(p) })
	sampled := view.FindMembers(func(p *readiness.Peer) bool { return p.IsLive })
	reached[m.Member], sampled[m.Member] = true, true
	return StakeSurvey{
		NodeClock:    wire.NodeClock{ClockMs: uint64(max(view.NowMs, 0)), ClockStake: computeClockStake(view), TotalStake: view.GetTotalStake()},
		ReachedStake: view.SumStakes(reached), SampledStake: view.SumStakes(sampled),
		IsReached: reached, IsBacked: view.FindMembers(func(p *readiness.Peer) bool { return p.IsLive && p.IsBacked }),
	}
}

// computeClockStake weights each member's stake by the share of its live nodes, this one included, that are current.
func computeClockStake(view *readiness.View) (stake uint64) {
	var liveCounts, currentCounts [types.MaxMembers]uint64
	liveCounts[view.Member], currentCounts[view.Member] = 1, 1
	for index := range view.Peers {
		peer := &view.Peers[index]
		if peer.IsLive {
			liveCounts[peer.Member]++
		}
		if view.IsCurrent(peer) {
			currentCounts[peer.Member]++
		}
	}
	for member, currentCount := range currentCounts {
		if currentCount > 0 {
			high, low := bits.Mul64(view.Stakes[member], currentCount)
			share, _ := bits.Div64(high, low, liveCounts[member])
			stake += share
		}
	}
	return stake
}

// RecordUnknownMemberRefusal notes that an authenticated peer of member has refused this node with unknown_member.
func (m *Monitor) RecordUnknownMemberRefusal(member uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refusingMembers[member] = m.state != Ready
}

// IsOwnMemberPresumedRemoved reports whether the peers' refusals show a removal that the node cannot fetch (API-AUTH-3).
func (m *Monitor) IsOwnMemberPresumedRemoved() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view := m.buildView(nil)
	return IsAboveOneThird(view.SumStakes(m.refusingMembers), view.GetTotalStake()) &&
		!slices.ContainsFunc(view.Peers, func(peer readiness.Peer) bool { return peer.IsLive && peer.Member != m.Member })
}
