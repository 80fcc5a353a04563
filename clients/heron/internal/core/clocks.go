package core

import (
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of GRID-CLOCK-1.
const (
	maxClockAgeSlots        = 2
	maxCurrentDistanceSlots = 5
	lateDistanceSlots       = 8
)

// clockReport is the latest SignerClock of a signer, or the latest GroupClocks of a link. It is immutable.
type clockReport struct {
	clocks     []wire.GroupClock
	receivedAt time.Duration
}

func (s *Signer) recordClock(clock *wire.SignerClock) error {
	s.clocks.Store(&clockReport{[]wire.GroupClock{{GroupID: s.groupID, Slot: clock.Slot}}, s.core.Chain.Clock.Monotonic()})
	return nil
}

// recordClocks keeps a foreign link's clocks only for its own member's groups, so that a member reports for no more than its stake.
func (s *LinkSet) recordClocks(origin grid.Origin, message *wire.GroupClocks) error {
	c, clocks := s.core, message.Clocks
	if groups := c.Chain.GetView().HeadState.Core.Groups; origin.Member != c.Member && !c.Config.IsDevelopment {
		clocks = slices.Clone(slices.DeleteFunc(clocks, func(clock wire.GroupClock) bool {
			return clock.GroupID >= uint64(len(groups)) || groups[clock.GroupID].Member != origin.Member
		}))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l := s.findLink(origin); l != nil {
		l.clocks = &clockReport{clocks, c.Chain.Clock.Monotonic()}
	}
	return nil
}

// collectClocks returns each group's highest slot, by the attached signers and the links of the members that satisfy isSource.
func (s *LinkSet) collectClocks(isSource func(member uint64) bool) map[uint64]uint64 {
	c := s.core
	var reports []*clockReport
	for _, signer := range c.Signers.listSigners() {
		reports = append(reports, signer.clocks.Load())
	}
	s.mutex.Lock()
	for id, member := range s.members {
		for _, l := range member.links {
			if isSource(id) {
				reports = append(reports, l.clocks)
			}
		}
	}
	s.mutex.Unlock()
	slots, now := map[uint64]uint64{}, c.Chain.Clock.Monotonic()
	for _, report := range reports {
		if report == nil || now-report.receivedAt > c.Config.Slots(maxClockAgeSlots) {
			continue
		}
		for _, clock := range report.clocks {
			slots[clock.GroupID] = max(slots[clock.GroupID], clock.Slot)
		}
	}
	return slots
}

// RelayClocks follows each tick, and implements step 2 of GRID-CLOCK-1.
func (s *LinkSet) RelayClocks() {
	c := s.core
	if !c.Chain.GetView().HeadState.HasLedgers() || !c.Sync.IsStalled() {
		return
	}
	isOwn, clockSlot := func(member uint64) bool { return member == c.Member }, c.Chain.GetClockSlot()
	if c.IsSlotPast(timing.OwnClockRelay) && s.ownRelaySlot.Swap(clockSlot) != clockSlot {
		s.sendClocks(s.listLinks(isOwn), s.collectClocks(func(uint64) bool { return false }))
	}
	if c.IsSlotPast(timing.ForeignClockRelay) && s.foreignRelaySlot.Swap(clockSlot) != clockSlot {
		s.sendClocks(s.listLinks(func(member uint64) bool { return !isOwn(member) }), s.collectClocks(isOwn))
	}
}

func (s *LinkSet) sendClocks(keys []types.EdKey, slots map[uint64]uint64) {
	message := new(wire.GroupClocks)
	for _, groupID := range slices.Sorted(maps.Keys(slots))[:min(len(slots), wire.MaxGroupClocks)] {
		message.Clocks = append(message.Clocks, wire.GroupClock{GroupID: groupID, Slot: slots[groupID]})
	}
	if len(message.Clocks) > 0 {
		s.sendFrame(keys, wire.NewFrame(wire.KindGroupClocks, message))
	}
}

// surveyClocks implements step 3 of GRID-CLOCK-1.
func (s *LinkSet) surveyClocks(active []types.SetEntry, clockSlot int64) *wire.ClockSurvey {
	survey, slots := new(wire.ClockSurvey), s.collectClocks(func(uint64) bool { return true })
	for _, entry := range active {
		survey.TotalStake += entry.Stake
		slot, isReported := slots[entry.GroupID]
		switch lagSlots := clockSlot - int64(min(slot, types.MaxSlot)); {
		case !isReported:
		case max(lagSlots, -lagSlots) <= maxCurrentDistanceSlots:
			survey.CurrentStake += entry.Stake
		case lagSlots > lateDistanceSlots:
			survey.LateStake += entry.Stake
		}
	}
	return survey
}
