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
	// snapshotIntervalBlocks bounds the replay after a restart in a stall (NODE-STORE-4).
	snapshotIntervalBlocks = 64
	// Of the unfinalized snapshots, the first of each of the latest keptIntervalCount intervals is kept for deep reorgs,
	// and the latest servedCheckpointCount for the end of the stall.
	keptIntervalCount     = 3
	servedCheckpointCount = 2
)

func (c *Chain) findStateInMemory(root types.Root) *state.State {
	switch view := c.GetView(); root {
	case view.Head.Root:
		return view.HeadState
	case view.Finalized.Root:
		return view.FinalizedState
	}
	cached, _ := c.states.Get(root)
	return cached
}

// loadState returns a block's post-state if that needs no replay, and otherwise nil.
func (c *Chain) loadState(entry *Entry, snapshots map[SnapshotID]bool) (*state.State, error) {
	if loaded := c.findStateInMemory(entry.Root); loaded != nil {
		return loaded, nil
	}
	if entry.Header.Height == 0 {
		return c.options.LoadGenesis()
	}
	if _, isStored := snapshots[entry.getSnapshotID()]; !isStored {
		return nil, nil
	}
	source, err := c.tree.OpenSnapshot(entry.getSnapshotID())
	var loaded *state.State
	if err == nil {
		loaded, err = state.Load(source, entry.Header.StateRoot, c.GetView().HeadState)
	}
	if err != nil && !isDamage(err) {
		c.tree.Fail(fmt.Errorf("read the snapshot at slot=%d: %w", entry.Header.Slot, err))
	} else if err != nil {
		c.options.Logger.Warn("discarding a damaged snapshot", "slot", entry.Header.Slot, "error", err)
		c.tree.DeleteSnapshot(entry.getSnapshotID())
	}
	return loaded, nil
}

// computeState returns a block's post-state, replaying from the nearest ancestor that has one.
// With an error it also returns the block that could not be replayed. The caller holds importMutex.
func (c *Chain) computeState(target *Entry) (post *state.State, failed *Entry, err error) {
	if post = c.findStateInMemory(target.Root); post != nil {
		return post, nil, nil
	}
	snapshots := c.tree.ListSnapshots()
	var path []types.Root
	for entry := target; ; {
		if post, err = c.loadState(entry, snapshots); err != nil {
			return nil, entry, err
		} else if post != nil {
			break
		}
		parent := c.tree.getEntry(entry.Header.ParentRoot)
		if parent == nil {
			return nil, entry, fmt.Errorf("no snapshot at or before slot=%d: %w", entry.Header.Slot, pagefile.ErrDamaged)
		}
		path, entry = append(path, entry.Root), parent
	}
	slices.Reverse(path)
	c.makeRoomForState()
	if post, failed, err = c.replayPath(post, path); err != nil {
		return nil, failed, err
	}
	// A replay allocates its own copy of every account that it changes, also of those that the head has.
	if head := c.GetView().HeadState; head != nil {
		post = post.ShareWith(head)
	}
	c.addState(target.Root, post)
	return post, nil, nil
}

// replayPath applies consecutive blocks to post. If they fail together, it applies them one by one to return the one that fails.
func (c *Chain) replayPath(post *state.State, path []types.Root) (*state.State, *Entry, error) {
	if len(path) > 1 {
		readBlock := func(index int) (*types.Block, error) { return c.readBlock(c.tree.requireEntry(path[index])) }
		if replayed, err := c.ReplayChain(post, len(path), readBlock); err == nil {
			return replayed, nil, nil
		}
	}
	for _, root := range path {
		entry := c.tree.requireEntry(root)
		block, err := c.readBlock(entry)
		if err == nil {
			post, err = c.Replay(post, block)
		}
		if err != nil {
			return nil, entry, fmt.Errorf("replay the block at slot=%d: %w", entry.Header.Slot, err)
		}
	}
	return post, nil, nil
}

// makeRoomForState evicts, before a post-state is computed, the state that addState would evict afterwards.
func (c *Chain) makeRoomForState() {
	if c.states.Len() == stateCacheLength {
		c.states.RemoveOldest()
	}
}

