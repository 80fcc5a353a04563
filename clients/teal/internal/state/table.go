package state

import (
	"bytes"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	chunkDepth = 12
	// The tree of a table above largeTableRecords omits its lowest levels, which saves three quarters
	// of its memory. An overlay's tree omits one more (journal/teal-state.md).
	largeTableRecords    = 1 << 20
	largeTableBaseHeight = 2
	overlayBaseHeight    = 3
)

// table is an SSZ list of fixed-size records, kept in encoded form. Either data has all records, or
// the table is an overlay: it stores only what may differ from base.
type table struct {
	types.ListFormat
	hasLedgerFields bool
	// minBaseHeight is the number of levels that the tree always omits.
	minBaseHeight int
	count         uint64
	// tree is nil until a root is needed.
	tree *merkle.Tree

	data     []byte
	overlays []*table // The tables whose base this is.
	// changed has the records that may differ from the state of the last TakeChanges.
	changed recordSet

	base *table
	// overrides has whole records. ledgerOverrides has only the ledger fields of accounts that are
	// otherwise those of base, and applies where overrides has no record.
	overrides, ledgerOverrides recordMap
}

func newTable(list types.StateList, data []byte) *table {
	format := list.GetFormat()
	created := &table{ListFormat: format, hasLedgerFields: list == types.ListAccounts, count: uint64(len(data) / format.RecordSize), data: data}
	if list == types.ListReferences { // A window is written in sequence, so neighbours change together.
		created.minBaseHeight = overlayBaseHeight
	}
	return created
}

// getRecord returns a read-only record: in place, or assembled in buffer, which may be nil.
func (t *table) getRecord(index uint64, buffer []byte) []byte {
	if t.base == nil {
		return t.getStored(index)
	}
	if record := t.overrides.findRecord(index); record != nil {
		return record
	}
	record := t.base.getStored(index)
	if fields := t.ledgerOverrides.findRecord(index); fields != nil {
		record = append(buffer[:0], record...)
		copy(getLedgerFields(record), fields)
	}
	return record
}

func (t *table) getStored(index uint64) []byte {
	return t.data[index*uint64(t.RecordSize):][:t.RecordSize]
}

func getLedgerFields(account []byte) []byte {
	return (*types.AccountRecord)(account).GetLedgerFields()[:]
}

// editRecord returns a record for modification.
func (t *table) editRecord(index uint64) []byte {
	t.markChanged(index)
	if t.base != nil {
		return t.overrideRecord(index)
	}
	for _, overlay := range t.overlays {
		overlay.overrideRecord(index)
	}
	return t.getStored(index)
}

// editLedgerFields is editRecord for only the ledger fields of an account.
func (t *table) editLedgerFields(index uint64) []byte {
	t.markChanged(index)
	if t.base != nil {
		return t.overrideLedgerFields(index)
	}
	for _, overlay := range t.overlays {
		overlay.overrideLedgerFields(index)
	}
	return getLedgerFields(t.getStored(index))
}

func (t *table) markChanged(index uint64) {
	if t.base == nil {
		t.changed.addIndex(index)
	}
	if t.tree != nil {
		t.tree.Mark(uint32(index))
	}
}

// readRecords returns the records in [start, end): in place, or for an overlay in *buffer.
func (t *table) readRecords(start, end uint64, buffer *[]byte) []byte {
	size := uint64(t.RecordSize)
	if t.base == nil {
		return t.data[start*size : end*size]
	}
	*buffer = slices.Grow((*buffer)[:0], int((end-start)*size))[:(end-start)*size]
	for index := start; index < end; index++ {
		target := (*buffer)[(index-start)*size:]
		copy(target, t.getRecord(index, target))
	}
	return *buffer
}

func (t *table) readAll() []byte { return t.readRecords(0, t.count, new([]byte)) }

// resizeRecords truncates the table or appends zero records.
func (t *table) resizeRecords(count uint64) {
	for _, overlay := range t.overlays {
		for index := count; index < t.count; index++ {
			overlay.overrideRecord(index)
		}
	}
	if size := int(count) * t.RecordSize; t.base == nil {
		t.data = slices.Grow(t.data, max(0, size-len(t.data)))[:size]
	}
	if t.tree != nil {
		t.tree.Resize(int(count))
	}
	oldCount := t.count
	t.count = count
	for index := oldCount; index < count; index++ {
		clear(t.editRecord(index))
	}
}

// assignRecords gives t the records of source. It edits only what differs, so the overlays of t stay small.
func (t *table) assignRecords(source *table) {
	t.resizeRecords(source.count)
	buffer := make([]byte, t.RecordSize)
	for index := range source.count {
		record := source.getRecord(index, buffer)
		if t.hasLedgerFields && !bytes.Equal(getLedgerFields(t.getRecord(index, nil)), getLedgerFields(record)) {
			copy(t.editLedgerFields(index), getLedgerFields(record))
		}
		if !bytes.Equal(t.getRecord(index, nil), record) {
			copy(t.editRecord(index), record)
		}
	}
}

func (t *table) computeRoot() types.Root {
	if t.tree == nil {
		baseHeight := t.minBaseHeight
		if t.count > largeTableRecords {
			baseHeight = max(baseHeight, largeTableBaseHeight)
		}
		t.tree = merkle.NewTree(merkle.GetDepth(t.Limit), baseHeight)
		t.tree.Resize(int(t.count))
	}
	root := t.tree.Update(func(indices []uint32, leaves []merkle.Node) {
		buffer := make([]byte, t.RecordSize)
		t.Hash(leaves, func(position int) []byte { return t.getRecord(uint64(indices[position]), buffer) })
	})
	return merkle.MixLength(root, int(t.count))
}

// ShrinkTrees frees three quarters of the Merkle trees, after which a changed record costs four leaves.
func (s *State) ShrinkTrees() {
	for _, records := range []*table{s.validators, s.accounts} {
		records.computeRoot()
		records.tree.RaiseBaseHeight(largeTableBaseHeight)
	}
}

// RestoreTrees undoes ShrinkTrees. It hashes every record.
func (s *State) RestoreTrees() {
	for _, records := range []*table{s.validators, s.accounts} {
		if records.count <= largeTableRecords {
			records.tree = nil
			records.computeRoot()
		}
	}
}

func (t *table) countChunks() int {
	return int(t.count+types.ChunkElements-1) / types.ChunkElements
}

func (t *table) computeChunkRoots() []types.Root {
	t.computeRoot()
	roots := make([]types.Root, t.countChunks())
	for index := range roots {
		roots[index] = t.tree.GetNode(chunkDepth, index)
	}
	return roots
}

func (t *table) measureBytes() int {
	size := len(t.data) + t.overrides.measureBytes() + t.ledgerOverrides.measureBytes()
	if t.tree != nil {
		size += t.tree.Measure()
	}
	return size
}
