package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
)

// maxMeasuredBlocks of one change of finality are counted, because the chain waits for its observer.
const maxMeasuredBlocks = 4096

// measureFinality updates the metrics of finalized slots and transfers.
func (n *core) measureFinality(update *chain.Update) {
	old, view := update.Old, update.New
	if now := n.clock.Elapsed(); !n.pool.Arrivals.IsEmpty() {
		n.StartJob(func() {
			n.pool.Arrivals.TakeFinalized(view.FinalizedState, func(submittedAt time.Duration) {
				n.metrics.TransferFinalitySeconds.Observe((now - submittedAt).Seconds())
			})
		})
	}
	if update.IsCheckpointSync {
		return
	}
	entries, _ := n.chain.Tree.ListBlocks(old.Finalized.Header.Position.GetSuccessor(), view.Finalized.Header.Position, maxMeasuredBlocks)
	// segmentCount is that of previous's slot, or 0 if that slot has been counted.
	previous, segmentCount := old.Finalized, 0
	if previous.Header.GetSlot() > old.GetClosedSlot() {
		segmentCount = int(old.FinalizedState.SlotSegmentCount)
	}
	closeSlot := func() {
		if segmentCount > 0 {
			n.metrics.SlotSegments.Observe(float64(segmentCount))
		}
		segmentCount = 0
	}
	for _, entry := range entries {
		isFirst := entry.Header.GetSlot() > previous.Header.GetSlot()
		if isFirst {
			closeSlot()
		}
		if entry.Header.Position.IsViewChange() {
			n.metrics.ViewChanges.Inc()
		}
		if n.pool.IsSlotFull(entry.Root) && (isFirst || !n.pool.IsSlotFull(previous.Root)) {
			n.metrics.FullSlots.Inc()
		}
		previous, segmentCount = entry, segmentCount+1
	}
	if previous.Header.GetSlot() <= view.GetClosedSlot() {
		closeSlot()
	}
}
