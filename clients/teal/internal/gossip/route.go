package gossip

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	routeLookaheadSlots = 8
	maxRoutesPerSlot    = 8
)

type heldRoute struct {
	latest        *wire.SignedRoute
	acceptedCount int
}

// ValidateRoute runs the gossip checks on a proposer's route and keeps an accepted route (GOSSIP-ROUTE-1 to GOSSIP-ROUTE-4). A diverged
// node passes checksProposer false for its own use (FORWARD-1).
func (v *Validator) ValidateRoute(signed *wire.SignedRoute, checksProposer bool, nowMs int64) error {
	route, head := &signed.Route, v.chain.GetHeadState()
	if v.verifier.IsOlderThan(route.Slot, 0, nowMs) || route.Slot >= v.getNextSlot(nowMs)+routeLookaheadSlots {
		return Ignore("GOSSIP-ROUTE-1", types.CodeWrongRouteSlot, "slot=%d, expected clock_slot=%d to %d slots later",
			route.Slot, v.verifier.GetSlotAt(nowMs), routeLookaheadSlots)
	}
	proposers := v.chain.GetHeadSchedule().ListPossibleProposers(v.verifier.GenesisRoot, route.Slot)
	if checksProposer && !slices.Contains(proposers, route.GroupID) || route.GroupID >= uint64(len(head.Core.Groups)) {
		return Ignore("GOSSIP-ROUTE-2", types.CodeWrongProposer, "group_id=%d, expected one of %d", route.GroupID, proposers)
	}
	key := groupSlot{route.GroupID, route.Slot}
	held := cmp.Or(v.routes[key], &heldRoute{})
	if held.acceptedCount >= maxRoutesPerSlot || held.latest != nil && held.latest.Route.Sequence >= route.Sequence {
		return Ignore("GOSSIP-ROUTE-3", types.CodeDuplicate, "sequence=%d follows %d accepted routes with sequence up to %d",
			route.Sequence, held.acceptedCount, held.latest.Route.Sequence)
	}
	if len(route.Nodes) == 0 || !v.verifier.VerifyObject(&head.Core.Groups[route.GroupID].PublicKey, v.verifier.RouteDomain, route, &signed.Signature) {
		err := types.Reject("GOSSIP-ROUTE-4", types.CodeBadRoute, "the route of group_id=%d has no node or its signature does not verify", route.GroupID)
		if route.GroupID >= uint64(len(v.chain.GetFinalizedState().Core.Groups)) {
			return ignored{err}
		}
		return err
	}
	v.routes[key] = &heldRoute{signed, held.acceptedCount + 1}
	return nil
}

// GetRoutes returns the held routes from firstSlot on, in ascending slot order.
func (v *Validator) GetRoutes(firstSlot uint64) (routes []*wire.SignedRoute) {
	for key, held := range v.routes {
		if key.slot >= firstSlot {
			routes = append(routes, held.latest)
		}
	}
	slices.SortFunc(routes, func(a, b *wire.SignedRoute) int {
		return cmp.Or(cmp.Compare(a.Route.Slot, b.Route.Slot), cmp.Compare(a.Route.GroupID, b.Route.GroupID))
	})
	return routes
}

// GetProposerRoute returns the kept route of a slot's proposer by the head state. It has no node if none is kept.
func (v *Validator) GetProposerRoute(slot uint64) wire.Route {
	return v.getRoute(v.chain.GetHeadSchedule().GetProposer(v.verifier.GenesisRoot, slot).GroupID, slot)
}

// ListStreamingRoutes returns the route of the slot's proposer on the head and, if that is a view change without a
// certificate, also on its parent (SEGMENT-FORWARD-1).
func (v *Validator) ListStreamingRoutes(slot uint64) []wire.Route {
	head := v.chain.GetHead()
	routes := []wire.Route{v.getStreamingRoute(head, slot)}
	parent := v.chain.GetEntry(head.Header.ParentRoot)
	if head.Header.Position.IsViewChange() && head.Header.GetSlot() == slot && parent != nil && !v.chain.HasCertificate(head.GetVoteData()) {
		routes = append(routes, v.getStreamingRoute(parent, slot))
	}
	return routes
}

// getStreamingRoute follows the proposer of entry in its own slot (SET-7). That slot's
// first segment changes the missed counts, so SET-3 on its post-state may name a group that was skipped.
func (v *Validator) getStreamingRoute(entry *chain.Entry, slot uint64) wire.Route {
	if header := &entry.Header; header.GetSlot() == slot && header.Position.IsSegment() {
		route := v.getRoute(header.Proposer, slot+header.Position.GetView())
		for later := slot; len(route.Nodes) == 0 && later <= slot+routeLookaheadSlots; later++ { // Any kept route of the group serves.
			route = v.getRoute(header.Proposer, later)
		}
		return route
	}
	schedule := cmp.Or(v.chain.FindSchedule(entry), v.chain.GetHeadSchedule())
	return v.getRoute(schedule.GetProposer(v.verifier.GenesisRoot, slot).GroupID, slot)
}

// GetBackupRoute is GetProposerRoute for the slot's last possible proposer (SEGMENT-FORWARD-1).
func (v *Validator) GetBackupRoute(slot uint64) wire.Route {
	proposers := v.chain.GetHeadSchedule().ListPossibleProposers(v.verifier.GenesisRoot, slot)
	return v.getRoute(proposers[len(proposers)-1], slot)
}

func (v *Validator) getRoute(groupID, slot uint64) wire.Route {
	if held := v.routes[groupSlot{groupID, slot}]; held != nil {
		return held.latest.Route
	}
	return wire.Route{GroupID: groupID, Slot: slot}
}
