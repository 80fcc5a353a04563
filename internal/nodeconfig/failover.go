package nodeconfig

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/internal/signer/signerconfig"
)

// Candidate is a node of the network. OrderFailover copies Member into Node.Member.
type Candidate struct {
	signerconfig.Node
	Member uint64
	Site   string
}

// FailoverScope selects the members whose nodes a signer may use.
type FailoverScope int

const (
	// OwnNodes is the only scope that a signer accepts on a real network.
	OwnNodes FailoverScope = iota
	// AllNodes is for a development network in which a member has too few nodes.
	AllNodes
)

// ChooseDevelopmentScope returns OwnNodes if each member among candidates, which are the nodes of
// the staked members, runs every client that any of them runs.
func ChooseDevelopmentScope(candidates []Candidate) FailoverScope {
	var allNodes []signerconfig.Node
	nodesByMember := map[uint64][]signerconfig.Node{}
	for _, candidate := range candidates {
		allNodes = append(allNodes, candidate.Node)
		nodesByMember[candidate.Member] = append(nodesByMember[candidate.Member], candidate.Node)
	}
	clientCount := signerconfig.CountClients(allNodes)
	for _, nodes := range nodesByMember {
		if signerconfig.CountClients(nodes) < clientCount {
			return AllNodes
		}
	}
	return OwnNodes
}

// OrderFailover returns the candidates within scope in the order in which the signer beside
// candidates[ownIndex] tries them (SIGNER-NODES-1): its own node, its member's other nodes, then
// the rest; in each class its own site first. Each signer continues cyclically from its own node,
// which spreads the signers evenly over the nodes.
func OrderFailover(candidates []Candidate, ownIndex int, scope FailoverScope) []signerconfig.Node {
	own := candidates[ownIndex]
	getDistance := func(candidate Candidate) (distance int) {
		if candidate.Member != own.Member {
			distance += 2
		}
		if candidate.Site != own.Site {
			distance++
		}
		return distance
	}
	ordered := slices.Concat(candidates[ownIndex:], candidates[:ownIndex])
	slices.SortStableFunc(ordered, func(first, second Candidate) int { return cmp.Compare(getDistance(first), getDistance(second)) })
	var nodes []signerconfig.Node
	for _, candidate := range ordered {
		if scope == AllNodes || candidate.Member == own.Member {
			candidate.Node.Member = &candidate.Member
			nodes = append(nodes, candidate.Node)
		}
	}
	return nodes
}
