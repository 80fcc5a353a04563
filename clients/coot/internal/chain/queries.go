package chain

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// readTree runs a query that sees no partial change.
func readTree[T any](c *Chain, query func(view *View) T) T {
	c.treeMutex.RLock()
	defer c.treeMutex.RUnlock()
	return query(c.GetView())
}

// GetEntry returns a block of the tree or of the finalized history, or nil.
func (c *Chain) GetEntry(root types.Root) *Entry {
	return readTree(c, func(*View) *Entry { return c.tree.getEntry(root) })
}

// GetTreeEntry returns a block of the tree, or nil.
func (c *Chain) GetTreeEntry(root types.Root) *Entry {
	return readTree(c, func(view *View) *Entry { return c.tree.getTreeEntry(root, view.Finalized) })
}

// GetStanding reports whether a block is on the head's chain, and whether it is finalized.
func (c *Chain) GetStanding(entry *Entry) (isCanonical, isFinalized bool) {
	c.treeMutex.RLock()
	defer c.treeMutex.RUnlock()
	isCanonical = c.tree.isCanonical(entry)
	return isCanonical, isCanonical && entry.Header.Slot <= c.GetView().Finalized.Header.Slot
}

// GetAncestorAt returns the latest block of the head's chain up to slot, or ErrHistoryUnavailable.
func (c *Chain) GetAncestorAt(slot uint64) (*Entry, error) {
	if entry := readTree(c, func(*View) *Entry { return c.tree.findAncestorAt(slot) }); entry != nil {
		return entry, nil
	}
	return nil, fmt.Errorf("slot=%d: %w", slot, ErrHistoryUnavailable)
}

// GetCheckpoint implements FC-FINAL-4. It returns nil for an epoch that is not finalized.
func (c *Chain) GetCheckpoint(epoch uint64) (*Entry, error) {
	if epoch > c.GetEpoch(c.GetView().SourceSlot) {
		return nil, nil
	}
	if entry := readTree(c, func(view *View) *Entry { return c.findCheckpoint(view, epoch) }); entry != nil {
		return entry, nil
	}
	return nil, fmt.Errorf("epoch=%d: %w", epoch, ErrHistoryUnavailable)
}

// GetServedCheckpoints returns the checkpoints of the two latest finalized epochs, older first; one if they are equal or the older is missing.
func (c *Chain) GetServedCheckpoints() []*Entry { return readTree(c, c.findServedCheckpoints) }

// ListBlocks returns up to limit consecutive blocks of the head's chain with slots in firstSlot..lastSlot.
// It stops at a gap in the history, and returns ErrHistoryUnavailable if the range starts in one.
func (c *Chain) ListBlocks(firstSlot, lastSlot uint64, limit int) (entries []*Entry, err error) {
	c.treeMutex.RLock()
	defer c.treeMutex.RUnlock()
	var previous *Entry
	for entry := range c.tree.scanEntries(makeKey(prefixCanonical, firstSlot)) {
		if previous == nil && entry.Header.Slot > firstSlot {
			previous = c.tree.findAtOrBefore(firstSlot)
		}
		if previous != nil && entry.Header.ParentRoot != previous.Root {
			if len(entries) == 0 {
				err = fmt.Errorf("slot=%d: %w", firstSlot, ErrHistoryUnavailable)
			}
			break
		}
		if entry.Header.Slot > lastSlot || len(entries) == limit {
			break
		}
		entries, previous = append(entries, entry), entry
	}
	return entries, err
}

// ListBlocksAfter implements REQ-BLOCKS-1.
func (c *Chain) ListBlocksAfter(locator []types.Root, limit int) ([]*Entry, error) {
	for _, root := range locator {
		start := c.GetEntry(root)
		if start == nil {
			continue
		}
		if isCanonical, _ := c.GetStanding(start); !isCanonical {
			continue
		}
		entries, err := c.ListBlocks(start.Header.Slot+1, types.MaxSlot, limit)
		if len(entries) == 0 || entries[0].Header.ParentRoot == root {
			return entries, err
		}
		break
	}
	return nil, fmt.Errorf("no successor of a locator root: %w", ErrHistoryUnavailable)
}

