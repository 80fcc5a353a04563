package core

import (
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// maxSegmentBuilderCount is the first builder and one of another client (SEGMENT-PROPOSE-1).
	maxSegmentBuilderCount = 2
	// maxViewChangeTransferCount is the limit of SEGMENT-BUILD-1.
	maxViewChangeTransferCount = 12288
)

// segmentPlan is a segment that is not initial, and that this signer may propose now. The zero value stands for none.
type segmentPlan struct {
	position types.Position
	parent   protection.BlockID
	// lastVote makes a later vote change the plan, which discards its proposal.
	lastVote protection.BlockID
}

// canStream reports whether the signer may continue its highest agreed certificate in the schedule's slot.
func (c *Core) canStream() bool {
	parent := c.pacing.highest.BlockID
	return c.schedule.segmentLimit > 1 && c.schedule.slot >= 1 && c.isFenced && c.isClockConfirmed() &&
		parent != (protection.BlockID{}) && int64(parent.Position.GetSlot()) <= c.schedule.slot
}

// planSegment returns the next segment of the signer's own block (SEGMENT-PROPOSE-1), or its view change (SEGMENT-VIEW-1).
func (c *Core) planSegment() segmentPlan {
	if !c.canStream() {
		return segmentPlan{}
	}
	plan, slot := segmentPlan{parent: c.pacing.highest.BlockID, lastVote: c.protection.LastVote}, uint64(c.schedule.slot)
	if c.protection.LastBlockSlot >= slot {
		position := plan.parent.Position
		if position.GetSlot() != slot || plan.lastVote != plan.parent || c.protection.LastBlock != plan.parent || position.GetNumber() >= c.schedule.segmentLimit {
			return segmentPlan{}
		}
		plan.position = position.GetSuccessor()
		return plan
	}
	position, isBackup := c.findViewChangePosition()
	if !isBackup || plan.lastVote.Position.IsAfter(plan.parent.Position) && c.protection.LastVoteSlot >= slot {
		return segmentPlan{}
	}
	plan.position = position
	return plan
}

// findViewChangePosition implements step 1 of SEGMENT-VIEW-1. A backup needs a sample, since its node cannot shorten a wait later.
func (c *Core) findViewChangePosition() (position types.Position, isBackup bool) {
	parent, slot := c.pacing.highest, uint64(c.schedule.slot)
	isPastChild := c.protection.LastVote.Position.IsAfter(parent.Position) && c.lastVoteParentRoot != parent.Root
	if !c.canStream() || isPastChild || len(c.pacing.finalizeRoundsMs) == 0 {
		return types.Position{}, false
	}
	for view := getViewInSlot(parent.Position, slot) + 1; view < types.ViewCount; view++ {
		if c.isProposalSlot(slot + view) {
			return types.NewSegmentPosition(slot, view, 1), true
		}
	}
	return types.Position{}, false
}

// getViewInSlot returns the view that a child of parent in slot continues.
func getViewInSlot(parent types.Position, slot uint64) uint64 {
	if parent.GetSlot() < slot {
		return 0
	}
	return parent.GetView()
}

func isViewChange(position types.Position) bool {
	return position.GetView() > 0 && position.GetNumber() == 1
}

// getRequestDeadlineMs returns the last time at which a segment at position is requested (SEGMENT-PROPOSE-1).
func (c *Core) getRequestDeadlineMs(position types.Position) int64 {
	return c.getSlotEndMs(position) - c.schedule.scaleDuration(requestMarginMs)
}

// getBuildDeadlineMs returns the end of a request that is made now. A segment without an early lock is finalized only through
// the next block, which could as well include a new transfer itself. So only transfers that are already waiting get one.
func (c *Core) getBuildDeadlineMs(position types.Position) int64 {
	deadlineMs := c.getRequestDeadlineMs(position)
	if isViewChange(position) {
		return deadlineMs
	}
	roundMs := c.pacing.highest.timeMs - c.publication.arrivalMs
	return min(deadlineMs, max(c.getSlotEndMs(position)-roundMs, c.now.MonotonicMs+c.schedule.scaleDuration(lateBuildMs)))
}

