package syncer

import (
	"cmp"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// UnreachedAgeMs is the reached_age_ms of a node that reaches at most a third of the stake.
const UnreachedAgeMs = math.MaxUint32

// ComputeReachedAgeMs implements step 3 of API-SYNC-1. view must be the one from which the answer takes its finalized_slot.
func (s *Syncer) ComputeReachedAgeMs(survey *PeerSurvey, view *chain.View) uint64 {
	now, elapsed, committee := s.Clock.Now(), s.Clock.Elapsed(), view.HeadState.Committee
	getAgeMs := func(peer *wire.PeerStatus) uint64 {
		return uint64(max(0, elapsed-peer.ReceivedAt, now.Sub(peer.GetClockTime())).Milliseconds())
	}
	peers := slices.DeleteFunc(slices.Clone(survey.reachedStatuses), func(peer *wire.PeerStatus) bool { return peer.FinalizedHorizon > view.Horizon })
	slices.SortFunc(peers, func(left, right *wire.PeerStatus) int { return cmp.Compare(getAgeMs(left), getAgeMs(right)) })
	var ageMs uint64
	for reached := map[uint64]bool{s.OwnMember: true}; committee.SumMemberStakes(reached) <= committee.GetTotalStake()/3; peers = peers[1:] {
		if len(peers) == 0 {
			return UnreachedAgeMs
		}
		reached[peers[0].Member], ageMs = true, getAgeMs(peers[0])
	}
	return min(ageMs, UnreachedAgeMs)
}
