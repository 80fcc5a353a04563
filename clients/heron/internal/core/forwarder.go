package core

import (
	"bytes"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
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

// Limits of SEGMENT-FORWARD-1.
const (
	streamingLeadSlots = 4
	backupCount        = 3
	maxRedialIntervals = 2
	// MinUnpacedTransfers accepted transfers are sent at once (FORWARD-3).
	MinUnpacedTransfers = 1024
)

// ForwardTarget is a node that gets transfers.
type ForwardTarget struct {
	wire.RouteNode
	// IsBackup is set for a node that only a backup's route names.
	IsBackup bool
	// isStandby is set for a streaming target that builds no segment within an interval, unless the proposer fails.
	isStandby bool
	// viewChangeRoot is set for the nodes of the head's proposer while the head's view is above 0.
	viewChangeRoot types.Root
}

// ForwardPlan says where the queued transfers go now.
type ForwardPlan struct {
	Slot        uint64
	IsStreaming bool
	// Targets is in the order of sending.
	Targets []ForwardTarget
	// Dialed lists the nodes to connect to, and Kept those to which a connection may stay open (FORWARD-2).
	Dialed, Kept []wire.RouteNode
	// LacksRoute is set if there is something to forward and no route for Slot (FORWARD-1).
	LacksRoute bool
	// Wait, unless 0, is the time until a paced batch is due.
	Wait time.Duration
	// IsPaced is set if a new transfer could not be sent before then either.
	IsPaced bool

	// routeInputs determines Targets, Dialed, Kept and hasRoute.
	routeInputs routeInputs
	hasRoute    bool
	lists       forwardLists
	// previous indexes lists that began at previousReorgCount. A reorg empties it, since a receiver may have dropped the orphaned transfers.
	previous           previousLists
	previousReorgCount uint64
	// batchAt and acceptedCount are the time and the pool's count of the latest batch.
	batchAt       time.Duration
	acceptedCount int64
	// standbyAt is the time of the latest batch to the standby targets.
	standbyAt time.Duration
}

type routeInputs struct {
	slot, routeCount                                                     uint64
	head                                                                 types.Root
	isActive, isStreaming, isHeadFrozen, isHeadContested, isLastInterval bool
}

// forwardLists holds what the targets get for one slot. Each list only grows.
type forwardLists struct {
	transfers, backupTransfers []types.SignedTransfer
	// The standby targets get the first standbyCount transfers. backupCounts counts each sender's part of those.
	standbyCount int
	backupCounts map[uint64]int
	// reorgCount is the chain's when the lists began.
	reorgCount uint64
}

// releaseToStandby gives the standby targets all transfers.
func (l *forwardLists) releaseToStandby() {
	if l.backupCounts == nil {
		l.backupCounts = map[uint64]int{}
	}
	for _, signed := range l.transfers[l.standbyCount:] {
		if sender := signed.Transfer.GetSender(); l.backupCounts[sender] < pool.BulkThreshold {
			l.backupCounts[sender]++
			l.backupTransfers = append(l.backupTransfers, signed)
		}
	}
	l.standbyCount = len(l.transfers)
}

// GetRedialDelay returns the time between two dials of a forwarding connection (SEGMENT-FORWARD-1, step 1).
func (c *Core) GetRedialDelay() time.Duration {
	delay := timing.Redial.Get(c.Config)
	if c.Chain.IsStreaming() {
		return min(delay, maxRedialIntervals*c.Chain.GetSegmentInterval())
	}
	return delay
}

// getReservedCount returns the part of the block limit that bulk transfers leave to others.
func (c *Core) getReservedCount(isLate bool) int {
	if isLate {
		return c.Chain.GetBlockLimit() / lateReserveDivisor
	}
	return c.Chain.GetBlockLimit() / earlyReserveDivisor
}

// PlanForwarding returns the plan that follows previous.
func (c *Core) PlanForwarding(previous ForwardPlan) ForwardPlan {
	plan, view, isHeadFrozen := previous, c.Chain.GetView(), c.Chain.IsHeadFrozen()
	plan.Slot, plan.IsStreaming = c.Chain.GetCurrentSlot()+1, !isHeadFrozen && c.Chain.IsStreaming()
	plan.Wait, plan.IsPaced = 0, false
	if plan.Slot != previous.Slot {
		plan.lists, plan.previous = forwardLists{reorgCount: view.ReorgCount}, previousLists{}
	}
	if plan.Slot == previous.Slot+1 {
		plan.previous = previousLists{newListIndex(previous.lists.transfers), newListIndex(previous.lists.backupTransfers)}
		plan.previousReorgCount = previous.lists.reorgCount
	}
	plan.routeInputs = routeInputs{
		slot: plan.Slot, routeCount: c.Gossip.Routes.GetAcceptedCount(), head: view.Head.Root,
		isActive: c.Sync.RefreshState() != syncer.Syncing && c.Pool.IsActive(), isStreaming: plan.IsStreaming, isHeadFrozen: isHeadFrozen,
		isHeadContested: view.IsHeadContested(), isLastInterval: c.getTimeUntilSlot(plan.Slot) <= c.Chain.GetSegmentInterval(),
	}
	if plan.routeInputs != previous.routeInputs {
		c.planRoutes(&plan, view.HeadState.GetSchedule())
		c.markViewChangeTargets(&plan, view.Head)
	}
	plan.LacksRoute = plan.routeInputs.isActive && !plan.hasRoute && c.Pool.GetQueuedCount() > 0
	if len(plan.Targets) > 0 {
		c.planTransfers(&plan, isHeadFrozen)
	}
	if plan.IsStreaming {
		c.planStandby(&plan)
	}
	if c.Chain.GetView().ReorgCount != plan.previousReorgCount { // The pool may have followed a later view.
		plan.previous = previousLists{}
	}
	return plan
}

// planRoutes implements FORWARD-2, and chooses the targets.
func (c *Core) planRoutes(plan *ForwardPlan, schedule *state.Schedule) {
	in, genesisRoot := &plan.routeInputs, c.Chain.Rules.GenesisRoot
	plan.Targets, plan.Dialed, plan.Kept, plan.hasRoute = nil, nil, nil, false
	var backups []wire.RouteNode
	for _, signed := range c.Gossip.Routes.List() {
		route := &signed.Route
		// A builder takes its own queues without a delivery.
		others := slices.DeleteFunc(slices.Clone(route.Nodes), func(node wire.RouteNode) bool { return node.PublicKey == c.PublicKey })
		isNamed := route.HasNode(c.PublicKey)
		if isNamed || in.isActive {
			plan.Kept = append(plan.Kept, others...)
		}
		isProposer := in.isActive && (in.isHeadFrozen || route.GroupID == schedule.GetActingProposer(genesisRoot, route.Slot) ||
			in.isHeadContested && route.GroupID == schedule.GetProposer(genesisRoot, route.Slot))
		// A backup that has taken over has a route only for a later slot, and its segment may have made another group that slot's backup.
		isActing := in.isActive && plan.IsStreaming && route.GroupID == schedule.GetActingProposer(genesisRoot, plan.Slot-1)
		isBackup := in.isActive && plan.IsStreaming && route.GroupID == schedule.GetBackup(genesisRoot, route.Slot)
		isStreamedTo := plan.IsStreaming && route.Slot < plan.Slot+streamingLeadSlots && (isProposer || isActing || isBackup)
		if isNamed || isStreamedTo || in.isActive && route.Slot >= plan.Slot && route.Slot <= plan.Slot+1 {
			plan.Dialed = append(plan.Dialed, others...)
		}
		plan.hasRoute = plan.hasRoute || isProposer && route.Slot == plan.Slot
		if isActing {
			plan.addTargets(others, ForwardTarget{})
		} else if isProposer && (route.Slot == plan.Slot || plan.IsStreaming && route.Slot < plan.Slot) {
			plan.addTargets(others, ForwardTarget{isStandby: plan.IsStreaming && route.Slot == plan.Slot && !in.isLastInterval})
		} else if isBackup && route.Slot >= plan.Slot && route.Slot < plan.Slot+backupCount {
			backups = append(backups, others...)
		}
	}
	plan.addTargets(backups, ForwardTarget{IsBackup: true, isStandby: true})
}

// markViewChangeTargets sets viewChangeRoot. head may be a later segment of the view, if several were imported between two plans.
func (c *Core) markViewChangeTargets(plan *ForwardPlan, head *store.Entry) {
	if !plan.IsStreaming || head.Header.Position.GetView() == 0 {
		return
	}
	viewChangeRoot := head.Root
	for entry := head; entry != nil && entry.Header.Position.GetNumber() > 1; entry = c.Chain.Store.GetEntry(viewChangeRoot) {
		viewChangeRoot = entry.Header.ParentRoot
	}
	for _, signed := range c.Gossip.Routes.List() {
		for index, target := range plan.Targets {
			if signed.Route.GroupID == head.Header.Proposer && signed.Route.HasNode(target.PublicKey) {
				plan.Targets[index].viewChangeRoot = viewChangeRoot
			}
		}
	}
}

// addTargets gives role to those of nodes that have none yet, or only a standby's.
func (p *ForwardPlan) addTargets(nodes []wire.RouteNode, role ForwardTarget) {
	for _, node := range nodes {
		index := slices.IndexFunc(p.Targets, func(target ForwardTarget) bool {
			return target.PublicKey == node.PublicKey && bytes.Equal(target.DirectAddress, node.DirectAddress)
		})
		role.RouteNode = node
		if index < 0 {
			p.Targets = append(p.Targets, role)
		} else if !role.isStandby {
			p.Targets[index] = role
		}
	}
}

// planTransfers extends the list by what is due (FORWARD-3, SEGMENT-FORWARD-1).
func (c *Core) planTransfers(plan *ForwardPlan, isHeadFrozen bool) {
	now, acceptedCount := c.Chain.Clock.Monotonic(), c.Pool.GetAcceptedCount()
	wait := plan.batchAt + timing.BatchInterval - now
	if plan.IsStreaming && plan.batchAt > 0 && wait > 0 && acceptedCount-plan.acceptedCount < MinUnpacedTransfers {
		plan.Wait, plan.IsPaced = wait, true
		return
	}
	previousCount := len(plan.lists.transfers)
	plan.lists.transfers = c.Pool.AppendUnsent(plan.lists.transfers, pool.ForwardRequest{
		Slot: plan.Slot, IsHeadFrozen: isHeadFrozen, ReservedCount: c.getReservedCount(c.IsSlotPast(timing.LateForwarding)),
		IsResendDue: isHeadFrozen || plan.IsStreaming || c.Chain.GetView().Head.Header.GetSlot()+1 >= plan.Slot || c.IsSlotPast(timing.BlockOverdue),
	})
	plan.acceptedCount = acceptedCount
	if len(plan.lists.transfers) > previousCount {
		plan.batchAt = now
	}
}

// planStandby gives the standby targets one batch in half an interval (SEGMENT-FORWARD-1).
func (c *Core) planStandby(plan *ForwardPlan) {
	now, waitingCount := c.Chain.Clock.Monotonic(), len(plan.lists.transfers)-plan.lists.standbyCount
	switch wait := plan.standbyAt + c.Chain.GetSegmentInterval()/2 - now; {
	case waitingCount == 0:
	case plan.standbyAt == 0 || wait <= 0 || waitingCount >= MinUnpacedTransfers:
		plan.standbyAt = now
		plan.lists.releaseToStandby()
	case plan.Wait == 0 || wait < plan.Wait:
		plan.Wait = wait
	}
}
