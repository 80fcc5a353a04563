package chain

import (
	"encoding/binary"
	"fmt"
	"iter"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The first byte of each key in the table.
const (
	prefixEntry     = 'e' // block root: Entry
	prefixCanonical = 'c' // position: root of the head's chain's block, finalized history included
	prefixSide      = 's' // position, root: a block of the tree that is not on the head's chain
	prefixHandoff   = 'h' // set number: FinalizedRecord
	prefixRecord    = 'r' // source block's position, source.slot: FinalizedRecord
	prefixFailed    = 'f' // location: root of a failed block whose body is stored
	prefixProgress  = 'p' // epoch with a record's proof: the lowest slot of those records' source blocks
	prefixNamed     = 'n' // name: a single value
)

// Entry is a stored block without its body.
type Entry struct {
	Header    types.BlockHeader
	Signature types.BLSSignature
	Root      types.Root
	// Location orders blocks by import. It is zero for the genesis block, which needs no storage.
	Location uint64
}

// outranks compares by justified position, then height, then position (FC-HEAD-1).
func (e *Entry) outranks(other *Entry) bool {
	order := types.CompareRank(&e.Header, &other.Header)
	return order > 0 || order == 0 && e.Location < other.Location
}

func (e *Entry) getSnapshotID() SnapshotID { return SnapshotID{e.Header.Height, e.Root} }

func makeKey(prefix byte, numbers ...uint64) []byte {
	key := []byte{prefix}
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// makePositionKey returns a key that sorts like the position. A segment appends a byte to the key of its slot,
// so the keys of plain slots are those that stores without segments have.
func makePositionKey(prefix byte, position types.Position) []byte {
	key := makeKey(prefix, position.GetSlot())
	if offset := position.GetOffset(); offset > 0 {
		key = append(key, byte(offset))
	}
	return key
}

func makeRecordKey(record *types.FinalizedRecord) []byte {
	return binary.BigEndian.AppendUint64(makePositionKey(prefixRecord, record.SourceHeader.Position), record.Proof.Data.Source.Position.Encoded)
}

func makeEntryKey(root types.Root) []byte { return append([]byte{prefixEntry}, root[:]...) }

func makeNamedKey(name string) []byte { return append([]byte{prefixNamed}, name...) }

func makeSideKey(entry *Entry) []byte {
	return append(makePositionKey(prefixSide, entry.Header.Position), entry.Root[:]...)
}

// blockIndex is the block tree and the finalized history: the store's table, so that a stall costs no memory, and the uncommitted changes.
type blockIndex struct {
	Overlay
	store  Store
	config *types.Config
}

func newBlockIndex(store Store, config *types.Config) *blockIndex {
	return &blockIndex{Overlay{base: store}, store, config}
}

func (t *blockIndex) clone() *blockIndex { return &blockIndex{t.Clone(), t.store, t.config} }

// withStore returns a read-only index that shares the uncommitted changes.
func (t *blockIndex) withStore(store Store) *blockIndex {
	return &blockIndex{Overlay{store, t.rows}, store, t.config}
}

func (t *blockIndex) commitRows() {
	t.store.Commit(t.rows)
	t.rows = nil
}

// decodeValue returns nil for a missing value.
func decodeValue[T any](store Store, value []byte) *T {
	if value == nil {
		return nil
	}
	decoded, err := types.Decode[T](value)
	if err != nil {
		store.Fail(fmt.Errorf("read the chain table: %w", err))
	}
	return decoded
}

// scanRows iterates over the keys with the prefix of start, from start on. The caller may modify the table meanwhile.
func (t *blockIndex) scanRows(start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		row := t.findNearest(start, Ascending)
		for row.Key != nil && row.Key[0] == start[0] && yield(row.Key, row.Value) {
			row = t.FindNext(row.Key, Ascending)
		}
	}
}

// scanEntries is scan for keys whose values are block roots.
func (t *blockIndex) scanEntries(start []byte) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, root := range t.scanRows(start) {
			if !yield(t.requireEntry(types.Root(root))) {
				return
			}
		}
	}
}

// ScanStoredEntries iterates over the committed blocks of all branches.
func ScanStoredEntries(store Store) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, value := range newBlockIndex(store, nil).scanRows([]byte{prefixEntry}) {
			if !yield(decodeValue[Entry](store, value)) {
				return
			}
		}
	}
}

func (t *blockIndex) getEntry(root types.Root) *Entry {
	return decodeValue[Entry](t.store, t.Get(makeEntryKey(root)))
}

func (t *blockIndex) requireEntry(root types.Root) *Entry {
	entry := t.getEntry(root)
	if entry == nil {
		t.store.Fail(fmt.Errorf("read the chain table: block root=%s is referenced but missing: %w", root, pagefile.ErrDamaged))
	}
	return entry
}

func (t *blockIndex) isCanonical(entry *Entry) bool {
	return string(t.Get(makePositionKey(prefixCanonical, entry.Header.Position))) == string(entry.Root[:])
}

