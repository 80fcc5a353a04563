// Package chain implements fork-choice.md: the block tree, the head, finality, proposals and
// divergence. It reads no clock and reaches storage only through Store. A Chain is not safe for
// concurrent use; a View is.
//
// A method's error is either a types.RuleError, after which nothing has changed, or fatal.
package chain

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	knownSetEntries      = 16
	scheduleEntries      = 64
	verifiedBlockEntries = 16
	branchLifetimeSlots  = 64
	// snapshotIntervalSlots bounds the replay of unfinalized blocks after a restart, in slots that have one (NODE-STORE-4).
	snapshotIntervalSlots = 64
)

// Entry is a block of the tree. Its exported fields are immutable.
type Entry struct {
	Root      types.Root
	Header    types.BlockHeader
	Justified types.Justified
	Version   types.Version
	// IsSlotFull is true if its slot reaches the block limit with it, and IsLarge is that of SEGMENT-BULK-1.
	// Both are false for a block that this process has not imported.
	IsSlotFull, IsLarge bool

	parent     *Entry
	sequence   uint64 // The order of import.
	importSlot int64
	// slotCount is the number of slots that have begun on its chain since the tree's first entry.
	slotCount uint64
	// firstInSlot is the vote data of the first segment of its slot, if that is an ancestor that this process has had in the tree.
	firstInSlot *types.VoteData
}

// GetVoteData returns the data that a vote for this block signs (STF-VOTE-1).
func (e *Entry) GetVoteData() types.VoteData {
	return types.VoteData{Position: e.Header.Position, BlockRoot: e.Root, Source: e.Justified, SetsRoot: e.Header.SetsRoot}
}

// IsBulk reports whether no segment of its slot follows the block (SEGMENT-BULK-1).
func (e *Entry) IsBulk() bool { return e.IsSlotFull || e.IsLarge }

// FindFirstInSlot returns the vote data of the ancestor that began the block's slot, or nil if there is none or it is unknown.
func (e *Entry) FindFirstInSlot() *types.VoteData { return e.firstInSlot }

// Parameters are the dependencies of a Chain.
type Parameters struct {
	Verifier   *committee.Verifier
	GenesisSet []types.SetEntry
	Store      Store
	// ComputeRoot is used for imports, proposals and confirmations.
	ComputeRoot state.RootFunc
	// IsTransferVerified may be nil; see state.Options.
	IsTransferVerified func(transfer *types.TransferRecord, key *types.EdKey) bool
}

// Chain is one node's tree with the post-states of its head and of its finalized block.
type Chain struct {
	Parameters
	entries   map[types.Root]*Entry
	headChain []*Entry // From the finalized block to the head. Views share it, so it is only appended to.
	sequence  uint64

	// main is at the head between calls. side, if not nil, follows one other branch. Its state and
	// finalizedState are overlays of the state of main.
	main, side    *cursor
	snapshotEntry *Entry
	// lastChunkRoots are those of the post-state of the block with lastImportedRoot.
	lastImportedRoot types.Root
	lastChunkRoots   types.ChunkRoots
	// stallSlot is the slot of the latest head in a stall while the trees are shrunk, and otherwise 0.
	stallSlot uint64
	// shrunkBytes is the memory that shrinking them has freed.
	shrunkBytes int

	finality            Finality
	finalizedState      *state.State
	finalizedChunkRoots types.ChunkRoots
	checkpoint          types.BlockHeader
	deferredCheckpoint  *Snapshot // The state of checkpoint, as an overlay of main, until it is written.
	waiting             *verifiedProof
	proofPositions      ProofPositions
	sets                proof.SetHistory

	committees     *lru.Cache[types.Root, *committee.Committee]
	verifiedBlocks *lru.Cache[types.Root, struct{}]
	// anchoredRoots has the blocks that the adopted anchor proves final, until its record is adopted.
	anchoredRoots map[types.Root]bool
	// checkedRoot is the block of the last call of NoteSignatureCheck.
	checkedRoot    types.Root
	signatureCache *state.SignatureCache
	schedules      *lru.Cache[types.Root, *committee.Schedule] // By block root.
	certificates   []cachedCertificate
	highest        *highestCertificate
	failures       failureSet
	events         []Event
}

func newChain(parameters Parameters) *Chain {
	return &Chain{
		Parameters: parameters, sets: proof.NewSetHistory(parameters.Verifier, parameters.GenesisSet),
		committees: lru.New[types.Root, *committee.Committee](knownSetEntries), verifiedBlocks: lru.New[types.Root, struct{}](verifiedBlockEntries),
		schedules: lru.New[types.Root, *committee.Schedule](scheduleEntries), failures: newFailureSet(), signatureCache: state.NewSignatureCache(),
	}
}

