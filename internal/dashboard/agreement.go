package dashboard

import (
	"context"
	"errors"
	"slices"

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
		if !node.hasFinalized() {
			continue
		}
		root, position := node.Finalized.Root, node.Finalized.Header.Position
		hasOtherRoot := func(other nodeState) bool {
			return other.hasFinalized() && other.Finalized.Header.Position == position && other.Finalized.Root != root
		}
		switch {
		case root == o.finalized.Finalized.Root || finalized.roots[root]:
			agreements[node.Name] = agreementMatch
		case o.ancestry[root] != agreementUnknown:
			agreements[node.Name] = o.ancestry[root]
		case !position.IsBefore(finalized.firstKnownPosition) || slices.ContainsFunc(o.nodes, hasOtherRoot):
			agreements[node.Name] = agreementConflict
		}
	}
	return agreements
}

// fetchAncestry asks an agreeing node for its block at each node's finalized position that precedes the downloaded chain.
func (o *observation) fetchAncestry(ctx context.Context) map[types.Root]agreement {
	if o.finalized == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, finalized := o.getBranches()
	agreements := o.compareFinalizedBlocks()
	matchingNodes := slices.DeleteFunc(slices.Clone(o.nodes), func(node nodeState) bool { return agreements[node.Name] != agreementMatch })
	source := slices.MinFunc(matchingNodes, compareHistory)
	ancestry := map[types.Root]agreement{}
	for _, node := range o.nodes {
		root, position := node.Finalized.Root, node.Finalized.Header.Position
		_, isFetched := ancestry[root]
		isAtSource := position.GetSlot() >= source.EarliestSlot && position.IsBefore(source.Finalized.Header.Position)
		if isFetched || !node.hasFinalized() || !position.IsBefore(finalized.firstKnownPosition) || !isAtSource {
			continue
		}
		header, err := source.Client.GetHeader(ctx, sdk.AtPosition(position))
		switch {
		case err == nil && header.Root == root:
			ancestry[root] = agreementMatch
		case err == nil || errors.Is(err, sdk.ErrNotFound): // The position has another block or none (API-ID-1).
			ancestry[root] = agreementConflict
		default:
			ancestry[root] = agreementUnknown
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
