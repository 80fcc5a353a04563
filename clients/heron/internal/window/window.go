// Package window holds a member's last 4,096 references: a copy-on-write ring with cached Merkle roots
// and a hash index. Each version has an index of its own, so a reorg needs no undo (journal/heron-ledger.md).
package window

import (
	"math/bits"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	fanout     = 8
	leafLength = fanout * fanout
	leafCount  = types.WindowLength / leafLength
	// Depth is the height of a window's Merkle tree.
	Depth = 12
	// EncodedBytes is the size of a window's chunk.
	EncodedBytes = types.WindowLength * len(types.WindowEntry{})
)

// leaf caches the root of each group of 8 entries. It has no pointers, so the collector skips it.
type leaf struct {
	entries [leafLength]types.WindowEntry
	roots   [fanout]ssz.Hash
}

type branch struct {
	leaves [fanout]*leaf
	roots  [fanout]ssz.Hash
}

// Window is one version of a ring. It is immutable after Commit, until which only Edit's caller has it.
type Window struct {
	branches [fanout]*branch
	roots    [fanout]ssz.Hash
	root     ssz.Hash
	index    index
	// dirtyGroups has a byte for each leaf, with a bit for each changed group. A leaf or a branch with
	// such a bit belongs to this version alone.
	dirtyGroups [fanout][fanout]uint8
}

// GetEmpty returns the window of zero entries, which all members share until their first reference.
var GetEmpty = sync.OnceValue(func() *Window {
	emptyLeaf, emptyBranch, empty := new(leaf), new(branch), &Window{root: ssz.GetZeroHash(Depth), index: newIndex()}
	for digit := range fanout {
		emptyLeaf.roots[digit] = ssz.GetZeroHash(Depth - 9)
		emptyBranch.leaves[digit], emptyBranch.roots[digit] = emptyLeaf, ssz.GetZeroHash(Depth-6)
		empty.branches[digit], empty.roots[digit] = emptyBranch, ssz.GetZeroHash(Depth-3)
	}
	return empty
})

// Derive returns a committed window with types.WindowLength entries. It shares the leaves that w has too.
func (w *Window) Derive(entries []types.WindowEntry) *Window {
	derived := w.Edit()
	for ringIndex := range entries {
		if *derived.Get(ringIndex) != entries[ringIndex] {
			derived.Set(ringIndex, entries[ringIndex])
		}
	}
	derived.Commit()
	return derived
}

// Edit returns a new version of a committed window.
func (w *Window) Edit() *Window { return new(*w) }

// Get returns an entry, which the caller must not modify.
func (w *Window) Get(ringIndex int) *types.WindowEntry {
	return &w.branches[ringIndex/leafLength/fanout].leaves[ringIndex/leafLength%fanout].entries[ringIndex%leafLength]
}

// Has reports whether an entry has reference, which is not zero.
func (w *Window) Has(reference types.Reference) bool {
	return w.index.hasMatch(hashReference(reference), func(ringIndex int) bool { return w.Get(ringIndex).GetReference() == reference })
}

// Set replaces an entry of a version that is not committed.
func (w *Window) Set(ringIndex int, entry types.WindowEntry) {
	branchDigit, leafDigit := ringIndex/leafLength/fanout, ringIndex/leafLength%fanout
	dirtyLeaves := &w.dirtyGroups[branchDigit]
	if *dirtyLeaves == [fanout]uint8{} {
		w.branches[branchDigit] = new(*w.branches[branchDigit])
	}
	leaves := &w.branches[branchDigit].leaves
	if dirtyLeaves[leafDigit] == 0 {
		leaves[leafDigit] = new(*leaves[leafDigit])
	}
	dirtyLeaves[leafDigit] |= 1 << (ringIndex % leafLength / fanout)
	target := &leaves[leafDigit].entries[ringIndex%leafLength]
	if reference := target.GetReference(); reference != (types.Reference{}) {
		w.index.removeCell(hashReference(reference), ringIndex)
	}
	*target = entry
	if reference := entry.GetReference(); reference != (types.Reference{}) {
		w.index.insertCell(hashReference(reference), ringIndex)
	}
}

// Commit hashes the changed entries, and makes the version immutable.
func (w *Window) Commit() {
	levels := hasherPool.Get().(*[4]levelHasher)
	defer hasherPool.Put(levels)
	groups, leaves, branches, top := &levels[0], &levels[1], &levels[2], &levels[3]
	for branchDigit, b := range w.branches {
		if w.dirtyGroups[branchDigit] == [fanout]uint8{} {
			continue
		}
		branches.addNode(&b.roots, &w.roots[branchDigit])
		for leafDigit, l := range b.leaves {
			if mask := w.dirtyGroups[branchDigit][leafDigit]; mask != 0 {
				leaves.addNode(&l.roots, &b.roots[leafDigit])
				groups.addGroups(l, mask)
			}
		}
	}
	top.addNode(&w.roots, &w.root)
	for _, level := range []*levelHasher{groups, leaves, branches, top} {
		level.hashNodes()
	}
	w.dirtyGroups = [fanout][fanout]uint8{}
	w.index.freezePages()
}

// Root returns the chunk root of a committed window (CHECKPOINT-CHUNK-1).
func (w *Window) Root() ssz.Hash { return w.root }

// AppendEncoding appends the window's chunk to output.
func (w *Window) AppendEncoding(output []byte) []byte {
	output = slices.Grow(output, EncodedBytes)
	for leafIndex := range leafCount {
		output = append(output, ssz.AsBytes(w.branches[leafIndex/fanout].leaves[leafIndex%fanout].entries[:])...)
	}
	return output
}

// levelHasher computes the roots of many runs of 8 nodes in one batch, which fills the SIMD lanes.
type levelHasher struct {
	// nodes holds the runs of entries. The runs in inputs are read when their level is due.
	nodes   []ssz.Hash
	inputs  []*[fanout]ssz.Hash
	outputs []*ssz.Hash
}

// hasherPool keeps the buffers of a window's four levels, since each segment commits a window for most members.
var hasherPool = sync.Pool{New: func() any { return new([4]levelHasher) }}

func (h *levelHasher) addNode(input *[fanout]ssz.Hash, output *ssz.Hash) {
	h.inputs, h.outputs = append(h.inputs, input), append(h.outputs, output)
}

func (h *levelHasher) addGroups(l *leaf, mask uint8) {
	for ; mask != 0; mask &= mask - 1 {
		group := bits.TrailingZeros8(mask)
		var nodes [fanout]ssz.Hash
		for offset := range nodes {
			copy(nodes[offset][:], l.entries[group*fanout+offset][:])
		}
		h.nodes, h.outputs = append(h.nodes, nodes[:]...), append(h.outputs, &l.roots[group])
	}
}

func (h *levelHasher) hashNodes() {
	for _, input := range h.inputs {
		h.nodes = append(h.nodes, input[:]...)
	}
	for index, root := range ssz.HashLayer(ssz.HashLayer(ssz.HashLayer(h.nodes))) {
		*h.outputs[index] = root
	}
	clear(h.inputs)
	clear(h.outputs)
	h.nodes, h.inputs, h.outputs = h.nodes[:0], h.inputs[:0], h.outputs[:0]
}
