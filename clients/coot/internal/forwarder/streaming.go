package forwarder

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// backupSenderLimit transfers of one sender go to a node that is only a backup.
const backupSenderLimit = 1024

// outbox has the batches of one slot, so that a new connection gets everything. The zero value is empty.
type outbox struct {
	frames    []wire.Frame
	byteCount int
	// The first releasedCount frames are due on every connection. The others have deferredCount transfers.
	releasedCount, deferredCount int

	// backupFrames has each of frames without the transfers past backupSenderLimit, and no payload if none is left.
	backupFrames []wire.Frame
	senderCounts map[uint64]int
	// isReduced says that the two lists differ.
	isReduced bool
}

func newBatchFrame(slot uint64, transfers []types.SignedTransfer) wire.Frame {
	return wire.Frame{Kind: direct.KindTransferBatch, Payload: (&types.TransferBatch{Slot: slot, Transfers: transfers}).Encode()}
}

func (o *outbox) addTransfers(slot uint64, transfers []types.SignedTransfer) {
	o.deferredCount += len(transfers)
	for batch := range slices.Chunk(transfers, types.MaxBatchTransfers) {
		frame := newBatchFrame(slot, batch)
		o.frames, o.byteCount = append(o.frames, frame), o.byteCount+len(frame.Payload)
	}
}

// listBackupFrames derives the frames that backupFrames lacks.
func (o *outbox) listBackupFrames() []wire.Frame {
	if o.senderCounts == nil {
		o.senderCounts = map[uint64]int{}
	}
	for _, frame := range o.frames[len(o.backupFrames):] {
		batch, _ := types.ViewTransferBatch(frame.Payload) // This node has encoded it.
		var kept []types.SignedTransfer
		isWhole := true
		for index := range batch.Transfers {
			sender := batch.Transfers[index].Transfer.GetSender()
			o.senderCounts[sender]++
			if isKept := o.senderCounts[sender] <= backupSenderLimit; isWhole && !isKept {
				isWhole, kept = false, slices.Clone(batch.Transfers[:index])
			} else if !isWhole && isKept {
				kept = append(kept, batch.Transfers[index])
			}
		}
		if !isWhole {
			o.isReduced, frame = true, wire.Frame{}
		}
		if len(kept) > 0 {
			frame = newBatchFrame(batch.Slot, kept)
			o.byteCount += len(frame.Payload)
		}
		o.backupFrames = append(o.backupFrames, frame)
	}
	return o.backupFrames
}

// mergeFrames returns the first frameCount batches of frames as one frame. Short ones are joined, so that a receiver that is served less often wakes once.
func mergeFrames(frames []wire.Frame) (merged wire.Frame, frameCount int) {
	const prefixBytes, maxBytes = 12, flushTransferCount * types.SignedTransferBytes
	merged, frameCount = frames[0], 1
	merged.Payload = slices.Clip(merged.Payload)
	for _, next := range frames[1:] {
		if merged.Payload == nil || next.Payload == nil || len(merged.Payload)+len(next.Payload) > maxBytes {
			break
		}
		merged.Payload = append(merged.Payload, next.Payload[prefixBytes:]...)
		frameCount++
	}
	return merged, frameCount
}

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
		var transfers []types.SignedTransfer
		if window.Slot != f.window.Slot {
			transfers = f.options.Pool.ListContested()
		}
		f.fillOutbox(window, append(transfers, f.options.Pool.TakeUnsent(window)...), timing.StreamBatchInterval)
	} else if now < f.nextFlushAt {
		wait = min(wait, f.nextFlushAt-now)
	}
	// The other receivers need a transfer only after a failure, or in the next slot.
	if f.outbox.deferredCount > 0 && (now >= f.nextDeferredAt || f.outbox.deferredCount >= flushTransferCount) {
		f.outbox.deferredCount, f.outbox.releasedCount, f.nextDeferredAt = 0, len(f.outbox.frames), now+interval/2
	} else if f.outbox.deferredCount > 0 {
		wait = min(wait, f.nextDeferredAt-now)
	}
	f.resetViewChangeTargets(window.Slot - 1)
	for index, receiver := range receivers {
		frameCount := f.outbox.releasedCount
		if index < promptCount {
			frameCount = len(f.outbox.frames)
		}
		f.sendOutbox(receiver, window.Slot, frameCount, index >= proposerCount)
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

// buildResendFrames returns batches with each unincluded transfer of frames once. After a reorg, frames has the orphaned ones twice.
func (f *Forwarder) buildResendFrames(slot uint64, frames []wire.Frame) []wire.Frame {
	var transfers []types.SignedTransfer
	isListed := map[types.SignedTransfer]bool{}
	for _, frame := range frames {
		if frame.Payload == nil {
			continue
		}
		batch, _ := types.ViewTransferBatch(frame.Payload) // This node has encoded it.
		for _, signed := range batch.Transfers {
			if !isListed[signed] {
				isListed[signed], transfers = true, append(transfers, signed)
			}
		}
	}
	var resent outbox
	resent.addTransfers(slot, f.options.Pool.ListUnincluded(transfers))
	return resent.frames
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
