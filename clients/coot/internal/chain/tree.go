package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Tree answers queries about the block tree and the finalized history. It is safe for concurrent use.
// Writers edit their own copy of the index, so a query never waits for a transition, a replay or an fsync.
type Tree struct {
	store  Store
	config *types.Config
	view   atomic.Pointer[View]
	// partRoots has those of recent blocks, so that a manifest costs no hashing.
	partRoots *lru.Cache[types.Root, []types.Root]

	// mutex guards index. A writer holds it only to replace index and view together.
	mutex sync.RWMutex
	index *blockIndex

	// peerTree has the same content on a peerStore. Its own peerTree is nil.
	peerTree *Tree
}

// GetView never blocks.
func (t *Tree) GetView() *View { return t.view.Load() }

func (t *Tree) publishView(index *blockIndex, view *View) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peerTree != nil {
		t.peerTree.publishView(index.withStore(t.peerTree.store), view)
	}
	t.index = index
	t.view.Store(view)
}

// preserveRows keeps the current values of the keys of rows visible to queries while a commit overwrites them. Only the writer calls it.
func (t *Tree) preserveRows(rows []Row) {
	pinned := t.index.clone()
	for _, row := range rows {
		pinned.Put(row.Key, t.index.Get(row.Key))
	}
	t.publishView(pinned, t.GetView())
}

// readTree runs a query that sees no partial change.
func readTree[T any](t *Tree, query func(view *View) T) T {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return query(t.GetView())
}

// GetEntry returns a block of the tree or of the finalized history, or nil.
func (t *Tree) GetEntry(root types.Root) *Entry {
	return readTree(t, func(*View) *Entry { return t.index.getEntry(root) })
}

// GetTreeEntry returns a block of the tree, or nil.
func (t *Tree) GetTreeEntry(root types.Root) *Entry {
	return readTree(t, func(view *View) *Entry { return t.index.getTreeEntry(root, view.Finalized) })
}

// ClassifyEntry reports whether a block is on the head's chain, and whether it is finalized.
func (t *Tree) ClassifyEntry(entry *Entry) (isCanonical, isFinalized bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	isCanonical = t.index.isCanonical(entry)
	return isCanonical, isCanonical && !entry.Header.Position.IsAfter(t.GetView().Finalized.Header.Position)
}

// GetAncestorAt returns the latest block of the head's chain up to a position, or ErrHistoryUnavailable.
func (t *Tree) GetAncestorAt(position types.Position) (*Entry, error) {
	if entry := readTree(t, func(*View) *Entry { return t.index.findAncestorAt(position) }); entry != nil {
		return entry, nil
	}
	return nil, fmt.Errorf("position=%d: %w", position, ErrHistoryUnavailable)
}

// GetCheckpoint returns the last block at or before an epoch's start (FC-FINAL-4). It returns nil for an epoch that is not finalized.
func (t *Tree) GetCheckpoint(epoch uint64) (*Entry, error) {
	if epoch > t.config.GetEpoch(t.GetView().Source.GetSlot()) {
		return nil, nil
	}
	if entry := readTree(t, func(view *View) *Entry { return t.index.findCheckpoint(view, epoch) }); entry != nil {
		return entry, nil
	}
	return nil, fmt.Errorf("epoch=%d: %w", epoch, ErrHistoryUnavailable)
}

// GetServedCheckpoints returns the checkpoints of the two latest finalized epochs, older first; one if they are equal or the older is missing.
func (t *Tree) GetServedCheckpoints() []*Entry {
	return readTree(t, func(view *View) []*Entry { return t.index.findServedCheckpoints(view) })
}

// ListBlocks returns up to limit consecutive blocks of the head's chain with positions in first..last.
// It stops at a gap in the history, and returns ErrHistoryUnavailable if the range starts in one.
func (t *Tree) ListBlocks(first, last types.Position, limit int) ([]*Entry, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.listBlocksLocked(first, last, limit)
}

