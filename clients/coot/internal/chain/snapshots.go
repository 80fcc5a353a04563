package chain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// The head is saved once it is this many blocks and slots after the newest snapshot, which bounds the replay after a restart (NODE-STORE-4).
	snapshotIntervalBlocks, snapshotIntervalSlots = 64, 64
	// Of the unfinalized snapshots, the first of each of the latest keptIntervalCount intervals is kept for deep reorgs,
	// and the latest servedCheckpointCount for the end of the stall.
	keptIntervalCount     = 3
	servedCheckpointCount = 2
	// MaxPendingSnapshots is reached only if the disk completes no write: those above, the served checkpoints and the base.
	MaxPendingSnapshots = keptIntervalCount + 2*servedCheckpointCount + 1
)

// findStalledCheckpoint returns, while finality stalls, the block that would become the checkpoint of the head's epoch if that is recent.
// With its snapshot, the end of the stall needs no replay, which would hold further whole states in memory.
func (e *edit) findStalledCheckpoint() *Entry {
	c := e.chain
	start := c.Network.GetEpochStart(e.Head.Header.Position)
	if c.Network.GetEpoch(start.GetSlot()) < c.Network.GetEpoch(e.Source.GetSlot())+2 ||
		c.Network.IsOlderThan(start.GetSlot(), servedCheckpointCount*int64(c.Network.SlotsPerEpoch), c.clock.Now()) {
		return nil
	}
	if checkpoint := c.index.findAtOrBefore(start); checkpoint.Header.Position.IsAfter(e.Finalized.Header.Position) {
		return checkpoint
	}
	return nil
}

// maintainSnapshots saves the states of new and stalled checkpoints, and one of the head in each interval.
func (e *edit) maintainSnapshots() {
	c, old := e.chain, e.update.Old
	if e.Head.Root == old.Head.Root && e.Checkpoint.Root == old.Checkpoint.Root {
		return
	}
	snapshots := c.store.ListSnapshots()
	save := func(entry *Entry, post *state.State) {
		c.store.SaveSnapshot(entry.getSnapshotID(), post)
		snapshots[entry.getSnapshotID()] = false
	}
	isKept := map[SnapshotID]bool{}
	for _, checkpoint := range c.index.findServedCheckpoints(e.View) {
		isKept[checkpoint.getSnapshotID()] = true
		if _, isStored := snapshots[checkpoint.getSnapshotID()]; !isStored && checkpoint.Header.Height > 0 &&
			!checkpoint.Header.Position.IsBefore(old.Finalized.Header.Position) {
			if post := e.computeStateOrDiscard(checkpoint); post != nil {
				save(checkpoint, post)
			}
		}
	}
	if checkpoint := e.findStalledCheckpoint(); checkpoint != nil {
		// The lookup renews a cached state, so it must not happen at every block of the epoch.
		if _, isStored := snapshots[checkpoint.getSnapshotID()]; !isStored {
			if post := c.States.findStateInMemory(checkpoint.Root); post != nil {
				save(checkpoint, post)
			}
		}
	}
	canonical := slices.DeleteFunc(slices.Collect(maps.Keys(snapshots)), func(id SnapshotID) bool {
		entry := c.index.getEntry(id.BlockRoot)
		return entry == nil || !c.index.isCanonical(entry)
	})
	slices.SortFunc(canonical, func(left, right SnapshotID) int { return cmp.Compare(right.Height, left.Height) })
	if e.isHeadSnapshotDue(canonical) {
		save(e.Head, e.HeadState)
		canonical = slices.Insert(canonical, 0, e.Head.getSnapshotID())
	}
	// Deletions may become durable before this edit is committed, so the base of the previous finalized state stays.
	intervalCount := 0
	for index, id := range canonical {
		isFirstOfInterval := index+1 == len(canonical) || canonical[index+1].Height/snapshotIntervalBlocks != id.Height/snapshotIntervalBlocks
		if isFirstOfInterval {
			intervalCount++
		}
		isBase := id.Height <= old.Finalized.Header.Height
		isKept[id] = isKept[id] || isBase || index < servedCheckpointCount || isFirstOfInterval && intervalCount <= keptIntervalCount
		if isBase {
			break
		}
	}
	// A crash loses the pending snapshots, so the newest durable base stays too.
	if index := slices.IndexFunc(canonical, func(id SnapshotID) bool { return snapshots[id] && id.Height <= old.Finalized.Header.Height }); index >= 0 {
		isKept[canonical[index]] = true
	}
	for id := range snapshots {
		if !isKept[id] {
			c.store.DeleteSnapshot(id)
		}
	}
}

// isHeadSnapshotDue takes the snapshots of the head's chain, newest first.
func (e *edit) isHeadSnapshotDue(canonical []SnapshotID) bool {
	var newest types.BlockHeader
	if len(canonical) > 0 {
		newest = e.chain.index.requireEntry(canonical[0].BlockRoot).Header
	}
	return e.Head.Header.Height >= newest.Height+snapshotIntervalBlocks && e.Head.Header.GetSlot() >= newest.GetSlot()+snapshotIntervalSlots
}

// restoreCheckpointSnapshots saves the states of the served checkpoints that the previous run could not save, or that were damaged.
func (c *Chain) restoreCheckpointSnapshots(view *View) {
	_, hasLatest := c.store.ListSnapshots()[view.Checkpoint.getSnapshotID()]
	for _, checkpoint := range c.index.findServedCheckpoints(view) {
		snapshots := c.store.ListSnapshots()
		hasBase := checkpoint.Header.GetSlot() <= 2*snapshotIntervalSlots ||
			slices.ContainsFunc(slices.Collect(maps.Keys(snapshots)), func(id SnapshotID) bool { return id.Height < checkpoint.Header.Height })
		// The earlier checkpoint alone does not justify a replay of the whole history (NODE-STORE-4).
		if _, isStored := snapshots[checkpoint.getSnapshotID()]; isStored || checkpoint.Header.Height == 0 || hasLatest && !hasBase {
			continue
		}
		if post, _, err := c.States.computeState(c.index, checkpoint); err == nil {
			c.store.SaveSnapshot(checkpoint.getSnapshotID(), post)
		}
	}
}

// checkedSnapshot is a stored state that is being served.
type checkedSnapshot struct {
	state.Source
	states *States
	entry  *Entry
}

func (c checkedSnapshot) AppendChunk(output []byte, index int) ([]byte, error) {
	output, err := c.Source.AppendChunk(output, index)
	return output, c.states.checkSnapshotError(c.entry, err)
}

// checkSnapshotError returns err, unless it is damage to a snapshot that the store still lists. That is fatal (NODE-STORE-3).
// The file is first replaced by one of the finalized state, so that the next start needs no repair. An unreadable file is kept.
func (s *States) checkSnapshotError(entry *Entry, err error) error {
	if pagefile.IsUnreadable(err) {
		s.failUnreadable(fmt.Errorf("read the snapshot at slot=%d: %w", entry.Header.Position, err))
	}
	if err == nil || !isDamage(err) {
		return err
	}
	store, view := s.tree.store, s.tree.GetView()
	if store.ListSnapshots()[entry.getSnapshotID()] {
		store.DeleteSnapshot(entry.getSnapshotID())
		store.SaveSnapshot(view.Finalized.getSnapshotID(), view.FinalizedState)
		store.SyncSnapshots()
		store.Fail(fmt.Errorf("the snapshot at slot=%d is damaged and has been deleted; start the node again: %s", entry.Header.Position, err.Error()))
	}
	return err
}
