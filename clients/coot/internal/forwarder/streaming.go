package forwarder

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// streamQueues applies SEGMENT-FORWARD-1, and returns the time after which to call it again. remaining is the rest of the slot.
func (f *Forwarder) streamQueues(window pool.ForwardingWindow, remaining time.Duration) (wait time.Duration) {
	now, interval := f.options.Clock.Elapsed(), f.options.Chain.GetSegmentInterval()
	redialInterval := min(f.config.GetDuration(timing.ForwardingRedial), 2*interval)
	receivers, promptCount, proposerCount := f.listStreamReceivers(window.Slot-1, redialInterval)
	wait = remaining - interval
	if wait <= 0 {
		promptCount, wait = proposerCount, clock.Never
	}
	if len(receivers) > 0 && (now >= f.nextFlushAt || f.options.Pool.CountNewlyQueued() >= flushTransferCount) {
		if window.Slot != f.window.Slot {
			f.outbox.addTransfers(f.options.Pool.ListContested(), nil)
		}
		f.fillOutbox(window, timing.StreamBatchInterval)
	} else if now < f.nextFlushAt {
		wait = min(wait, f.nextFlushAt-now)
	}
	// The other receivers need a transfer only after a failure, or in the next slot.
	if deferredCount := f.outbox.length - f.outbox.releasedCount; deferredCount > 0 && (now >= f.nextDeferredAt || deferredCount >= flushTransferCount) {
		f.outbox.releasedCount, f.nextDeferredAt = f.outbox.length, now+interval/2
	} else if deferredCount > 0 {
		wait = min(wait, f.nextDeferredAt-now)
	}
	f.resetViewChangeTargets(window.Slot - 1)
	for index, receiver := range receivers {
		endIndex := f.outbox.releasedCount
		if index < promptCount {
			endIndex = f.outbox.length
		}
		f.sendOutbox(receiver, window.Slot, endIndex, index >= proposerCount)
		if receiver.IsClosed() {
			wait = min(wait, max(0, receiver.openedAt+redialInterval-now))
		}
	}
	return wait
}

// resetViewChangeTargets marks the outbox as unsent to the route of the head's proposer, once for each view above 0.
// Those nodes may have dropped the transfers of an orphaned segment that this node never saw (SEGMENT-FORWARD-1.3).
func (f *Forwarder) resetViewChangeTargets(clockSlot uint64) {
	head := &f.options.Chain.GetView().Head.Header
	if head.Position.GetView() == 0 {
		return
	}
	nodes := f.options.Validator.ListGroupNodes(head.GetSlot()+head.Position.GetView(), head.Proposer)
	if len(nodes) == 0 {
		nodes = f.findAnyRoute(head.Proposer, clockSlot)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, node := range nodes {
		if current := f.targets[targetKey{node.PublicKey, string(node.DirectAddress)}]; current != nil && !current.resendPosition.IsInSameView(head.Position) {
			current.resendPosition, current.isResendDue = head.Position, true
		}
	}
}

// resetDelivery makes each unincluded transfer of the outbox due once. After a reorg, the outbox has the orphaned ones twice.
func (f *Forwarder) resetDelivery(reset *delivery) {
	isIncluded, isListed := f.options.Pool.MakeInclusionTest(), map[types.SignedTransfer]bool{}
	reset.wasSent, reset.nextIndex = nil, 0
	for index := range f.outbox.length {
		signed := f.outbox.getTransfer(index)
		reset.isSent[index] = isIncluded(&signed.Transfer) || isListed[*signed]
		if !reset.isSent[index] {
			isListed[*signed] = true
		}
	}
}

// listStreamReceivers returns the connections to the proposer of slot, then up to proposerCount those to the next one, and then those to the backups of slot.
func (f *Forwarder) listStreamReceivers(slot uint64, redialInterval time.Duration) (receivers []*target, currentCount, proposerCount int) {
	for proposed := max(slot, 1); proposed <= slot+1; proposed++ {
		currentCount = len(receivers)
		for _, proposer := range f.options.Chain.ListSlotProposers(proposed) {
			nodes := f.options.Validator.ListGroupNodes(proposer.RouteSlot, proposer.GroupID)
			if len(nodes) == 0 {
				f.requestRoutes()
				nodes = f.findAnyRoute(proposer.GroupID, slot)
			}
			receivers = f.appendTargets(receivers, nodes, proposer.RouteSlot, redialInterval)
		}
	}
	proposerCount = len(receivers)
	schedule := f.options.Chain.GetHeadSchedule()
	for routeSlot := slot + 1; routeSlot <= slot+types.MaxView; routeSlot++ {
		receivers = f.appendTargets(receivers, f.options.Validator.ListGroupNodes(routeSlot, schedule.GetBackup(routeSlot)), routeSlot, redialInterval)
	}
	return receivers, currentCount, proposerCount
}

// findAnyRoute returns the nodes of a group's first kept route from firstSlot on.
func (f *Forwarder) findAnyRoute(groupID, firstSlot uint64) []types.RouteNode {
	for _, signed := range f.options.Validator.ListRoutes(firstSlot, types.MaxSlot) {
		if signed.Route.GroupID == groupID {
			return signed.Route.Nodes
		}
	}
	return nil
}
