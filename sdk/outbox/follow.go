package outbox

import (
	"context"
	"errors"

	"puddlewick.example/puddlewick/sdk"
)

// followNodes runs the goroutines that talk to nodes. It starts when the first member is followed.
func (o *Outbox) followNodes() {
	// The replay of the file may have started this goroutine. No proof may be verified before initializeState has set the pin.
	if o.updateState(o.ctx, func() {}) != nil {
		return
	}
	o.head.subscribedNode.Store(o.nodes.GetCurrent())
	stop := o.nodes.Watch(o.handleEvent)
	defer stop()
	o.incoming.trigger.notify()
	for trigger, task := range map[signal]func(context.Context) error{
		o.outgoing.trigger:         o.outgoing.task.runTask,
		o.incoming.trigger:         o.incoming.task.runTask,
		o.head.trigger:             o.head.task.runTask,
		o.scheduler.trigger:        o.submitter.submitBatches,
		o.answers.repairSignal:     o.answers.readBehindAccounts,
		o.session.contentionSignal: o.session.joinCompetitor,
		o.gate.trigger:             o.gate.readForGatedQueues,
	} {
		o.goroutines.Go(func() { o.repeatTask(trigger, task) })
	}
	o.goroutines.Go(func() { o.pollGaps(o.outgoing.gapTask.runTask) })
	o.goroutines.Go(func() { o.pollGaps(o.incoming.readGaps) })
	o.goroutines.Go(o.lag.monitorResults)
	o.goroutines.Go(func() { o.outgoing.followHedgeProofs(o.submitter.hedgeTrigger.notify) })
	o.goroutines.Go(o.submitter.submitHedgedBatches)
	o.supervisor.superviseQueues()
}

func (o *Outbox) handleEvent(event sdk.Event) {
	head := o.head
	if event.Topic == sdk.TopicNodeChange {
		current := o.nodes.GetCurrent()
		previous := head.subscribedNode.Swap(current)
		head.hasReconnected.Store(previous == current)
	}
	if event.Topic == sdk.TopicFinalizedBlock {
		head.announcedFinalized.Store(&event.Block)
	} else {
		head.announcedHead.Store(&event.Block)
		head.trigger.notify()
		o.scheduler.trigger.notify()
	}
	if event.Topic != sdk.TopicHead {
		o.outgoing.trigger.notify()
		o.incoming.trigger.notify()
	}
}

// repeatTask runs task after each notification of trigger, until it succeeds.
func (o *Outbox) repeatTask(trigger signal, task func(context.Context) error) {
	for trigger.wait(o.ctx) {
		err := o.nodes.Retry(o.ctx, o.warnings.addRetry, func() error { return task(o.ctx) })
		if err != nil && o.ctx.Err() == nil {
			o.warnings.addWarning("the nodes refuse this outbox", err)
			_ = o.updateState(o.ctx, func() { o.deliveries.failDeliveries(err) }) // If the outbox has stopped, so have the calls.
			_ = sdk.Sleep(o.ctx, o.slotDuration)                                  // The loop tests the context.
			trigger.notify()
		}
	}
}

// pollGaps runs read once a slot: no event tells that a node has fetched earlier blocks.
func (o *Outbox) pollGaps(read func(context.Context) error) {
	for o.ctx.Err() == nil {
		o.reportGapError(o.ctx, read(o.ctx))
		_ = sdk.Sleep(o.ctx, o.slotDuration) // The loop tests the context.
	}
}

func (e *environment) reportGapError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		e.warnings.addWarning("retrying to read a gap in the history", errors.New(err.Error())) // A node's code must not classify a caller's error.
	}
}
