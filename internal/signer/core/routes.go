package core

import (
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	maxRouteNodes = 3
	// maxRouteLeadSlots is how far ahead forwarding nodes open their connections (FORWARD-2).
	maxRouteLeadSlots = 2
	// maxBackupLeadSlots replaces it with segments, where the next three slots' proposers are also backups (SEGMENT-ROUTE-1).
	maxBackupLeadSlots = 4
	// maxPromptRouteCount routes for one slot may follow each other within a slot. Nodes accept eight (GOSSIP-ROUTE-3).
	maxPromptRouteCount = 4
	// routeRepeatIntervalCount segment intervals let slow nodes import the block that caused a late route (SEGMENT-ROUTE-1).
	routeRepeatIntervalCount = 3
)

// routeState is what has been published for one proposal slot.
type routeState struct {
	slot            uint64
	signedClockSlot int64
	signedTimeMs    int64
	signedCount     int
	connections     []*connection // those of the latest route
}

// publishRoutes tells the network which nodes need the transfers for the group's next blocks (SIGNER-ROUTE-1).
func (c *Core) publishRoutes() {
	c.routes = slices.DeleteFunc(c.routes, func(route *routeState) bool { return !c.isRouteSlot(route.slot) })
	usable := c.listUsableConnections()
	for _, conn := range usable {
		for _, slot := range conn.status.ProposalSlots {
			if c.isRouteSlot(slot) && c.isRouteDue(slot) {
				c.publishRoute(c.getRouteState(slot), usable)
			}
		}
	}
}

func (c *Core) isRouteSlot(slot uint64) bool {
	leadSlots := int64(maxRouteLeadSlots)
	if c.schedule.segmentLimit > 1 {
		leadSlots = maxBackupLeadSlots
	}
	return slot < types.MaxSlot && c.clockSlot <= int64(slot) && int64(slot) <= max(c.clockSlot, 0)+leadSlots
}

// isRouteDue keeps the gossip and the verification of the furthest route away from the slot's initial segment, which is its slowest.
func (c *Core) isRouteDue(slot uint64) bool {
	return c.clockSlot < 1 || int64(slot) < c.clockSlot+maxBackupLeadSlots || c.hasReached(c.getRouteDueMs(slot))
}

func (c *Core) getRouteDueMs(slot uint64) int64 {
	return c.getSlotStartMs(int64(slot)-maxBackupLeadSlots) + c.slotMs/4
}

// isRouteRepeatDue reports whether the only route so far was late, and is old enough to be repeated. A new block has
// then probably made the group a possible proposer, and nodes that lacked it have ignored the route (GOSSIP-ROUTE-2).
func (c *Core) isRouteRepeatDue(state *routeState) bool {
	isLate := state.signedClockSlot >= 1 && state.signedTimeMs > c.getRouteDueMs(state.slot)+c.schedule.intervalMs
	return c.schedule.segmentLimit > 1 && state.signedCount == 1 && isLate &&
		c.hasReached(state.signedTimeMs+routeRepeatIntervalCount*c.schedule.intervalMs)
}

func (c *Core) getRouteState(slot uint64) *routeState {
	for _, route := range c.routes {
		if route.slot == slot {
			return route
		}
	}
	route := &routeState{slot: slot}
	c.routes = append(c.routes, route)
	return route
}

func (c *Core) publishRoute(state *routeState, usable []*connection) {
	// The builder is chosen in this same order. A list's candidate stands in for an unusable current node.
	connections := filterConnections(usable, func(conn *connection) bool {
		current := conn.list.current
		return conn == current || current == nil || !c.isUsable(current)
	})
	connections = connections[:min(len(connections), maxRouteNodes)]
	if len(state.connections) > 0 && !c.needsAnotherRoute(state, connections) {
		return
	}
	state.connections, state.signedClockSlot, state.signedTimeMs = connections, c.clockSlot, c.now.MonotonicMs
	state.signedCount++
	c.lastRouteSequence = max(c.lastRouteSequence+1, uint64(max(0, c.now.UnixMs)))
	route := types.Route{GroupID: c.config.GroupID, Slot: state.slot, Sequence: c.lastRouteSequence}
	for _, conn := range connections {
		route.Nodes = append(route.Nodes, conn.routeNode)
	}
	c.sendMessage(&direct.SubmitRoute{Route: route, Signature: types.SignBLS(c.config.Key, route, c.config.GenesisRoot)}, usable...)
}

// needsAnotherRoute allows few replacements, because every node of the network verifies each.
func (c *Core) needsAnotherRoute(state *routeState, connections []*connection) bool {
	hasGainedNodes := len(state.connections) < 2 && len(connections) > len(state.connections)
	// A route from before the genesis may have been published before gossip had a mesh.
	isFromBeforeGenesis := state.signedClockSlot < 0 && c.clockSlot >= 0
	if !hasGainedNodes && !isFromBeforeGenesis && c.isUsable(state.connections[0]) {
		return c.isRouteRepeatDue(state)
	}
	return c.clockSlot != state.signedClockSlot || state.signedCount < maxPromptRouteCount && c.hasReached(state.signedTimeMs+c.schedule.intervalMs)
}

// isInRoute reports whether the latest route for slot names conn. A node that has restarted since has lost its candidates.
func (c *Core) isInRoute(conn *connection, slot uint64) bool {
	return slices.ContainsFunc(c.routes, func(route *routeState) bool { return route.slot == slot && slices.Contains(route.connections, conn) })
}

// isReceivingTransfers reports whether nodes are forwarding to conn for this slot's or the next slot's block.
func (c *Core) isReceivingTransfers(conn *connection) bool {
	slot := uint64(max(c.clockSlot, 0))
	return c.schedule.segmentLimit > 1 && conn != nil && c.isUsable(conn) && (c.isInRoute(conn, slot) || c.isInRoute(conn, slot+1))
}

// preferRoute moves those of connections to the front that the route for slot names, since only they get others' transfers.
func (c *Core) preferRoute(connections []*connection, slot uint64) []*connection {
	isNamed := func(conn *connection) bool { return c.isInRoute(conn, slot) }
	return append(filterConnections(connections, isNamed), slices.DeleteFunc(connections, isNamed)...)
}
