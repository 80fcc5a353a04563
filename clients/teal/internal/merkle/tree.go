package merkle

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/parallel"
)

const (
	// hashBatchPairs bounds the scratch buffer of an update to 64 KiB.
	hashBatchPairs = 1024
	// minParallelNodes is the share of a level's changed nodes that is worth another core and its buffer.
	minParallelNodes = 4096
)

// scratch is the working memory of one core.
type scratch struct {
	nodes       []Node
	leafIndices []uint32
}

func newScratch() *scratch { return &scratch{nodes: make([]Node, 2*hashBatchPairs)} }

// LeafFunc writes the leaf at indices[i] to leaves[i]. It may be called concurrently.
type LeafFunc func(indices []uint32, leaves []Node)

// Tree is an incremental Merkle tree over records that the caller owns. The caller marks changed
// records, and Update rehashes only their paths, one level at a time. It stores the levels from
// baseHeight up, which take 64 >> baseHeight bytes a leaf, and a change costs 1 << baseHeight leaves.
// A Tree is not safe for concurrent use.
type Tree struct {
	depth, baseHeight int
	leafCount         int
	levels            [][]Node // By height; levels[depth] is empty or the root.
	dirtyBits         []uint64
	dirty             []uint32 // Indices into levels[baseHeight].
	scratch           *scratch
	// isStale marks the nodes at staleHeight that are valid although their stored descendants are not.
	isStale     []bool
	staleHeight int
	// version changes with the stored nodes.
	version uint64
}

// NewTree returns an empty tree with room for 2^depth leaves.
func NewTree(depth, baseHeight int) *Tree {
	return &Tree{depth: depth, baseHeight: baseHeight, levels: make([][]Node, depth+1), scratch: newScratch()}
}

// Clone returns a copy of an updated tree. baseHeight must not be below that of t.
func (t *Tree) Clone(baseHeight int) *Tree {
	copied := NewTree(t.depth, baseHeight)
	for height := baseHeight; height <= t.depth; height++ {
		copied.levels[height] = slices.Clone(t.levels[height])
	}
	copied.leafCount, copied.dirtyBits = t.leafCount, make([]uint64, (len(t.levels[baseHeight])+63)/64)
	return copied
}

// SwapUpperLevels takes the place of an Update after the records of t and of a clone were exchanged,
// and hashes nothing. Both must have been updated, with equal leaf counts, before the exchange, and
// its changes must be marked in t. Every clone that is passed must have the same base height.
func (t *Tree) SwapUpperLevels(clone *Tree) {
	t.version++
	clone.version++
	t.staleHeight = clone.baseHeight
	t.isStale = append(t.isStale, make([]bool, max(0, len(t.levels[t.staleHeight])-len(t.isStale)))...)
	for _, index := range t.dirty {
		t.dirtyBits[index/64], t.isStale[index>>(t.staleHeight-t.baseHeight)] = 0, true
	}
	t.dirty = t.dirty[:0]
	for height := t.staleHeight; height <= t.depth; height++ {
		t.levels[height], clone.levels[height] = clone.levels[height], t.levels[height]
	}
}

// RaiseBaseHeight frees the levels of an updated tree below height, which must not exceed a clone's base height.
func (t *Tree) RaiseBaseHeight(height int) {
	t.version++
	t.baseHeight = max(t.baseHeight, height)
	clear(t.levels[:t.baseHeight])
}

// Measure returns the approximate bytes of the stored nodes.
func (t *Tree) Measure() int { return 2 * len(t.levels[t.baseHeight]) * len(Node{}) }

