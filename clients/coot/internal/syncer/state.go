package syncer

import (
	"fmt"
	"slices"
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

// maxTickDistanceSlots and proofTimeoutSlots are those of SYNC-RETURN-1 (a) and (c).
const (
	maxTickDistanceSlots = 4
	proofTimeoutSlots    = 4
)

type proofDeadline struct {
	data     *types.VoteData
	deadline time.Duration
}

func (s *Syncer) setState(next State, cause string) {
	if next == Syncing {
		s.periodStart, s.progress = s.Clock.Elapsed(), progress{phase: "connecting"}
	}
	if next != s.state {
		s.state = next
		s.Logger.Info("sync state changed", "state", next.String(), "cause", cause, "head_slot", s.Chain.GetView().Head.Header.Slot)
		s.Host.HandleStateChange()
	}
}

// refreshState applies the transitions that may not wait for a tick: divergence, a missing version, a pause and a clock step.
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
	return slot
}

// GetState returns the state as of now.
func (s *Syncer) GetState() State {
	defer s.lock()()
	s.refreshState()
	return s.state
}

// Tick returns a ready node to syncing if it has fallen behind (SYNC-RETURN-1). Call it at least once a slot.
func (s *Syncer) Tick() {
	isIsolated := s.Network.IsConfigured() && !slices.ContainsFunc(s.Network.ListStatuses(), wire.PeerStatus.IsLive)
	defer s.lock()()
	// The clock is read once: a pause between the comparison and a second read would never be detected.
	s.lastTickSlot = s.refreshState()
	if isIsolated && s.state == Ready {
		s.setState(Syncing, "no peer is live")
	}
	now := s.Clock.Elapsed()
	if data := s.Chain.GetHighestProof(); data.Source.Slot > s.highestProofSlot {
		s.highestProofSlot = data.Source.Slot
		s.proofDeadlines = append(s.proofDeadlines, proofDeadline{data, now + s.getDuration(proofTimeoutSlots)})
	}
	for ; len(s.proofDeadlines) > 0 && s.proofDeadlines[0].deadline <= now; s.proofDeadlines = s.proofDeadlines[1:] {
		data, view := s.proofDeadlines[0].data, s.Chain.GetView()
		reachedSlot := view.Head.Header.JustifiedSlot
		if data.IsFinalize() {
			reachedSlot = view.Horizon
		}
		if s.state == Ready && reachedSlot < data.Source.Slot {
			s.setState(Syncing, fmt.Sprintf("the node is behind a finality proof for slot %d", data.Source.Slot))
		}
	}
}
