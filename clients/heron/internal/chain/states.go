package chain

import (
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/proof"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxTipStates covers the head's branch and one that competes with it.
	maxTipStates = 2
	// tipLifetimeBlocks is the number of imports after which an idle branch's state is dropped.
	tipLifetimeBlocks = 4
	// fetchedLifetimeBlocks is the same for a fetched branch. On an overloaded network its next block can take many slots.
	fetchedLifetimeBlocks = 32
	// maxPreparedStates bounds the post-states of blocks that were built or confirmed.
	maxPreparedStates = 1
	// maxCommittees is the number of known sets besides the head's and the finalized block's (FC-SETS-1).
	maxCommittees = 16
	// maxJustifiedStates covers what a block justifies and what the proof in it finalizes.
	maxJustifiedStates = 2
	// maxSegmentStates covers finality that lags the head by that many segments. Each proof would otherwise cost a replay.
	maxSegmentStates = 4
	// maxEmptyBlockStates bounds the states that only blocks without transfers separate.
	maxEmptyBlockStates = 32
	// maxStates adds the head, the finalized block, the latest parent, the latest fetched block, an
	// unsaved checkpoint, the one that the store keeps as a base, and the states of empty blocks, which share their pages and count as one.
	maxStates = maxTipStates + maxPreparedStates + maxJustifiedStates + maxSegmentStates + 7
	// recordBytes is the memory of an account with its cached roots.
	recordBytes = 104
	// windowBytes is the memory of a member's references with their cached roots and their index.
	windowBytes = 148 << 10
)

type stateMap = bounded.Map[types.Root, *state.State]

// StateCache holds post-states by block root. They share most of their pages.
type StateCache struct {
	*Reader
	mutex sync.Mutex
	// tips holds the ends of the branches that grew last; sameBranchCount imports in a row extended one.
	tips            *stateMap
	sameBranchCount int
	lastRoot        types.Root
	// parent is the parent of the latest import, on which a competing proposal builds.
	parent   *stateMap
	prepared *stateMap
	// fetched is the latest block of a fetch, until the next import extends it. fetchedAgeBlocks imports have followed it.
	fetched          *stateMap
	fetchedAgeBlocks int
	// emptyBlocks holds the latest head with transfers and its descendants without any. A fork among
	// them would otherwise replay all full blocks since the last snapshot.
	emptyBlocks *stateMap
	// justified holds the likely sources of the next finality proofs.
	justified *stateMap
	// segments holds the latest parents in slots with several segments, until finality passes them. A stall adds none.
	segments *stateMap
	// unsaved is the latest epoch checkpoint, until its snapshot is written.
	unsaved    *stateMap
	committees *bounded.Map[types.Root, *state.Committee]
}

func newStateCache(reader *Reader) *StateCache {
	s := &StateCache{Reader: reader}
	newMap := bounded.NewMap[types.Root, *state.State]
	s.tips, s.parent, s.unsaved = newMap(maxTipStates), newMap(1), newMap(1)
	s.justified, s.prepared, s.fetched = newMap(maxJustifiedStates), newMap(maxPreparedStates), newMap(1)
	s.emptyBlocks, s.segments = newMap(maxEmptyBlockStates), newMap(maxSegmentStates)
	s.committees = bounded.NewMap[types.Root, *state.Committee](maxCommittees)
	return s
}

// addLoadedState caches a state that was loaded.
func (s *StateCache) addLoadedState(root types.Root, postState *state.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parent.Put(root, postState)
	s.committees.Put(postState.Committee.Root, postState.Committee)
}

// addImported caches the states around an import.
func (s *StateCache) addImported(block *types.Block, parentState, postState *state.State) {
	parentRoot, justifiedRoot := block.Header.ParentRoot, postState.Core.Justified.Root
	justifiedState := s.getState(justifiedRoot)
	s.addLoadedState(parentRoot, parentState)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if justifiedState != nil {
		s.justified.Put(justifiedRoot, justifiedState)
	}
	if !block.Header.Position.IsInitial() || !parentState.Core.Position.IsInitial() {
		s.segments.Put(parentRoot, parentState)
	}
	s.sameBranchCount++
	if parentRoot != s.lastRoot {
		s.sameBranchCount = 0
	} else if s.sameBranchCount >= tipLifetimeBlocks {
		s.tips.Clear()
	}
	s.fetchedAgeBlocks++
	if s.fetchedAgeBlocks >= fetchedLifetimeBlocks {
		s.fetched.Clear()
	}
	s.lastRoot = block.Root
	s.tips.Delete(parentRoot)
	s.fetched.Delete(parentRoot)
	s.tips.Put(block.Root, postState)
	s.committees.Put(postState.Committee.Root, postState.Committee)
	deleteStatesBefore(s.prepared, block.Header.Position)
	s.updateEmptyBlocks(block, postState)
}

// updateEmptyBlocks extends emptyBlocks, or restarts it at a new head. The caller holds s.mutex.
func (s *StateCache) updateEmptyBlocks(block *types.Block, postState *state.State) {
	isEmpty := len(block.Body.Transfers) == 0 && len(block.Body.Operations) == 0
	switch {
	case isEmpty && s.emptyBlocks.Has(block.Header.ParentRoot):
		s.emptyBlocks.Put(block.Root, postState)
	case block.Header.Outranks(&s.GetView().Head.Header):
		s.emptyBlocks.Clear()
		s.emptyBlocks.Put(block.Root, postState)
	}
}

