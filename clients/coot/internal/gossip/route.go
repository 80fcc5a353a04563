package gossip

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxRouteLeadSlots = 8
	maxRoutesPerGroup = 8
	// maxRouteGroupsPerSlot matters only to a diverged node, which cannot tell who proposes.
	maxRouteGroupsPerSlot = 16
)

// pooledRoute is the latest route of one slot and group (FORWARD-1).
type pooledRoute struct {
	*types.SignedRoute
	acceptedCount int
}

type routePool struct{ lockedList[pooledRoute] }

// findReplaced applies GOSSIP-ROUTE-3 and returns the index of the route that this one would replace, or -1.
func findReplaced(earlier []pooledRoute, route *types.Route) (int, error) {
	index := slices.IndexFunc(earlier, func(pooled pooledRoute) bool {
		return pooled.Route.Slot == route.Slot && pooled.Route.GroupID == route.GroupID
	})
	if index >= 0 && (earlier[index].acceptedCount >= maxRoutesPerGroup || earlier[index].Route.Sequence >= route.Sequence) {
		return index, types.Reject("GOSSIP-ROUTE-3", types.CodeDuplicate, "sequence=%d after %d routes up to sequence=%d",
			route.Sequence, earlier[index].acceptedCount, earlier[index].Route.Sequence)
	}
	return index, nil
}

func (p *routePool) addRoute(signed *types.SignedRoute) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, err := findReplaced(p.items, &signed.Route)
	if err != nil {
		return err
	}
	if index >= 0 {
		p.items[index] = pooledRoute{signed, p.items[index].acceptedCount + 1}
		return nil
	}
	var sameSlot []int
	for index, pooled := range p.items {
		if pooled.Route.Slot == signed.Route.Slot {
			sameSlot = append(sameSlot, index)
		}
	}
	if len(sameSlot) == maxRouteGroupsPerSlot {
		p.items = slices.Delete(p.items, sameSlot[0], sameSlot[0]+1)
	}
	p.items = append(p.items, pooledRoute{signed, 1})
	return nil
}

// checkRouteSlot refuses a slot that has passed or is too far ahead, which bounds the route pool (GOSSIP-ROUTE-1).
func (v *Validator) checkRouteSlot(slot uint64) error {
	if first := v.getNonNegativeSlot(); slot < first || slot > first+maxRouteLeadSlots {
		return types.Reject("GOSSIP-ROUTE-1", types.CodeWrongRouteSlot, "slot=%d, expected %d..%d", slot, first, first+maxRouteLeadSlots)
	}
	return nil
}

// ValidateRoute validates a route from gossip, a signer or a response.
func (v *Validator) ValidateRoute(signed *types.SignedRoute) Result {
	route, head := &signed.Route, v.chain.GetView().HeadState
	if err := v.checkRouteSlot(route.Slot); err != nil {
		return ignoreMessage(err)
	}
	if !head.GetSchedule(v.chain.Network).IsPossibleProposer(route.Slot, route.GroupID) {
		result := ignoreMessage(types.Reject("GOSSIP-ROUTE-2", types.CodeWrongProposer, "group=%d is no possible proposer of slot=%d", route.GroupID, route.Slot))
		// The head of a node that cannot follow the chain may be too old to know the proposer (FORWARD-1).
		if v.chain.IsHalted() && route.GroupID < uint64(len(head.Groups)) {
			v.keepRoute(signed, head.Groups[route.GroupID].PublicKey)
		}
		return result
	}
	return v.keepRoute(signed, head.Groups[route.GroupID].PublicKey)
}

func (v *Validator) keepRoute(signed *types.SignedRoute, key types.BLSKey) Result {
	route := &signed.Route
	if _, err := findReplaced(v.routes.listItems(), route); err != nil {
		return ignoreMessage(err)
	}
	signingRoot := v.chain.Network.Domains.Route.GetSigningRoot(types.ComputeRoot(route))
	if len(route.Nodes) == 0 || !v.chain.Processor.VerifyGroupSignature(key, signingRoot, signed.Signature) {
		err := types.Reject("GOSSIP-ROUTE-4", types.CodeBadRoute, "the route of group=%d has %d nodes, expected a node and a valid signature",
			route.GroupID, len(route.Nodes))
		if len(route.Nodes) > 0 && route.GroupID >= uint64(len(v.chain.GetView().FinalizedState.Groups)) {
			return ignoreMessage(err)
		}
		return rejectMessage(err)
	}
	if err := v.routes.addRoute(signed); err != nil {
		return ignoreMessage(err)
	}
	v.host.HandleRoute(route)
	return Result{Verdict: Accept}
}

// ListRoutes returns the pooled routes for firstSlot..lastSlot, in slot order.
func (v *Validator) ListRoutes(firstSlot, lastSlot uint64) (routes []*types.SignedRoute) {
	for _, pooled := range v.routes.listItems() {
		if pooled.Route.Slot >= firstSlot && pooled.Route.Slot <= lastSlot {
			routes = append(routes, pooled.SignedRoute)
		}
	}
	slices.SortStableFunc(routes, func(left, right *types.SignedRoute) int { return cmp.Compare(left.Route.Slot, right.Route.Slot) })
	return routes
}

// ListProposerNodes returns the nodes in the route of a slot's proposer by the head state.
func (v *Validator) ListProposerNodes(slot uint64) []types.RouteNode {
	return v.ListGroupNodes(slot, v.chain.GetHeadSchedule().GetProposer(slot).GroupID)
}

// ListGroupNodes returns the nodes in a group's route for a slot.
func (v *Validator) ListGroupNodes(slot, groupID uint64) []types.RouteNode {
	for _, pooled := range v.routes.listItems() {
		if pooled.Route.Slot == slot && pooled.Route.GroupID == groupID {
			return pooled.Route.Nodes
		}
	}
	return nil
}
