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
	// maxReplayBlocks bounds the replay after a restart (NODE-STORE-4).
	maxReplayBlocks = 128
)

// CanDeferMaintenance reports whether MaintainStorage should wait. Nodes that share a disk would delay
// every fsync if all wrote an epoch's snapshot at once, so nodeSeed selects a slot in the epoch's first
// three quarters. Until then the checkpoint is served from memory, and a restart replays from the previous one.
func (a *Archive) CanDeferMaintenance(nodeSeed uint64) (canDefer bool) {
	config, slot := &a.Rules.Config, a.GetCurrentSlot()
	epochStart := config.EpochStart(slot)
	maxDelaySlots := min(config.SlotsPerEpoch*3/4, maxReplayBlocks-min(config.SlotsPerEpoch, maxReplayBlocks))
	if epochStart == 0 || slot >= epochStart+nodeSeed%(maxDelaySlots+1) {
		return false
	}
	var current, previous *store.Entry
	a.Read(func(view *View) {
		canDefer = view.Head.Header.Slot >= epochStart
		current, _ = a.Store.FindCanonical(epochStart)
		previous, _ = a.Store.FindCanonical(epochStart - config.SlotsPerEpoch)
	})
	return canDefer && current != nil && previous != nil && a.states.findCachedState(current.Root) != nil &&
		slices.Contains(a.Store.ListSnapshots(), previous.GetSnapshotID())
}

// MaintainStorage writes and deletes snapshots (NODE-STORE-4), applies the retention limit and
// frees orphaned blocks. The node calls it in the background after each change.
func (a *Archive) MaintainStorage() {
	horizon := a.GetView().Horizon // A later one may follow a clock step that the stored times do not reflect yet.
	a.RecordFinalizationTime()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	view, snapshots := a.writeMissingSnapshots()
	a.pruneHistory(min(a.deleteExcessSnapshots(view, snapshots), a.getRetentionSlot(view), a.findExpiredSlot(horizon)))
	a.Store.FreeOrphanedBlocks(view.Finalized.Header.Slot)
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
		headCheckpoint, _ := a.Store.FindCanonical(a.Rules.Config.EpochStart(view.Head.Header.Slot))
		expected = append(expected, headCheckpoint)
	})
	snapshots = a.Store.ListSnapshots()
	for _, entry := range slices.Backward(expected) {
		isBeforeAnchor := len(snapshots) > 0 && entry.Header.Slot < snapshots[len(snapshots)-1].Slot && entry.Root != view.Checkpoint.Root
		if isBeforeAnchor || slices.Contains(snapshots, entry.GetSnapshotID()) {
			continue
		}
		postState, err := a.states.replayState(entry)
		if err != nil {
			a.Logger.Debug("cannot prepare a snapshot", "slot", entry.Header.Slot, "error", err)
			continue
		}
		a.Store.WriteSnapshot(entry.GetSnapshotID(), postState)
		snapshots = a.Store.ListSnapshots()
	}
	a.states.releaseSaved(snapshots)
	return view, snapshots
}

// deleteExcessSnapshots returns the slot of the oldest finalized snapshot that it keeps.
func (a *Archive) deleteExcessSnapshots(view *View, snapshots []store.SnapshotID) (oldestSlot uint64) {
	finalizedCount, unfinalizedCount, unfinalizedLimit := 0, 0, maxUnfinalizedSnapshots
	if config := &a.Rules.Config; config.Epoch(view.Head.Header.JustifiedSlot)+1 == config.Epoch(view.Head.Header.Slot) {
		unfinalizedLimit++
	}
	checkpoints := a.ListCheckpoints(view)
	for _, id := range snapshots {
		isCanonical := a.Store.IsCanonical(id.Root, id.Slot)
		// A snapshot from writeSnapshotAfter must not displace one that peers download.
		isServed := slices.ContainsFunc(checkpoints, func(entry *store.Entry) bool { return entry.Root == id.Root })
		switch {
		case isCanonical && id.Slot > view.Finalized.Header.Slot && unfinalizedCount < unfinalizedLimit:
			unfinalizedCount++
		case isCanonical && id.Slot <= view.Finalized.Header.Slot && (finalizedCount < maxFinalizedSnapshots || isServed):
			finalizedCount++
			oldestSlot = id.Slot
		default:
			a.Store.DeleteSnapshot(id)
		}
	}
	return oldestSlot
}

// getRetentionSlot returns the slot from which the node keeps and backfills history. For a retention
// period after a stall, that is the stall's start (NODE-STORE-5 item 1).
func (a *Archive) getRetentionSlot(view *View) uint64 {
	epoch := a.GetFinalizedEpoch(view)
	if a.RetainEpochs == 0 || view.IsPinPending || epoch <= a.RetainEpochs {
		return 0
	}
	config := &a.Rules.Config
	firstSlot := (epoch - a.RetainEpochs) * config.SlotsPerEpoch
	referenceSlot, reference := firstSlot+config.SlotsPerEpoch, view.Finalized
	if referenceSlot < view.Finalized.Header.Slot {
		if view.Earliest.Header.Slot > referenceSlot {
			return firstSlot
		}
		_, reference = a.Store.FindCanonical(referenceSlot - 1)
	}
	return min(firstSlot, config.EpochStart(reference.Header.JustifiedSlot))
}

// findExpiredSlot returns the slot up to which the blocks were finalized a whole retention period ago (NODE-STORE-5).
func (a *Archive) findExpiredSlot(horizon uint64) uint64 {
	clockSlot, config := a.GetCurrentSlot(), &a.Rules.Config
	elapsedSlot := min(clockSlot, horizon) // A wrong clock cannot advance the horizon.
	if a.RetainEpochs == 0 || config.Epoch(elapsedSlot) < a.RetainEpochs {
		return 0
	}
	return a.Store.ExpireFinalizations(elapsedSlot-a.RetainEpochs*config.SlotsPerEpoch, clockSlot)
}

// pruneHistory deletes the blocks before the latest one at or before slot, except the genesis block.
func (a *Archive) pruneHistory(slot uint64) {
	if slot == 0 {
		return
	}
	kept, _ := a.Store.FindCanonical(slot)
	needsDeleteIndex := sync.OnceValue(a.Store.NeedsDeleteIndex)
	for {
		_, oldest := a.Store.FindCanonical(0)
		if oldest == nil || oldest.Header.Slot >= kept.Header.Slot {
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
		a.Store.FreePrunedBlock(oldest, kept.Header.Slot)
	}
	a.Store.DeleteGenerations(kept.Header.Slot)
	a.Store.DeleteBlockFiles(kept.Header.Slot)
}
