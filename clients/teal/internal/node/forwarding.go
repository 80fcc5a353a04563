package node

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	activeForwarderSlots    = 32
	maxRouteRequestsPerSlot = 2
	maxRoutesPerResponse    = 32
	// Transfers are sent once this many are waiting and, after the deadline, within lateForwardDelay.
	maxWaitingTransfers = 1024
	// A streaming node connects to the routes of this many coming slots, and sends to this many backups.
	streamingLookaheadSlots = 4
	backupCount             = 3
)

// forwardingService decides when the held transfers go to which proposer (FORWARD-1 to FORWARD-3). The
// ChainService's lock guards it, and its methods other than requestRoutes require that lock.
type forwardingService struct {
	node *Node

	plan                            *pool.Plan
	lastAcceptedSlot                int64
	waitingCount, routeRequestCount int
	// timer calls forwardTransfers at dueAt, unless that is zero.
	timer *time.Timer
	dueAt time.Time
	// streamedAt is the time of the last batch to the proposer, and backedUpAt that of the last one to the backups.
	streamedAt, backedUpAt time.Time
	// targets is nil after a new route.
	targets *forwardingTargets
	// viewChange is the latest imported view change, and viewChangeTransfers are those of its transfers that were queued here.
	viewChange          *chain.Entry
	viewChangeTransfers types.Transfers
	// resentViewStart is the position of the latest view change for which the plan was restarted.
	resentViewStart types.Position
}

// targetInputs has all that decides the forwarding targets, besides the routes.
type targetInputs struct {
	snapshot                           *Snapshot
	slot                               uint64
	isSending, isStreaming, isPastHalf bool
}

// forwardingTargets are the nodes that get the plan for the slot after that of inputs.
type forwardingTargets struct {
	inputs targetInputs
	// next has the nodes of that slot's proposer (FORWARD-2), of which hasRoute tells whether its route is known.
	next     []wire.RouteNode
	hasRoute bool
	// streamed has the nodes of the current proposer, and from nextIndex and backupIndex on the further ones of the next proposer
	// and of the backups (SEGMENT-FORWARD-1).
	streamed               []wire.RouteNode
	nextIndex, backupIndex int
}

func (f *forwardingService) startSlot() {
	f.routeRequestCount = 0
	f.forwardTransfers(false)
}

func (f *forwardingService) noteClockSlot() {
	f.node.Chain.pool.NoteClockSlot(f.node.GetClockSlot(), f.node.proposals.buildLimit.isSet())
}

// getPhase returns the current slot, which is 0 before genesis, and how far it has advanced.
func (f *forwardingService) getPhase() (uint64, pool.Phase) {
	n, clockSlot := f.node, f.node.GetClockSlot()
	slot := uint64(max(clockSlot, 0))
	switch {
	case n.getTimeUntil(clockSlot, forwardDeadline) <= 0:
		return slot, pool.PhaseAfterDeadline
	case n.getTimeUntil(clockSlot, halfSlot) <= 0 || n.Chain.lastImportedSlot >= slot:
		return slot, pool.PhaseAfterBlock
	}
	return slot, pool.PhaseAwaitingBlock
}

// noteAccepted schedules count newly queued transfers.
func (f *forwardingService) noteAccepted(count int) {
	n := f.node
	wasActive := f.isActive()
	f.lastAcceptedSlot = n.GetClockSlot()
	f.waitingCount += count
	switch _, phase := f.getPhase(); {
	case f.waitingCount >= maxWaitingTransfers || !wasActive || n.segments.isStreaming():
		f.forwardTransfers(true)
	case phase == pool.PhaseAfterDeadline:
		f.scheduleForwarding(n.getSlotDuration(lateForwardDelay))
	}
}

func (f *forwardingService) scheduleForwarding(delay time.Duration) {
	dueAt := time.Now().Add(delay)
	if !f.dueAt.IsZero() {
		if !dueAt.Before(f.dueAt) {
			return
		}
		f.timer.Stop()
	}
	f.dueAt = dueAt
	f.timer = time.AfterFunc(delay, func() {
		f.node.Chain.withLock(func() {
			f.dueAt = time.Time{}
			f.forwardTransfers(true)
		})
	})
}

// noteImport must precede the pool's update for that block.
func (f *forwardingService) noteImport(event chain.ImportEvent) {
	if event.Entry.Header.Position.IsViewChange() {
		f.viewChange, f.viewChangeTransfers = event.Entry, f.node.Chain.pool.ListQueued(event.Block.Body.Transfers)
	}
}

func (f *forwardingService) isActive() bool {
	return f.node.GetClockSlot()-f.lastAcceptedSlot <= activeForwarderSlots
}

