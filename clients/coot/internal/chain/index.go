package chain

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The first byte of each key in the table.
const (
	prefixEntry     = 'e' // block root: Entry
	prefixCanonical = 'c' // slot: root of the head's chain's block, finalized history included
	prefixSide      = 's' // slot, root: a block of the tree that is not on the head's chain
	prefixHandoff   = 'h' // set number: FinalizedRecord
	prefixRecord    = 'r' // source block slot, source.slot: FinalizedRecord
	prefixFailed    = 'f' // location: root of a failed block whose body is stored
	prefixFinalized = 't' // finalized slot: the clock slot by which it was finalized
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

// outranks compares by justified slot, then height, then slot (FC-HEAD-1).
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

func makeEntryKey(root types.Root) []byte { return append([]byte{prefixEntry}, root[:]...) }

func makeNamedKey(name string) []byte { return append([]byte{prefixNamed}, name...) }

func makeSideKey(entry *Entry) []byte {
	return append(makeKey(prefixSide, entry.Header.Slot), entry.Root[:]...)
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

func (t *blockIndex) commit() {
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

// scan iterates over the keys with the prefix of start, from start on. The caller may modify the table meanwhile.
func (t *blockIndex) scan(start []byte) iter.Seq2[[]byte, []byte] {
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
		for _, root := range t.scan(start) {
			if !yield(t.requireEntry(types.Root(root))) {
				return
			}
		}
	}
}

// ScanStoredEntries iterates over the committed blocks of all branches.
func ScanStoredEntries(store Store) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, value := range newBlockIndex(store, nil).scan([]byte{prefixEntry}) {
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
	return string(t.Get(makeKey(prefixCanonical, entry.Header.Slot))) == string(entry.Root[:])
}

// findAtOrBefore returns the latest stored canonical block up to slot. The genesis block always qualifies.
func (t *blockIndex) findAtOrBefore(slot uint64) *Entry {
	row := t.findNearest(makeKey(prefixCanonical, slot), Descending)
	if row.Key == nil || row.Key[0] != prefixCanonical {
		t.store.Fail(fmt.Errorf("read the chain table: no block up to slot=%d, expected the genesis block: %w", slot, pagefile.ErrDamaged))
	}
	return t.requireEntry(types.Root(row.Value))
}

// findCheckpoint returns the checkpoint of a finalized epoch (FC-FINAL-4), or nil if the history has a gap there.
// The finalized block can be older than the epoch's start, and the head's chain may have other blocks in between.
func (t *blockIndex) findCheckpoint(view *View, epoch uint64) *Entry {
	return t.findAncestorAt(min(epoch*t.config.SlotsPerEpoch, view.Finalized.Header.Slot))
}

// findServedCheckpoints returns the stored ones among the checkpoints of a view's two latest finalized epochs, older first.
func (t *blockIndex) findServedCheckpoints(view *View) []*Entry {
	if epoch := t.config.GetEpoch(view.SourceSlot); epoch > 0 {
		if previous := t.findCheckpoint(view, epoch-1); previous != nil && previous.Root != view.Checkpoint.Root {
			return []*Entry{previous, view.Checkpoint}
		}
	}
	return []*Entry{view.Checkpoint}
}

func (t *blockIndex) findAfter(slot uint64) *Entry {
	for entry := range t.scanEntries(makeKey(prefixCanonical, slot+1)) {
		return entry
	}
	return nil
}

// findAncestorAt returns the latest block of the head's chain up to slot, or nil if a gap in the history may hide it.
func (t *blockIndex) findAncestorAt(slot uint64) *Entry {
	entry := t.findAtOrBefore(slot)
	if entry.Header.Slot < slot {
		if next := t.findAfter(entry.Header.Slot); next != nil && next.Header.ParentRoot != entry.Root {
			return nil
		}
	}
	return entry
}

func (t *blockIndex) getHead() *Entry { return t.findAtOrBefore(math.MaxUint64) }

// getTreeEntry returns a block of the tree below finalized, or nil.
func (t *blockIndex) getTreeEntry(root types.Root, finalized *Entry) *Entry {
	if entry := t.getEntry(root); entry != nil && entry.Header.Slot >= finalized.Header.Slot {
		return entry
	}
	return nil
}

func (t *blockIndex) addCanonical(entry *Entry) {
	t.Put(makeEntryKey(entry.Root), types.Encode(entry))
	t.Put(makeKey(prefixCanonical, entry.Header.Slot), entry.Root[:])
}

func (t *blockIndex) addSide(entry *Entry) {
	t.Put(makeEntryKey(entry.Root), types.Encode(entry))
	t.Put(makeSideKey(entry), entry.Root[:])
}

func (t *blockIndex) removeSide(entry *Entry) {
	t.Delete(makeEntryKey(entry.Root))
	t.Delete(makeSideKey(entry))
}

// setHead makes the chain that ends in head canonical, and returns the slot at which it leaves the previous one.
func (t *blockIndex) setHead(head *Entry) (forkSlot uint64) {
	fork := head
	for !t.isCanonical(fork) {
		fork = t.requireEntry(fork.Header.ParentRoot)
	}
	for entry := range t.scanEntries(makeKey(prefixCanonical, fork.Header.Slot+1)) {
		t.Delete(makeKey(prefixCanonical, entry.Header.Slot))
		t.Put(makeSideKey(entry), entry.Root[:])
	}
	for entry := head; entry.Root != fork.Root; entry = t.requireEntry(entry.Header.ParentRoot) {
		t.Delete(makeSideKey(entry))
		t.Put(makeKey(prefixCanonical, entry.Header.Slot), entry.Root[:])
	}
	return fork.Header.Slot
}

// pruneSide calls remove for the side blocks that do not descend from finalized, which is canonical, and returns the best block of the tree.
func (t *blockIndex) pruneSide(finalized *Entry, remove func(*Entry)) (best *Entry) {
	best = t.getHead()
	for entry := range t.scanEntries([]byte{prefixSide}) { // Parents come first, because keys start with the slot.
		if t.getTreeEntry(entry.Header.ParentRoot, finalized) == nil {
			remove(entry)
		} else if entry.outranks(best) {
			best = entry
		}
	}
	return best
}
