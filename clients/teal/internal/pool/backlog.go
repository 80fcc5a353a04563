package pool

import "puddlewick.example/puddlewick/clients/teal/internal/types"

// These parameters limit forwarding while blocks are full or do not drain the queues, since most of it would be wasted (FORWARD-3 step 7).
const (
	recentBlockCount     = 4
	minFullBlockCount    = 2
	backlogLimitDivisor  = 16
	minBacklogPlanLength = 1024
	minStarvedPlanLength = 256
)

// recentBlock describes one of the latest slots of which a block became the head.
type recentBlock struct {
	slot   uint64
	isFull bool
	// includedCount is the number of queued transfers that it included.
	includedCount int
}

// NoteHeadBlock must precede the UpdateHead for an imported block that has become the head. transferCount
// includes the earlier segments of its slot.
func (p *Pool) NoteHeadBlock(slot uint64, transferCount int) {
	if slot != p.recentBlocks[0].slot {
		copy(p.recentBlocks[1:], p.recentBlocks[:])
		p.recentBlocks[0] = recentBlock{slot: slot}
	}
	p.recentBlocks[0].isFull = transferCount >= p.blockLimit
}

// slotStart has the number of queued transfers at the start of a slot.
type slotStart struct {
	slot        int64
	queuedCount int
}

// NoteSlotStart must be called at the start of each clock slot.
func (p *Pool) NoteSlotStart(slot int64) {
	if slot != p.slotStarts[0].slot {
		copy(p.slotStarts[1:], p.slotStarts[:])
		p.slotStarts[0] = slotStart{slot, p.count}
	}
}

// countOverdue returns the number of transfers that were queued three slots ago, or at the last noted start before that.
func (p *Pool) countOverdue() int {
	for _, start := range p.slotStarts {
		if start.slot <= p.slotStarts[0].slot-(recentBlockCount-1) {
			return start.queuedCount
		}
	}
	return 0
}

// getBacklogLimits returns the most transfers to forward for one slot, and the most that a build takes from the queues.
func (p *Pool) getBacklogLimits() (planLimit, buildLimit int) {
	fullCount, includedCount, maxIncludedCount := 0, 0, 0
	for _, block := range p.recentBlocks {
		if block.isFull {
			fullCount++
		}
		includedCount += block.includedCount
		maxIncludedCount = max(maxIncludedCount, block.includedCount)
	}
	switch {
	case fullCount >= minFullBlockCount:
		return min(p.blockLimit, max(2*maxIncludedCount, p.blockLimit/backlogLimitDivisor, minBacklogPlanLength)), types.MaxTransfers
	case includedCount < p.countOverdue():
		limit := min(p.blockLimit, max(2*maxIncludedCount, minStarvedPlanLength))
		return limit, limit
	}
	return p.blockLimit, types.MaxTransfers
}

func (p *Pool) getPlanLimit() int {
	planLimit, _ := p.getBacklogLimits()
	return planLimit
}
