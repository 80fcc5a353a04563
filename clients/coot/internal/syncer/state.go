package syncer

import (
	"cmp"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// State is a node's sync state, with the values of NodeStatus.state.
type State uint8

// The sync states.
const (
	Syncing State = iota
	Ready
	Diverged
	UpgradeRequired
)

func (s State) String() string {
	return [...]string{"syncing", "ready", "diverged", "upgrade_required"}[s]
}

// The limits of SYNC-RETURN-1 (a), (c) and (d).
const (
	maxTickDistanceSlots = 4
	proofTimeoutSlots    = 4
	aheadTimeoutSlots    = 2
)

// surveyIntervalSlots is how long the readers of the state share one survey of the peers.
const surveyIntervalSlots = 1.0 / 12

// proofDeadline is the monotonic time by which the node must have caught up with a finality proof or a certificate.
type proofDeadline struct {
	data          *types.VoteData
	isCertificate bool
	deadline      time.Duration
}

func (s *Syncer) setState(next State, cause string) {
	if next == Syncing {
		s.periodStart, s.progress = s.Clock.Elapsed(), progress{phase: "connecting"}
		s.thirdAheadSince, s.majorityAheadSince = 0, 0
	}
	if next != s.state {
		s.state = next
		s.Logger.Info("sync state changed", "state", next.String(), "cause", cause, "head_slot", s.Chain.GetView().Head.Header.Slot)
		s.Host.HandleStateChange()
	}
}

// refreshState applies every transition other than the end of syncing. It waits for neither the disk nor an import (SYNC-RETURN-2).
// It returns the clock slot that it compared with lastTickSlot.
func (s *Syncer) refreshState() int64 {
	switch {
	case s.Chain.IsUpgradeRequired():
		s.setState(UpgradeRequired, "a protocol version that this program lacks has begun")
	case s.Chain.Failures.GetDivergence() != nil:
		s.setState(Diverged, "a failed block has a certificate")
	case s.state > Ready:
		s.setState(Syncing, "the node can follow the chain again")
	}
	slot := s.getClockSlot()
	if max(slot-s.lastTickSlot, s.lastTickSlot-slot) > maxTickDistanceSlots && s.state <= Ready {
		s.setState(Syncing, fmt.Sprintf("the clock moved from slot %d to %d", s.lastTickSlot, slot))
		s.lastTickSlot = slot
	}
	s.checkProofDeadlines()
	if s.state == Ready && s.Clock.Elapsed() >= s.nextSurveyAt {
		s.checkPeers()
	}
	return slot
}

// checkProofDeadlines applies SYNC-RETURN-1 (c).
func (s *Syncer) checkProofDeadlines() {
	now := s.Clock.Elapsed()
	if data := s.Chain.GetHighestProof(); data.Source.Slot > s.highestProofSlot {
		s.highestProofSlot = data.Source.Slot
		s.proofDeadlines = append(s.proofDeadlines, proofDeadline{data, false, now + s.getDuration(proofTimeoutSlots)})
	}
	if data := s.Chain.GetHighestCertified(); data.Slot > s.highestCertifiedSlot {
		s.highestCertifiedSlot = data.Slot
		s.proofDeadlines = append(s.proofDeadlines, proofDeadline{data, true, now + s.getDuration(proofTimeoutSlots)})
	}
	for ; len(s.proofDeadlines) > 0 && s.proofDeadlines[0].deadline <= now; s.proofDeadlines = s.proofDeadlines[1:] {
		if due := s.proofDeadlines[0]; s.state == Ready && !s.hasCaughtUp(due) {
			s.setState(Syncing, fmt.Sprintf("the node is behind a quorum of votes with slot=%d and source_slot=%d", due.data.GetBlockSlot(), due.data.Source.Slot))
		}
	}
}

func (s *Syncer) hasCaughtUp(due proofDeadline) bool {
	switch data, view := due.data, s.Chain.GetView(); {
	case due.isCertificate:
		// Every recently imported block has a schedule in memory, whereas the tree is on disk.
		return view.Head.Header.Slot >= data.Slot || s.Chain.States.GetSchedule(data.BlockRoot) != nil
	case data.IsFinalize():
		return view.Horizon >= data.Source.Slot
	default:
		return view.Head.Header.JustifiedSlot >= data.Source.Slot
	}
}

// findIsolation returns the cause for which SYNC-RETURN-1 (b) holds if peers are configured, or "".
func (s *Syncer) findIsolation(survey *PeerSurvey) string {
	if !survey.hasCurrentPeer {
		return fmt.Sprintf("no live peer has a status within %d slots of this node's clock", maxCurrentAgeSlots)
	}
	// An old head implies a stall.
	if survey.ClockStake == 0 && s.Chain.Network.IsOlderThan(s.Chain.GetView().Head.Header.Slot, wire.StallSlots, s.Clock.Now()) {
		return "the head is old, and no member with stake has a current peer"
	}
	return ""
}

// checkPeers applies SYNC-RETURN-1 (b) and (d) to a ready node.
func (s *Syncer) checkPeers() {
	survey, now := s.SurveyPeers(), s.Clock.Elapsed()
	s.nextSurveyAt = now + s.getDuration(surveyIntervalSlots)
	trackSince := func(since *time.Duration, isTrue bool) {
		*since = cmp.Or(*since, now)
		if !isTrue {
			*since = 0
		}
	}
	trackSince(&s.thirdAheadSince, survey.isThirdAhead)
	trackSince(&s.majorityAheadSince, survey.aheadStake > survey.sampledStake/2)
	if cause := s.findIsolation(survey); s.isConfigured && cause != "" {
		s.setState(Syncing, cause)
	} else if s.thirdAheadSince > 0 && now >= s.thirdAheadSince+s.getDuration(aheadTimeoutSlots) {
		s.setState(Syncing, "members with more than a third of the stake are ahead")
	}
}

// GetState returns the state as of now.
func (s *Syncer) GetState() State {
	current, _ := s.GetPeriod()
	return current
}

// IsCatchingUp reports whether the node is syncing, or acts so because a block that it lacks may have moved an upgrade (FC-UPGRADE-1).
func (s *Syncer) IsCatchingUp() bool {
	current := s.GetState()
	return current == Syncing || current == UpgradeRequired
}

// GetPeriod returns the state, and a value that changes whenever the node returns to syncing.
func (s *Syncer) GetPeriod() (current State, periodStart time.Duration) {
	defer s.lock()()
	s.refreshState()
	return s.state, s.periodStart
}

// IsBehindSample reports whether the node is ready although most of the sampled stake has been ahead for a slot (NET-PEERS-6).
func (s *Syncer) IsBehindSample() bool {
	defer s.lock()()
	return s.state == Ready && s.majorityAheadSince > 0 && s.Clock.Elapsed() >= s.majorityAheadSince+s.getDuration(1)
}

// Tick is the slot tick of SYNC-RETURN-1. Call it at least once a slot.
func (s *Syncer) Tick() {
	isConfigured := s.Network.IsConfigured()
	defer s.lock()()
	s.isConfigured = isConfigured
	// The clock is read once: a pause between the comparison and a second read would never be detected.
	s.lastTickSlot = s.refreshState()
}
