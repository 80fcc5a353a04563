package chain

import (
	"cmp"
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
	// maxRecentStates covers the head and its parent, which a competing proposal builds on.
	maxRecentStates = 2
	// maxPreparedStates bounds the post-states of blocks that were built or confirmed.
	maxPreparedStates = 2
	// maxCommittees is the number of known sets besides the head's and the finalized block's (FC-SETS-1).
	maxCommittees = 16
	// maxJustifiedStates covers what a block justifies and what the proof in it finalizes.
	maxJustifiedStates = 2
	// maxStates adds the head, the finalized block and an unsaved checkpoint.
	maxStates = maxRecentStates + maxPreparedStates + maxJustifiedStates + 3
	// recordBytes is the memory of an account with its cached roots.
	recordBytes = 104
)

type rootedState struct {
	root  types.Root
	state *state.State
}

// stateCache holds post-states by block root. They share most of their pages.
type stateCache struct {
	mutex    sync.Mutex
	recent   *bounded.Map[types.Root, *state.State]
	prepared *bounded.Map[types.Root, *state.State]
	// justified holds the likely sources of the next finality proofs.
	justified *bounded.Map[types.Root, *state.State]
	// unsaved is the latest epoch checkpoint, until its snapshot is written.
	unsaved    rootedState
	committees *bounded.Map[types.Root, *state.Committee]
}

func (s *stateCache) initialize() {
	s.recent = bounded.NewMap[types.Root, *state.State](maxRecentStates)
	s.justified = bounded.NewMap[types.Root, *state.State](maxJustifiedStates)
	s.prepared = bounded.NewMap[types.Root, *state.State](maxPreparedStates)
	s.committees = bounded.NewMap[types.Root, *state.Committee](maxCommittees)
}

func (s *stateCache) add(root types.Root, postState *state.State) {
	justifiedRoot := postState.Core.Justified.Root
	justifiedState := s.get(justifiedRoot)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if justifiedState != nil {
		s.justified.Put(justifiedRoot, justifiedState)
	}
	s.recent.Put(root, postState)
	s.committees.Put(postState.Committee.Root, postState.Committee)
	for preparedRoot, prepared := range s.prepared.All() {
		if prepared.Core.Slot < postState.Core.Slot {
			s.prepared.Delete(preparedRoot)
		}
	}
}

func (s *stateCache) get(root types.Root) *state.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsaved.root == root {
		return s.unsaved.state
	}
	justified, _ := s.justified.Get(root)
	recent, _ := s.recent.Get(root)
	return cmp.Or(justified, recent)
}

func (s *stateCache) keepUntilSaved(root types.Root, checkpointState *state.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsaved = rootedState{root, checkpointState}
}

// releaseSaved drops the checkpoint state if its snapshot is among ids.
func (s *stateCache) releaseSaved(ids []store.SnapshotID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(ids, func(id store.SnapshotID) bool { return id.Root == s.unsaved.root }) {
		s.unsaved = rootedState{}
	}
}

// releaseBefore drops the states that finality has made useless.
func (s *stateCache) releaseBefore(slot uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, states := range []*bounded.Map[types.Root, *state.State]{s.justified, s.recent, s.prepared} {
		for root, cached := range states.All() {
			if cached.Core.Slot < slot {
				states.Delete(root)
			}
		}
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
			if current = c.loadSnapshot(entry); current != nil {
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

// loadSnapshot deletes a damaged snapshot and returns nil for it.
func (c *Chain) loadSnapshot(entry *store.Entry) *state.State {
	var similar *state.State
	if view := c.GetView(); view != nil {
		similar = view.FinalizedState
	}
	loaded, err := c.Store.LoadState(entry, similar)
	if err != nil {
		c.Logger.Warn("discarding a snapshot", "rule", "NODE-STORE-3", "error", err)
		c.Store.DeleteSnapshot(entry.GetSnapshotID())
	}
	return loaded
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
