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

// streamQueues applies SEGMENT-FORWARD-1, and returns the time after which to call it again.
func (f *Forwarder) streamQueues(window pool.ForwardingWindow) (wait time.Duration) {
	receivers, proposerCount := f.listStreamReceivers(window.Slot - 1)
	wait = f.nextFlushAt - f.options.Clock.Elapsed()
	if len(receivers) > 0 && (wait <= 0 || f.options.Pool.CountNewlyQueued() >= flushTransferCount) {
		var transfers []types.SignedTransfer
		if window.Slot != f.window.Slot {
			transfers = f.options.Pool.ListContested()
		}
		f.fillOutbox(window, append(transfers, f.options.Pool.TakeUnsent(window)...), timing.StreamBatchInterval)
		wait = 0
	}
	for index, receiver := range receivers {
		receiver.sendOutbox(window.Slot, &f.outbox, index >= proposerCount)
	}
	if wait <= 0 {
		return clock.Never
	}
	return wait
}

// listStreamReceivers returns the connections to the proposers of slot and the next one, and after those to the backups of slot.
func (f *Forwarder) listStreamReceivers(slot uint64) (receivers []*target, proposerCount int) {
	view := f.options.Chain.GetView()
	head, schedule := &view.Head.Header, view.HeadState.GetSchedule(f.options.Chain.Network)
	for proposed := max(slot, 1); proposed <= slot+1; proposed++ {
		routeSlot, groupID := proposed, schedule.GetProposer(proposed).GroupID
		if head.GetSlot() == proposed {
			// The head may have changed missed, and with it the draw. A backup has its route for a later slot (SET-7).
			routeSlot, groupID = proposed+head.Position.GetView(), head.Proposer
		}
		nodes := f.options.Validator.ListGroupNodes(routeSlot, groupID)
		if len(nodes) == 0 && proposed > slot {
			f.requestRoutes()
		}
		receivers = f.appendTargets(receivers, nodes, routeSlot)
	}
	proposerCount = len(receivers)
	for routeSlot := slot + 1; routeSlot <= slot+types.MaxView; routeSlot++ {
		receivers = f.appendTargets(receivers, f.options.Validator.ListGroupNodes(routeSlot, schedule.GetBackup(routeSlot)), routeSlot)
	}
	return receivers, proposerCount
}
