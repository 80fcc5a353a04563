package state

import (
	"bytes"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/parallel"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	chunkDepth         = 12
	minParallelRecords = 512
)

// table is an SSZ list of fixed-size records, kept in encoded form.
type table struct {
	data       []byte
	recordSize int
	depth      int
	hash       types.RecordHasher
	// shared is nil until a root is needed.
	shared *sharedTree
	// isDataShared means that another table may have the same data, which a change must copy first.
	isDataShared bool
}

// sharedTree is one Merkle tree for several versions of a table. It describes its owner, and moves
// to whichever version needs a root.
type sharedTree struct {
	*merkle.Tree
	owner *table
}

func (t *table) ownsTree() bool { return t.shared != nil && t.shared.owner == t }

func newAccountTable(data []byte) table {
	return table{data: data, recordSize: types.AccountSize, depth: merkle.GetDepth(types.MaxAccounts), hash: types.HashAccounts}
}

func newValidatorTable(data []byte) table {
	return table{data: data, recordSize: types.ValidatorSize, depth: merkle.GetDepth(types.MaxValidators), hash: types.HashValidators}
}

func (t *table) getCount() uint64 { return uint64(len(t.data) / t.recordSize) }

func (t *table) getRecord(index uint64) []byte {
	return t.data[index*uint64(t.recordSize):][:t.recordSize]
}

// editRecord returns a record for modification.
func (t *table) editRecord(index uint64) []byte {
	t.ownData()
	if t.ownsTree() {
		t.shared.Mark(uint32(index))
	}
	return t.getRecord(index)
}

// resize truncates the table or appends zero records.
func (t *table) resize(count uint64) {
	oldSize, size := len(t.data), int(count)*t.recordSize
	if size == oldSize {
		return
	}
	t.ownData()
	t.data = slices.Grow(t.data, max(0, size-oldSize))[:size]
	clear(t.data[min(oldSize, size):])
	if t.ownsTree() {
		t.shared.Resize(int(count))
	}
}

func (t *table) clone() table {
	copied := *t
	copied.data, copied.shared = bytes.Clone(t.data), nil
	return copied
}

// cloneLazily is clone for a table that rarely changes.
func (t *table) cloneLazily() table {
	t.isDataShared = true
	copied := *t
	copied.shared = nil
	return copied
}

func (t *table) ownData() {
	if t.isDataShared {
		t.data, t.isDataShared = bytes.Clone(t.data), false
	}
}

// takeTree makes the tree describe t, by marking the records that differ from its owner's.
func (t *table) takeTree() {
	if t.shared == nil {
		t.shared = &sharedTree{merkle.NewTree(t.depth), &table{recordSize: t.recordSize}}
	}
	previous := t.shared.owner
	t.shared.owner = t
	t.shared.Resize(int(t.getCount()))
	for index := range min(t.getCount(), previous.getCount()) {
		if !bytes.Equal(t.getRecord(index), previous.getRecord(index)) {
			t.shared.Mark(uint32(index))
		}
	}
}

func (t *table) computeRoot() types.Root {
	if !t.ownsTree() {
		t.takeTree()
	}
	root := t.shared.Update(func(indices []uint32, leaves []merkle.Node) {
		parallel.ForRanges(len(indices), minParallelRecords, len(indices), func(start, end int) {
			t.hash(leaves[start:end], func(position int) []byte { return t.getRecord(uint64(indices[start+position])) })
		})
	})
	return merkle.MixLength(root, int(t.getCount()))
}

func (t *table) computeChunkRoots() []types.Root {
	t.computeRoot()
	roots := make([]types.Root, (t.getCount()+types.ChunkElements-1)/types.ChunkElements)
	for index := range roots {
		roots[index] = t.shared.GetNode(chunkDepth, index)
	}
	return roots
}

func (t *table) measure() int {
	if !t.ownsTree() {
		return len(t.data)
	}
	return len(t.data) + int(t.getCount())*2*len(merkle.Node{})
}