// updateTargets maintains the connections to upcoming proposers (FORWARD-2). It runs for each submission, so it reuses its result.
func (f *forwardingService) updateTargets(slot uint64, isSending bool) *forwardingTargets {
	n, service := f.node, f.node.Chain
	inputs := targetInputs{n.snapshot.Load(), slot, isSending, n.segments.isStreaming(), n.getTimeUntil(int64(slot), halfSlot) <= 0}
	if f.targets != nil && f.targets.inputs == inputs {
		return f.targets
	}
	targets := &forwardingTargets{inputs: inputs}
	proposers := [...]uint64{service.validator.GetProposerRoute(slot + 1).GroupID, service.validator.GetProposerRoute(slot + 2).GroupID}
	var required, kept []wire.RouteNode
	if isSending && inputs.isStreaming {
		f.addStreamedNodes(targets)
		lastSlot := slot + streamingLookaheadSlots
		if !inputs.isPastHalf { // Nothing is sent there before the next slot, and the handshakes would delay the initial segment.
			lastSlot--
		}
		for upcoming := slot; upcoming <= lastSlot; upcoming++ {
			required = f.appendNodes(required, append(service.validator.ListStreamingRoutes(upcoming), service.validator.GetBackupRoute(upcoming))...)
		}
	}
	for _, signed := range service.validator.GetRoutes(slot) {
		route := signed.Route
		// A proposer reads its own queues.
		others := f.listOtherNodes(&route)
		kept = append(kept, others...)
		// The head of a halted node does not give the proposers.
		isUpcoming := route.Slot > slot && route.Slot <= slot+2 && (route.GroupID == proposers[route.Slot-slot-1] || service.state.IsHalted())
		if route.HasNode(n.Key) || isSending && isUpcoming {
			required = append(required, others...)
		}
		if route.Slot == slot+1 && isUpcoming {
			targets.next, targets.hasRoute = append(targets.next, others...), true
		}
	}
	n.Forwarder.SetNodes(required, kept)
	f.targets = targets
	return targets
}

func (f *forwardingService) addStreamedNodes(targets *forwardingTargets) {
	validator, slot := f.node.Chain.validator, targets.inputs.slot
	targets.streamed = f.appendNodes(nil, validator.ListStreamingRoutes(slot)...)
	targets.nextIndex = len(targets.streamed)
	targets.streamed = f.appendNodes(targets.streamed, validator.GetProposerRoute(slot+1))
	targets.backupIndex = len(targets.streamed)
	for view := uint64(1); view <= backupCount; view++ {
		targets.streamed = f.appendNodes(targets.streamed, validator.GetBackupRoute(slot+view))
	}
}

// forwardTransfers may be called at any time. Unless isDue, a few transfers wait for more.
func (f *forwardingService) forwardTransfers(isDue bool) {
	n, service := f.node, f.node.Chain
	slot, phase := f.getPhase()
	f.noteClockSlot()
	queuedCount := service.pool.CountForwardable()
	isSending := (queuedCount > 0 || f.isActive()) && service.state != syncer.StateSyncing
	targets := f.updateTargets(slot, isSending)
	queuedCount += f.listUncertified().Len()
	if queuedCount == 0 && f.plan != nil && f.plan.Slot <= slot {
		f.plan = nil
	}
	if !isSending || queuedCount == 0 {
		return
	}
	if !targets.hasRoute && isDue && phase != pool.PhaseAwaitingBlock && f.routeRequestCount < maxRouteRequestsPerSlot {
		f.routeRequestCount++
		go f.requestRoutes()
	}
	if targets.inputs.isStreaming {
		f.streamTransfers(targets, max(phase, pool.PhaseAfterBlock))
		return
	}
	isPastHalf := n.getTimeUntil(n.GetClockSlot(), halfSlot) <= 0
	if len(targets.next) > 0 && (isDue || isPastHalf || queuedCount >= maxWaitingTransfers) {
		f.plan = service.pool.UpdatePlan(f.plan, slot+1, phase, len(service.chain.GetHeadState().Core.Members), service.state.IsHalted())
		n.Forwarder.Send(targets.next, f.plan)
	}
	if isDue {
		f.waitingCount = 0
	}
}

// listUncertified returns the transfers that left the queues with the head, while that is a view change without a certificate.
func (f *forwardingService) listUncertified() types.Transfers {
	if tree := f.node.Chain.chain; f.viewChange == tree.GetHead() && !tree.HasCertificate(f.viewChange.GetVoteData()) {
		return f.viewChangeTransfers
	}
	return nil
}