// NewAtGenesis returns a chain of only the genesis block, and initializes the store.
func NewAtGenesis(parameters Parameters, genesisState *state.State, genesis *types.SignedBlock) (*Chain, error) {
	c := newChain(parameters)
	return c, c.resetTree(genesis, genesisState, Finality{Root: parameters.Verifier.GenesisRoot})
}

// resetTree makes block, an epoch checkpoint, the whole tree.
func (c *Chain) resetTree(block *types.SignedBlock, postState *state.State, finality Finality) error {
	c.setFinalizedBlock(&block.Header, postState)
	c.finality, c.checkpoint = finality, block.Header
	c.main.state.TakeChanges()
	return c.Store.Reset(block, &Snapshot{Header: block.Header, State: c.main.state, ChunkRoots: c.finalizedChunkRoots}, &c.finality)
}

func (c *Chain) setFinalizedBlock(header *types.BlockHeader, postState *state.State) {
	entry := &Entry{Root: header.ComputeRoot(), Header: *header, Justified: postState.Core.Justified, Version: postState.Core.GetVersion()}
	c.entries, c.headChain = map[types.Root]*Entry{entry.Root: entry}, []*Entry{entry}
	if c.main != nil { // The existing Merkle trees are valid for the records that are equal.
		c.releaseSide()
		c.releaseDeferredCheckpoint()
		c.finalizedState.Release()
		c.main.state.Assign(postState)
		postState = c.main.state
	}
	c.main, c.snapshotEntry = &cursor{postState, entry}, nil
	c.finalizedChunkRoots, c.finalizedState = postState.ComputeChunkRoots(), postState.NewOverlay()
}

// GetHead returns the head.
func (c *Chain) GetHead() *Entry { return c.headChain[len(c.headChain)-1] }

// GetFinalized returns the finalized block.
func (c *Chain) GetFinalized() *Entry { return c.headChain[0] }

// GetEntry returns a block of the tree, or nil.
func (c *Chain) GetEntry(root types.Root) *Entry { return c.entries[root] }

// ListCompetitors returns the other blocks of the tree that have the position of header.
func (c *Chain) ListCompetitors(header *types.BlockHeader) (competitors []*Entry) {
	if len(c.entries) == len(c.headChain) && (header.Position.IsAfter(c.GetHead().Header.Position) || *header == c.GetHead().Header) {
		return nil
	}
	for _, entry := range c.entries {
		if entry.Header.Position == header.Position && entry.Header != *header {
			competitors = append(competitors, entry)
		}
	}
	return competitors
}

// MeasureTree returns the approximate bytes of the tree's index. It grows by one entry for each
// unfinalized block and is the one exception of NODE-MEMORY-1.
func (c *Chain) MeasureTree() (size, limit int) {
	const entryBytes, allowedEntryBytes = 384, 512
	return len(c.entries) * entryBytes, len(c.entries) * allowedEntryBytes
}

// GetHeadState returns the head's post-state, read-only and valid until the chain changes.
func (c *Chain) GetHeadState() *state.State { return c.main.state }

// GetFinalizedState is GetHeadState for the finalized block.
func (c *Chain) GetFinalizedState() *state.State { return c.finalizedState }

// GetFinalizedChunkRoots returns the chunk roots of the finalized state.
func (c *Chain) GetFinalizedChunkRoots() types.ChunkRoots { return c.finalizedChunkRoots }

// GetCommittee looks up the committee with setsRoot (FC-SETS-1). It returns nil for unknown sets.
func (c *Chain) GetCommittee(setsRoot types.Root) *committee.Committee {
	for _, known := range []*state.State{c.main.state, c.finalizedState} {
		if voters := known.GetCommittee(); voters.Root == setsRoot {
			return voters
		}
	}
	voters, _ := c.committees.Get(setsRoot)
	return voters
}

// FindSchedule returns the schedule of an entry's post-state, or nil if that would take a replay.
func (c *Chain) FindSchedule(entry *Entry) *committee.Schedule {
	switch entry {
	case c.main.entry:
		return c.main.state.GetSchedule(&c.Verifier.Config)
	case c.GetFinalized():
		return c.finalizedState.GetSchedule(&c.Verifier.Config)
	}
	schedule, _ := c.schedules.Get(entry.Root)
	return schedule
}

