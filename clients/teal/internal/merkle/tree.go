package merkle

import "slices"

// hashBatchPairs bounds the scratch buffer of an update to 64 KiB.
const hashBatchPairs = 1024

// LeafFunc writes the leaf at indices[i] to leaves[i].
type LeafFunc func(indices []uint32, leaves []Node)

// Tree is an incremental Merkle tree over records that the caller owns. The caller marks changed
// records, and Update rehashes only their paths, one level at a time. It holds 64 bytes a leaf.
// A Tree is not safe for concurrent use.
type Tree struct {
	depth     int
	levels    [][]Node // levels[0] are the leaves; levels[depth] is empty or the root.
	dirtyBits []uint64
	dirty     []uint32
	scratch   []Node
}

// NewTree returns an empty tree with room for 2^depth leaves.
func NewTree(depth int) *Tree {
	return &Tree{depth: depth, levels: make([][]Node, depth+1), scratch: make([]Node, 2*hashBatchPairs)}
}

// Resize sets the number of leaves. Added leaves are marked as changed.
func (t *Tree) Resize(leafCount int) {
	oldCount := len(t.levels[0])
	if leafCount == oldCount {
		return
	}
	for height, level := range t.levels {
		t.levels[height] = resizeSlice(level, (leafCount+1<<height-1)>>height)
	}
	if wordCount := (leafCount + 63) / 64; wordCount > len(t.dirtyBits) {
		t.dirtyBits = append(t.dirtyBits, make([]uint64, wordCount-len(t.dirtyBits))...)
	}
	// After a truncation the path of the last leaf has new zero siblings.
	for index := max(0, min(oldCount, leafCount-1)); index < leafCount; index++ {
		t.Mark(uint32(index))
	}
}

func resizeSlice(nodes []Node, length int) []Node {
	return slices.Grow(nodes, max(0, length-len(nodes)))[:length]
}

// Mark records that the leaf at index has changed.
func (t *Tree) Mark(index uint32) {
	if word, bit := &t.dirtyBits[index/64], uint64(1)<<(index%64); *word&bit == 0 {
		*word |= bit
		t.dirty = append(t.dirty, index)
	}
}

// Update rehashes the marked leaves, which it obtains from computeLeaves, and returns the root.
func (t *Tree) Update(computeLeaves LeafFunc) Node {
	indices := t.dirty[:0]
	for _, index := range t.dirty {
		t.dirtyBits[index/64] = 0
		if int(index) < len(t.levels[0]) {
			indices = append(indices, index)
		}
	}
	slices.Sort(indices)
	for batch := range slices.Chunk(indices, hashBatchPairs) {
		computeLeaves(batch, t.scratch[:len(batch)])
		t.storeScratch(0, batch)
	}
	for height := range t.depth {
		for position := range indices {
			indices[position] /= 2
		}
		indices = slices.Compact(indices)
		for batch := range slices.Chunk(indices, hashBatchPairs) {
			for position, parent := range batch {
				t.scratch[2*position] = t.levels[height][2*parent]
				t.scratch[2*position+1] = t.GetNode(height, int(2*parent+1))
			}
			HashLevel(t.scratch[:2*len(batch)])
			t.storeScratch(height+1, batch)
		}
	}
	t.dirty = t.dirty[:0]
	if cap(t.dirty) > 1<<16 {
		t.dirty = nil
	}
	return t.GetNode(t.depth, 0)
}

func (t *Tree) storeScratch(height int, indices []uint32) {
	for position, index := range indices {
		t.levels[height][index] = t.scratch[position]
	}
}

// GetNode returns the node at height and index as of the last Update.
func (t *Tree) GetNode(height, index int) Node {
	if level := t.levels[height]; index < len(level) {
		return level[index]
	}
	return zeroRoots[height]
}

// GetBranch returns the bottom-up siblings of the node at height and index as of the last Update.
func (t *Tree) GetBranch(height, index int) []Node {
	branch := make([]Node, 0, t.depth-height)
	for ; height < t.depth; height, index = height+1, index/2 {
		branch = append(branch, t.GetNode(height, index^1))
	}
	return branch
}