// discardPlanAfterViewChange makes nothing count as sent, once for each view above 0 that the head enters at any segment number.
// The nodes of that view's proposer may have dropped the transfers of a segment that this node never saw (SEGMENT-FORWARD-1.3).
func (f *forwardingService) discardPlanAfterViewChange() {
	position := f.node.Chain.chain.GetHead().Header.Position
	if position.GetView() == 0 {
		return
	}
	if viewStart := types.NewSegmentPosition(position.GetSlot(), position.GetView(), 1); viewStart != f.resentViewStart {
		f.plan, f.resentViewStart = nil, viewStart
		f.node.Chain.pool.ResendAll()
	}
}

// streamTransfers implements SEGMENT-FORWARD-1.
func (f *forwardingService) streamTransfers(targets *forwardingTargets, phase pool.Phase) {
	n, service, slot := f.node, f.node.Chain, targets.inputs.slot
	if delay := streamingBatchInterval - time.Since(f.streamedAt); delay > 0 && f.waitingCount < maxWaitingTransfers {
		f.scheduleForwarding(delay)
		return
	}
	f.discardPlanAfterViewChange()
	previous, oldCount := f.plan, 0
	f.plan = service.pool.StartPlan(f.plan, slot+1, false)
	if f.plan == previous {
		oldCount = len(f.plan.Batches)
	} else {
		f.plan.AddTransfers(f.listUncertified())
	}
	service.pool.UpdatePlan(f.plan, slot+1, phase, len(service.chain.GetHeadState().Core.Members), false)
	isLarge := f.waitingCount >= maxWaitingTransfers
	f.waitingCount = 0
	if len(f.plan.Batches) > oldCount {
		f.streamedAt = time.Now()
	}
	// The others need the transfers only if the proposer fails, or at the slot's end.
	delay := n.getSegmentInterval()/2 - time.Since(f.backedUpAt)
	if delay > 0 && !isLarge && f.plan.HasUncopiedBatches() {
		promptCount := targets.nextIndex
		if n.getTimeUntil(int64(slot), slotEnd) <= n.getSegmentInterval() {
			promptCount = targets.backupIndex
		}
		n.Forwarder.Send(targets.streamed[:promptCount], f.plan)
		f.scheduleForwarding(delay)
		return
	}
	if f.plan.HasUncopiedBatches() {
		f.backedUpAt = time.Now()
	}
	service.pool.UpdateBackupPlan(f.plan)
	n.Forwarder.Send(targets.streamed[:targets.backupIndex], f.plan)
	n.Forwarder.Send(targets.streamed[targets.backupIndex:], f.plan.Backup)
}

// appendNodes appends the other nodes of routes that nodes lacks.
func (f *forwardingService) appendNodes(nodes []wire.RouteNode, routes ...wire.Route) []wire.RouteNode {
	for index := range routes {
		for _, added := range f.listOtherNodes(&routes[index]) {
			isSame := func(node wire.RouteNode) bool {
				return node.PublicKey == added.PublicKey && slices.Equal(node.DirectAddress, added.DirectAddress)
			}
			if !slices.ContainsFunc(nodes, isSame) {
				nodes = append(nodes, added)
			}
		}
	}
	return nodes
}

// requestRoutes asks a peer for the routes that gossip has not delivered (FORWARD-1).
func (f *forwardingService) requestRoutes() {
	n := f.node
	statuses := n.Host.ListStatuses()
	if len(statuses) == 0 {
		return
	}
	count := 0
	err := n.Host.Request(context.Background(), statuses[0].Key, wire.RequestRoutes, nil, func(payload []byte) error {
		route, err := types.Decode[wire.SignedRoute](payload)
		if err != nil {
			return err
		}
		n.Chain.withLock(func() { f.keepRoute(route) })
		count++
		if count == maxRoutesPerResponse {
			return wire.ErrStopReading
		}
		return nil
	})
	if types.IsRejection(err) {
		n.Host.PenalizePeer(statuses[0].Key, wire.PenaltyInvalid, err)
	}
}

// keepRoute takes a route for this node's own use, without forwarding it.
func (f *forwardingService) keepRoute(route *wire.SignedRoute) {
	service := f.node.Chain
	err := service.validator.ValidateRoute(route, !service.state.IsHalted(), f.node.GetTimeMs())
	if err == nil {
		f.applyRoute(&route.Route)
	}
}

// applyRoute opens the links and forwarding connections that an accepted route requires.
func (f *forwardingService) applyRoute(route *wire.Route) {
	n := f.node
	n.Links.AddRouteNodes(n.Chain.chain.GetHeadState().Core.Groups[route.GroupID].Member, f.listOtherNodes(route))
	f.targets = nil
	f.forwardTransfers(false)
}

func (f *forwardingService) listOtherNodes(route *wire.Route) []wire.RouteNode {
	return slices.DeleteFunc(slices.Clone(route.Nodes), func(node wire.RouteNode) bool { return node.PublicKey == f.node.Key })
}
