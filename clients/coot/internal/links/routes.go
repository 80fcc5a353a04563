package links

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// A node stays selected for routeSelectionSlots after the slot of a route that named it (GRID-LINK-1).
	routeSelectionSlots    = 32
	maxRouteNodesPerMember = 64
	// maxRouteDialsPerMember keeps one member's false routes from taking all of maxConcurrentDials.
	maxRouteDialsPerMember = 6
)

// routeNode is an unconfirmed entry from a route.
type routeNode struct {
	*addressbook.Entry
	slot uint64
}

// NoteRoute is called with each accepted route, and the member of its group.
func (m *Manager) NoteRoute(member uint64, route *types.Route) {
	if member == m.identity.GetMember() {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	newestFirst := m.members[member].routeNodes
	for _, node := range route.Nodes {
		if node.PublicKey == m.identity.GetPublicKey() {
			continue
		}
		added := routeNode{&addressbook.Entry{PeerEntry: types.PeerEntry{PublicKey: node.PublicKey, Member: member, DirectAddress: node.DirectAddress}}, route.Slot}
		if index := slices.IndexFunc(newestFirst, func(earlier routeNode) bool { return earlier.PublicKey == node.PublicKey }); index >= 0 {
			added.slot = max(added.slot, newestFirst[index].slot)
			newestFirst = slices.Delete(newestFirst, index, index+1)
		}
		newestFirst = slices.Insert(newestFirst[:min(len(newestFirst), maxRouteNodesPerMember-1)], 0, added)
	}
	m.members[member].routeNodes = newestFirst
	if !m.hasInboundForeignLink() {
		m.signal.Notify()
	}
}

// hasInboundForeignLink reports whether another member has been able to dial this node. The caller holds mutex.
func (m *Manager) hasInboundForeignLink() bool {
	ownMember := m.identity.GetMember()
	for _, current := range m.links {
		if current.entry.Member != ownMember && current.isInbound() {
			return true
		}
	}
	return false
}

// selectRouteNodes returns a member's nodes that recent routes have named and that are not backing off, newest first. The caller holds mutex.
func (m *Manager) selectRouteNodes(member uint64) (selected []*addressbook.Entry) {
	unlinkedCount := 0
	for _, node := range m.members[member].routeNodes {
		if m.config.IsOlderThan(node.slot, routeSelectionSlots, m.identity.Clock.Now()) ||
			m.getTime() < max(m.getBackoff(node.Entry).until, m.bans[node.PublicKey].until) {
			continue
		}
		if m.links[node.PublicKey] == nil {
			unlinkedCount++
			if unlinkedCount > maxRouteDialsPerMember {
				continue
			}
		}
		selected = append(selected, node.Entry)
	}
	return selected
}

// HasOnlyDialledLinks reports whether the node has a foreign link, and none that a foreign node dialled (SERVE-14).
func (m *Manager) HasOnlyDialledLinks() bool {
	hasForeignLink := slices.ContainsFunc(m.ListLinks(), func(link grid.Origin) bool { return link.Member != m.identity.GetMember() })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return hasForeignLink && !m.hasInboundForeignLink()
}
