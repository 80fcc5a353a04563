package nodeconfig

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/internal/signer/signerconfig"
)

// Candidate is a node that a signer can use.
type Candidate struct {
	signerconfig.Node
	Member uint64
	Site   string
}

// OrderFailover returns every candidate in the order in which the signer beside candidates[ownIndex]
// tries them (SIGNER-NODES-1): its own node, its member's other nodes, the nodes of its vote subnet,
// then the rest; in each class its own site first. Each signer continues cyclically from its own
// node, which spreads the signers evenly over the nodes.
func OrderFailover(candidates []Candidate, ownIndex int, subnetCount uint64) []signerconfig.Node {
	own := candidates[ownIndex]
	getDistance := func(candidate Candidate) (distance int) {
		if candidate.Member != own.Member {
			distance += 2
		}
		if candidate.Member%subnetCount != own.Member%subnetCount {
			distance += 2
		}
		if candidate.Site != own.Site {
			distance++
		}
		return distance
	}
	ordered := slices.Concat(candidates[ownIndex:], candidates[:ownIndex])
	slices.SortStableFunc(ordered, func(first, second Candidate) int { return cmp.Compare(getDistance(first), getDistance(second)) })
	nodes := make([]signerconfig.Node, len(ordered))
	for index, candidate := range ordered {
		nodes[index] = candidate.Node
	}
	return nodes
}
