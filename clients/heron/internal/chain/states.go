package chain

import (
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxTipStates covers the head's branch and one that is being fetched. Without the second, each
	// gossiped block would cost the fetch a replay from the fork.
	maxTipStates = 2
	// tipLifetimeBlocks is the number of imports after which an idle branch's state is dropped.
	tipLifetimeBlocks = 16
	// maxPreparedStates bounds the post-states of blocks that were built or confirmed.
	maxPreparedStates = 2
	// maxCommittees is the number of known sets besides the head's and the finalized block's (FC-SETS-1).
	maxCommittees = 16
	// maxJustifiedStates covers what a block justifies and what the proof in it finalizes.
	maxJustifiedStates = 2
	// maxStates adds the head, the finalized block, the latest parent and an unsaved checkpoint.
	maxStates = maxTipStates + maxPreparedStates + maxJustifiedStates + 4
	// recordBytes is the memory of an account with its cached roots.
	recordBytes = 104
)

type stateMap = bounded.Map[types.Root, *state.State]

// stateCache holds post-states by block root. They share most of their pages.
type stateCache struct {
	mutex sync.Mutex
	// tips holds the ends of the branches that grew last; sameBranchCount imports in a row extended one.
	tips            *stateMap
	sameBranchCount int
	lastRoot        types.Root
	// parent is the parent of the latest import, on which a competing proposal builds.
	parent   *stateMap
	prepared *stateMap
	// justified holds the likely sources of the next finality proofs.
	justified *stateMap
	// unsaved is the latest epoch checkpoint, until its snapshot is written.
	unsaved    *stateMap
	committees *bounded.Map[types.Root, *state.Committee]
}

func (s *stateCache) initialize() {
	newMap := bounded.NewMap[types.Root, *state.State]
	s.tips, s.parent, s.unsaved = newMap(maxTipStates), newMap(1), newMap(1)
	s.justified, s.prepared = newMap(maxJustifiedStates), newMap(maxPreparedStates)
	s.committees = bounded.NewMap[types.Root, *state.Committee](maxCommittees)
}

// add caches a state that was loaded.
func (s *stateCache) add(root types.Root, postState *state.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parent.Put(root, postState)
	s.committees.Put(postState.Committee.Root, postState.Committee)
}

// addImported caches the states around an import.
func (s *stateCache) addImported(block *types.Block, parentState, postState *state.State) {
	parentRoot, justifiedRoot := block.Header.ParentRoot, postState.Core.Justified.Root
	justifiedState := s.get(justifiedRoot)
	s.add(parentRoot, parentState)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if justifiedState != nil {
		s.justified.Put(justifiedRoot, justifiedState)
	}
	if s.sameBranchCount++; parentRoot != s.lastRoot {
		s.sameBranchCount = 0
	} else if s.sameBranchCount >= tipLifetimeBlocks {
		s.tips.Clear()
	}
	s.lastRoot = block.Root
	s.tips.Delete(parentRoot)
	s.tips.Put(block.Root, postState)
	s.committees.Put(postState.Committee.Root, postState.Committee)
	deleteStatesBefore(s.prepared, block.Header.Slot)
}

func deleteStatesBefore(states *stateMap, slot uint64) {
	for root, cached := range states.All() {
		if cached.Core.Slot < slot {
			states.Delete(root)
		}
	}
}

func (s *stateCache) get(root types.Root) *state.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, states := range []*stateMap{s.tips, s.parent, s.justified, s.unsaved} {
		if cached, isCached := states.Get(root); isCached {
			return cached
		}
	}
	return nil
}

func (s *stateCache) keepUntilSaved(root types.Root, checkpointState *state.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsaved.Put(root, checkpointState)
}

// releaseSaved drops the checkpoint state if its snapshot is among ids.
func (s *stateCache) releaseSaved(ids []store.SnapshotID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		s.unsaved.Delete(id.Root)
	}
}

// releaseBefore drops the states that finality has made useless.
func (s *stateCache) releaseBefore(slot uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, states := range []*stateMap{s.tips, s.parent, s.justified, s.prepared} {
		deleteStatesBefore(states, slot)
	}
}

func (s *stateCache) addPrepared(root types.Root, postState *state.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.prepared.Put(root, postState)
}

func (s *stateCache) takePrepared(root types.Root) *state.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	postState, _ := s.prepared.Get(root)
	s.prepared.Delete(root)
	return postState
}

// getUsage counts the head and the finalized state in full. The others share their pages, and
// the limit assumes that they share none.
func (s *stateCache) getUsage(view *View) []bounded.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return []bounded.Usage{
		bounded.NewUsage("states", 2, maxStates, recordBytes*(view.HeadState.Accounts.Len()+view.HeadState.Validators.Len())),
		s.committees.GetUsage("committees", 220*len(view.HeadState.Committee.Entries)),
	}
}