// GetLocator returns the head, its ancestors at distances 1, 2, 4 and so on, and the finalized block (SYNC-FETCH-2).
// Past 64 blocks it doubles the distance in slots, so that its cost is logarithmic in the length of a stall.
func (c *Chain) GetLocator() []types.Root {
	const walkedBlocks = 64
	return readTree(c, func(view *View) (roots []types.Root) {
		entry, headSlot := view.Head, view.Head.Header.Slot
		for distance := 0; entry.Header.Slot > view.Finalized.Header.Slot; distance++ {
			if distance&(distance-1) == 0 || distance > walkedBlocks {
				roots = append(roots, entry.Root)
			}
			if distance < walkedBlocks {
				entry = c.tree.requireEntry(entry.Header.ParentRoot)
			} else {
				entry = c.tree.findAtOrBefore(headSlot - min(headSlot, 2*(headSlot-entry.Header.Slot)))
			}
		}
		return append(roots, view.Finalized.Root)
	})
}

// FindByStateRoot searches the served checkpoints, the finalized block and the rest of the head's chain, a few blocks under each lock.
func (c *Chain) FindByStateRoot(stateRoot types.Root) *Entry {
	for entries, nextSlot := c.GetServedCheckpoints(), c.GetView().Finalized.Header.Slot; len(entries) > 0; {
		if index := slices.IndexFunc(entries, func(entry *Entry) bool { return entry.Header.StateRoot == stateRoot }); index >= 0 {
			return entries[index]
		}
		if entries, _ = c.ListBlocks(nextSlot, types.MaxSlot, 64); len(entries) > 0 {
			nextSlot = entries[len(entries)-1].Header.Slot + 1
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
func (c *Chain) FindTransfers(ids []types.TransferID) ([]Inclusion, error) {
	c.treeMutex.RLock()
	defer c.treeMutex.RUnlock()
	blocks := map[uint64]*Entry{}
	records, err := c.tree.FindTransfers(ids, func(slot, location uint64) bool {
		if block := c.tree.findAtOrBefore(slot); block.Location == location {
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

// FindRecord returns the first adopted record whose source block is at or above slot, or nil (NODE-STORE-5).
func (c *Chain) FindRecord(slot uint64) []byte {
	return readTree(c, func(*View) []byte {
		for _, encoded := range c.tree.scan(makeKey(prefixRecord, slot)) {
			return encoded
		}
		return nil
	})
}

// ListHandoffs returns consecutive handoffs from a set number on, within maxBytes of encoding.
func (c *Chain) ListHandoffs(firstSetNumber uint64, maxBytes int) *types.Handoffs {
	return readTree(c, func(*View) *types.Handoffs {
		var handoffs types.Handoffs
		for _, encoded := range c.tree.scan(makeKey(prefixHandoff, firstSetNumber)) {
			if maxBytes -= len(encoded) + 4; maxBytes < 0 {
				break
			}
			handoffs.Records = append(handoffs.Records, *decodeValue[types.FinalizedRecord](c.tree.Store, encoded))
		}
		return &handoffs
	})
}

// GetAnchor implements REQ-ANCHOR-1. It returns nil if the node has none.
func (c *Chain) GetAnchor() (*types.CheckpointAnchor, error) {
	view := c.GetView()
	if view.Record == nil || c.GetEpoch(view.SourceSlot) == 0 || !c.IsPinEstablished() {
		return nil, nil
	}
	source, err := c.OpenState(view.Checkpoint)
	if err != nil || source == nil {
		return nil, err
	}
	anchor := &types.CheckpointAnchor{Record: *view.Record, Manifest: *source.GetManifest()}
	for entry := view.Finalized; entry.Root != view.Checkpoint.Root; {
		if entry = c.GetEntry(entry.Header.ParentRoot); entry == nil {
			return nil, nil
		}
		anchor.Headers = append(anchor.Headers, entry.Header)
	}
	return anchor, nil
}

// IsTreeVoteData reports whether data is the vote data of a block in the tree (STF-VOTE-1), without a replay.
func (c *Chain) IsTreeVoteData(data *types.VoteData) bool {
	return readTree(c, func(view *View) bool {
		entry := c.tree.getTreeEntry(data.BlockRoot, view.Finalized)
		if entry == nil || entry.Header.Height == 0 || entry.Header.Slot != data.Slot ||
			entry.Header.SetsRoot != data.SetsRoot || entry.Header.JustifiedSlot != data.Source.Slot {
			return false
		}
		boundary := c.GetBoundary(data.Source.Slot)
		for entry.Header.Slot > boundary && !c.tree.isCanonical(entry) {
			entry = c.tree.requireEntry(entry.Header.ParentRoot)
		}
		if entry.Header.Slot > boundary {
			entry = c.tree.findAtOrBefore(boundary)
		}
		return entry.Root == data.Source.Root
	})
}
