package node

import (
	"math"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// ticksPerSlot puts a tick at the start, at half and at two thirds of each slot.
	ticksPerSlot = 6
	// maxTickInterval bounds the time until a clock step is noticed.
	maxTickInterval     = time.Second
	progressLogInterval = 4 * time.Second
	forever             = time.Duration(math.MaxInt64)
)

func (n *node) startLoops() {
	var lastState syncer.State
	var compactedEpoch uint64
	n.stateSignal.Notify()
	go n.runTicks()
	go n.forwarder.Run(n.ctx)
	go n.Faults.Watch(n.ctx, n.checkConnections)
	go n.chain.LoadKeys(n.chain.GetView().HeadState.Committee)
	go n.repeat(n.syncSignal, func() time.Duration { return n.syncer.Step(n.ctx) })
	go n.repeat(n.aggregationSignal, n.publishAggregates)
	go n.repeat(n.backfillSignal, n.backfill)
	go n.repeat(n.stateSignal, func() time.Duration {
		lastState = n.applyState(lastState)
		return forever
	})
	go n.repeat(n.slotSignal, func() time.Duration {
		compactedEpoch = n.maintain(compactedEpoch)
		return forever
	})
}

// repeat runs step at once, and again when signal is notified or the duration that step returned has passed.
func (n *node) repeat(signal limits.Signal, step func() time.Duration) {
	for timer := time.NewTimer(0); n.ctx.Err() == nil; timer.Reset(step()) {
		select {
		case <-n.ctx.Done():
			return
		case <-signal:
		case <-timer.C:
		}
	}
}

// runTicks does only work that never waits for an import.
func (n *node) runTicks() {
	tickDuration := n.chain.GetDuration(1) / ticksPerSlot
	lastSlot, lastLogAt := int64(math.MinInt64), n.clock.Elapsed()
	n.repeat(nil, func() time.Duration {
		now := n.clock.Now()
		slot := n.chain.GetSlotAt(now)
		offset := now.Sub(n.chain.GetSlotStart(slot))
		n.syncer.Tick()
		if slot != lastSlot {
			lastSlot = slot
			n.signers.HandleSlot()
			n.slotSignal.Notify()
		}
		if offset >= 4*tickDuration {
			n.network.BroadcastStatusIfNoneSent()
		}
		n.forwarder.Signal.Notify()
		if progress := n.syncer.GetProgress(); progress.Phase != "none" && n.clock.Elapsed() >= lastLogAt+progressLogInterval {
			lastLogAt = n.clock.Elapsed()
			n.logger.Info("syncing", "phase", progress.Phase, "progress_percent", progress.Percent, "seconds_left", progress.SecondsLeft,
				"head_slot", n.chain.GetView().Head.Header.Slot, "clock_slot", slot)
		}
		return min(maxTickInterval, now.Add(tickDuration-offset%tickDuration).Sub(n.clock.Now()))
	})
}

// maintain runs once in each slot. It returns the finalized epoch for which the held transfers were last compacted.
func (n *node) maintain(compactedEpoch uint64) uint64 {
	n.UpdateSubscriptions()
	n.network.HandleSlot(n.GetState() == syncer.Ready)
	if err := n.identity.RefreshCredential(); err != nil {
		n.logger.Warn("cannot read the credential file", "error", err)
	}
	n.checkConnections()
	n.validator.Expire()
	n.pool.Maintain()
	n.chain.RetryDivergence()
	if n.GetState() == syncer.Ready {
		for _, signed := range n.validator.TakeDueOperations() {
			n.publish(gossip.TopicOperation, types.Encode(signed))
		}
	}
	epoch := n.chain.GetEpoch(n.chain.GetView().SourceSlot)
	if epoch != compactedEpoch {
		n.pool.Compact()
	}
	return epoch
}

func (n *node) checkConnections() {
	n.network.CheckPeers()
	n.direct.CheckConnections()
	n.forwarder.Signal.Notify()
}

// applyState tells every part about the sync state, and returns it.
func (n *node) applyState(previous syncer.State) syncer.State {
	current := n.GetState()
	n.UpdateSubscriptions()
	n.signers.HandleStateChange()
	n.syncSignal.Notify()
	if current != previous {
		n.network.BroadcastStatus()
		n.network.CheckPeers()
		n.backfillSignal.Notify()
	}
	return current
}

// UpdateSubscriptions implements GOSSIP-3. A diverged node stays subscribed if it was.
func (n *node) UpdateSubscriptions() {
	n.subscriptionMutex.Lock()
	defer n.subscriptionMutex.Unlock()
	if current := n.GetState(); current != syncer.Diverged {
		n.isSubscribed = current == syncer.Ready
	}
	var subnets map[uint64]bool
	if n.isSubscribed {
		subnets = n.signers.ListSubnets()
		subnets[n.identity.GetSubnet()] = true
	}
	n.validator.SetSubnets(subnets)
	if err := n.network.SetSubnets(subnets); err != nil && n.ctx.Err() == nil {
		n.logger.Error("cannot subscribe", "error", err)
	}
}

func (n *node) publishAggregates() time.Duration {
	due, wait := n.validator.TakeDueAggregates()
	for _, message := range due {
		if !n.Faults.SuppressesAggregates() {
			n.Submit(gossip.TopicAggregate, types.Encode(message))
		}
	}
	if wait == 0 {
		return forever
	}
	return wait
}

func (n *node) backfill() time.Duration {
	wait, err := n.syncer.Backfill(n.ctx)
	if err != nil {
		n.Exit(err)
	}
	return wait
}