// findAtOrBefore returns the latest stored canonical block up to a position. The genesis block always qualifies.
func (t *blockIndex) findAtOrBefore(position types.Position) *Entry {
	return t.requireCanonicalRow(t.findNearest(makePositionKey(prefixCanonical, position), Descending))
}

// findBefore returns the latest stored canonical block before a position, which must not be that of the genesis block.
func (t *blockIndex) findBefore(position types.Position) *Entry {
	return t.requireCanonicalRow(t.FindNext(makePositionKey(prefixCanonical, position), Descending))
}

func (t *blockIndex) requireCanonicalRow(row Row) *Entry {
	if row.Key == nil || row.Key[0] != prefixCanonical {
		t.store.Fail(fmt.Errorf("read the chain table: the head's chain lacks the genesis block: %w", pagefile.ErrDamaged))
	}
	return t.requireEntry(types.Root(row.Value))
}

// findCheckpoint returns the checkpoint of a finalized epoch (FC-FINAL-4), or nil if the history has a gap there.
// The finalized block can be older than the epoch's start, and the head's chain may have other blocks in between.
func (t *blockIndex) findCheckpoint(view *View, epoch uint64) *Entry {
	return t.findAncestorAt(types.SelectEarlier(types.NewSlotPosition(epoch*t.config.SlotsPerEpoch), view.Finalized.Header.Position))
}

// findServedCheckpoints returns the stored ones among the checkpoints of a view's two latest finalized epochs, older first.
func (t *blockIndex) findServedCheckpoints(view *View) []*Entry {
	if epoch := t.config.GetEpoch(view.Source.GetSlot()); epoch > 0 {
		if previous := t.findCheckpoint(view, epoch-1); previous != nil && previous.Root != view.Checkpoint.Root {
			return []*Entry{previous, view.Checkpoint}
		}
	}
	return []*Entry{view.Checkpoint}
}

// findAtOrAfter returns the first stored canonical block from a position on, or nil.
func (t *blockIndex) findAtOrAfter(position types.Position) *Entry {
	for entry := range t.scanEntries(makePositionKey(prefixCanonical, position)) {
		return entry
	}
	return nil
}

// findAncestorAt returns the latest block of the head's chain up to a position, or nil if a gap in the history may hide it.
func (t *blockIndex) findAncestorAt(position types.Position) *Entry {
	entry := t.findAtOrBefore(position)
	if successor := entry.Header.Position.GetSuccessor(); !position.IsBefore(successor) {
		if next := t.findAtOrAfter(successor); next != nil && next.Header.ParentRoot != entry.Root {
			return nil
		}
	}
	return entry
}

func (t *blockIndex) getHead() *Entry { return t.findAtOrBefore(types.LastPosition) }

// getTreeEntry returns a block of the tree below finalized, or nil.
func (t *blockIndex) getTreeEntry(root types.Root, finalized *Entry) *Entry {
	if entry := t.getEntry(root); entry != nil && !entry.Header.Position.IsBefore(finalized.Header.Position) {
		return entry
	}
	return nil
}

func (t *blockIndex) addCanonical(entry *Entry) {
	t.Put(makeEntryKey(entry.Root), types.Encode(entry))
	t.Put(makePositionKey(prefixCanonical, entry.Header.Position), entry.Root[:])
}

func (t *blockIndex) addSide(entry *Entry) {
	t.Put(makeEntryKey(entry.Root), types.Encode(entry))
	t.Put(makeSideKey(entry), entry.Root[:])
}

func (t *blockIndex) removeSide(entry *Entry) {
	t.Delete(makeEntryKey(entry.Root))
	t.Delete(makeSideKey(entry))
}

// setHead makes the chain that ends in head canonical, and returns the position at which it leaves the previous one.
func (t *blockIndex) setHead(head *Entry) types.Position {
	fork := head
	for !t.isCanonical(fork) {
		fork = t.requireEntry(fork.Header.ParentRoot)
	}
	for entry := range t.scanEntries(makePositionKey(prefixCanonical, fork.Header.Position.GetSuccessor())) {
		t.Delete(makePositionKey(prefixCanonical, entry.Header.Position))
		t.Put(makeSideKey(entry), entry.Root[:])
	}
	for entry := head; entry.Root != fork.Root; entry = t.requireEntry(entry.Header.ParentRoot) {
		t.Delete(makeSideKey(entry))
		t.Put(makePositionKey(prefixCanonical, entry.Header.Position), entry.Root[:])
	}
	return fork.Header.Position
}

// pruneSide calls remove for the side blocks that do not descend from finalized, which is canonical, and returns the best block of the tree.
func (t *blockIndex) pruneSide(finalized *Entry, remove func(*Entry)) (best *Entry) {
	best = t.getHead()
	for entry := range t.scanEntries([]byte{prefixSide}) { // Parents come first, because keys start with the position.
		if t.getTreeEntry(entry.Header.ParentRoot, finalized) == nil {
			remove(entry)
		} else if entry.outranks(best) {
			best = entry
		}
	}
	return best
}
