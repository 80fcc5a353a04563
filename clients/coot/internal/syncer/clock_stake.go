package syncer

import (
	"math/bits"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// MaxClockLeadSlots is how far a peer's clock, or the head's justified slot, may be behind the node's clock (SERVE-11).
const MaxClockLeadSlots = 8

// sumStakeShares sums each member's stake times the share of its live peers that match (NET-STATUS-5).
// This node counts as a live peer of its member, and ownMatchCount is 1 if it matches.
func (s *Syncer) sumStakeShares(committee *state.Committee, peers []wire.PeerStatus, ownMatchCount uint64, matches func(*wire.PeerStatus) bool) (sum uint64) {
	liveCounts, matchCounts := map[uint64]uint64{s.OwnMember: 1}, map[uint64]uint64{s.OwnMember: ownMatchCount}
	for index := range peers {
		if peer := &peers[index]; peer.IsLive() {
			liveCounts[peer.Member]++
			if matches(peer) {
				matchCounts[peer.Member]++
			}
		}
	}
	for member, matchCount := range matchCounts {
		high, low := bits.Mul64(committee.GetMemberStake(member), matchCount)
		share, _ := bits.Div64(high, low, liveCounts[member])
		sum += share
	}
	return sum
}

// IsLaggingPeer reports whether a peer is live, with a clock more than MaxClockLeadSlots behind the node's.
func (s *Syncer) IsLaggingPeer(peer wire.PeerStatus) bool {
	return peer.IsLive() && int64(peer.EstimateClockMs(s.Clock.Elapsed())) < s.Clock.Now().Add(-s.getDuration(MaxClockLeadSlots)).UnixMilli()
}

// IsClockAhead reports whether the node must build nothing and send no offer (SERVE-11).
func (s *Syncer) IsClockAhead() bool {
	view := s.Chain.GetView()
	if !s.Chain.Network.IsOlderThan(view.Head.Header.JustifiedSlot, MaxClockLeadSlots, s.Clock.Now()) {
		return false
	}
	committee := view.HeadState.Committee
	laggingStake := s.sumStakeShares(committee, s.Network.ListStatuses(), 0, func(peer *wire.PeerStatus) bool { return s.IsLaggingPeer(*peer) })
	otherStake := committee.GetTotalStake() - laggingStake
	// This is 5 * laggingStake >= 2 * the total stake, without overflow.
	return otherStake-min(otherStake, laggingStake) <= laggingStake/2
}
