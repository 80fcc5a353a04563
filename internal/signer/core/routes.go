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
)

// routeState is what has been published for one proposal slot.
type routeState struct {
	slot            uint64
	signedClockSlot int64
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
	return c.clockSlot < 1 || int64(slot) < c.clockSlot+maxBackupLeadSlots || c.hasReached(c.getSlotStartMs(c.clockSlot)+c.slotMs/4)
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
	state.connections, state.signedClockSlot = connections, c.clockSlot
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
	return c.clockSlot != state.signedClockSlot && (hasGainedNodes || isFromBeforeGenesis || !c.isUsable(state.connections[0]))
}
