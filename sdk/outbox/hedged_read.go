package outbox

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// readHedgeDelay, and the time for a recent block's size, lets a read at the current node end before a second node's repeats its work.
const readHedgeDelay = 10 * time.Millisecond

// followHedgeProofs applies the blocks that a second node proves first, until the outbox stops. It calls onProof after each proof.
// It runs beside the task and neither cancels nor excludes it, so that node can delay no result (journal/hedging.md).
// Both apply consecutive finalized blocks from a position that was read, and a block's second application changes nothing.
func (r *outgoingReader) followHedgeProofs(onProof func()) {
	var previous types.Position
	for {
		hedge, err := r.nodes.WaitForHedge(r.ctx, previous)
		if err != nil {
			return
		}
		previous = hedge.Header.Position
		onProof()
		if r.task.isRunning() {
			_ = sdk.Sleep(r.ctx, readHedgeDelay+2*hedge.ImportTime) // The command tests the context.
		}
		if start, isNeeded := r.findReadStart(hedge); isNeeded {
			_ = r.applyHedgeProof(hedge, start) // After a failure, the current node's event has the blocks read.
		}
	}
}

// findReadStart leaves anything but the latest blocks to the task, so that no long read is made twice.
func (r *outgoingReader) findReadStart(hedge sdk.Hedge) (readStart, bool) {
	var start readStart
	position, isNeeded := hedge.Header.Position, false
	err := r.updateState(r.ctx, func() {
		start = r.getReadStart()
		isNeeded = hedge.RequestTime.After(r.followedTime) && !start.from.IsAfter(position) && position.GetSlot() <= start.from.GetSlot()+1
	})
	if err != nil {
		return readStart{}, false
	}
	return start, isNeeded
}

func (r *outgoingReader) applyHedgeProof(hedge sdk.Hedge, start readStart) error {
	defer r.progress.notifyAll()
	err := r.nodes.CallHedge(r.ctx, hedge, func(ctx context.Context, client *sdk.Client) error {
		return r.applyFinalizedBlocks(ctx, client, hedge.Header, start.from, &start.members)
	})
	if err != nil {
		return err
	}
	return r.updateState(r.ctx, func() { r.markRead(start.states, provedHeader{hedge.Header, hedge.RequestTime}) })
}