// ListBlocksWithoutGap is ListBlocks that also returns ErrHistoryUnavailable if a gap ends the list early.
func (t *Tree) ListBlocksWithoutGap(first, last types.Position, limit int) ([]*Entry, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	entries, err := t.listBlocksLocked(first, last, limit)
	earliest := t.GetView().Earliest.Header.Position
	if len(entries) > 0 && len(entries) < limit && entries[len(entries)-1].Header.Position.IsBefore(types.SelectEarlier(earliest, last)) {
		return nil, fmt.Errorf("the blocks before position=%d: %w", earliest, ErrHistoryUnavailable)
	}
	return entries, err
}

func (t *Tree) listBlocksLocked(first, last types.Position, limit int) (entries []*Entry, err error) {
	var previous *Entry
	for entry := range t.index.scanEntries(makePositionKey(prefixCanonical, first)) {
		// No block lies between a plain slot and its initial segment.
		if position := entry.Header.Position; previous == nil && position.IsAfter(first) && (!position.IsInitial() || position.GetSlot() > first.GetSlot()) {
			previous = t.index.findAtOrBefore(first)
		}
		if previous != nil && entry.Header.ParentRoot != previous.Root {
			if len(entries) == 0 {
				err = fmt.Errorf("position=%d: %w", first, ErrHistoryUnavailable)
			}
			break
		}
		if entry.Header.Position.IsAfter(last) || len(entries) == limit {
			break
		}
		entries, previous = append(entries, entry), entry
	}
	return entries, err
}

// ListBlocksAfter returns the canonical blocks after the first canonical root of locator, oldest first (REQ-BLOCKS-1).
func (t *Tree) ListBlocksAfter(locator []types.Root, limit int) ([]*Entry, error) {
	for _, root := range locator {
		start := t.GetEntry(root)
		if start == nil {
			continue
		}
		if isCanonical, _ := t.ClassifyEntry(start); !isCanonical {
			continue
		}
		entries, err := t.ListBlocks(start.Header.Position.GetSuccessor(), types.LastPosition, limit)
		if len(entries) == 0 || entries[0].Header.ParentRoot == root {
			return entries, err
		}
		break
	}
	return nil, fmt.Errorf("no successor of a locator root: %w", ErrHistoryUnavailable)
}

// GetLocator returns the head, its ancestors at distances 1, 2, 4 and so on, and the finalized block (SYNC-FETCH-2).
// Past 64 blocks it doubles the distance in slots, so that its cost is logarithmic in the length of a stall.
// It adds the head's oldest ancestor that a peer with peerEarliestSlot may have, and anchor unless that is nil.
func (t *Tree) GetLocator(peerEarliestSlot uint64, anchor *types.Root) []types.Root {
	const walkedBlocks, sideSlots, consecutiveBlocks = 64, 16, 8
	return readTree(t, func(view *View) (roots []types.Root) {
		entry, headSlot := view.Head, view.Head.Header.GetSlot()
		// An overloaded network forks often. Without the recent side blocks, each fetch would repeat a branch from its fork.
		for _, root := range t.index.scanRows(makeKey(prefixSide, headSlot-min(headSlot, sideSlots))) {
			roots = append(roots, types.Root(root))
		}
		slices.Reverse(roots)
		roots = roots[:min(len(roots), sideSlots)]
		var listed []*Entry
		for distance := 0; entry.Header.Position.IsAfter(view.Finalized.Header.Position); distance++ {
			if distance < consecutiveBlocks || distance&(distance-1) == 0 || distance > walkedBlocks {
				listed = append(listed, entry)
			}
			if distance < walkedBlocks {
				entry = t.index.requireEntry(entry.Header.ParentRoot)
			} else {
				entry = t.index.findAtOrBefore(types.NewSlotPosition(headSlot - min(headSlot, 2*(headSlot-entry.Header.GetSlot()))))
			}
		}
		if peerEarliestSlot > view.Finalized.Header.GetSlot() {
			listed = append(listed, t.index.findAtOrAfter(types.NewSlotPosition(min(peerEarliestSlot, headSlot+1))))
		}
		if anchor != nil && *anchor != view.Finalized.Root {
			listed = append(listed, t.index.getTreeEntry(*anchor, view.Finalized))
		}
		listed = slices.DeleteFunc(listed, func(entry *Entry) bool { return entry == nil })
		slices.SortStableFunc(listed, func(left, right *Entry) int { return right.Header.Position.Compare(left.Header.Position) })
		for _, entry := range listed {
			roots = append(roots, entry.Root)
		}
		return append(slices.Compact(roots), view.Finalized.Root)
	})
}

