package node

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/service"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
)

const (
	progressLogInterval = 2 * time.Second
	// backfillDelaySlots leaves the servers to nodes that started together with this one and are still joining.
	backfillDelaySlots = 3
)

// startLoops starts the goroutines that drive the core.
func (n *node) startLoops(ctx context.Context) {
	signals := &n.Signals
	// Each tick also makes the ports drop the connections that a fault blocks.
	go n.Faults.Watch(ctx, n.tick)
	go n.direct.Run(ctx)
	go n.direct.RunForwarder(ctx, n.RequestRoutes)
	go wake.RunOnSignals(ctx, n.runClock)
	go wake.RunOnSignals(ctx, n.logProgress)
	go wake.RunOnSignals(ctx, n.publishAggregates, &signals.Votes)
	go wake.RunOnSignals(ctx, n.updateSigners, &signals.Tick, &signals.State, &signals.Chain, &signals.Signers)
	go wake.RunOnSignals(ctx, n.newSlotDuties(), &signals.Tick)
	go wake.RunOnSignals(ctx, n.followChain, &signals.Chain)
	go wake.RunOnSignals(ctx, n.newMaintenance(), &signals.Chain)
	go wake.RunOnSignals(ctx, func() time.Duration { return n.runSyncTasks(ctx) }, &signals.Status, &signals.State)
	go wake.RunOnSignals(ctx, n.newBackfill(ctx), &signals.State, &signals.Tick)
}

func (n *node) tick() {
	n.Core.Sync.Tick()
	n.Signals.Tick.Notify()
}

// runClock ticks and returns the time until the next tick.
func (n *node) runClock() time.Duration {
	slot, tick := n.GetTick()
	n.tick()
	durationMs := int64(n.Core.Config.SlotDurationMs)
	nextMs := n.Core.Config.SlotStartMs(slot) + (int64(tick+1)*durationMs+service.TicksPerSlot-1)/service.TicksPerSlot
	return time.Duration(min(max(nextMs-n.Core.Chain.Clock.NowMs(), 1), durationMs/service.TicksPerSlot+1)) * time.Millisecond
}

// logProgress implements the log of SYNC-STATE-1.
func (n *node) logProgress() time.Duration {
	if n.Core.Sync.GetState() == syncer.Syncing {
		logSyncProgress(n.Logger, n.Core.Chain, n.Core.Fetcher.GetProgress(), len(n.ListPeers()))
	}
	return progressLogInterval
}

func (n *node) updateSigners() time.Duration {
	n.Core.Signers.Update()
	return 0
}

func (n *node) publishAggregates() time.Duration {
	due, wait := n.Core.Gossip.Votes.TakeDueAggregates()
	for _, aggregate := range due {
		if !n.Faults.IsAggregationSuppressed() && n.Core.Sync.GetState() != syncer.Syncing {
			n.Core.PublishAggregate(aggregate)
		}
	}
	return wait
}

func (n *node) newSlotDuties() func() time.Duration {
	lastSlot := n.Core.Chain.GetClockSlot()
	return func() time.Duration {
		// The second tick leaves the start of the slot to the proposal.
		if slot, tick := n.GetTick(); slot != lastSlot && tick > 0 {
			lastSlot = slot
			n.Core.RunSlotDuties()
		}
		return 0
	}
}

func (n *node) followChain() time.Duration {
	n.Core.ImportOrphans()
	n.Core.Pool.Update()
	return 0
}

func (n *node) runSyncTasks(ctx context.Context) time.Duration {
	task, wait := n.Core.Sync.NextTask()
	for ; task != nil && ctx.Err() == nil; task, wait = n.Core.Sync.NextTask() {
		n.Core.Sync.CompleteTask(task, n.Core.Fetcher.Run(ctx, task))
	}
	return wait
}

// newBackfill rests three times as long as it works, which keeps it behind the node's other work.
func (n *node) newBackfill(ctx context.Context) func() time.Duration {
	attempt := int(n.Identity.PublicKey[0])
	var readyAt time.Time
	return func() time.Duration {
		if n.Core.IsReady() && readyAt.IsZero() {
			readyAt = time.Now()
		}
		if time.Since(readyAt) < n.Core.Config.Slots(backfillDelaySlots) {
			return 0
		}
		for ctx.Err() == nil {
			startedAt := time.Now()
			attempt++
			if !n.Core.Fetcher.RunBackfill(ctx, attempt) {
				break
			}
			if n.Core.IsReady() {
				time.Sleep(min(3*time.Since(startedAt), n.Core.Config.Slots(1)))
			}
		}
		return 0
	}
}
