package gossip

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxRouteLeadSlots = 8
	maxRoutesPerGroup = 8
	// maxRouteGroupsPerSlot matters only to a diverged node, which cannot tell who proposes.
	maxRouteGroupsPerSlot = 16
)

// heldRoute is the latest route of one slot and group (FORWARD-1).
type heldRoute struct {
	*types.SignedRoute
	acceptedCount int
}

// checkRouteSlot implements GOSSIP-ROUTE-1.
func (v *Validator) checkRouteSlot(slot uint64) error {
	if first := v.getNonNegativeSlot(); slot < first || slot > first+maxRouteLeadSlots {
		return types.Reject("GOSSIP-ROUTE-1", "wrong_route_slot", "slot=%d, expected %d..%d", slot, first, first+maxRouteLeadSlots)
	}
	return nil
}

// findRoute implements GOSSIP-ROUTE-3 and returns the route that this one would replace, if any.
func (v *Validator) findRoute(route *types.Route) (*heldRoute, error) {
	for _, held := range v.routes[route.Slot] {
		if held.Route.GroupID != route.GroupID {
			continue
		}
		if held.acceptedCount >= maxRoutesPerGroup || held.Route.Sequence >= route.Sequence {
			return nil, types.Reject("GOSSIP-ROUTE-3", "duplicate", "sequence=%d after %d routes up to sequence=%d", route.Sequence, held.acceptedCount, held.Route.Sequence)
		}
		return held, nil
	}
	return nil, nil
}

// ValidateRoute validates a route from gossip, a signer or a response.
func (v *Validator) ValidateRoute(signed *types.SignedRoute) Result {
	route := &signed.Route
	if err := v.checkRouteSlot(route.Slot); err != nil {
		return ignore(err)
	}
	head := v.chain.GetView().HeadState
	if proposer := head.Committee.GetProposer(v.chain.Network.GenesisRoot, route.Slot); proposer.GroupID != route.GroupID {
		result := ignore(types.Reject("GOSSIP-ROUTE-2", "wrong_proposer", "group=%d at slot=%d, expected %d", route.GroupID, route.Slot, proposer.GroupID))
		if v.chain.Failures.GetDivergence() != nil && route.GroupID < uint64(len(head.Groups)) {
			result.Effect = v.holdRoute(signed, head.Groups[route.GroupID].PublicKey).Effect
		}
		return result
	}
	return v.holdRoute(signed, head.Groups[route.GroupID].PublicKey)
}

func (v *Validator) holdRoute(signed *types.SignedRoute, key types.BLSKey) Result {
	route := &signed.Route
	unlock := v.lock()
	_, err := v.findRoute(route)
	unlock()
	if err != nil {
		return ignore(err)
	}
	item, isValid := v.chain.Processor.Prepare([]types.BLSKey{key}, v.chain.Network.Domains.Route.GetSigningRoot(types.ComputeRoot(route)), signed.Signature)
	if len(route.Nodes) == 0 || !isValid || !v.host.VerifyBatched([]bls.Item{item}) {
		err := types.Reject("GOSSIP-ROUTE-4", "bad_route", "the route of group=%d has %d nodes, expected a node and a valid signature", route.GroupID, len(route.Nodes))
		if len(route.Nodes) > 0 && route.GroupID >= uint64(len(v.chain.GetView().FinalizedState.Groups)) {
			return ignore(err)
		}
		return reject(err)
	}
	defer v.lock()()
	held, err := v.findRoute(route)
	if err != nil {
		return ignore(err)
	}
	if held == nil {
		held = new(heldRoute)
		routes := append(v.routes[route.Slot], held)
		v.routes[route.Slot] = routes[max(0, len(routes)-maxRouteGroupsPerSlot):]
	}
	*held = heldRoute{signed, held.acceptedCount + 1}
	return Result{Verdict: Accept, Effect: v.host.HandleRoute}
}

// ListRoutes returns the held routes for firstSlot..lastSlot, in slot order.
func (v *Validator) ListRoutes(firstSlot, lastSlot uint64) (routes []*types.SignedRoute) {
	defer v.lock()()
	for _, slot := range slices.Sorted(maps.Keys(v.routes)) {
		for _, held := range v.routes[slot] {
			if slot >= firstSlot && slot <= lastSlot {
				routes = append(routes, held.SignedRoute)
			}
		}
	}
	return routes
}