// FindByStateRoot searches the genesis block, the served checkpoints, the finalized block and the rest of the head's chain, a few blocks under each lock.
func (t *Tree) FindByStateRoot(stateRoot types.Root) *Entry {
	genesis := readTree(t, func(*View) *Entry { return t.index.findAtOrBefore(types.Position{}) })
	for entries, next := append(t.GetServedCheckpoints(), genesis), t.GetView().Finalized.Header.Position; len(entries) > 0; {
		if index := slices.IndexFunc(entries, func(entry *Entry) bool { return entry.Header.StateRoot == stateRoot }); index >= 0 {
			return entries[index]
		}
		entries, _ = t.ListBlocks(next, types.LastPosition, 64)
		if len(entries) > 0 {
			next = entries[len(entries)-1].Header.Position.GetSuccessor()
		}
	}
	return nil
}

// Inclusion is a transfer on the head's chain.
type Inclusion struct {
	*TransferRecord
	// Block is nil if no stored block has the transfer.
	Block *Entry
}

// FindTransfers returns the transfer of the head's chain with the sender and nonce of each id. The head cannot change until it returns.
func (t *Tree) FindTransfers(ids []types.TransferID) ([]Inclusion, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	blocks := map[uint64]*Entry{}
	records, err := t.store.FindTransfers(ids, func(position types.Position, location uint64) bool {
		if block := t.index.findAtOrBefore(position); block.Location == location {
			blocks[location] = block
		}
		return blocks[location] != nil
	})
	inclusions := make([]Inclusion, len(records))
	for index := range records {
		inclusions[index] = Inclusion{&records[index], blocks[records[index].Location]}
	}
	return inclusions, err
}

// FindRecord returns the first adopted record whose source block is at or above a position, or nil (NODE-STORE-5).
func (t *Tree) FindRecord(position types.Position) []byte {
	return readTree(t, func(*View) []byte {
		for _, encoded := range t.index.scanRows(makePositionKey(prefixRecord, position)) {
			return encoded
		}
		return nil
	})
}

// ListHandoffs returns consecutive handoffs from a set number on, within maxBytes of encoding.
func (t *Tree) ListHandoffs(firstSetNumber uint64, maxBytes int) *types.Handoffs {
	return readTree(t, func(*View) *types.Handoffs {
		var handoffs types.Handoffs
		for _, encoded := range t.index.scanRows(makeKey(prefixHandoff, firstSetNumber)) {
			maxBytes -= len(encoded) + 4
			if maxBytes < 0 {
				break
			}
			handoffs.Records = append(handoffs.Records, *decodeValue[types.FinalizedRecord](t.store, encoded))
		}
		return &handoffs
	})
}

// GetVoteData returns the vote data of a stored block other than the genesis block (STF-VOTE-1), or nil. It needs no state.
func (t *Tree) GetVoteData(root types.Root) *types.VoteData {
	return readTree(t, func(*View) *types.VoteData {
		entry := t.index.getEntry(root)
		if entry == nil || entry.Header.Height == 0 {
			return nil
		}
		header, boundary := &entry.Header, t.config.GetBoundary(entry.Header.JustifiedPosition)
		for entry.Header.Position.IsAfter(boundary) && !t.index.isCanonical(entry) {
			entry = t.index.requireEntry(entry.Header.ParentRoot)
		}
		if entry.Header.Position.IsAfter(boundary) {
			entry = t.index.findAtOrBefore(boundary)
		}
		return &types.VoteData{Round: header.Position.Encoded, BlockRoot: root, Source: types.Justified{Position: header.JustifiedPosition, Root: entry.Root},
			SetsRoot: header.SetsRoot}
	})
}

