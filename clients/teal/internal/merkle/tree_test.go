package merkle

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func computeNaiveRoot(leaves []Node, depth int) Node {
	if len(leaves) == 0 {
		return zeroRoots[depth]
	}
	if depth == 0 {
		return leaves[0]
	}
	split := min(len(leaves), 1<<(depth-1))
	return HashPair(computeNaiveRoot(leaves[:split], depth-1), computeNaiveRoot(leaves[split:], depth-1))
}

func TestTreeMatchesNaiveRootAfterUpdatesAndResizes(t *testing.T) {
	for baseHeight := range 3 {
		checkRandomUpdates(t, baseHeight)
	}
}

func checkRandomUpdates(t *testing.T, baseHeight int) {
	const depth = 24
	random := rand.New(rand.NewPCG(1, 2))
	tree := NewTree(depth, baseHeight)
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
		if step == 100 {
			tree = tree.Clone(baseHeight + 1)
		}
	}
}

// BenchmarkHashPairAfterLevel shows the cost of the vector state that HashLevel leaves to crypto/sha256.
func BenchmarkHashPairAfterLevel(b *testing.B) {
	nodes := make([]Node, 32)
	for b.Loop() {
		HashLevel(nodes)
		for range 16 {
			nodes[0] = HashPair(nodes[0], nodes[1])
		}
	}
}

func TestUpdateOnSeveralCoresMatchesTheOneShotRoot(t *testing.T) {
	const depth = 24
	records := make([]Node, 8*minParallelNodes+3)
	for index := range records {
		records[index] = PackUint(uint64(index))
	}
	tree := NewTree(depth, 1)
	tree.Resize(len(records))
	root := tree.Update(func(indices []uint32, leaves []Node) {
		for position, index := range indices {
			leaves[position] = records[index]
		}
	})
	if expected := ComputeRoot(records, depth); root != expected {
		t.Errorf("root=%x, expected %x", root, expected)
	}
}

// BenchmarkHashPairAfterPreemption reports the time of a hash after the runtime has preempted the goroutine asynchronously.
func BenchmarkHashPairAfterPreemption(b *testing.B) {
	const hashCount = 100
	var node Node
	var total time.Duration
	for b.Loop() {
		var isCollected atomic.Bool
		go func() {
			runtime.GC()
			isCollected.Store(true)
		}()
		for !isCollected.Load() { //nolint:revive // A loop without a call can only be preempted asynchronously.
		}
		start := time.Now()
		for range hashCount {
			node = HashPair(node, node)
		}
		total += time.Since(start)
	}
	b.ReportMetric(float64(total.Nanoseconds())/float64(b.N*hashCount), "ns/hash")
}

func TestDiscardedMarksAreNotHashedUnlessTheTreeHasChanged(t *testing.T) {
	tree, hashedCount := NewTree(4, 0), 0
	update := func() { tree.Update(func(indices []uint32, _ []Node) { hashedCount += len(indices) }) }
	tree.Resize(8)
	update()
	version := tree.GetVersion()
	for _, expectedCount := range []int{0, 1} {
		hashedCount = 0
		tree.Mark(3)
		tree.DiscardMarks(version)
		update()
		if hashedCount != expectedCount {
			t.Errorf("hashed_count=%d, expected %d", hashedCount, expectedCount)
		}
		tree.Mark(5)
		update()
	}
}