// Resize sets the number of leaves. Added leaves are marked as changed.
func (t *Tree) Resize(leafCount int) {
	oldCount := t.leafCount
	if leafCount == oldCount {
		return
	}
	t.version++
	t.leafCount = leafCount
	for height := t.baseHeight; height <= t.depth; height++ {
		t.levels[height] = resizeSlice(t.levels[height], (leafCount+1<<height-1)>>height)
	}
	if wordCount := (len(t.levels[t.baseHeight]) + 63) / 64; wordCount > len(t.dirtyBits) {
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
	if node := int(index >> t.staleHeight); node < len(t.isStale) && t.isStale[node] {
		t.version++
		t.isStale[node] = false
		for sibling := node << t.staleHeight; sibling < min((node+1)<<t.staleHeight, t.leafCount); sibling++ {
			t.Mark(uint32(sibling))
		}
	}
	index >>= t.baseHeight
	if word, bit := &t.dirtyBits[index/64], uint64(1)<<(index%64); *word&bit == 0 {
		*word |= bit
		t.dirty = append(t.dirty, index)
	}
}

// Version identifies the stored nodes of a tree at one time.
type Version struct {
	tree   *Tree
	number uint64
}

// GetVersion returns the version of the stored nodes. t may be nil.
func (t *Tree) GetVersion() Version {
	if t == nil {
		return Version{}
	}
	return Version{t, t.version}
}

// DiscardMarks takes the place of an Update if the tree still has version, which must have followed an Update for the
// same records as the caller has now. t may be nil.
func (t *Tree) DiscardMarks(version Version) {
	if t == nil || t.GetVersion() != version {
		return
	}
	for _, index := range t.dirty {
		t.dirtyBits[index/64] = 0
	}
	t.dirty = t.dirty[:0]
}

// Update rehashes the marked leaves, which it obtains from computeLeaves, and returns the root.
func (t *Tree) Update(computeLeaves LeafFunc) Node {
	if len(t.dirty) == 0 {
		return t.GetNode(t.depth, 0)
	}
	t.version++
	indices := t.dirty[:0]
	for _, index := range t.dirty {
		t.dirtyBits[index/64] = 0
		if int(index) < len(t.levels[t.baseHeight]) {
			indices = append(indices, index)
		}
	}
	slices.Sort(indices)
	t.forBatches(indices, hashBatchPairs>>t.baseHeight, func(batch []uint32, buffer *scratch) { t.updateBaseNodes(batch, buffer, computeLeaves) })
	for height := t.baseHeight; height < t.depth; height++ {
		for position := range indices {
			indices[position] /= 2
		}
		indices = slices.Compact(indices)
		t.forBatches(indices, hashBatchPairs, func(batch []uint32, buffer *scratch) {
			for position, parent := range batch {
				buffer.nodes[2*position] = t.levels[height][2*parent]
				buffer.nodes[2*position+1] = t.GetNode(height, int(2*parent+1))
			}
			t.storeNodes(height+1, batch, HashLevel(buffer.nodes[:2*len(batch)]))
		})
	}
	t.dirty = t.dirty[:0]
	if cap(t.dirty) > 1<<16 {
		t.dirty = nil
	}
	return t.GetNode(t.depth, 0)
}

// forBatches calls update for each batch of indices, on several cores if they are many, as when a whole state is hashed.
func (t *Tree) forBatches(indices []uint32, batchSize int, update func(batch []uint32, buffer *scratch)) {
	parallel.ForRanges(len(indices), minParallelNodes, len(indices), func(start, end int) {
		buffer := t.scratch
		if start > 0 {
			buffer = newScratch()
		}
		for batch := range slices.Chunk(indices[start:end], batchSize) {
			update(batch, buffer)
		}
	})
}

// updateBaseNodes computes nodes of the lowest stored level, at ascending indices, from their leaves.
func (t *Tree) updateBaseNodes(indices []uint32, buffer *scratch, computeLeaves LeafFunc) {
	buffer.leafIndices = buffer.leafIndices[:0]
	for _, index := range indices {
		for leafIndex := index << t.baseHeight; leafIndex < min((index+1)<<t.baseHeight, uint32(t.leafCount)); leafIndex++ {
			buffer.leafIndices = append(buffer.leafIndices, leafIndex)
		}
	}
	nodes := buffer.nodes[:len(indices)<<t.baseHeight]
	computeLeaves(buffer.leafIndices, nodes[:len(buffer.leafIndices)])
	clear(nodes[len(buffer.leafIndices):])
	for range t.baseHeight {
		nodes = HashLevel(nodes)
	}
	t.storeNodes(t.baseHeight, indices, nodes)
}

func (t *Tree) storeNodes(height int, indices []uint32, nodes []Node) {
	for position, index := range indices {
		t.levels[height][index] = nodes[position]
	}
}

// GetNode returns the node at a stored height and index as of the last Update.
func (t *Tree) GetNode(height, index int) Node {
	if level := t.levels[height]; index < len(level) {
		return level[index]
	}
	return zeroRoots[height]
}
