package gossip

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxRouteLeadSlots = 8
	maxRouteUpdates   = 8
	// maxRoutes bounds the table of a diverged node, which takes routes of any group.
	maxRoutes = 256
)

type routeKey struct{ slot, groupID uint64 }

type acceptedRoute struct {
	signed      *wire.SignedRoute
	updateCount int
}

// RouteTable keeps the latest route for each coming slot and group (FORWARD-1).
type RouteTable struct {
	chain         *chain.Chain
	mutex         sync.Mutex
	routes        map[routeKey]*acceptedRoute
	acceptedCount atomic.Uint64
}

// Add validates a proposer's signed route and stores it (GOSSIP-ROUTE-1 to GOSSIP-ROUTE-4).
func (t *RouteTable) Add(signed *wire.SignedRoute) error { return t.addRoute(signed, true) }

// AddWithoutProposerCheck skips GOSSIP-ROUTE-2, for a diverged node's own use (FORWARD-1).
func (t *RouteTable) AddWithoutProposerCheck(signed *wire.SignedRoute) error {
	return t.addRoute(signed, false)
}

func (t *RouteTable) checkNew(route *wire.Route) error {
	accepted := t.routes[routeKey{route.Slot, route.GroupID}]
	if accepted == nil && len(t.routes) >= maxRoutes ||
		accepted != nil && (accepted.updateCount >= maxRouteUpdates || route.Sequence <= accepted.signed.Route.Sequence) {
		return rule.NewError("GOSSIP-ROUTE-3", rule.CodeDuplicate, "sequence=%d does not update the route of slot=%d", route.Sequence, route.Slot)
	}
	return nil
}

func (t *RouteTable) addRoute(signed *wire.SignedRoute, isProposerChecked bool) error {
	route, rules, view, clockSlot := &signed.Route, t.chain.Rules, t.chain.GetView(), t.chain.GetClockSlot()
	if firstSlot := uint64(max(clockSlot, 0)); route.Slot < firstSlot || route.Slot > firstSlot+maxRouteLeadSlots {
		return rule.NewError("GOSSIP-ROUTE-1", rule.CodeWrongRouteSlot, "slot=%d, expected %d..%d", route.Slot, firstSlot, firstSlot+maxRouteLeadSlots)
	}
	if isProposerChecked && !view.HeadState.GetSchedule().IsPossibleProposer(rules.GenesisRoot, route.Slot, route.GroupID) {
		return rule.NewError("GOSSIP-ROUTE-2", rule.CodeWrongProposer, "group=%d is no possible proposer of slot=%d", route.GroupID, route.Slot)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.routes, func(key routeKey, _ *acceptedRoute) bool { return int64(key.slot) < clockSlot })
	if err := t.checkNew(route); err != nil {
		return err
	}
	if len(route.Nodes) == 0 || !rules.VerifyRegistrySignature(view.HeadState, route.GroupID,
		rules.Domains.Route.ComputeMessage(ssz.Root(route)), &signed.Signature) {
		err := rule.NewError("GOSSIP-ROUTE-4", rule.CodeBadRoute, "the route of group=%d has %d nodes, expected at least one and a valid signature",
			route.GroupID, len(route.Nodes))
		if route.GroupID >= uint64(len(view.FinalizedState.Core.Groups)) {
			return err
		}
		return rule.Reject(err)
	}
	key := routeKey{route.Slot, route.GroupID}
	if t.routes[key] == nil {
		t.routes[key] = new(acceptedRoute)
	}
	t.routes[key].signed = signed
	t.routes[key].updateCount++
	t.acceptedCount.Add(1)
	return nil
}

// GetAcceptedCount returns the number of routes that were ever stored. Within a slot, List changes only with it.
func (t *RouteTable) GetAcceptedCount() uint64 { return t.acceptedCount.Load() }

// List returns the routes for clock_slot and later, ordered by slot and group.
func (t *RouteTable) List() (routes []*wire.SignedRoute) {
	clockSlot := t.chain.GetClockSlot()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, accepted := range t.routes {
		if int64(key.slot) >= clockSlot {
			routes = append(routes, accepted.signed)
		}
	}
	slices.SortFunc(routes, func(a, b *wire.SignedRoute) int {
		return cmp.Or(cmp.Compare(a.Route.Slot, b.Route.Slot), cmp.Compare(a.Route.GroupID, b.Route.GroupID))
	})
	return routes
}

func (t *RouteTable) getUsage() bounded.Usage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return bounded.NewUsage("routes", len(t.routes), maxRoutes, 768)
}

// FindProposerRoute returns the route of slot's proposer by the head state, or nil.
func (t *RouteTable) FindProposerRoute(slot uint64) *wire.Route {
	proposer := t.chain.GetView().HeadState.GetSchedule().GetProposer(t.chain.Rules.GenesisRoot, slot)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if accepted := t.routes[routeKey{slot, proposer}]; accepted != nil {
		return &accepted.signed.Route
	}
	return nil
}
