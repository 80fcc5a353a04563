package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of SEGMENT-PING-1.
const (
	maxPingAnswersPerSlot = 8
	minRoundTripSamples   = 2
	maxRoundTripSamples   = 4
	pingPeriodSlots       = 4
)

// pingState holds the measurements of one member.
type pingState struct {
	// samples is ordered by age.
	samples   []time.Duration
	pingCount int
	// pingedSlot is valid if pingCount is not 0.
	pingedSlot int64
}

func (p *pingState) isDue(clockSlot int64) bool {
	if p.pingCount == 0 || clockSlot < p.pingedSlot {
		return true
	}
	return clockSlot >= p.pingedSlot+pingPeriodSlots || clockSlot > p.pingedSlot && len(p.samples) < minRoundTripSamples
}

// SendPings follows each tick. Each member has its own tick of the slot, which differs between nodes.
func (s *LinkSet) SendPings() {
	c := s.core
	if c.Chain.GetSegmentLimit() == 1 {
		return
	}
	nowMs, committee := c.Chain.Clock.NowMs(), c.Chain.GetView().HeadState.Committee
	clockSlot, tick := c.Config.SlotAt(nowMs), uint64(c.Config.GetSlotOffset(nowMs)*timing.TicksPerSlot/c.Config.Slots(1))
	var keys []types.EdKey
	s.mutex.Lock()
	s.pingSequence++
	ping := &wire.Ping{Sequence: s.pingSequence}
	for _, id := range slices.Sorted(maps.Keys(s.members)) {
		member := s.members[id]
		if id == c.Member || tick < (id+c.Seed)%timing.TicksPerSlot || !member.isDue(clockSlot) || committee.GetMemberStake(id) == 0 {
			continue
		}
		l := member.links[member.pingCount%len(member.links)]
		l.pingSequence, l.pingedAt = ping.Sequence, c.Chain.Clock.Monotonic()
		member.pingCount++
		member.pingedSlot = clockSlot
		keys = append(keys, l.key)
	}
	s.mutex.Unlock()
	s.send(keys, wire.NewFrame(wire.KindPing, ping))
}

func (s *LinkSet) answerPing(origin grid.Origin, ping *wire.Ping) error {
	s.mutex.Lock()
	l := s.find(origin)
	isAdmitted := l != nil && l.answers.Increment(s.core.Chain.GetClockSlot()) <= maxPingAnswersPerSlot
	s.mutex.Unlock()
	if !isAdmitted {
		return rule.NewError("SEGMENT-PING-1", rule.CodeRateLimited, "more than %d pings in one slot", maxPingAnswersPerSlot)
	}
	s.core.Environment.SendOnLink(origin.Key, wire.NewFrame(wire.KindPong, ping))
	return nil
}

func (s *LinkSet) recordPong(origin grid.Origin, pong *wire.Ping) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l := s.find(origin)
	if l == nil || l.pingSequence == 0 || pong.Sequence != l.pingSequence {
		return rule.NewError("SEGMENT-PING-1", rule.CodeDuplicate, "sequence=%d answers no open ping", pong.Sequence)
	}
	l.pingSequence = 0
	member := s.members[origin.Member]
	member.samples = append(member.samples[max(0, len(member.samples)+1-maxRoundTripSamples):], s.core.Chain.Clock.Monotonic()-l.pingedAt)
	return nil
}

// GetRoundTripMs returns the time within which members with two thirds of the stake answer, or 0.
func (s *LinkSet) GetRoundTripMs() uint64 {
	type measurement struct {
		roundTrip time.Duration
		stake     uint64
	}
	committee := s.core.Chain.GetView().HeadState.Committee
	measurements := []measurement{{0, committee.GetMemberStake(s.core.Member)}}
	s.mutex.Lock()
	for id, member := range s.members {
		if len(member.samples) > 0 {
			measurements = append(measurements, measurement{slices.Min(member.samples), committee.GetMemberStake(id)})
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(measurements, func(a, b measurement) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	var stake uint64
	for _, m := range measurements {
		stake += m.stake
		if state.IsTwoThirds(stake, committee.GetTotalStake()) {
			return uint64((m.roundTrip + time.Millisecond - 1) / time.Millisecond)
		}
	}
	return 0
}
