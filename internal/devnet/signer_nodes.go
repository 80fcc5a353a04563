package devnet

import (
	"slices"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
)

// ChooseFailoverScope returns whose nodes a signer lists if it is configured now. Members without stake do not affect it.
func ChooseFailoverScope(directory *devnetdir.Directory) nodeconfig.FailoverScope {
	isStaked := map[uint64]bool{}
	for _, node := range directory.Nodes {
		if node.GroupID != nil {
			isStaked[node.Member] = true
		}
	}
	staked := slices.DeleteFunc(listCandidates(directory), func(candidate nodeconfig.Candidate) bool { return !isStaked[candidate.Member] })
	return nodeconfig.ChooseDevelopmentScope(staked)
}

// listCandidates returns every node, by index.
func listCandidates(directory *devnetdir.Directory) []nodeconfig.Candidate {
	candidates := make([]nodeconfig.Candidate, len(directory.Nodes))
	for index, node := range directory.Nodes {
		candidates[index] = nodeconfig.Candidate{Member: node.Member, Site: node.Site, Node: signerconfig.Node{
			Client: node.Client, Address: node.GetAddress(node.DirectPort), PublicKey: node.PublicKey,
		}}
	}
	return candidates
}

// HasOwnNodesOnly reports whether the signers of a network with these options use only their own member's nodes.
func (o Options) HasOwnNodesOnly() bool {
	candidates := make([]nodeconfig.Candidate, o.NodeCount)
	for index := range candidates {
		candidates[index].Member, candidates[index].Client = uint64(index)%o.MemberCount, o.Clients[index%len(o.Clients)]
	}
	return nodeconfig.ChooseDevelopmentScope(candidates) == nodeconfig.OwnNodes
}
