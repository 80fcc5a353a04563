package pool

const (
	// A node has a backlog if it has not drained, within backlogSlotCount counted clock slots, what it had queued at their start.
	backlogSlotCount    = 4
	minBacklogPlanLimit = 256
)

// slotProgress describes the queues in one clock slot.
type slotProgress struct {
	// queuedCount is their length at its start, and includedCount is included(k) of FORWARD-3.
	queuedCount, includedCount int
	// isCounted is true after a new head, or if the slot ended with a build limit. An absent proposer is no congestion.
	isCounted bool
}

// NoteClockSlot must precede UpdateHead and UpdatePlan in each new clock slot. hasBuildLimit is that of FORWARD-6.
func (p *Pool) NoteClockSlot(slot int64, hasBuildLimit bool) {
	if slot < p.clockSlot {
		clear(p.recentSlots[:])
	}
	for range min(slot-p.clockSlot, backlogSlotCount) {
		if p.recentSlots[0].isCounted || hasBuildLimit {
			p.recentSlots[0].isCounted = true
			copy(p.recentSlots[1:], p.recentSlots[:])
		}
		p.recentSlots[0] = slotProgress{queuedCount: p.count}
	}
	p.clockSlot = slot
}

// getPlanLimit returns the most transfers to forward for one slot. In a backlog it follows inclusion, since a whole block from
// every holder would take the bandwidth that the blocks need (FORWARD-3 step 7).
func (p *Pool) getPlanLimit() int {
	includedCount := 0
	for _, progress := range p.recentSlots {
		includedCount += progress.includedCount
	}
	if oldest := p.recentSlots[backlogSlotCount-1]; !oldest.isCounted || includedCount >= oldest.queuedCount {
		return p.blockLimit
	}
	return min(p.blockLimit, max(minBacklogPlanLimit, p.recentSlots[1].includedCount, 2*p.recentSlots[0].includedCount))
}
