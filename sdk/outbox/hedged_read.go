package outbox

import (
	"context"
	"errors"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// readHedgeDelay, and the time for a recent block's size, lets a read at the current node end before a second node's proof replaces it.
const readHedgeDelay = 10 * time.Millisecond

var errReadPreempted = errors.New("a second node has proved a later block")

// hedgedReader applies each finalized block with the proof of whichever of two nodes has it first (journal/hedging.md).
type hedgedReader struct {
	*outgoingReader
	// onProof follows each proof of the second node.
	onProof func()

	// semaphore is held during a read at the second node, and guards cancelRead, which is nil unless readAnnouncedBlocks is reading.
	semaphore  chan struct{}
	cancelRead context.CancelCauseFunc
}

// readAnnouncedBlocks runs the task for an event. Unlike the runs that a caller waits for, this one can be preempted.
func (r *hedgedReader) readAnnouncedBlocks(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.setCancelRead(cancel)
	err := r.task.runTask(ctx)
	r.setCancelRead(nil)
	if errors.Is(context.Cause(ctx), errReadPreempted) {
		r.trigger.notify()
		return nil
	}
	return err
}

func (r *hedgedReader) acquireSemaphore() (release func()) {
	r.semaphore <- struct{}{}
	return func() { <-r.semaphore }
}

func (r *hedgedReader) setCancelRead(cancel context.CancelCauseFunc) {
	defer r.acquireSemaphore()()
	r.cancelRead = cancel
}

func (r *hedgedReader) isReading() bool {
	defer r.acquireSemaphore()()
	return r.cancelRead != nil
}

// followHedgeProofs runs until the outbox stops.
func (r *hedgedReader) followHedgeProofs() {
	var previous types.Position
	for {
		hedge, err := r.nodes.WaitForHedge(r.ctx, previous)
		if err != nil {
			return
		}
		previous = hedge.Header.Position
		r.onProof()
		if r.isReading() {
			_ = sdk.Sleep(r.ctx, readHedgeDelay+2*hedge.ImportTime) // The command tests the context.
		}
		if _, isNeeded := r.findReadStart(hedge); isNeeded {
			r.applyHedgeProof(hedge)
		}
	}
}

// findReadStart leaves anything but the latest blocks to the task, so that no long read is preempted.
func (r *hedgedReader) findReadStart(hedge sdk.Hedge) (start readStart, isNeeded bool) {
	position := hedge.Header.Position
	err := r.updateState(r.ctx, func() {
		start = r.getReadStart()
		isNeeded = hedge.RequestTime.After(r.followedTime) && !start.from.IsAfter(position) && position.GetSlot() <= start.from.GetSlot()+1
	})
	return start, err == nil && isNeeded
}

func (r *hedgedReader) applyHedgeProof(hedge sdk.Hedge) {
	defer r.acquireSemaphore()()
	if r.cancelRead != nil {
		r.cancelRead(errReadPreempted)
	}
	_ = r.task.runExclusively(r.ctx, func() error { // After a failure, the current node's event has the blocks read.
		start, isNeeded := r.findReadStart(hedge)
		if !isNeeded {
			return nil
		}
		defer r.progress.notifyAll()
		err := r.nodes.CallHedge(r.ctx, hedge, func(ctx context.Context, client *sdk.Client) error {
			return r.applyFinalizedBlocks(ctx, client, hedge.Header, start.from, &start.members)
		})
		if err != nil {
			return err
		}
		return r.updateState(r.ctx, func() { r.markRead(start.states, provedHeader{hedge.Header, hedge.RequestTime}) })
	})
}