func (c *Chain) addState(root types.Root, post *state.State) {
	c.states.Add(root, post)
	c.committees.Add(post.Committee.Root, post.Committee)
}

// getState is computeState that returns nil after it has discarded a block that fails on replay.
func (e *edit) getState(entry *Entry) *state.State {
	post, failed, err := e.chain.computeState(entry)
	if err != nil {
		e.discard(failed, err)
	}
	return post
}

// discard removes an unfinalized block and its descendants (NODE-STORE-3).
func (e *edit) discard(failed *Entry, cause error) {
	tree := e.chain.tree
	if failed.Header.Slot <= e.Finalized.Header.Slot || !isDamage(cause) {
		tree.Fail(cause)
	}
	e.chain.options.Logger.Warn("discarding a stored block and its descendants", "root", failed.Root, "error", cause)
	if tree.isCanonical(failed) {
		e.setHead(tree.requireEntry(failed.Header.ParentRoot))
	}
	tree.removeSide(failed)
	e.chooseHead()
	e.needsCommit = true
}

func (e *edit) resolveHeadState() {
	for e.HeadState = nil; e.HeadState == nil; {
		if e.Head.Root == e.Finalized.Root {
			e.HeadState = e.FinalizedState
		} else {
			e.HeadState = e.getState(e.Head)
		}
	}
}

// dropOrphanedStates frees the previous head's branch after a reorg of more than an epoch, when it shares little with the new one.
func (e *edit) dropOrphanedStates() {
	if previous := e.update.Old.Head; previous.Header.Slot > e.update.ForkSlot+e.chain.SlotsPerEpoch {
		e.chain.states.Remove(previous.Root)
		e.chain.states.Remove(previous.Header.ParentRoot)
	}
}

// dropFinalizedStates evicts the states at or before finalizedSlot: the view has the finalized one, and no import can use the others.
// While each slot is finalized the cache does not overflow, so they would stay until they share no account with the head.
func (c *Chain) dropFinalizedStates(finalizedSlot uint64) {
	for _, root := range c.states.Keys() {
		if cached, isCached := c.states.Peek(root); isCached && cached.Slot <= finalizedSlot {
			c.states.Remove(root)
		}
	}
}

// GetTreeState returns the post-state of a block of the tree, or nil. It waits for a running import, and may replay.
func (c *Chain) GetTreeState(root types.Root) *state.State {
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	return c.getTreeState(root)
}

func (c *Chain) getTreeState(root types.Root) *state.State {
	entry := c.tree.getTreeEntry(root, c.GetView().Finalized)
	if entry == nil {
		return nil
	}
	post, failed, err := c.computeState(entry)
	if err != nil {
		c.change(func(edit *edit) { edit.discard(failed, err) })
	}
	return post
}

// findServedCheckpoints returns the stored ones among the checkpoints of a view's two latest finalized epochs, older first.
func (c *Chain) findServedCheckpoints(view *View) []*Entry {
	if epoch := c.GetEpoch(view.SourceSlot); epoch > 0 {
		if previous := c.findCheckpoint(view, epoch-1); previous != nil && previous.Root != view.Checkpoint.Root {
			return []*Entry{previous, view.Checkpoint}
		}
	}
	return []*Entry{view.Checkpoint}
}

// findStalledCheckpoint returns, while finality stalls, the block that would become the checkpoint of the head's epoch if that is recent.
// With its snapshot, the end of the stall needs no replay, which would hold further whole states in memory.
func (e *edit) findStalledCheckpoint() *Entry {
	c := e.chain
	startSlot := c.GetEpochStart(e.Head.Header.Slot)
	if c.GetEpoch(startSlot) < c.GetEpoch(e.SourceSlot)+2 || c.IsOlderThan(startSlot, servedCheckpointCount*int64(c.SlotsPerEpoch), c.options.Clock.Now()) {
		return nil
	}
	if checkpoint := c.tree.findAtOrBefore(startSlot); checkpoint.Header.Slot > e.Finalized.Header.Slot {
		return checkpoint
	}
	return nil
}

