package chain

import (
	"cmp"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/proof"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxBlocksPerStep bounds the time for which history maintenance delays an import.
	maxBlocksPerStep = 1024
	maxLocatorRoots  = 62
)

// FindBlockAtOrBefore returns the head's latest ancestor at or before slot, or nil if the node
// lacks that history. For an unfinalized slot, call it inside Read.
func (c *Chain) FindBlockAtOrBefore(slot uint64) *store.Entry {
	entry, next := c.Store.FindCanonical(slot)
	if entry.Header.Slot == slot || next == nil || next.Header.ParentRoot == entry.Root {
		return entry
	}
	return nil
}

// FindCheckpoint returns the checkpoint of a finalized epoch (FC-FINAL-4), or nil if the node lacks
// that history. The head's chain may have blocks between the finalized block and the boundary.
func (c *Chain) FindCheckpoint(view *View, epoch uint64) *store.Entry {
	if slot := epoch * c.Rules.Config.SlotsPerEpoch; slot < view.Finalized.Header.Slot {
		return c.FindBlockAtOrBefore(slot)
	}
	return view.Finalized
}

// ListChain returns up to count consecutive blocks of the head's chain after the canonical block
// previous. It stops at a gap.
func (c *Chain) ListChain(previous *store.Entry, count int) (entries []*store.Entry) {
	c.Store.ScanCanonical(previous.Header.Slot+1, func(entry *store.Entry) bool {
		if entry.Header.ParentRoot != previous.Root {
			return false
		}
		previous, entries = entry, append(entries, entry)
		return len(entries) < count
	})
	return entries
}

// BuildLocator lists the head, ancestors at growing distances, and the finalized block (SYNC-FETCH-2).
// Distances are in slots, which the store indexes. The side branches that grew last come first, so
// that an interrupted fetch resumes where it stopped.
func (c *Chain) BuildLocator() (roots []types.Root) {
	const maxSideTips = 4
	c.Read(func(view *View) {
		tips := slices.DeleteFunc(c.Store.ListTips(), func(tip *store.Entry) bool { return tip.Root == view.Head.Root })
		slices.SortFunc(tips, func(a, b *store.Entry) int { return cmp.Compare(b.ImportOrder, a.ImportOrder) })
		for _, tip := range tips[:min(len(tips), maxSideTips)] {
			roots = append(roots, tip.Root)
		}
		entry := view.Head
		for distance := uint64(1); entry.Header.Slot > view.Finalized.Header.Slot && len(roots) < maxLocatorRoots; distance *= 2 {
			roots = append(roots, entry.Root)
			entry, _ = c.Store.FindCanonical(min(entry.Header.Slot-1, view.Head.Header.Slot-min(distance, view.Head.Header.Slot)))
		}
		roots = append(roots, view.Finalized.Root)
	})
	return roots
}

// ListCheckpoints returns the two latest finalized epoch checkpoints that the node has, newest first.
func (c *Chain) ListCheckpoints(view *View) []*store.Entry {
	checkpoints := []*store.Entry{view.Checkpoint}
	if epoch := c.GetFinalizedEpoch(view); epoch > 0 {
		if previous := c.FindCheckpoint(view, epoch-1); previous != nil {
			checkpoints = append(checkpoints, previous)
		}
	}
	return checkpoints
}

// BuildAnchor implements REQ-ANCHOR-1. It returns nil if there is none.
func (c *Chain) BuildAnchor() *types.CheckpointAnchor {
	view := c.GetView()
	if view.Record == nil || view.IsPinPending {
		return nil
	}
	if anchor := c.buildAnchorFor(view.Record); anchor != nil {
		return anchor
	}
	if checkpoints := c.ListCheckpoints(view); len(checkpoints) > 1 {
		return c.buildAnchorFor(c.Store.FindRecord(checkpoints[1].Header.Slot))
	}
	return nil
}

func (c *Chain) buildAnchorFor(record *types.FinalizedRecord) *types.CheckpointAnchor {
	epochStart := c.Rules.Config.EpochStart(record.Proof.Data.Source.Slot)
	anchor := &types.CheckpointAnchor{Record: *record}
	entry := c.Store.GetEntry(record.Proof.Data.Source.Root)
	for entry != nil && entry.Header.Slot > epochStart {
		if entry = c.Store.GetEntry(entry.Header.ParentRoot); entry != nil {
			anchor.Headers = append(anchor.Headers, entry.Header)
		}
	}
	if entry == nil || epochStart == 0 {
		return nil
	}
	source := c.OpenState(entry)
	if source == nil {
		return nil
	}
	defer source.Close()
	anchor.Manifest = *source.GetManifest()
	return anchor
}

func (c *Chain) editHistory(edit func(batch *store.Batch)) {
	c.writer.Lock()
	defer c.writer.Unlock()
	c.change(nil, func() {
		c.Store.Write(func(batch *store.Batch) {
			edit(batch)
			c.putFinality(batch)
		})
	})
}

// NeedsBackfill reports whether the block before view.Earliest is missing and within the retention limit.
func (c *Chain) NeedsBackfill(view *View) bool {
	return view.Earliest.Header.Slot > c.getRetentionSlot(view)
}

// JoinStoredHistory extends Earliest over history that the store has from before a jump. It
// reports whether it did.
func (c *Chain) JoinStoredHistory() bool {
	start := c.GetView().Earliest
	earliest := start
	for range maxBlocksPerStep {
		parent := c.Store.GetEntry(earliest.Header.ParentRoot)
		if parent == nil || !c.Store.IsCanonical(parent.Root, parent.Header.Slot) {
			break
		}
		earliest = parent
	}
	if earliest == start {
		return false
	}
	c.editHistory(func(*store.Batch) {
		if c.next.Earliest.Root == start.Root && c.Store.GetEntry(earliest.Root) != nil {
			c.next.Earliest = earliest
		}
	})
	return true
}

// Backfill verifies and stores the parent of child, the earliest block (SYNC-BACKFILL-1).
func (c *Chain) Backfill(child *store.Entry, block *types.Block) error {
	if err := proof.VerifyAnchorBlock(c.Rules, block, child.Header.ParentRoot, c.GetView().FinalizedState); err != nil {
		return fmt.Errorf("SYNC-BACKFILL-1: %w", err)
	}
	c.snapshots.Lock() // Until the entry is written, MaintainStorage would take the bytes for an orphan's.
	defer c.snapshots.Unlock()
	entry := c.Store.AppendBlock(block)
	entry.ChildCount = 1
	c.editHistory(func(batch *store.Batch) {
		if c.next.Earliest.Root == child.Root {
			batch.PutEntry(entry)
			batch.PutCanonical(entry, block)
			c.next.Earliest = entry
		}
	})
	return nil
}