// isSegmentDue reports whether the pacing delay and the interval allow the request of plan. The slowest transfers
// are those that arrive in the longest gap, so it divides the rest of the slot into equal ones (SEGMENT-PROPOSE-1).
func (c *Core) isSegmentDue(plan segmentPlan) bool {
	if isViewChange(plan.position) {
		return true // The node does the waiting, since only it knows whether a transfer is left out.
	}
	if c.publication.isFullViewChange {
		return true // It has left out transfers that have already waited for the timeout.
	}
	nextIntervalMs := c.getSlotStartMs(c.schedule.slot) + (c.publication.intervalIndex+1)*c.schedule.intervalMs
	arrivalMs, slotEndMs := c.publication.arrivalMs, c.getSlotEndMs(plan.position)
	cycleMs := max(c.pacing.highest.timeMs-arrivalMs+c.getPacingDelayMs(), 1)
	gapCount := (slotEndMs - arrivalMs - cycleMs/4 + cycleMs - 1) / cycleMs
	if c.publication.intervalIndex+1 >= int64(c.schedule.segmentLimit) {
		return false
	}
	latestMs := c.getRequestDeadlineMs(plan.position) - c.schedule.scaleDuration(minBuildMs)
	if gapCount < 2 {
		// A further segment shortens the last gap, but must not cut the pacing delay where CPU time is short.
		return c.hasReached(max(min(nextIntervalMs, latestMs), arrivalMs+cycleMs))
	}
	return c.hasReached(min(max(nextIntervalMs, arrivalMs+(slotEndMs-arrivalMs)/gapCount), latestMs))
}

// getUsedIntervalIndex returns the interval in which p's block has just arrived. The peers' clock can step back by
// a millisecond after the request, which must not put two segments into one interval and leave the slot's end without any.
func (c *Core) getUsedIntervalIndex(p *proposal) int64 {
	index := max(c.now.MonotonicMs-c.getSlotStartMs(int64(p.slot)), 0) / c.schedule.intervalMs
	if p.isInitial() || isViewChange(p.plan.position) {
		return index
	}
	return max(index, c.publication.intervalIndex+1)
}

// requestSegment asks a node unless one is working on the request. It prefers the last builder, which is known to answer.
func (c *Core) requestSegment(p *proposal) {
	p.unanswered = filterConnections(p.unanswered, c.isUsable)
	timeoutMs := c.getBuildDeadlineMs(p.plan.position) - c.now.MonotonicMs
	if len(p.unanswered) > 0 || len(p.asked) == maxSegmentBuilderCount || timeoutMs <= 0 || !c.isSegmentDue(p.plan) {
		return
	}
	eligible := filterConnections(listCertifiers(c.listUsableConnections(), p.plan.parent), func(conn *connection) bool {
		return !slices.ContainsFunc(p.asked, func(asked *connection) bool { return asked.list == conn.list })
	})
	if len(eligible) == 0 {
		return
	}
	routeSlot := p.slot + p.plan.position.GetView()
	builder := c.preferRoute(eligible, routeSlot)[0]
	if last := c.publication.builder; slices.Contains(eligible, last) && c.isInRoute(last, routeSlot) {
		builder = last
	}
	request := &direct.SegmentRequest{Position: p.plan.position, ParentRoot: p.plan.parent.Root, TimeoutMs: uint64(timeoutMs)}
	if isViewChange(p.plan.position) && !c.maySelect() {
		request.WaitMs = uint64(c.getPollDelayMs(p.plan.position))
	}
	p.asked, p.unanswered, p.requestMs = append(p.asked, builder), append(p.unanswered, builder), c.now.MonotonicMs
	c.logger.Debug("requested a segment", "slot", p.slot, "view", p.plan.position.GetView(),
		"number", p.plan.position.GetNumber(), "builder", c.describeNode(builder),
		"wait_ms", request.WaitMs, "timeout_ms", request.TimeoutMs, "pacing_delay_ms", c.getPacingDelayMs())
	c.sendMessage(request, builder)
}

// getSignatureDeadlineMs returns the time from which a segment at position may not reach the next builder before its slot.
func (c *Core) getSignatureDeadlineMs(position types.Position) int64 {
	return c.getSlotEndMs(position) - c.schedule.scaleDuration(signatureMarginMs)
}

// isLockTimely reports whether the next builder will have the certificate of the block at position, which has
// just arrived. A lock on one that it lacks would refuse its block (SIGNER-LOCK-1, SEGMENT-VOTE-1).
func (c *Core) isLockTimely(position types.Position) bool {
	nowMs, slotEndMs := c.now.MonotonicMs, c.getSlotEndMs(position)
	switch {
	case !position.IsInitial():
		return nowMs < slotEndMs+c.schedule.scaleDuration(lockGraceMs) && c.lastVoteTimeMs < c.getSignatureDeadlineMs(position)
	case c.schedule.segmentLimit > 1:
		// The next builder does not wait for this certificate (SEGMENT-PARENT-1).
		return nowMs < slotEndMs-c.schedule.scaleDuration(initialLockMarginMs)
	default:
		return nowMs < slotEndMs-c.slotMs/3
	}
}
