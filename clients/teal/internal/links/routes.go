package links

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// routeLifetimeSlots is how long a node stays selected after a route has named it.
const routeLifetimeSlots = 32

// routedNode is a node that a route has named.
type routedNode struct {
	address []byte
	namedAt time.Time
}

// AddRouteNodes takes the other nodes in an accepted route of one of member's groups.
func (m *Manager) AddRouteNodes(member uint64, nodes []wire.RouteNode) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range nodes {
		m.routedNodes[wire.PeerID{Member: member, Key: node.PublicKey}] = routedNode{node.DirectAddress, time.Now()}
	}
	if !m.hasForeignInboundLink() {
		m.Wake()
	}
}

// HasOnlyOutboundForeignLinks reports whether the node has a foreign link, and none that a foreign node dialled (SERVE-14).
func (m *Manager) HasOnlyOutboundForeignLinks() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, current := range m.remotes {
		if current.member != m.OwnMember && current.hasLink() {
			return !m.hasForeignInboundLink()
		}
	}
	return false
}

func (m *Manager) hasForeignInboundLink() bool {
	for _, current := range m.remotes {
		if current.member != m.OwnMember && current.hasLink() && current.link.inbound != nil {
			return true
		}
	}
	return false
}

// dialRoutedNodes links a node that no foreign node has dialled to the proposers' nodes, which ask only their
// links for sums (GRID-LINK-1). It returns the keys that are selected for that reason.
func (m *Manager) dialRoutedNodes(ctx context.Context) map[types.EdKey]bool {
	if m.hasForeignInboundLink() {
		return nil
	}
	// A route may name another member's node, whose link, backoff and ban are under that member.
	selectedKeys, skippedKeys := map[types.EdKey]bool{}, map[types.EdKey]bool{}
	for id, current := range m.remotes {
		if current.isAuthenticated && (current.hasLink() || current.isBackingOff() || current.isBanned()) {
			skippedKeys[id.Key] = true
		}
	}
	for id, node := range m.routedNodes {
		selectedKeys[id.Key] = true
		entry := wire.PeerEntry{PublicKey: id.Key, Member: id.Member, DirectAddress: node.address}
		if !skippedKeys[id.Key] && !m.remotes[id].isBackingOff() && m.canDial(&entry) {
			m.startDial(ctx, entry, false)
		}
	}
	return selectedKeys
}
