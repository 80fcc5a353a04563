package node

import (
	"context"
	"maps"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	activeForwarderSlots    = 32
	silentForwarderSlots    = 8
	maxRouteRequestsPerSlot = 2
	maxRoutesPerResponse    = 32
	// These give the fractions of a slot for which new transfers are collected: before five sixths of
	// the slot, and after.
	collectDelayDivisor = 6
	forwardDelayDivisor = 64
	// Received transfers are verified after this fraction of a slot, or once there are this many.
	verifyDelayDivisor     = 6
	maxUnverifiedTransfers = 1024
)

type senderSlot struct {
	key  types.EdKey
	slot uint64
}

// forwarding is the state of FORWARD-1 to FORWARD-4.
type forwarding struct {
	plan              *pool.Plan
	lastImportedSlot  uint64
	lastAcceptedSlot  int64
	isScheduled       bool
	routeRequestCount int
	unverified        map[uint64]types.Transfers // By slot.
	receivedCounts    map[senderSlot]int
}

func (n *Node) startForwardingSlot(clockSlot int64) {
	n.forwarding.routeRequestCount = 0
	maps.DeleteFunc(n.forwarding.receivedCounts, func(key senderSlot, _ int) bool { return int64(key.slot) < clockSlot })
	n.forwardTransfers()
}

// scheduleForwarding sends newly accepted transfers after a short delay.
func (n *Node) scheduleForwarding() {
	n.forwarding.lastAcceptedSlot = n.GetClockSlot()
	if n.forwarding.isScheduled {
		return
	}
	n.forwarding.isScheduled = true
	// Only what arrives late in the slot must leave at once to reach the next block.
	slotDuration, nowMs := n.Network.GetDuration(1), n.GetTimeMs()
	elapsed := time.Duration(nowMs-n.Network.GetSlotStartMs(n.Network.GetSlotAt(nowMs))) * time.Millisecond
	delay := min(max(slotDuration*5/6-elapsed, slotDuration/forwardDelayDivisor), slotDuration/collectDelayDivisor)
	time.AfterFunc(delay, func() {
		n.runLocked(func() {
			n.forwarding.isScheduled = false
			n.forwardTransfers()
		})
	})
}

// forwardTransfers implements FORWARD-2 and FORWARD-3. It may be called at any time.
func (n *Node) forwardTransfers() {
	current, nowMs := &n.forwarding, n.GetTimeMs()
	clockSlot := n.Network.GetSlotAt(nowMs)
	slot, hasQueue := uint64(max(clockSlot, 0)), n.pool.CountQueued() > 0
	isActive := (hasQueue || clockSlot-current.lastAcceptedSlot <= activeForwarderSlots) && n.machine.State != syncer.StateSyncing && !n.isStopped
	var required, kept, targets []wire.RouteNode
	hasRoute := false
	for _, signed := range n.gossip.GetRoutes(slot) {
		hasRoute = hasRoute || signed.Route.Slot == slot+1
		for _, node := range signed.Route.Nodes {
			if node.PublicKey == n.Key { // A proposer reads its own queues.
				continue
			}
			kept = append(kept, node)
			if isActive && signed.Route.Slot > slot && signed.Route.Slot <= slot+2 {
				required = append(required, node)
			}
			if signed.Route.Slot == slot+1 {
				targets = append(targets, node)
			}
		}
	}
	n.Forwarder.SetNodes(required, kept)
	isPastHalf := nowMs >= n.Network.GetSlotStartMs(clockSlot)+int64(n.Network.SlotDurationMs)/2
	if !isActive || !hasQueue || current.lastImportedSlot < slot && !isPastHalf {
		return
	}
	if !hasRoute && (current.routeRequestCount == 0 || isPastHalf && current.routeRequestCount < maxRouteRequestsPerSlot) {
		current.routeRequestCount++
		go n.requestRoutes()
	}
	if len(targets) > 0 {
		current.plan = n.pool.UpdatePlan(current.plan, slot+1, len(n.chain.GetHeadState().Core.Members), n.machine.State == syncer.StateDiverged)
		n.Forwarder.Send(targets, current.plan)
	}
}

// requestRoutes implements FORWARD-1.
func (n *Node) requestRoutes() {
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
		n.runLocked(func() { n.acceptRouteForOwnUse(route) })
		count++
		if count == maxRoutesPerResponse {
			return wire.ErrEnough
		}
		return nil
	})
	if types.IsRejection(err) {
		n.Host.Penalize(statuses[0].Key, wire.PenaltyInvalid, err)
	}
}

func (n *Node) acceptRouteForOwnUse(route *wire.SignedRoute) {
	if n.gossip.ValidateRoute(route, n.machine.State != syncer.StateDiverged, n.GetTimeMs()) == nil {
		n.forwardTransfers()
	}
}

// ReceiveBatch implements FORWARD-4 and keeps no reference to payload. Small batches are collected before
// they are verified, because a signature costs a quarter as much in a large batch.
func (n *Node) ReceiveBatch(sender types.EdKey, payload []byte) error {
	received, err := types.Decode[wire.TransferBatch](payload)
	if err != nil {
		return err
	}
	n.forwardedMutex.Lock()
	defer n.forwardedMutex.Unlock()
	isFull := false
	n.runLocked(func() {
		current, nowMs := &n.forwarding, n.GetTimeMs()
		if n.Network.IsOlderThan(received.Slot, 0, nowMs) || received.Slot > uint64(max(n.Network.GetSlotAt(nowMs), 0))+2 {
			return
		}
		key := senderSlot{sender, received.Slot}
		fresh := n.pool.FilterForwarded(received.Transfers, received.Slot, int(n.Network.MaxTransfersPerBlock)-current.receivedCounts[key])
		current.receivedCounts[key] += fresh.Len()
		if fresh.Len() == 0 {
			return
		}
		if len(current.unverified) == 0 {
			time.AfterFunc(n.Network.GetDuration(1)/verifyDelayDivisor, n.verifyCandidates)
		}
		current.unverified[received.Slot] = append(current.unverified[received.Slot], fresh...)
		isFull = current.unverified[received.Slot].Len() >= maxUnverifiedTransfers
	})
	if isFull {
		n.verifyCandidates()
	}
	return nil
}

// takeUnverified returns the collected transfers for each slot, with their checks scheduled.
func (n *Node) takeUnverified() map[uint64]*pool.Batch {
	batches, head := map[uint64]*pool.Batch{}, n.chain.GetHeadState()
	for slot, transfers := range n.forwarding.unverified {
		batches[slot] = pool.NewBatch(n.Network, transfers)
		n.pool.ScheduleChecks(batches[slot], head, head)
	}
	clear(n.forwarding.unverified)
	return batches
}

// verifyCandidates verifies the collected transfers without the mutex.
func (n *Node) verifyCandidates() {
	var batches map[uint64]*pool.Batch
	n.runLocked(func() { batches = n.takeUnverified() })
	for slot, batch := range batches {
		batch.Verify()
		n.runLocked(func() { n.pool.AddCandidates(n.chain.GetHeadState(), batch, slot) })
	}
}

// flushCandidates verifies the collected transfers under the mutex, before a proposal.
func (n *Node) flushCandidates() {
	for slot, batch := range n.takeUnverified() {
		batch.Verify()
		n.pool.AddCandidates(n.chain.GetHeadState(), batch, slot)
	}
}
