package core

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
)

// SetStarting says whether the first dials of links since the node last became ready are still to come or open.
func (s *LinkSet) SetStarting(isStarting bool) {
	wasStarting := s.isStarting.Swap(isStarting)
	if wasStarting && !isStarting {
		s.core.Signals.Jobs.Notify()
	}
}

// newLinkWait returns the part of Job.GetWait with which a node that has just become ready delays a build until its push can
// reach a quorum. The signer meanwhile asks another client's node, whereas a signed block that nobody gets costs a view change.
func (s *LinkSet) newLinkWait() func() time.Duration {
	clock := s.core.Chain.Clock
	deadline := clock.Monotonic() + timing.BuildLinkWait.Get(s.core.Config)
	return func() time.Duration {
		if !s.isStarting.Load() || s.isLinkedToQuorum() {
			return 0
		}
		return deadline - clock.Monotonic()
	}
}

func (s *LinkSet) isLinkedToQuorum() bool {
	committee := s.core.Chain.GetView().HeadState.Committee
	stake := committee.GetMemberStake(s.core.Member)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.members {
		if id != s.core.Member {
			stake += committee.GetMemberStake(id)
		}
	}
	return state.IsTwoThirds(stake, committee.GetTotalStake())
}
