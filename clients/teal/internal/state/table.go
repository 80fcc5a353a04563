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

// table is an SSZ list of fixed-size records, kept in encoded form. Its Merkle tree is built on the
// first request for a root, so a table whose root is never needed holds only its records.
type table struct {
	data       []byte
	recordSize int
	depth      int
	hash       types.RecordHasher
	tree       *merkle.Tree
}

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
	if t.tree != nil {
		t.tree.Mark(uint32(index))
	}
	return t.getRecord(index)
}

// resize truncates the table or appends zero records.
func (t *table) resize(count uint64) {
	oldSize, size := len(t.data), int(count)*t.recordSize
	t.data = slices.Grow(t.data, max(0, size-oldSize))[:size]
	clear(t.data[min(oldSize, size):])
	if t.tree != nil {
		t.tree.Resize(int(count))
	}
}

func (t *table) clone() table {
	copied := *t
	copied.data, copied.tree = bytes.Clone(t.data), nil
	return copied
}

func (t *table) computeRoot() types.Root {
	if t.tree == nil {
		t.tree = merkle.NewTree(t.depth)
		t.tree.Resize(int(t.getCount()))
	}
	root := t.tree.Update(func(indices []uint32, leaves []merkle.Node) {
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
		roots[index] = t.tree.GetNode(chunkDepth, index)
	}
	return roots
}

func (t *table) measure() int {
	if t.tree == nil {
		return len(t.data)
	}
	return len(t.data) + int(t.getCount())*2*len(merkle.Node{})
}
