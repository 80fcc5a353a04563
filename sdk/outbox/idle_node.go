package outbox

import (
	"fmt"

	"puddlewick.example/puddlewick/sdk"
)

// maxIdleSlots may include none of the waiting transfers before the outbox tries another node.
// The first of them may have been built before the submission.
const maxIdleSlots = 4

// countIdleBlock leaves a node that acknowledges transfers and does not forward them, or keeps refusing them.
func (s *nodeSession) countIdleBlock(hasInclusion, isNewSlot bool) {
	if hasInclusion || s.options.Testing.DisableResubmission || !s.payments.isAwaitingInclusion() {
		s.idleSlotCount = 0
		return
	}
	if isNewSlot { // A slot's segments follow each other faster than a transfer is forwarded.
		s.idleSlotCount++
		s.leaveIfIdle(s.idleSlotCount)
	}
}

// idleFinality counts the slots whose finalized blocks have none of the transfers that wait at node.
type idleFinality struct {
	node *sdk.Client
	// startSlot is the last slot that was counted, or that may have begun before the submission.
	startSlot int64
	slotCount int
}

// countIdleFinalizedBlock is countIdleBlock for proved blocks, because a node can hide its head or forge one
// that includes the transfers. Finality may lag, so only the clock shows that a block is later than the submission.
func (s *nodeSession) countIdleFinalizedBlock(slot uint64, hasResult bool) {
	idle, clockSlot := &s.idleFinality, s.options.Config.SlotAt(s.commandTime.UnixMilli())
	switch {
	case hasResult || s.node == nil || s.options.Testing.DisableResubmission || !s.payments.isAwaitingFinality():
		*idle = idleFinality{}
	case idle.node != s.node || int64(slot) > clockSlot+1: // A block from the future shows that the clock is wrong.
		*idle = idleFinality{node: s.node, startSlot: clockSlot + 1}
	case int64(slot) > idle.startSlot:
		idle.startSlot = int64(slot)
		idle.slotCount++
		s.leaveIfIdle(idle.slotCount)
	}
}

func (s *nodeSession) leaveIfIdle(slotCount int) {
	limit := maxIdleSlots << min(max(s.unrecoveredCount-1, 0), maxBackoffShift)
	if slotCount >= limit {
		s.idleSlotCount, s.idleFinality = 0, idleFinality{}
		s.nodes.ReportFailure(s.node, fmt.Errorf("%d slots included none of the transfers that were submitted to it", limit))
		s.scheduler.trigger.notify()
	}
}
