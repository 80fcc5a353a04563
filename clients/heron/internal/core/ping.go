package core

import (
	"cmp"
	"maps"
	"math/rand/v2"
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
	basePingAnswersPerSlot = 8
	pingAnswersPerSegment  = 2
	minRoundTripSamples    = 2
	maxRoundTripSamples    = 4
	maxUnansweredPings     = 2
	pingPeriodSlots        = 4
	// phaseStride is coprime to the ticks of a period, and puts consecutive members into different slots.
	phaseStride = timing.TicksPerSlot + 1
	// A sample above twice the round trip plus roundTripMargin is repeated at the next tick.
	roundTripMargin = 10 * time.Millisecond
)

// pingState holds the measurements of one member.
type pingState struct {
	// pinged is the link of all samples, or nil. It has not answered its last unansweredCount pings.
	pinged          *link
	unansweredCount int
	// samples is ordered by age.
	samples   []time.Duration
	hasPinged bool
	// pingedTick counts ticks from genesis, and is valid if hasPinged.
	pingedTick int64
	// isRepeatDue is set after a sample that suggests a longer route.
	isRepeatDue bool
}

// isDue takes the member's phase, in ticks. Its pings are at the ticks that equal it modulo their period.
func (p *pingState) isDue(tick, phase int64) bool {
	periodTicks := int64(timing.TicksPerSlot)
	if len(p.samples) >= minRoundTripSamples {
		periodTicks *= pingPeriodSlots
	}
	switch sincePhase := ((tick-phase)%periodTicks + periodTicks) % periodTicks; {
	case !p.hasPinged:
		return sincePhase <= (tick%periodTicks+periodTicks)%periodTicks
	case p.isRepeatDue:
		return tick != p.pingedTick
	default:
		return tick < p.pingedTick || tick-sincePhase > p.pingedTick
	}
}

// choosePingedLink keeps to one link: a member's nodes may be in several sites, and the nearest would hide the delay.
func (m *linkedMember) choosePingedLink(random *rand.Rand) *link {
	if m.pinged == nil || m.unansweredCount >= maxUnansweredPings {
		others := slices.DeleteFunc(slices.Clone(m.links), func(l *link) bool { return l == m.pinged && len(m.links) > 1 })
		m.pinged, m.unansweredCount, m.samples = others[random.IntN(len(others))], 0, nil
	}
	return m.pinged
}

// SendPings follows each tick. Each member has its own phase, which differs between nodes.
func (s *LinkSet) SendPings() {
	c := s.core
	if c.Chain.GetSegmentLimit() == 1 {
		return
	}
	nowMs, committee := c.Chain.Clock.NowMs(), c.Chain.GetView().HeadState.Committee
	tick := c.Config.SlotAt(nowMs)*timing.TicksPerSlot + int64(c.Config.GetSlotOffset(nowMs)*timing.TicksPerSlot/c.Config.Slots(1))
	var keys []types.EdKey
	s.mutex.Lock()
	s.pingSequence++
	ping := &wire.Ping{Sequence: s.pingSequence}
	for _, id := range slices.Sorted(maps.Keys(s.members)) {
		member := s.members[id]
		phase := int64((id*phaseStride + c.Seed) % (pingPeriodSlots * timing.TicksPerSlot))
		if id == c.Member || !member.isDue(tick, phase) || committee.GetMemberStake(id) == 0 {
			continue
		}
		l := member.choosePingedLink(s.random)
		member.unansweredCount++
		l.pingSequence, l.pingedAt = ping.Sequence, c.Chain.Clock.Monotonic()
		member.hasPinged, member.pingedTick, member.isRepeatDue = true, tick, false
		keys = append(keys, l.key)
	}
	s.mutex.Unlock()
	s.sendFrame(keys, wire.NewFrame(wire.KindPing, ping))
}

func (s *LinkSet) answerPing(origin grid.Origin, ping *wire.Ping) error {
	answerLimit := basePingAnswersPerSlot + pingAnswersPerSegment*s.core.Chain.GetSegmentLimit()
	s.mutex.Lock()
	l := s.findLink(origin)
	isAdmitted := l != nil && l.answers.Increment(s.core.Chain.GetClockSlot()) <= answerLimit
	s.mutex.Unlock()
	if !isAdmitted {
		return rule.NewError("SEGMENT-PING-1", rule.CodeRateLimited, "more than %d pings in one slot", answerLimit)
	}
	s.core.Environment.SendOnLink(origin.Key, wire.NewFrame(wire.KindPong, ping))
	return nil
}

func (s *LinkSet) recordPong(origin grid.Origin, pong *wire.Ping) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l := s.findLink(origin)
	if l != nil && origin.Member != s.core.Member {
		isProbeAnswer := s.recordProbeAnswer(l, pong.Sequence)
		if isProbeAnswer {
			return nil
		}
	}
	if l == nil || l != s.members[origin.Member].pinged || l.pingSequence == 0 || pong.Sequence != l.pingSequence {
		return rule.NewError("SEGMENT-PING-1", rule.CodeDuplicate, "sequence=%d answers no open ping", pong.Sequence)
	}
	l.pingSequence = 0
	member := s.members[origin.Member]
	member.unansweredCount = 0
	sample := s.core.Chain.Clock.Monotonic() - l.pingedAt
	member.samples = append(member.samples[max(0, len(member.samples)+1-maxRoundTripSamples):], sample)
	member.isRepeatDue = sample > 2*slices.Min(member.samples)+roundTripMargin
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
