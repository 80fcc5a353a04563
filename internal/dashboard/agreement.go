package dashboard

import (
	"context"
	"slices"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// agreement is the relation of a node's finalized block to the chain of the latest finalized block (P2).
type agreement int

const (
	agreementUnknown agreement = iota
	agreementMatch
	agreementConflict
)

// compareFinalizedBlocks returns each node's agreement, by its name.
func (o *observation) compareFinalizedBlocks() map[string]agreement {
	_, finalized := o.getBranches()
	agreements := map[string]agreement{}
	for _, node := range o.nodes {
		id := health.GetFinalizedBlockID(node.Position)
		root, position := id.Root, id.Position
		hasOtherRoot := func(other nodeState) bool {
			return other.hasFinalized() && other.Finalized.Header.Position == position && other.Finalized.Root != root
		}
		switch {
		case o.finalized == nil:
		case o.ancestry[id] != agreementUnknown:
			agreements[node.Name] = o.ancestry[id]
		case !node.hasFinalized():
			if o.lacksPosition(finalized, position) {
				agreements[node.Name] = agreementConflict
			}
		case root == o.finalized.Finalized.Root || finalized.roots[root]:
			agreements[node.Name] = agreementMatch
		case !position.IsBefore(finalized.firstKnownPosition) || slices.ContainsFunc(o.nodes, hasOtherRoot):
			agreements[node.Name] = agreementConflict
		}
	}
	return agreements
}

// lacksPosition reports whether the finalized chain is known to have no block at position. That is all that
// can be tested of a node with TLS that is not ready, as those of the chain with the lower horizon are (SYNC-RETURN-1).
func (o *observation) lacksPosition(finalized branch, position types.Position) bool {
	for root := range finalized.roots {
		if o.tree[root].Position == position {
			return false
		}
	}
	return position.IsAfter(finalized.firstKnownPosition) && position.IsBefore(o.finalized.Finalized.Header.Position)
}

// fetchAncestry asks an agreeing node for its block at each node's finalized position that precedes the downloaded chain.
func (o *observation) fetchAncestry(ctx context.Context) map[sdk.BlockID]agreement {
	if o.finalized == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, finalized := o.getBranches()
	agreements := o.compareFinalizedBlocks()
	matchingNodes := slices.DeleteFunc(slices.Clone(o.nodes), func(node nodeState) bool { return agreements[node.Name] != agreementMatch })
	source := slices.MinFunc(matchingNodes, compareHistory)
	ancestry := map[sdk.BlockID]agreement{}
	for _, node := range o.nodes {
		id := health.GetFinalizedBlockID(node.Position)
		_, isFetched := ancestry[id]
		isAtSource := id.Position.GetSlot() >= source.EarliestSlot && id.Position.IsBefore(source.Finalized.Header.Position)
		if isFetched || id == (sdk.BlockID{}) || !id.Position.IsBefore(finalized.firstKnownPosition) || !isAtSource {
			continue
		}
		switch hasConflict, err := health.DetectConflict(ctx, source.Client, id); {
		case hasConflict:
			ancestry[id] = agreementConflict
		case err == nil && node.hasFinalized():
			ancestry[id] = agreementMatch
		default:
			ancestry[id] = agreementUnknown
		}
	}
	return ancestry
}

// updateUnresolvedNodes records both sides of a conflict, so that it does not end when one side stops answering.
func (o *observation) updateUnresolvedNodes() {
	agreements := o.compareFinalizedBlocks()
	for name, result := range agreements {
		if result == agreementMatch {
			delete(o.unresolvedNodes, name)
		}
	}
	for name, result := range agreements {
		if result == agreementConflict {
			o.unresolvedNodes[name], o.unresolvedNodes[o.finalized.Name] = true, true
		}
	}
}