// ListEntriesAt returns the blocks at a position, on any branch.
func (t *Tree) ListEntriesAt(position types.Position) []*Entry {
	return readTree(t, func(*View) (entries []*Entry) {
		for _, prefix := range [][]byte{makePositionKey(prefixCanonical, position), makePositionKey(prefixSide, position)} {
			for key, root := range t.index.scanRows(prefix) {
				if !bytes.HasPrefix(key, prefix) {
					break
				}
				// A plain slot's key is also a prefix of those of its segments.
				if entry := t.index.requireEntry(types.Root(root)); entry.Header.Position == position {
					entries = append(entries, entry)
				}
			}
		}
		return entries
	})
}

// FindFirstSegment returns the oldest ancestor of a block in that block's slot, or nil if the history lacks a part of the slot.
func (t *Tree) FindFirstSegment(entry *Entry) *Entry {
	for !entry.Header.Position.IsInitial() {
		parent := t.GetEntry(entry.Header.ParentRoot)
		if parent == nil {
			return nil
		}
		if parent.Header.GetSlot() < entry.Header.GetSlot() {
			break
		}
		entry = parent
	}
	return entry
}

// ComputeTimeMs returns the later of a clock and the start of the highest slot of any block of the tree but the genesis block (REQ-TIME-1).
func (t *Tree) ComputeTimeMs(timeSource clock.Clock) uint64 {
	highestSlot := readTree(t, func(view *View) uint64 {
		if row := t.index.FindNext([]byte{prefixSide + 1}, Descending); row.Key != nil && row.Key[0] == prefixSide {
			return max(view.Head.Header.GetSlot(), binary.BigEndian.Uint64(row.Key[1:]))
		}
		return view.Head.Header.GetSlot()
	})
	timeMs := timeSource.Now().UnixMilli()
	if highestSlot > 0 {
		timeMs = max(timeMs, t.config.GetSlotStart(int64(highestSlot)).UnixMilli())
	}
	return uint64(timeMs)
}

// ListCertifiedBlocksAfter is ListBlocksAfter along the chain of the highest certificate's block (REQ-BLOCKS-3).
func (t *Tree) ListCertifiedBlocksAfter(locator []types.Root, limit int) ([]*Entry, error) {
	var fork *Entry
	branch := readTree(t, func(view *View) (newestFirst []*Entry) {
		if view.Highest == nil {
			return nil
		}
		fork = t.index.requireEntry(view.Highest.Data.BlockRoot)
		for !t.index.isCanonical(fork) {
			newestFirst = append(newestFirst, fork)
			fork = t.index.requireEntry(fork.Header.ParentRoot)
		}
		return newestFirst
	})
	if fork == nil {
		return nil, fmt.Errorf("no highest certificate: %w", ErrHistoryUnavailable)
	}
	slices.Reverse(branch)
	for _, root := range locator {
		if index := slices.IndexFunc(branch, func(entry *Entry) bool { return entry.Root == root }); index >= 0 {
			return branch[index+1 : min(len(branch), index+1+limit)], nil
		}
		if start := t.GetEntry(root); start == nil || start.Header.Position.IsAfter(fork.Header.Position) {
			continue
		}
		entries, err := t.ListBlocksAfter([]types.Root{root}, limit)
		if err != nil {
			continue
		}
		entries = slices.DeleteFunc(entries, func(entry *Entry) bool { return entry.Header.Position.IsAfter(fork.Header.Position) })
		if root == fork.Root || len(entries) > 0 && entries[len(entries)-1].Root == fork.Root {
			entries = append(entries, branch...)
		}
		return entries[:min(len(entries), limit)], nil
	}
	return nil, fmt.Errorf("no successor of a locator root: %w", ErrHistoryUnavailable)
}
