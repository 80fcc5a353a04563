package merkle

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func computeNaiveRoot(leaves []Node, depth int) Node {
	if len(leaves) == 0 {
		return GetZeroRoot(depth)
	}
	if depth == 0 {
		return leaves[0]
	}
	split := min(len(leaves), 1<<(depth-1))
	return HashPair(computeNaiveRoot(leaves[:split], depth-1), computeNaiveRoot(leaves[split:], depth-1))
}

func TestTreeMatchesNaiveRootAfterUpdatesAndResizes(t *testing.T) {
	const depth = 24
	random := rand.New(rand.NewPCG(1, 2))
	tree := NewTree(depth)
	var records []Node
	for step := range 200 {
		for range random.IntN(3) {
			count := random.IntN(1 << random.IntN(13))
			for len(records) < count {
				records = append(records, PackUint(random.Uint64()))
			}
			records = records[:count]
			tree.Resize(count)
			for range random.IntN(count + 1) {
				index := random.IntN(count)
				records[index] = PackUint(random.Uint64())
				tree.Mark(uint32(index))
			}
		}
		root := tree.Update(func(indices []uint32, leaves []Node) {
			for position, index := range indices {
				leaves[position] = records[index]
			}
		})
		expected := computeNaiveRoot(records, depth)
		if oneShot := ComputeRoot(slices.Clone(records), depth); root != expected || oneShot != expected {
			t.Fatalf("step=%d: incremental=%x, one-shot=%x, expected %x", step, root, oneShot, expected)
		}
		if len(records) == 0 {
			continue
		}
		index := random.IntN(len(records))
		branch := tree.GetBranch(0, index)
		if FoldBranch(records[index], branch, uint64(index)) != expected ||
			!slices.Equal(branch, ComputeBranch(slices.Clone(records), depth, index)) {
			t.Fatalf("step=%d: branch of index=%d does not prove the root", step, index)
		}
	}
}
