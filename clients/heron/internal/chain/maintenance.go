package chain

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxFinalizedSnapshots covers the two latest epoch checkpoints (REQ-CHUNKS-2).
	maxFinalizedSnapshots = 2
	// maxUnfinalizedSnapshots covers the checkpoints that the end of a stall finalizes. One more
	// is kept while the justified block is in the epoch before the head's.
	maxUnfinalizedSnapshots = 2
	// maxReplaySlots, a number of slots with a block, bounds the replay after a restart (NODE-STORE-4).
	maxReplaySlots = 128
)

// CanDeferMaintenance reports whether MaintainStorage should wait. Nodes that share a disk would delay
// every fsync if all wrote an epoch's snapshot at once, so nodeSeed selects a slot in the epoch's first
// three quarters. Until then the checkpoint is served from memory, and a restart replays from the previous one.
func (a *Archive) CanDeferMaintenance(nodeSeed uint64) (canDefer bool) {
	config, slot := &a.Rules.Config, a.GetCurrentSlot()
	epochStart := config.EpochStart(slot)
	maxDelaySlots := min(config.SlotsPerEpoch*3/4, maxReplaySlots-min(config.SlotsPerEpoch, maxReplaySlots))
	if epochStart == 0 || slot >= epochStart+nodeSeed%(maxDelaySlots+1) {
		return false
	}
	var current, previous *store.Entry
	a.Read(func(view *View) {
		canDefer = view.Head.Header.GetSlot() >= epochStart
		current, _ = a.Store.FindCanonical(types.NewPlainPosition(epochStart))
		previous, _ = a.Store.FindCanonical(types.NewPlainPosition(epochStart - config.SlotsPerEpoch))
	})
	return canDefer && current != nil && previous != nil && a.states.findCachedState(current.Root) != nil &&
		slices.Contains(a.Store.ListSnapshots(), previous.GetSnapshotID())
}

// MaintainStorage writes and deletes snapshots (NODE-STORE-4), applies the retention limit and
// frees orphaned blocks. The node calls it in the background after each change.
func (a *Archive) MaintainStorage() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	view, snapshots := a.writeMissingSnapshots()
	a.pruneHistory(types.MinPosition(a.deleteExcessSnapshots(view, snapshots), types.NewPlainPosition(a.GetBackfillSlot(view))))
	a.Store.FreeOrphanedBlocks(min(view.Finalized.Header.GetSlot(), view.GetClosedSlot()))
}

// SaveCheckpoints writes the snapshots that MaintainStorage has yet to write. A restart or a fork can
// take a checkpoint's state from memory before that.
func (a *Archive) SaveCheckpoints() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.writeMissingSnapshots()
}

// writeMissingSnapshots returns the view that it used, and all snapshots. The caller holds a.mutex.
func (a *Archive) writeMissingSnapshots() (view *View, snapshots []store.SnapshotID) {
	var expected []*store.Entry
	a.Read(func(current *View) {
		view, expected = current, a.ListCheckpoints(current)
		headCheckpoint, _ := a.Store.FindCanonical(a.Rules.Config.GetEpochBoundary(view.Head.Header.Position))
		expected = append(expected, headCheckpoint)
	})
	snapshots = a.Store.ListSnapshots()
	for _, entry := range slices.Backward(expected) {
		isBeforeAnchor := len(snapshots) > 0 && entry.Header.Position.IsBefore(snapshots[len(snapshots)-1].Position) && entry.Root != view.Checkpoint.Root
		if isBeforeAnchor || slices.Contains(snapshots, entry.GetSnapshotID()) {
			continue
		}
		postState, err := a.states.replayState(entry)
		if err != nil {
			a.Logger.Debug("cannot prepare a snapshot", "position", entry.Header.Position, "error", err)
			continue
		}
		a.Store.WriteSnapshot(entry.GetSnapshotID(), postState)
		snapshots = a.Store.ListSnapshots()
	}
	a.states.releaseSaved(snapshots)
	return view, snapshots
}

// deleteExcessSnapshots returns the position of the oldest finalized snapshot that it keeps.
func (a *Archive) deleteExcessSnapshots(view *View, snapshots []store.SnapshotID) (oldest types.Position) {
	finalizedCount, unfinalizedCount, unfinalizedLimit := 0, 0, maxUnfinalizedSnapshots
	if config := &a.Rules.Config; config.GetEpoch(view.Head.Header.JustifiedPosition.GetSlot())+1 == config.GetEpoch(view.Head.Header.GetSlot()) {
		unfinalizedLimit++
	}
	checkpoints := a.ListCheckpoints(view)
	for _, id := range snapshots {
		isCanonical := a.Store.IsCanonical(id.Root, id.Position)
		// A snapshot from writeSnapshotAfter must not displace one that peers download.
		isServed := slices.ContainsFunc(checkpoints, func(entry *store.Entry) bool { return entry.Root == id.Root })
		switch {
		case isCanonical && id.Position.IsAfter(view.Finalized.Header.Position) && unfinalizedCount < unfinalizedLimit:
			unfinalizedCount++
		case isCanonical && id.Position.IsAtOrBefore(view.Finalized.Header.Position) && (finalizedCount < maxFinalizedSnapshots || isServed):
			finalizedCount++
			oldest = id.Position
		default:
			a.Store.DeleteSnapshot(id)
		}
	}
	return oldest
}

// pruneHistory deletes the blocks before the latest one at or before limit, except the genesis block.
func (a *Archive) pruneHistory(limit types.Position) {
	if limit.IsZero() {
		return
	}
	kept, _ := a.Store.FindCanonical(limit)
	needsDeleteIndex := sync.OnceValue(a.Store.NeedsDeleteIndex)
	for {
		_, oldest := a.Store.FindCanonical(types.NewPlainPosition(0))
		if oldest == nil || oldest.Header.Position.IsAtOrAfter(kept.Header.Position) {
			break
		}
		var block *types.Block
		if needsDeleteIndex() {
			block, _ = a.Store.ReadBlock(oldest) // The index entries of an unreadable block stay, and lookups skip them.
		}
		a.editHistory(func(batch *store.Batch, next *View) {
			if block != nil {
				batch.DeleteIndex(block)
			}
			a.deleteFromHistory(batch, next, oldest)
		})
		a.Store.FreePrunedBlock(oldest, kept.Header.GetSlot())
	}
	a.Store.DeleteGenerations(kept.Header.GetSlot())
	a.Store.DeleteBlockFiles(kept.Header.GetSlot())
}
