package outbox

import (
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxIdleSlots may include none of the waiting transfers before the outbox tries another node.
// The first of them may have been built before the submission.
const maxIdleSlots = 4

// maxUnstreamedTransfers in a slot's only block show an idle network. With more it is not streaming, and a correct node
// may forward a transfer a slot later (FORWARD-3), so no omission is timed.
const maxUnstreamedTransfers = 256

// countIdleBlock leaves a node that acknowledges transfers and does not forward them, or keeps refusing them.
func (s *nodeSession) countIdleBlock(hasInclusion bool, previous, head types.Position) {
	isNewSlot, hadSegments := head.GetSlot() != previous.GetSlot(), !previous.IsInitial()
	if hasInclusion || s.options.Testing.DisableResubmission || !s.payments.isAwaitingInclusion() {
		s.idleSlotCount, s.omission = 0, omission{}
		return
	}
	if o := &s.omission; isNewSlot && s.verifier.GetRecentTransferCount() > maxUnstreamedTransfers && !hadSegments {
		*o = omission{}
	} else if !o.countedFrom.IsZero() && o.blockTime.IsZero() && s.commandTime.After(o.countedFrom) {
		o.blockTime = s.commandTime
	}
	if isNewSlot { // A slot's segments follow each other faster than a transfer is forwarded.
		s.idleSlotCount++
		s.leaveIfIdle(s.idleSlotCount)
	}
}

// omission times a period in which the node holds transfers and no block includes any.
type omission struct {
	// A block that arrives after countedFrom could have included them. blockTime is when the first did arrive.
	countedFrom, blockTime time.Time
}

// leaveIfOmitted is countIdleBlock for segments. It leaves a node that has had half of timeout to forward the transfers
// before a block, and the other half after it. Without blocks the network is at fault, and another node would not help.
func (s *nodeSession) leaveIfOmitted(timeout time.Duration) {
	o, halfTimeout := &s.omission, timeout/2*time.Duration(s.nodes.GetBackoffFactor())<<min(s.unrecoveredCount, maxBackoffShift)
	switch {
	case !s.payments.hasPendingTransfers():
		*o = omission{}
	case o.countedFrom.IsZero():
		o.countedFrom = s.commandTime.Add(halfTimeout)
	case !o.blockTime.IsZero() && s.commandTime.Sub(o.blockTime) >= halfTimeout:
		s.leaveIdleNode(fmt.Errorf("the blocks of %s included none of the transfers that it has acknowledged", 2*halfTimeout))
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
		s.leaveIdleNode(fmt.Errorf("%d slots included none of the transfers that were submitted to it", limit))
	}
}

func (s *nodeSession) leaveIdleNode(cause error) {
	s.idleSlotCount, s.idleFinality, s.omission = 0, idleFinality{}, omission{}
	s.nodes.ReportFailure(s.node, cause)
	s.scheduler.trigger.notify()
}
