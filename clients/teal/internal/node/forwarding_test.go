package node

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

type routeRecorder struct {
	idlePorts
	ids []wire.PeerID
}

func (r *routeRecorder) AddRouteNodes(member uint64, nodes []wire.RouteNode) {
	for _, node := range nodes {
		r.ids = append(r.ids, wire.PeerID{Member: member, Key: node.PublicKey})
	}
}

func TestOtherNodesOfAnAcceptedRouteReachTheLinkManager(t *testing.T) {
	for _, isGossip := range []bool{false, true} {
		f, recorder := newFixture(t, 1), new(routeRecorder)
		f.Links = recorder
		f.becomeReady()
		signed := f.builder.SignRoute(wire.RouteNode{PublicKey: f.Key}, wire.RouteNode{PublicKey: types.EdKey{1}})
		f.Chain.withLock(func() {
			f.forwarding.keepRoute(&wire.SignedRoute{Route: signed.Route})
			if isGossip {
				testchain.Check(t, f.Gossip.validateReceived(signed))
			} else {
				f.forwarding.keepRoute(signed)
			}
		})
		expected := []wire.PeerID{{Member: f.builder.State.Core.Groups[signed.Route.GroupID].Member, Key: types.EdKey{1}}}
		if !slices.Equal(recorder.ids, expected) {
			t.Errorf("is_gossip=%t: nodes=%v, expected %v", isGossip, recorder.ids, expected)
		}
	}
}
