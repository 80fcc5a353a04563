// Package groupclock keeps the clock slots that signers and links report (GRID-CLOCK-1). It does no I/O, and verifies nothing.
package groupclock

import (
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	lifetime timing.SlotTimer = 2
	// A group is current within maxCurrentDistanceSlots of the clock slot, and late more than maxLagSlots behind it.
	maxCurrentDistanceSlots = 5
	maxLagSlots             = 8
	maxFrameClocks          = 2048
)

// Source is where a report came from. A frame for one source has the reports of those before it.
type Source uint8

// The sources, nearest first.
const (
	Signer Source = iota
	OwnLink
	ForeignLink
)

type reporter struct {
	source Source
	key    types.EdKey
	// groupID is set only for a signer, whose key may attach for several groups.
	groupID uint64
}

type report struct {
	clocks    []types.GroupClock
	expiresAt time.Duration
}

// Table is safe for concurrent use.
type Table struct {
	config    *types.Config
	clock     clock.Clock
	ownMember uint64

	mutex   sync.Mutex
	reports map[reporter]report
}

// New returns an empty table.
func New(config *types.Config, timeSource clock.Clock, ownMember uint64) *Table {
	return &Table{config: config, clock: timeSource, ownMember: ownMember, reports: map[reporter]report{}}
}

func (t *Table) storeReport(origin reporter, clocks []types.GroupClock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reports[origin] = report{clocks, t.clock.Elapsed() + t.config.GetDuration(lifetime)}
}

// NoteSigner takes an attached signer's SignerClock.
func (t *Table) NoteSigner(key types.EdKey, reported types.GroupClock) {
	t.storeReport(reporter{Signer, key, reported.GroupID}, []types.GroupClock{reported})
}

// NoteLink takes the GroupClocks of a member's link. groups is the head state's registry.
func (t *Table) NoteLink(key types.EdKey, member uint64, clocks []types.GroupClock, groups []types.Group) {
	if member == t.ownMember {
		t.storeReport(reporter{source: OwnLink, key: key}, clocks)
		return
	}
	t.storeReport(reporter{source: ForeignLink, key: key}, slices.Clone(slices.DeleteFunc(clocks, func(reported types.GroupClock) bool {
		return !t.config.IsDevelopment && (reported.GroupID >= uint64(len(groups)) || groups[reported.GroupID].Member != member)
	})))
}

// RemoveExpired must be called in each slot.
func (t *Table) RemoveExpired() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.Elapsed()
	maps.DeleteFunc(t.reports, func(_ reporter, kept report) bool { return kept.expiresAt < now })
}

// findHighestSlots returns each group's highest slot in the reports of the sources up to lastSource.
func (t *Table) findHighestSlots(lastSource Source) map[uint64]uint64 {
	t.RemoveExpired()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slots := map[uint64]uint64{}
	for origin, kept := range t.reports {
		for _, reported := range kept.clocks {
			if origin.source <= lastSource {
				slots[reported.GroupID] = max(slots[reported.GroupID], reported.Slot)
			}
		}
	}
	return slots
}

// ListClocks returns the content of a frame for the links of one source.
func (t *Table) ListClocks(receiver Source) (clocks []types.GroupClock) {
	slots := t.findHighestSlots(receiver - 1)
	for _, groupID := range slices.Sorted(maps.Keys(slots)) {
		clocks = append(clocks, types.GroupClock{GroupID: groupID, Slot: slots[groupID]})
	}
	return clocks[:min(len(clocks), maxFrameClocks)]
}

// SurveyClocks sums the stakes of the current and of the late groups (SERVE-13).
func (t *Table) SurveyClocks(committee *state.Committee) *types.ClockSurvey {
	survey, clockSlot := &types.ClockSurvey{TotalStake: committee.GetTotalStake()}, t.config.GetSlotAt(t.clock.Now())
	for groupID, slot := range t.findHighestSlots(ForeignLink) {
		index, isActive := state.FindEntry(committee.Active, groupID)
		switch lag := clockSlot - int64(min(slot, types.MaxSlot)); {
		case !isActive:
		case lag > maxLagSlots:
			survey.LateStake += committee.Active[index].Stake
		case max(lag, -lag) <= maxCurrentDistanceSlots:
			survey.CurrentStake += committee.Active[index].Stake
		}
	}
	return survey
}
