package links

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func (n *testNode) getRouteNodes() []wire.RouteNode {
	return []wire.RouteNode{{PublicKey: n.entry.PublicKey, DirectAddress: n.entry.DirectAddress}}
}

// expectNoDial fails if the manager now starts a dial to a routed node.
func (n *testNode) expectNoDial(t *testing.T) {
	t.Helper()
	n.Manager.mutex.Lock()
	defer n.Manager.mutex.Unlock()
	wasDialing := map[wire.PeerID]bool{}
	for id, current := range n.remotes {
		wasDialing[id] = current.isDialing
	}
	n.dialRoutedNodes(t.Context())
	for id, current := range n.remotes {
		if current.isDialing && !wasDialing[id] {
			t.Errorf("a node is dialled under member=%d, expected no dial", id.Member)
		}
	}
}

func TestNodeWithoutInboundLinksKeepsLinksToRoutedNodesUntilTheyExpire(t *testing.T) {
	const routedCount = foreignLinkCount + 2
	dialer := startNode(t, 0, "a", 1)
	for range routedCount {
		dialer.AddRouteNodes(1, startNode(t, 1, "a", 1).getRouteNodes())
	}
	testchain.WaitUntil(t, "each routed node has a link", func() bool { return len(dialer.listOrigins()) == routedCount })
	dialer.maintainLinks(t.Context())
	for _, test := range []struct{ ageSlots, expectedCount int }{{routeLifetimeSlots / 2, routedCount}, {routeLifetimeSlots + 1, foreignLinkCount}} {
		past := time.Now().Add(-time.Duration(test.ageSlots) * dialer.slotDuration)
		dialer.Manager.mutex.Lock()
		dialer.selections[1] = selection{dialer.selections[1].keys, past}
		for id, node := range dialer.routedNodes {
			dialer.routedNodes[id] = routedNode{node.address, past}
		}
		dialer.Manager.mutex.Unlock()
		dialer.StartSlot()
		dialer.maintainLinks(t.Context())
		if count := len(dialer.listOrigins()); count != test.expectedCount {
			t.Errorf("age_slots=%d: links=%d, expected %d", test.ageSlots, count, test.expectedCount)
		}
	}
}

func TestRoutedNodeBacksOffWhicheverMemberNamedIt(t *testing.T) {
	for _, routeMember := range []uint64{1, 2} {
		dialer, server := startNode(t, 0, "a", 0), startNode(t, 1, "a", 1)
		dialer.AddRouteNodes(routeMember, server.getRouteNodes())
		testchain.WaitUntil(t, "the link is open", func() bool { return len(dialer.listOrigins()) == 1 })
		dialer.expectNoDial(t)
		server.SetMembers(nil)
		testchain.WaitUntil(t, "the link is closed", func() bool { return len(dialer.listOrigins()) == 0 })
		dialer.expectNoDial(t)
	}
}

func TestForeignInboundLinkEndsTheSelectionOfRoutedNodes(t *testing.T) {
	dialer, routed, foreign := startNode(t, 0, "a", 0), startNode(t, 1, "a", 1), startNode(t, 2, "a")
	dialer.AddRouteNodes(1, routed.getRouteNodes())
	testchain.WaitUntil(t, "the routed node has a link", func() bool { return len(routed.listOrigins()) == 1 })
	foreign.Book.AddFromHello(dialer.entry)
	foreign.SetMembers([]uint64{0})
	testchain.WaitUntil(t, "the routed node has no link", func() bool { return len(routed.listOrigins()) == 0 })
}