// maintainSnapshots saves the states of new and stalled checkpoints, and one of the head every snapshotIntervalBlocks.
func (e *edit) maintainSnapshots() {
	c, old := e.chain, e.update.Old
	if e.Head.Root == old.Head.Root && e.Checkpoint.Root == old.Checkpoint.Root {
		return
	}
	snapshots := c.tree.ListSnapshots()
	// Saves follow the deletions, which lowers the peak disk use, except for a new base of the previous finalized state.
	var saves []func()
	save := func(entry *Entry, post *state.State) {
		runSave := func() { c.tree.SaveSnapshot(entry.getSnapshotID(), post) }
		if entry.Header.Height <= old.Finalized.Header.Height {
			runSave()
		} else {
			saves = append(saves, runSave)
		}
		snapshots[entry.getSnapshotID()] = false
	}
	isKept := map[SnapshotID]bool{}
	for _, checkpoint := range c.findServedCheckpoints(e.View) {
		isKept[checkpoint.getSnapshotID()] = true
		if _, isStored := snapshots[checkpoint.getSnapshotID()]; !isStored && checkpoint.Header.Height > 0 && checkpoint.Header.Slot >= old.Finalized.Header.Slot {
			if post := e.getState(checkpoint); post != nil {
				save(checkpoint, post)
			}
		}
	}
	if checkpoint := e.findStalledCheckpoint(); checkpoint != nil {
		// The lookup renews a cached state, so it must not happen at every block of the epoch.
		if _, isStored := snapshots[checkpoint.getSnapshotID()]; !isStored {
			if post := c.findStateInMemory(checkpoint.Root); post != nil {
				save(checkpoint, post)
			}
		}
	}
	canonical := slices.DeleteFunc(slices.Collect(maps.Keys(snapshots)), func(id SnapshotID) bool {
		entry := c.tree.getEntry(id.BlockRoot)
		return entry == nil || !c.tree.isCanonical(entry)
	})
	slices.SortFunc(canonical, func(left, right SnapshotID) int { return cmp.Compare(right.Height, left.Height) })
	if newest := append(canonical, SnapshotID{})[0]; e.Head.Header.Height >= newest.Height+snapshotIntervalBlocks {
		save(e.Head, e.HeadState)
		canonical = slices.Insert(canonical, 0, e.Head.getSnapshotID())
	}
	// Deletions become durable before this edit is committed, so the base of the previous finalized state stays.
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
	for id := range snapshots {
		if !isKept[id] {
			c.tree.DeleteSnapshot(id)
		}
	}
	for _, runSave := range saves {
		runSave()
	}
}

// restoreCheckpointSnapshot saves the state of the finalized epoch's checkpoint if the previous run stopped before it could.
func (c *Chain) restoreCheckpointSnapshot(checkpoint *Entry) {
	if _, isStored := c.tree.ListSnapshots()[checkpoint.getSnapshotID()]; !isStored && checkpoint.Header.Height > 0 {
		if post, _, err := c.computeState(checkpoint); err == nil {
			c.tree.SaveSnapshot(checkpoint.getSnapshotID(), post)
		}
	}
}

// OpenState returns the state of the head, the finalized block, one of the two latest checkpoints or a cached block; otherwise nil.
func (c *Chain) OpenState(entry *Entry) (state.Source, error) {
	if loaded := c.findStateInMemory(entry.Root); loaded != nil {
		return loaded, nil
	}
	if entry.Header.Height == 0 && c.GetServedCheckpoints()[0].Root == entry.Root {
		return c.options.LoadGenesis()
	}
	return c.OpenSnapshot(entry)
}

// OpenSnapshot returns a block's state as it is encoded on disk or else in memory, or nil. It never computes one.
func (c *Chain) OpenSnapshot(entry *Entry) (state.Source, error) {
	if _, isStored := c.tree.ListSnapshots()[entry.getSnapshotID()]; isStored {
		return c.tree.OpenSnapshot(entry.getSnapshotID())
	}
	if loaded := c.findStateInMemory(entry.Root); loaded != nil {
		return loaded, nil
	}
	return nil, nil
}
