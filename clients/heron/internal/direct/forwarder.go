package direct

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const maxRouteRequestsPerSlot = 2

// Forwarder carries out the core's forwarding plans.
type Forwarder struct {
	server *Server

	// The fields up to mutex belong to the goroutine that calls executePlan.
	plan          core.ForwardPlan
	routeRequests bounded.SlotCounter
	nextRequestAt time.Time

	// plannedCount is the pool's accepted count at the latest plan.
	plannedCount atomic.Int64
	// isPaced is set while the latest plan waits for its own timer.
	isPaced    atomic.Bool
	isFlushDue wake.Signal

	mutex   sync.Mutex
	targets map[targetAddress]*target
}

type targetAddress struct {
	key     types.EdKey
	address string
}

func getTargetAddress(node wire.RouteNode) targetAddress {
	return targetAddress{node.PublicKey, string(node.DirectAddress)}
}

func (f *Forwarder) runForwarder(ctx context.Context) {
	signals := &f.server.Core.Signals
	go wake.RunOnSignals(ctx, f.paceFlushes, &signals.Transfers)
	wake.RunOnSignals(ctx, func() time.Duration { return f.executePlan(ctx) }, &signals.Tick, &signals.Head, &signals.Routes, &f.isFlushDue)
	f.closeTargetsExcept(nil, math.MaxInt64)
}

// paceFlushes follows submissions. Unless the node is streaming, the ticks send them for most of a slot, in few batches.
func (f *Forwarder) paceFlushes() time.Duration {
	c := f.server.Core
	switch isStreaming := c.Chain.IsStreaming(); {
	case !isStreaming && c.IsSlotPast(timing.LateForwarding):
		f.isFlushDue.Notify()
		time.Sleep(timing.LateFlushInterval.Get(c.Config))
	case isStreaming && !f.isPaced.Load() || c.Pool.GetAcceptedCount()-f.plannedCount.Load() >= core.MinUnpacedTransfers:
		f.isFlushDue.Notify()
	}
	return 0
}

func (f *Forwarder) executePlan(ctx context.Context) time.Duration {
	c := f.server.Core
	f.plannedCount.Store(c.Pool.GetAcceptedCount())
	f.isPaced.Store(false)
	f.plan = c.PlanForwarding(f.plan)
	f.isPaced.Store(f.plan.IsPaced)
	f.closeTargetsExcept(f.plan.Kept, c.Chain.GetClockSlot())
	for _, node := range f.plan.Dialed {
		f.getTarget(node)
	}
	for _, node := range f.plan.Targets {
		f.getTarget(node.RouteNode).setDelivery(f.plan.GetDelivery(node))
	}
	if f.plan.LacksRoute && c.IsSlotPast(timing.RouteRequestStart) && time.Now().After(f.nextRequestAt) {
		f.nextRequestAt = time.Now().Add(timing.RouteRequestInterval.Get(c.Config))
		requestCount := f.routeRequests.Increment(c.Chain.GetClockSlot())
		if requestCount <= maxRouteRequestsPerSlot {
			go f.server.RequestRoutes(ctx)
		}
	}
	return f.plan.Wait
}

// RequestBuilderParts implements core.Environment.
func (f *Forwarder) RequestBuilderParts(builder wire.RouteNode, parts *wire.PartSet) {
	t := f.getTarget(builder)
	t.neededUntilSlot.Store(f.server.Core.Chain.GetClockSlot() + 1)
	t.partRequest.Store(parts)
	t.changed.Notify()
}

func (f *Forwarder) closeTargetsExcept(kept []wire.RouteNode, clockSlot int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for address, t := range f.targets {
		t.releaseOldTransfers(clockSlot)
		isNamed := slices.ContainsFunc(kept, func(node wire.RouteNode) bool { return getTargetAddress(node) == address })
		if !isNamed && clockSlot > t.neededUntilSlot.Load() {
			t.cancel()
			delete(f.targets, address)
		}
	}
}

func (f *Forwarder) getTarget(node wire.RouteNode) *target {
	address := getTargetAddress(node)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.targets[address] == nil {
		f.targets[address] = startTarget(f.server, address)
	}
	return f.targets[address]
}