// LoadSchedule is FindSchedule with the replay.
func (c *Chain) LoadSchedule(entry *Entry) (*committee.Schedule, error) {
	if schedule := c.FindSchedule(entry); schedule != nil {
		return schedule, nil
	}
	working, err := c.openCursor(entry)
	if err != nil {
		return nil, err
	}
	schedule := working.state.GetSchedule(&c.Verifier.Config)
	c.schedules.Add(entry.Root, schedule)
	c.committees.Add(schedule.Root, schedule.Committee)
	return schedule, c.restoreMain()
}

// GetSignatureCache returns the cache that imports consult.
func (c *Chain) GetSignatureCache() *state.SignatureCache { return c.signatureCache }

// GetHeadSchedule returns the schedule of the head's post-state.
func (c *Chain) GetHeadSchedule() *committee.Schedule { return c.FindSchedule(c.GetHead()) }

// GetBlockLimit returns the head state's block limit.
func (c *Chain) GetBlockLimit() int { return c.main.state.Core.GetBlockLimit(&c.Verifier.Config) }

// IsProcessed reports whether a block is in the tree, has failed or is a failed descendant.
func (c *Chain) IsProcessed(root types.Root) bool {
	return c.entries[root] != nil || c.GetFailure(root) != nil
}

func (c *Chain) isOnHeadChain(entry *Entry) bool {
	index := entry.Header.Height - c.GetFinalized().Header.Height
	return index < uint64(len(c.headChain)) && c.headChain[index] == entry
}

// findBest scans the whole tree for the block that fork choice ranks highest (FC-HEAD-1).
func (c *Chain) findBest() (best *Entry) {
	for _, entry := range c.entries {
		if best == nil || entry.Header.Outranks(&best.Header) || !best.Header.Outranks(&entry.Header) && entry.sequence < best.sequence {
			best = entry
		}
	}
	return best
}

func (c *Chain) setHead(head *Entry) error {
	old := c.GetHead()
	if head == old {
		return nil
	}
	reverted, applied := findPath(old, head)
	kept := c.headChain[:len(c.headChain)-len(reverted)]
	if len(reverted) > 0 {
		kept = slices.Clip(kept)
	}
	c.headChain = append(kept, applied...)
	event := HeadEvent{Old: old, New: head, Ancestor: kept[len(kept)-1]}
	event.IsEpochTransition = head.parent != nil && c.Verifier.GetEpoch(head.parent.Header.GetSlot()) != c.Verifier.GetEpoch(head.Header.GetSlot())
	c.events = append(c.events, event)
	return c.restoreMain()
}

func (c *Chain) saveHeadState() error {
	base, head := c.GetFinalized(), c.GetHead()
	if c.snapshotEntry != nil && c.isOnHeadChain(c.snapshotEntry) {
		base = c.snapshotEntry
	}
	if head.slotCount-base.slotCount < snapshotIntervalSlots {
		return nil
	}
	c.snapshotEntry = head
	return c.Store.PutHeadState(&Snapshot{Header: head.Header, State: c.main.state, ChunkRoots: c.main.state.ComputeChunkRoots()})
}

// removeEntries deletes the entries for which isKept is false, which must include their descendants.
func (c *Chain) removeEntries(isKept func(*Entry) bool) error {
	var roots []types.Root
	for root, entry := range c.entries {
		if !isKept(entry) {
			roots = append(roots, root)
			delete(c.entries, root)
		}
	}
	c.dropStaleReferences()
	return c.Store.DeleteBlocks(roots)
}

func (c *Chain) dropStaleReferences() {
	if c.highest != nil && c.entries[c.highest.entry.Root] != c.highest.entry {
		c.highest = nil
	}
	if c.side != nil && c.entries[c.side.entry.Root] != c.side.entry {
		c.releaseSide()
	}
	if c.snapshotEntry != nil && c.entries[c.snapshotEntry.Root] != c.snapshotEntry {
		c.snapshotEntry = nil
	}
}

// PruneBranches deletes the side branches that have had no new block for 64 slots (NODE-STORE-4).
func (c *Chain) PruneBranches(nowMs int64) error {
	return c.removeBranches(c.Verifier.GetSlotAt(nowMs) - branchLifetimeSlots)
}

// removeBranches keeps the chains of the head, of the highest certificate, and of the blocks that were
// imported from minImportSlot on.
func (c *Chain) removeBranches(minImportSlot int64) error {
	if len(c.entries) == len(c.headChain) {
		return nil
	}
	isKept := map[*Entry]bool{}
	for _, entry := range c.entries {
		if entry.importSlot >= minImportSlot || c.highest != nil && c.highest.entry == entry {
			for ; !isKept[entry] && !c.isOnHeadChain(entry); entry = entry.parent {
				isKept[entry] = true
			}
		}
	}
	return c.removeEntries(func(entry *Entry) bool { return isKept[entry] || c.isOnHeadChain(entry) })
}