// FindCommittee returns known sets (FC-SETS-1), or nil. It never replays a block.
func (c *Chain) FindCommittee(setsRoot types.Root) *state.Committee {
	view := c.GetView()
	for _, known := range []*state.State{view.HeadState, view.FinalizedState} {
		if known.Committee.Root == setsRoot {
			return known.Committee
		}
	}
	c.states.mutex.Lock()
	defer c.states.mutex.Unlock()
	committee, _ := c.states.committees.Get(setsRoot)
	return committee
}

func (c *Chain) findCachedState(root types.Root) *state.State {
	if view := c.GetView(); view != nil && root == view.Head.Root {
		return view.HeadState
	} else if view != nil && root == view.Finalized.Root {
		return view.FinalizedState
	}
	return c.states.get(root)
}

// replayError names a stored block that cannot be read or fails on replay.
type replayError struct {
	entry *store.Entry
	cause error
}

func (e *replayError) Error() string {
	return fmt.Sprintf("stored block %s at slot=%d: %v", e.entry.Root, e.entry.Header.Slot, e.cause)
}

func (e *replayError) Unwrap() error { return e.cause }

// describeDamage turns an error of loadState into a fatal one.
func (c *Chain) describeDamage(cause error) error {
	if store.IsSystemError(cause) {
		return fmt.Errorf("read the store in %s: %w", c.Store.Directory, cause)
	}
	return fmt.Errorf("the store in %s is damaged: %w; delete the directory to sync again", c.Store.Directory, cause)
}

// loadState returns a block's post-state and caches it.
func (c *Chain) loadState(entry *store.Entry) (*state.State, error) {
	if cached := c.findCachedState(entry.Root); cached != nil {
		return cached, nil
	}
	postState, err := c.replayState(entry)
	if err == nil {
		c.states.add(entry.Root, postState)
	}
	return postState, err
}

// replayState replays the blocks after the latest ancestor whose state is cached or has a
// snapshot. It holds one block at a time.
func (c *Chain) replayState(target *store.Entry) (*state.State, error) {
	snapshots := c.Store.ListSnapshots()
	var roots []types.Root
	current := c.findCachedState(target.Root)
	for entry := target; current == nil; {
		if slices.Contains(snapshots, entry.GetSnapshotID()) {
			var err error
			if current, err = c.loadSnapshot(entry); err != nil {
				return nil, err
			} else if current != nil {
				break
			}
		}
		roots = append(roots, entry.Root)
		if current = c.findCachedState(entry.Header.ParentRoot); current == nil {
			if entry = c.Store.GetEntry(entry.Header.ParentRoot); entry == nil || len(snapshots) == 0 || entry.Header.Slot < snapshots[len(snapshots)-1].Slot {
				return nil, fmt.Errorf("no valid snapshot precedes block %s at slot=%d", target.Root, target.Header.Slot)
			}
		}
	}
	for _, root := range slices.Backward(roots) {
		entry := c.Store.GetEntry(root)
		if entry == nil {
			return nil, fmt.Errorf("block %s was deleted during its replay", root)
		}
		block, err := c.Store.ReadBlock(entry)
		if err == nil {
			current, err = c.Rules.Apply(entry.Header.ParentRoot, current, block, transition.Options{IsReplay: true})
		}
		if err != nil {
			return nil, &replayError{entry, err}
		}
	}
	return current, nil
}

// loadSnapshot deletes a damaged snapshot and returns no state and no error for it.
func (c *Chain) loadSnapshot(entry *store.Entry) (*state.State, error) {
	var similar *state.State
	if view := c.GetView(); view != nil {
		similar = view.FinalizedState
	}
	loaded, err := c.Store.LoadState(entry, similar)
	if store.IsSystemError(err) {
		return nil, err
	} else if err != nil {
		c.Logger.Warn("discarding a snapshot", "rule", "NODE-STORE-3", "error", err)
		c.Store.DeleteSnapshot(entry.GetSnapshotID())
	}
	return loaded, nil
}

// OpenState returns a block's post-state for serving, if it is in memory or has a snapshot;
// otherwise nil. It never replays a block. The caller closes the result.
func (c *Chain) OpenState(entry *store.Entry) state.Source {
	if cached := c.findCachedState(entry.Root); cached != nil {
		return cached.GetChunks()
	}
	if snapshot, err := c.Store.OpenSnapshot(entry); err == nil {
		return snapshot
	}
	return nil
}
