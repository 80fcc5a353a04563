package chain

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
)

const (
	// maxFinalizedSnapshots covers the two latest epoch checkpoints (REQ-CHUNKS-2).
	maxFinalizedSnapshots = 2
	// maxUnfinalizedSnapshots covers the checkpoints that the end of a stall finalizes. One more
	// is kept while the justified block is in the epoch before the head's.
	maxUnfinalizedSnapshots = 2
)

// MaintainStorage writes and deletes snapshots (NODE-STORE-4), applies the retention limit and
// frees orphaned blocks. The node calls it in the background after each change.
func (c *Chain) MaintainStorage() {
	c.snapshots.Lock()
	defer c.snapshots.Unlock()
	var view *View
	var expected []*store.Entry
	c.Read(func(current *View) {
		view, expected = current, c.ListCheckpoints(current)
		headCheckpoint, _ := c.Store.FindCanonical(c.Rules.Config.EpochStart(view.Head.Header.Slot))
		expected = append(expected, headCheckpoint)
	})
	snapshots := c.Store.ListSnapshots()
	for _, entry := range slices.Backward(expected) {
		isBeforeJump := len(snapshots) > 0 && entry.Header.Slot < snapshots[len(snapshots)-1].Slot && entry.Root != view.Checkpoint.Root
		if isBeforeJump || slices.Contains(snapshots, entry.GetSnapshotID()) {
			continue
		}
		postState, err := c.replayState(entry)
		if err != nil {
			c.Logger.Debug("cannot prepare a snapshot", "slot", entry.Header.Slot, "error", err)
			continue
		}
		c.Store.WriteSnapshot(entry.GetSnapshotID(), postState)
		snapshots = c.Store.ListSnapshots()
	}
	c.states.releaseSaved(snapshots)
	c.pruneHistory(min(c.deleteSpareSnapshots(view, snapshots), c.getRetentionSlot(view)))
	c.Store.FreeOrphanedBlocks(view.Finalized.Header.Slot)
}

// deleteSpareSnapshots returns the slot of the oldest finalized snapshot that it keeps.
func (c *Chain) deleteSpareSnapshots(view *View, snapshots []store.SnapshotID) (oldestSlot uint64) {
	finalizedCount, unfinalizedCount, unfinalizedLimit := 0, 0, maxUnfinalizedSnapshots
	if config := &c.Rules.Config; config.Epoch(view.Head.Header.JustifiedSlot)+1 == config.Epoch(view.Head.Header.Slot) {
		unfinalizedLimit++
	}
	for _, id := range snapshots {
		isCanonical := c.Store.IsCanonical(id.Root, id.Slot)
		switch {
		case isCanonical && id.Slot > view.Finalized.Header.Slot && unfinalizedCount < unfinalizedLimit:
			unfinalizedCount++
		case isCanonical && id.Slot <= view.Finalized.Header.Slot && finalizedCount < maxFinalizedSnapshots:
			finalizedCount++
			oldestSlot = id.Slot
		default:
			c.Store.DeleteSnapshot(id)
		}
	}
	return oldestSlot
}

// getRetentionSlot returns the slot from which the node keeps history.
func (c *Chain) getRetentionSlot(view *View) uint64 {
	epoch := c.GetFinalizedEpoch(view)
	if c.RetainEpochs == 0 || view.IsPinPending || epoch <= c.RetainEpochs {
		return 0
	}
	return (epoch - c.RetainEpochs) * c.Rules.Config.SlotsPerEpoch
}

// pruneHistory deletes the blocks before the latest one at or before slot, except the genesis block.
func (c *Chain) pruneHistory(slot uint64) {
	if slot == 0 {
		return
	}
	kept, _ := c.Store.FindCanonical(slot)
	for {
		_, oldest := c.Store.FindCanonical(0)
		if oldest == nil || oldest.Header.Slot >= kept.Header.Slot {
			break
		}
		_, following := c.Store.FindCanonical(oldest.Header.Slot)
		block, readErr := c.Store.ReadBlock(oldest)
		c.editHistory(func(batch *store.Batch) {
			if readErr == nil { // Otherwise the index entries stay, and lookups skip them.
				batch.DeleteIndex(block)
			}
			batch.DeleteCanonical(oldest.Header.Slot)
			batch.DeleteEntry(oldest.Root)
			batch.DeleteRecords(oldest.Header.Slot)
			if c.next.Earliest.Header.Slot <= oldest.Header.Slot {
				c.next.Earliest = following
			}
		})
		c.Store.FreePrunedBlock(oldest, kept.Header.Slot)
	}
	c.Store.DeleteSegments(kept.Header.Slot)
}
