package chain

import (
	"fmt"
	"log/slog"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// stateCacheLength recently used states are kept, besides the head's and the finalized one. A miss costs a replay.
	stateCacheLength = 3
	// preparedCacheLength post-states of built or confirmed blocks wait for their signatures.
	preparedCacheLength  = 2
	committeeCacheLength = 16
	scheduleCacheLength  = 128
)

// States provides the post-states of blocks, from memory, snapshots or a replay. Its exported methods are safe for concurrent use and never replay.
type States struct {
	tree        *Tree
	processor   *transition.Processor
	logger      *slog.Logger
	loadGenesis func() (*state.State, error)
	// failUnreadable is called for a served snapshot that cannot be read, and does not return.
	failUnreadable func(error)

	recent, prepared *lru.Cache[types.Root, *state.State]
	committees       *lru.Cache[types.Root, *state.Committee]
	schedules        *lru.Cache[types.Root, *state.Schedule]
}

func newStates(tree *Tree, options *Options) *States {
	return &States{
		tree: tree, processor: options.Processor, logger: options.Logger, loadGenesis: options.LoadGenesis, failUnreadable: options.Store.Fail,
		recent:     limits.NewCache[types.Root, *state.State](stateCacheLength),
		prepared:   limits.NewCache[types.Root, *state.State](preparedCacheLength),
		committees: limits.NewCache[types.Root, *state.Committee](committeeCacheLength),
		schedules:  limits.NewCache[types.Root, *state.Schedule](scheduleCacheLength),
	}

}

// GetCommittee returns the known sets with a root (FC-SETS-1), or nil.
func (s *States) GetCommittee(setsRoot types.Root) *state.Committee {
	view := s.tree.GetView()
	for _, committee := range []*state.Committee{view.HeadState.Committee, view.FinalizedState.Committee} {
		if committee.Root == setsRoot {
			return committee
		}

	}
	committee, _ := s.committees.Get(setsRoot)
	return committee
}

// GetSchedule returns the schedule of a block's children, or nil if that would need a replay.
func (s *States) GetSchedule(root types.Root) *state.Schedule {
	if schedule, isCached := s.schedules.Get(root); isCached {
		return schedule
	}
	if highest := s.tree.GetView().Highest; highest != nil && highest.Data.BlockRoot == root {
		return highest.Schedule
	}
	if post := s.findStateInMemory(root); post != nil {
		return post.GetSchedule(s.processor.Network)
	}
	return nil
}

func (s *States) findStateInMemory(root types.Root) *state.State {
	switch view := s.tree.GetView(); root {
	case view.Head.Root:
		return view.HeadState
	case view.Finalized.Root:
		return view.FinalizedState
	}
	cached, _ := s.recent.Get(root)
	return cached
}

// loadState returns a block's post-state if that needs no replay, and otherwise nil.
func (s *States) loadState(entry *Entry, snapshots map[SnapshotID]bool) (*state.State, error) {
	if loaded := s.findStateInMemory(entry.Root); loaded != nil {
		return loaded, nil
	}
	if entry.Header.Height == 0 {
		return s.loadGenesis()
	}
	if _, isStored := snapshots[entry.getSnapshotID()]; !isStored {
		return nil, nil
	}
	source, err := s.tree.store.OpenSnapshot(entry.getSnapshotID())
	var loaded *state.State
	if err == nil {
		loaded, err = state.Load(source, entry.Header.StateRoot, s.tree.GetView().HeadState)
	}
	if err != nil && !isDamage(err) {
		s.tree.store.Fail(fmt.Errorf("read the snapshot at slot=%d: %w", entry.Header.Position, err))
	} else if err != nil {
		s.logger.Warn("discarding a damaged snapshot", "slot", entry.Header.GetSlot(), "error", err)
		s.tree.store.DeleteSnapshot(entry.getSnapshotID())
	} else {
		s.tree.store.NoteSnapshotState(entry.getSnapshotID(), loaded)
	}
	return loaded, nil
}

// computeState returns a block's post-state, replaying from the nearest ancestor that has one.
// With an error it also returns the block that could not be replayed. The caller holds writeMutex.
func (s *States) computeState(index *blockIndex, target *Entry) (post *state.State, failed *Entry, err error) {
	post = s.findStateInMemory(target.Root)
	if post != nil {
		return post, nil, nil
	}
	snapshots := s.tree.store.ListSnapshots()
	var path []types.Root
	for entry := target; ; {
		post, err = s.loadState(entry, snapshots)
		if err != nil {
			return nil, entry, err
		} else if post != nil {
			break
		}
		parent := index.getEntry(entry.Header.ParentRoot)
		if parent == nil {
			return nil, entry, fmt.Errorf("no snapshot at or before slot=%d: %w", entry.Header.Position, pagefile.ErrDamaged)
		}
		path, entry = append(path, entry.Root), parent
	}
	slices.Reverse(path)
	s.evictOldestIfFull()
	post, failed, err = s.replayPath(index, post, path)
	if err != nil {
		return nil, failed, err
	}
	// A replay allocates its own copy of every account that it changes, also of those that the head has.
	if head := s.tree.GetView().HeadState; head != nil {
		post = post.ShareWith(head)
	}
	s.addState(target.Root, post)
	return post, nil, nil
}