// KeepFetched retains the state of a block that a fetch has just imported. Gossiped forks may evict
// it from tips, and the fetch's next block would then cost a replay of its whole branch. Of two
// fetches it serves the one that is further behind.
func (s *StateCache) KeepFetched(root types.Root) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	postState, isCached := s.tips.Get(root)
	if !isCached || root == s.GetView().Head.Root {
		return
	}
	for _, kept := range s.fetched.All() {
		if kept.Core.Position.IsBefore(postState.Core.Position) {
			return
		}
	}
	s.fetched.Put(root, postState)
	s.fetchedAgeBlocks = 0
}

func deleteStatesBefore(states *stateMap, position types.Position) {
	for root, cached := range states.All() {
		if cached.Core.Position.IsBefore(position) {
			states.Delete(root)
		}
	}
}

func (s *StateCache) getState(root types.Root) *state.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, states := range []*stateMap{s.tips, s.fetched, s.emptyBlocks, s.parent, s.justified, s.segments, s.unsaved} {
		if cached, isCached := states.Get(root); isCached {
			return cached
		}
	}
	return nil
}

// keepCheckpoint keeps the state before or after block until it is saved, if that is an epoch's checkpoint.
func (s *StateCache) keepCheckpoint(block *types.Block, parentState, postState *state.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if boundary := s.Rules.Config.GetEpochBoundary(block.Header.Position); block.Header.Position == boundary {
		s.unsaved.Put(block.Root, postState)
	} else if parentState.Core.Position.IsBefore(boundary) {
		s.unsaved.Put(block.Header.ParentRoot, parentState)
	}
}

// releaseSaved drops the checkpoint state if its snapshot is among ids.
func (s *StateCache) releaseSaved(ids []store.SnapshotID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		s.unsaved.Delete(id.Root)
	}
}

// releaseBefore drops the states that precede the finalized position.
func (s *StateCache) releaseBefore(position types.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, states := range []*stateMap{s.tips, s.fetched, s.emptyBlocks, s.parent, s.justified, s.segments, s.prepared} {
		deleteStatesBefore(states, position)
	}
}

func (s *StateCache) addPrepared(root types.Root, postState *state.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.prepared.Put(root, postState)
}

func (s *StateCache) takePrepared(root types.Root) *state.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	postState, _ := s.prepared.Get(root)
	s.prepared.Delete(root)
	return postState
}

// getUsage counts each distinct state in full, although they share most pages. Those of empty blocks share all.
func (s *StateCache) getUsage(view *View) []bounded.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	distinct := map[*state.State]bool{view.HeadState: true, view.FinalizedState: true}
	for _, states := range []*stateMap{s.tips, s.fetched, s.parent, s.justified, s.segments, s.prepared, s.unsaved} {
		for _, cached := range states.All() {
			distinct[cached] = true
		}
	}
	stateBytes := recordBytes*(view.HeadState.Accounts.Len()+view.HeadState.Validators.Len()) + windowBytes*len(view.HeadState.Core.Ledgers)
	return []bounded.Usage{
		bounded.NewUsage("states", len(distinct), maxStates, stateBytes),
		s.committees.GetUsage("committees", 220*len(view.HeadState.Committee.Entries)),
	}
}

// FindCommittee returns known sets (FC-SETS-1), or nil. It never replays a block.
func (s *StateCache) FindCommittee(setsRoot types.Root) *state.Committee {
	view := s.GetView()
	for _, known := range []*state.State{view.HeadState, view.FinalizedState} {
		if known.Committee.Root == setsRoot {
			return known.Committee
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	committee, _ := s.committees.Get(setsRoot)
	return committee
}

func (s *StateCache) findCachedState(root types.Root) *state.State {
	if view := s.GetView(); view != nil && root == view.Head.Root {
		return view.HeadState
	} else if view != nil && root == view.Finalized.Root {
		return view.FinalizedState
	}
	return s.getState(root)
}

// FindSchedule returns the schedule of a block of the tree, or nil if its sets are not known. It never replays a block.
func (s *StateCache) FindSchedule(entry *store.Entry) *state.Schedule {
	if cached := s.findCachedState(entry.Root); cached != nil {
		return cached.GetSchedule()
	}
	parameters, committee := s.Store.GetParameters(entry.Root), s.FindCommittee(entry.Header.SetsRoot)
	if committee == nil || s.Store.GetEntry(entry.Root) == nil { // A concurrent deletion also takes the parameters.
		return nil
	}
	header := &entry.Header
	return &state.Schedule{Parameters: parameters, Committee: committee, Position: header.Position, JustifiedPosition: header.JustifiedPosition,
		Proposer: header.Proposer}
}

// FindVotingCommittee returns the sets under which votes with data count, or nil if they are unknown or retired (FC-SETS-1).
func (s *StateCache) FindVotingCommittee(data *types.VoteData) *state.Committee {
	committee := s.FindCommittee(data.SetsRoot)
	if committee == nil || proof.NewKnownPoint(s.GetView().FinalizedState).CheckNotRetired(&s.Rules.Config, data, committee.Sets.SetNumber) != nil {
		return nil
	}
	return committee
}
