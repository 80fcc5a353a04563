package load

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

func TestDeployedBanksStartAtDifferentNodesOfTheFirstSite(t *testing.T) {
	manifest := &devnetdir.Manifest{MemberCount: 2, IsDeployment: true}
	for index, site := range []string{"east", "east", "east", "east", "west", "west"} {
		manifest.Nodes = append(manifest.Nodes, devnetdir.Node{Index: index, Member: uint64(index % 2), Site: site})
	}
	for member, expected := range [][]int{{0, 2, 4, 1, 3, 5}, {3, 1, 5, 2, 4, 0}} {
		var indices []int
		for _, node := range orderBankNodes(manifest, uint64(member)) {
			indices = append(indices, node.Index)
		}
		if !slices.Equal(indices, expected) {
			t.Errorf("member=%d has nodes=%v, expected %v", member, indices, expected)
		}
	}
}