// replayPath applies consecutive blocks to post. If they fail together, it applies them one by one to return the one that fails.
func (s *States) replayPath(index *blockIndex, post *state.State, path []types.Root) (*state.State, *Entry, error) {
	if len(path) > 1 {
		readBlock := func(offset int) (*types.Block, error) { return s.tree.readBlock(index.requireEntry(path[offset])) }
		if replayed, err := s.processor.ReplayChain(post, len(path), readBlock); err == nil {
			return replayed, nil, nil
		}
	}
	for _, root := range path {
		entry := index.requireEntry(root)
		block, err := s.tree.readBlock(entry)
		if err == nil {
			post, err = s.processor.ReplayBlock(post, block)
		}
		if err != nil {
			return nil, entry, fmt.Errorf("replay the block at slot=%d: %w", entry.Header.Position, err)
		}
	}
	return post, nil, nil
}

// evictOldestIfFull evicts, before a post-state is computed, the state that addState would evict afterwards.
func (s *States) evictOldestIfFull() {
	if s.recent.Len() == stateCacheLength {
		s.recent.RemoveOldest()
	}
}

func (s *States) addState(root types.Root, post *state.State) {
	s.recent.Add(root, post)
	s.schedules.Add(root, post.GetSchedule(s.processor.Network))
	s.committees.Add(post.Committee.Root, post.Committee)
}

// computeStateOrDiscard is computeState that returns nil after it has discarded a block that fails on replay.
func (e *edit) computeStateOrDiscard(entry *Entry) *state.State {
	post, failed, err := e.chain.States.computeState(e.chain.index, entry)
	if err != nil {
		e.discardBlock(failed, err)
	}
	return post
}

// discardBlock removes an unfinalized block and its descendants (NODE-STORE-3).
func (e *edit) discardBlock(failed *Entry, cause error) {
	index := e.chain.index
	if !failed.Header.Position.IsAfter(e.Finalized.Header.Position) || !isDamage(cause) {
		e.chain.store.Fail(cause)
	}
	e.chain.options.Logger.Warn("discarding a stored block and its descendants", "root", failed.Root, "error", cause)
	if index.isCanonical(failed) {
		e.setHead(index.requireEntry(failed.Header.ParentRoot))
	}
	e.removeBlock(failed)
	e.chooseHead()
}

func (e *edit) resolveHeadState() {
	e.HeadState = nil
	for e.HeadState == nil {
		if e.Head.Root == e.Finalized.Root {
			e.HeadState = e.FinalizedState
		} else {
			e.HeadState = e.computeStateOrDiscard(e.Head)
		}
	}
}

// dropOrphanedStates frees the previous head's branch after a reorg of more than an epoch, when it shares little with the new one.
func (e *edit) dropOrphanedStates() {
	if previous := e.update.Old.Head; previous.Header.GetSlot() > e.update.Fork.GetSlot()+e.chain.Network.SlotsPerEpoch {
		e.chain.States.recent.Remove(previous.Root)
		e.chain.States.recent.Remove(previous.Header.ParentRoot)
	}
}

// dropFinalizedStates evicts the states at or before a position: the view has the finalized one, and no import can use the others.
// While each slot is finalized the cache does not overflow, so they would stay until they share no account with the head.
func (s *States) dropFinalizedStates(finalized types.Position) {
	evictUpTo(s.recent, finalized)
	evictUpTo(s.prepared, finalized)
}

func evictUpTo(cache *lru.Cache[types.Root, *state.State], last types.Position) {
	for _, root := range cache.Keys() {
		if cached, isCached := cache.Peek(root); isCached && !cached.Position.IsAfter(last) {
			cache.Remove(root)
		}
	}
}

// ComputeTreeState returns the post-state of a block of the tree, or nil. It may replay.
func (c *Chain) ComputeTreeState(root types.Root) *state.State {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.computeTreeState(root)
}

func (c *Chain) computeTreeState(root types.Root) *state.State {
	entry := c.index.getTreeEntry(root, c.GetView().Finalized)
	if entry == nil {
		return nil
	}
	post, failed, err := c.States.computeState(c.index, entry)
	if err != nil {
		c.applyEdit(func(edit *edit) { edit.discardBlock(failed, err) })
	}
	return post
}

// OpenState returns the state of the head, the finalized block, one of the two latest checkpoints or a cached block; otherwise nil.
func (s *States) OpenState(entry *Entry) (state.Source, error) {
	if loaded := s.findStateInMemory(entry.Root); loaded != nil {
		return loaded, nil
	}
	if entry.Header.Height == 0 && s.tree.GetServedCheckpoints()[0].Root == entry.Root {
		return s.loadGenesis()
	}
	return s.OpenSnapshot(entry)
}

// OpenSnapshot returns a block's state as it is encoded on disk or else in memory, or nil. It never computes one.
func (s *States) OpenSnapshot(entry *Entry) (state.Source, error) {
	if _, isStored := s.tree.store.ListSnapshots()[entry.getSnapshotID()]; isStored {
		source, err := s.tree.store.OpenSnapshot(entry.getSnapshotID())
		if err != nil {
			return nil, s.checkSnapshotError(entry, err)
		}
		return checkedSnapshot{source, s, entry}, nil
	}
	if loaded := s.findStateInMemory(entry.Root); loaded != nil {
		return loaded, nil
	}
	return nil, nil
}
