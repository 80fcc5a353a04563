package direct

import (
	"cmp"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// routeNodeSlots is how long a node stays selected after a kept route last named it (GRID-LINK-1 item 3).
	routeNodeSlots = 32
	// maxRouteNodes exceeds the nodes that correct proposers name in that time.
	maxRouteNodes = 1024
)

// routeNode is a foreign node, and the latest clock slot in which a kept route named it.
type routeNode struct {
	entry     *wire.PeerEntry
	clockSlot int64
}

// recordRouteNodes runs under t.mutex.
func (t *LinkTable) recordRouteNodes(clockSlot int64) {
	c := t.server.Core
	groups := c.Chain.GetView().HeadState.Core.Groups
	for _, signed := range c.Gossip.Routes.List() {
		if signed.Route.GroupID >= uint64(len(groups)) { // A reorg has removed the group.
			continue
		}
		for _, node := range signed.Route.Nodes {
			entry := &wire.PeerEntry{PublicKey: node.PublicKey, Member: groups[signed.Route.GroupID].Member, DirectAddress: node.DirectAddress}
			known := cmp.Or(t.server.Book.FindConfirmed(node.PublicKey), entry)
			entry.Client = known.Client
			if c.Config.IsDevelopment { // A signer may use a foreign node (SERVE-10).
				entry.Member = known.Member
			}
			if entry.Member != c.Member && entry.PublicKey != c.PublicKey {
				t.routeNodes.Put(getEntryOrigin(entry), routeNode{entry, clockSlot})
			}
		}
	}
}

// selectRouteNodes implements item 3 of GRID-LINK-1, by member. A proposer asks only its links for
// sums, and cannot dial a node behind a NAT. It runs under t.mutex.
func (t *LinkTable) selectRouteNodes(clockSlot int64, now time.Time) map[uint64][]*wire.PeerEntry {
	if t.isReachable() {
		return nil
	}
	selected := map[uint64][]*wire.PeerEntry{}
	for origin, node := range t.routeNodes.All() {
		if clockSlot-node.clockSlot <= routeNodeSlots && !t.policy.isBackingOff(node.entry, now) && !t.policy.isBanned(origin.Key, now) {
			selected[origin.Member] = append(selected[origin.Member], node.entry)
		}
	}
	return selected
}

// followRoutes wakes the table's loop only if routes select links. They arrive with the slot's initial segment.
func (t *LinkTable) followRoutes() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordRouteNodes(t.server.Core.Chain.GetClockSlot())
	if !t.isReachable() {
		t.changed.Notify()
	}
}

// isReachable reports whether a foreign node has dialled a link. It runs under t.mutex.
func (t *LinkTable) isReachable() bool {
	for _, l := range t.links {
		if l.member != t.server.Core.Member && l.hasInboundConnection() {
			return true
		}
	}
	return false
}

func (l *link) hasInboundConnection() bool {
	return slices.ContainsFunc(l.connections, func(c *connection) bool { return !c.isOutbound })
}
