package node

import (
	"context"
	"math/rand/v2"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
)

const (
	progressLogInterval = 2 * time.Second
	// backfillDelaySlots leaves the servers to nodes that started together with this one and are still joining.
	backfillDelaySlots = 4
)

// startLoops starts the goroutines that drive the core.
func (n *node) startLoops(ctx context.Context) {
	c, signals := n.core, &n.core.Signals
	// A changed fault may have moved the clock or blocked a connection, which the slot's duties notice.
	go n.faults.Watch(ctx, func() { n.sendTick(true) })
	go n.direct.Run(ctx)
	go c.Chain.GetView().HeadState.Committee.ParseKeys()
	go wake.RunOnSignals(ctx, n.newClock())
	go wake.RunOnSignals(ctx, n.followSyncState, &signals.State)
	go wake.CallOnSignals(ctx, c.Votes.ApplyResults, &signals.Results)
	go wake.RunOnSignals(ctx, c.Pool.VerifyDueBatches, &signals.Batches, &signals.Slot)
	go wake.CallOnSignals(ctx, n.finality.FollowChain, &signals.Chain)
	go wake.RunOnSignals(ctx, c.Signers.UpdateSigners, &signals.Tick, &signals.State, &signals.Chain, &signals.Signers)
	go wake.CallOnSignals(ctx, func() { n.startTimeRequests(ctx) }, &signals.Tick, &signals.Signers, &signals.LivePeers)
	go wake.CallOnSignals(ctx, c.FollowHead, &signals.Head)
	go wake.RunOnSignals(ctx, c.Pusher.GossipUncertified, &signals.Pushes)
	go wake.RunOnSignals(ctx, c.Links.RepairPushes, &signals.Pushes)
	go wake.RunOnSignals(ctx, c.Polls.SendDueAnswers, &signals.Answers)
	go wake.RunOnSignals(ctx, c.Echo.GossipIfDue, &signals.Head, &signals.Polls, &signals.State)
	go wake.CallOnSignals(ctx, c.Previews.VerifyCompleted, &signals.Previews)
	go wake.RunOnSignals(ctx, c.Builder.PrepareProposal, &signals.Tick, &signals.Chain, &signals.Routes)
	go wake.RunOnSignals(ctx, n.newMaintenance(), &signals.Head)
	go wake.RunOnSignals(ctx, func() time.Duration { return n.startSyncTasks(ctx) }, &signals.SyncTasks, &signals.State, &signals.Signers)
	go wake.RunOnSignals(ctx, n.newBackfill(ctx), &signals.State, &signals.Slot)
}

func (n *node) startTimeRequests(ctx context.Context) {
	for _, request := range n.core.Fence.TakeDueRequests() {
		go request(ctx)
	}
}

// followSyncState logs a syncing node's progress (SYNC-STATE-1), and ends its rotation of credentials afterwards.
func (n *node) followSyncState() time.Duration {
	state := n.core.Sync.RefreshState()
	if !state.RunsPasses() {
		n.identity.EndRotation()
	}
	if state != syncer.Syncing {
		return 0
	}
	logSyncProgress(n.logger, n.core.Chain, n.core.Fetcher.GetProgress(), len(n.ListPeers()))
	return progressLogInterval
}

// newBackfill sleeps three times as long as it works, which keeps it behind the node's other work.
func (n *node) newBackfill(ctx context.Context) func() time.Duration {
	attempt := int(n.identity.PublicKey[0])
	var readyAt time.Time
	return func() time.Duration {
		n.core.Fetcher.RepairBlocks(ctx, rand.Int())
		if n.core.IsReady() && readyAt.IsZero() {
			readyAt = time.Now()
		}
		if time.Since(readyAt) < n.core.Config.Slots(backfillDelaySlots) {
			return 0
		}
		for ctx.Err() == nil {
			startedAt := time.Now()
			attempt++
			if !n.core.Fetcher.RunBackfill(ctx, attempt) {
				break
			}
			if n.core.IsReady() {
				time.Sleep(min(3*time.Since(startedAt), n.core.Config.Slots(1)))
			}
		}
		return 0
	}
}

func (n *node) sendTick(isNewSlot bool) {
	n.core.Sync.Tick()
	if isNewSlot {
		n.core.Signals.Slot.Notify()
	}
	n.core.Signals.Tick.Notify()
	n.core.Votes.RunDuties()
	n.core.Links.SendPings()
	n.core.Links.RelayClocks()
	n.ScheduleParts()
}

// newClock returns a step that ticks and returns the time until the next tick.
func (n *node) newClock() func() time.Duration {
	config, clock, lastSlot := n.core.Config, n.core.Chain.Clock, n.core.Chain.GetClockSlot()
	return func() time.Duration {
		nowMs, durationMs := clock.NowMs(), int64(config.SlotDurationMs)
		slot := config.SlotAt(nowMs)
		n.sendTick(slot != lastSlot)
		lastSlot = slot
		nextTick := (nowMs-config.SlotStartMs(slot))*timing.TicksPerSlot/durationMs + 1
		nextMs := config.SlotStartMs(slot) + (nextTick*durationMs+timing.TicksPerSlot-1)/timing.TicksPerSlot
		return time.Duration(min(max(nextMs-clock.NowMs(), 1), durationMs/timing.TicksPerSlot+1)) * time.Millisecond
	}
}

// startSyncTasks gives each task a goroutine, so that the next can start when one is slow.
func (n *node) startSyncTasks(ctx context.Context) time.Duration {
	for {
		task, wait := n.core.Sync.NextTask()
		if task == nil {
			return wait
		}
		go func() {
			n.core.Sync.CompleteTask(task, n.core.Fetcher.RunTask(ctx, task))
			n.core.Signals.SyncTasks.Notify()
		}()
	}
}
