// Package roundtrip measures the round trip to each member over the grid's links (SEGMENT-PING-1, SEGMENT-PROBE-1). It performs no I/O.
package roundtrip

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// A link gets baseAnswersPerSlot, and two for each segment.
	baseAnswersPerSlot = 8
	// A member is pinged in each slot until it has minSampleCount samples, and then every pingPeriodSlots.
	minSampleCount  = 2
	pingPeriodSlots = 4
	keptSampleCount = 4
	// A link that leaves maxOpenPings unanswered is replaced.
	maxOpenPings = 2
	// A sample above twice the round trip plus jitterAllowance is checked with another ping.
	jitterAllowance = 10 * time.Millisecond
	// StepsPerSlot pings are due at different times of a slot. More would wake an idle node more often.
	StepsPerSlot = 6
)

// Ping is a frame to send on a link.
type Ping struct {
	Link types.EdKey
	types.Ping
}

type openPing struct {
	Ping
	sentAt time.Duration
}

type memberState struct {
	// The first of links is the one that is pinged. A member's nodes may be in several sites, and the nearest would hide the delay.
	links []types.EdKey
	// samples and open are that link's, oldest first.
	samples []time.Duration
	open    []openPing
	// lastSlot is that of the latest ping.
	lastSlot int64
	// repeatAt is the monotonic time of an additional ping, or clock.Never.
	repeatAt time.Duration
}

// Meter is safe for concurrent use.
type Meter struct {
	clock     clock.Clock
	config    *types.Config
	ownMember uint64
	// phase keeps the nodes from pinging one member at the same time.
	phase uint64

	mutex        sync.Mutex
	random       *rand.Rand
	members      map[uint64]*memberState
	answerSlot   int64
	answerCounts map[types.EdKey]int
}

// New returns a meter without links. It takes ownership of random.
func New(config *types.Config, timeSource clock.Clock, ownMember uint64, random *rand.Rand) *Meter {
	return &Meter{
		clock: timeSource, config: config, ownMember: ownMember, phase: uint64(random.Uint32()), random: random,
		members: map[uint64]*memberState{}, answerCounts: map[types.EdKey]int{},
	}
}

func (m *Meter) lock() (unlock func()) {
	m.mutex.Lock()
	return m.mutex.Unlock
}

// AddLink may be called again for an open link.
func (m *Meter) AddLink(key types.EdKey, member uint64) {
	defer m.lock()()
	if m.members[member] == nil {
		m.members[member] = &memberState{lastSlot: math.MinInt64, repeatAt: clock.Never}
	}
	if current := m.members[member]; !slices.Contains(current.links, key) {
		current.links = append(current.links, key)
	}
}

// RemoveLink forgets a member's samples with their link.
func (m *Meter) RemoveLink(key types.EdKey, member uint64) {
	defer m.lock()()
	if current := m.members[member]; current != nil {
		if current.links[0] == key {
			current.samples, current.open = nil, nil
		}
		current.links = slices.DeleteFunc(current.links, func(other types.EdKey) bool { return other == key })
		if len(current.links) == 0 {
			delete(m.members, member)
		}
	}
}

// AdmitPing reports whether a link's ping gets an answer.
func (m *Meter) AdmitPing(key types.EdKey, segmentLimit int) bool {
	defer m.lock()()
	if slot := m.config.GetSlotAt(m.clock.Now()); slot != m.answerSlot {
		m.answerSlot = slot
		clear(m.answerCounts)
	}
	m.answerCounts[key]++
	return m.answerCounts[key] <= baseAnswersPerSlot+2*segmentLimit
}

// HandleAnswer ignores an answer that matches no open ping. Sequences are random, so that a member cannot answer early.
// It reports whether it has scheduled another ping.
func (m *Meter) HandleAnswer(member uint64, answer Ping) (isRepeated bool) {
	defer m.lock()()
	current := m.members[member]
	if current == nil {
		return false
	}
	index := slices.IndexFunc(current.open, func(sent openPing) bool { return sent.Ping == answer })
	if index < 0 {
		return false
	}
	now := m.clock.Elapsed()
	sample := now - current.open[index].sentAt
	current.samples, current.open = appendLatest(current.samples, sample), slices.Delete(current.open, index, index+1)
	isRepeated = sample > 2*slices.Min(current.samples)+jitterAllowance
	if isRepeated {
		current.repeatAt = min(current.repeatAt, now+m.config.GetDuration(timing.PingRepeat))
	}
	return isRepeated
}

func appendLatest[T any](list []T, added T) []T {
	return append(slices.Delete(list, 0, max(0, len(list)+1-keptSampleCount)), added)
}

// chooseLink draws a link if none has been pinged yet, and another if the pinged one is silent.
func (m *Meter) chooseLink(current *memberState) {
	index := 0
	switch {
	case len(current.open) >= maxOpenPings && len(current.links) > 1:
		index, current.samples, current.open = 1+m.random.IntN(len(current.links)-1), nil, nil
	case len(current.samples)+len(current.open) == 0:
		index = m.random.IntN(len(current.links))
	}
	current.links[0], current.links[index] = current.links[index], current.links[0]
}

// TakePings returns the pings that are due in a step of the clock slot, or were in an earlier one, and notes them as sent.
// It also returns the monotonic time of the next repeated ping.
func (m *Meter) TakePings(committee *state.Committee, slot int64, step uint64) (pings []Ping, repeatAt time.Duration) {
	defer m.lock()()
	now, repeatAt := m.clock.Elapsed(), clock.Never
	for _, member := range committee.ListStakedMembers() {
		current, turn := m.members[member], member+m.phase
		if current == nil || member == m.ownMember {
			continue
		}
		isSlotDue := len(current.samples) < minSampleCount || (turn/StepsPerSlot+uint64(slot))%pingPeriodSlots == 0
		if isSlotDue && current.lastSlot != slot && turn%StepsPerSlot <= step || current.repeatAt <= now {
			m.chooseLink(current)
			ping := Ping{current.links[0], types.Ping{Sequence: m.random.Uint64()}}
			current.open, current.lastSlot, current.repeatAt = appendLatest(current.open, openPing{ping, now}), slot, clock.Never
			pings = append(pings, ping)
		}
		repeatAt = min(repeatAt, current.repeatAt)
	}
	return pings, repeatAt
}

// GetRoundTripMs returns the least time within which the round trips of members with two thirds of the stake lie, or 0 if there is none.
func (m *Meter) GetRoundTripMs(committee *state.Committee) uint64 {
	type measured struct {
		roundTrip time.Duration
		stake     uint64
	}
	list := []measured{{0, committee.GetMemberStake(m.ownMember)}}
	unlock := m.lock()
	for member, current := range m.members {
		if len(current.samples) > 0 && member != m.ownMember {
			list = append(list, measured{slices.Min(current.samples), committee.GetMemberStake(member)})
		}
	}
	unlock()
	slices.SortFunc(list, func(left, right measured) int { return cmp.Compare(left.roundTrip, right.roundTrip) })
	var stake uint64
	for _, current := range list {
		if stake += current.stake; committee.IsTwoThirdsOfActive(stake) {
			return uint64((current.roundTrip + time.Millisecond - 1).Milliseconds())
		}
	}
	return 0
}
