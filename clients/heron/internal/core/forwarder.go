package core

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// The shares of the block limit that bulk transfers leave to others, before and after five sixths of the slot (FORWARD-3).
const (
	earlyReserveDivisor = 4
	lateReserveDivisor  = 32
)

// ForwardPlan says where the queued transfers go now.
type ForwardPlan struct {
	Slot uint64
	// Transfers is what each of Targets gets for Slot, in order. Within a slot the list only grows.
	Transfers []types.SignedTransfer
	Targets   []wire.RouteNode
	// Dialed lists the nodes to connect to, and Kept those to which a connection may stay open (FORWARD-2).
	Dialed, Kept []wire.RouteNode
	// LacksRoute is set if there is something to forward and no route for Slot (FORWARD-1).
	LacksRoute bool
}

// PlanForwarding returns the plan that follows previous.
func (c *Core) PlanForwarding(previous ForwardPlan) ForwardPlan {
	plan := ForwardPlan{Slot: c.Chain.GetCurrentSlot() + 1}
	if plan.Slot == previous.Slot {
		plan.Transfers = previous.Transfers
	}
	isActive, isHeadFrozen := c.Sync.RefreshState() != syncer.Syncing && c.Pool.IsActive(), c.Chain.IsHeadFrozen()
	proposerRoute, hasRoute := c.Gossip.Routes.FindProposerRoute(plan.Slot), false
	for _, signed := range c.Gossip.Routes.List() {
		route := &signed.Route
		// A builder takes its own queues without a delivery.
		others := slices.DeleteFunc(slices.Clone(route.Nodes), func(node wire.RouteNode) bool { return node.PublicKey == c.PublicKey })
		isNamed := route.HasNode(c.PublicKey)
		if isNamed || isActive {
			plan.Kept = append(plan.Kept, others...)
		}
		if isNamed || isActive && route.Slot >= plan.Slot && route.Slot <= plan.Slot+1 {
			plan.Dialed = append(plan.Dialed, others...)
		}
		if isActive && route.Slot == plan.Slot && (isHeadFrozen || proposerRoute != nil && route.GroupID == proposerRoute.GroupID) {
			plan.Targets, hasRoute = append(plan.Targets, others...), true
		}
	}
	plan.LacksRoute = isActive && !hasRoute && c.Pool.GetQueuedCount() > 0
	if len(plan.Targets) == 0 {
		return plan
	}
	request := pool.ForwardRequest{
		Slot: plan.Slot, IsHeadFrozen: isHeadFrozen, ReservedCount: c.Chain.GetBlockLimit() / earlyReserveDivisor,
		IsResendDue: isHeadFrozen || c.Chain.GetView().Head.Header.GetSlot()+1 >= plan.Slot || c.IsSlotPast(timing.BlockOverdue),
	}
	if c.IsSlotPast(timing.LateForwarding) {
		request.ReservedCount = c.Chain.GetBlockLimit() / lateReserveDivisor
	}
	plan.Transfers = c.Pool.AppendUnsent(plan.Transfers, request)
	return plan
}
