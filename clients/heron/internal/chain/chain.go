// Package chain is import, fork choice and finality (fork-choice.md). It reads no clock and
// touches no file except through its parameters, and starts no goroutine.
//
// The tree lives in the store. Memory holds only its tips and a few states, so it does not grow
// while finality stalls (journal/heron-store.md).
package chain

import (
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// View is an immutable picture of the chain.
type View struct {
	Head           *store.Entry
	HeadState      *state.State
	Finalized      *store.Entry
	FinalizedState *state.State
	Boundary       uint64
	// Record is nil at genesis, and after a jump until the source is imported.
	Record *types.FinalizedRecord
	// Checkpoint is the checkpoint of the finalized epoch (FC-FINAL-4).
	Checkpoint *store.Entry
	// Earliest is the first block from which the head's chain has no gap.
	Earliest *store.Entry
	// ReorgCount rises whenever the head moves to a block that does not descend from the old head.
	ReorgCount uint64
	// ForkSlot is the slot of the common ancestor in the latest reorg.
	ForkSlot uint64
	// IsPinPending is set until the pinned checkpoint is established (SYNC-PIN-1).
	IsPinPending bool
}

// Import describes an imported block.
type Import struct {
	Block     *types.Block
	PostState *state.State
	Duration  time.Duration
}

// Hooks tell the chain's owner what happened. Each may be nil. They must not block, and must not
// call a method that changes the chain.
type Hooks struct {
	// OnChange follows each import (with imported set) and each other change of the view.
	OnChange func(previous, current *View, imported *Import)
	// OnProof follows each verified finality proof.
	OnProof func(sourceSlot uint64)
	// OnFailure follows each failed block.
	OnFailure func()
	// OnDivergence follows each change of IsDiverged. Calls may overlap, so it reads the current value.
	OnDivergence func()
	// ListUnverified is transition.Options.ListUnverified.
	ListUnverified func(parent *state.State, transfers []types.SignedTransfer) []int
}

// Options configures Open.
type Options struct {
	Rules  *transition.Rules
	Store  *store.Store
	Clock  types.Clock
	Logger *slog.Logger
	// RetainEpochs is the number of finalized epochs to keep; 0 keeps all.
	RetainEpochs uint64
	Pin          *store.Pin
}

// Chain is safe for concurrent use, once Hooks is set.
type Chain struct {
	Options
	Hooks Hooks

	// writer serializes all changes. It guards next and tips.
	writer sync.Mutex
	// next is the view that the running change is building.
	next View
	tips []*store.Entry
	// index is held exclusively while the store's canonical chain differs from the view.
	index sync.RWMutex
	view  atomic.Pointer[View]
	// snapshots serializes the writers of snapshot files and of finalized segments.
	snapshots sync.Mutex
	// confirming is held while a confirmation replays blocks.
	confirming sync.Mutex

	states       stateCache
	proofs       proofTracker
	certificates certificateCache
	failures     failureTracker
}

// Initialize writes the genesis to an empty store.
func Initialize(database *store.Store, config *types.Config, genesisState *state.State, genesisBlock *types.Block) {
	entry := database.AppendBlock(genesisBlock)
	database.WriteSnapshot(entry.GetSnapshotID(), genesisState)
	database.Write(func(batch *store.Batch) {
		batch.PutNetwork(&store.Network{Config: *config, GenesisHeader: genesisBlock.Header, GenesisSet: genesisState.Core.Sets.Active})
		batch.PutEntry(entry)
		batch.PutTip(entry.Root)
		batch.PutCanonical(entry, genesisBlock)
		batch.PutFinality(&store.Finality{Root: entry.Root, EarliestRoot: entry.Root})
	})
	database.Sync()
}

// Open loads the chain from an initialized store. genesisState, if not nil, saves reading the
// snapshot that Initialize has just written.
func Open(options Options, genesisState *state.State) (*Chain, error) {
	c := &Chain{Options: options, tips: options.Store.ListTips()}
	c.states.initialize()
	c.certificates.initialize()
	c.failures.initialize()
	c.initializeProofs()
	finality := c.Store.GetFinality()
	next := &c.next
	next.Finalized, next.Earliest, next.Boundary = c.Store.GetEntry(finality.Root), c.Store.GetEntry(finality.EarliestRoot), finality.Boundary
	if next.Finalized == nil || next.Earliest == nil {
		return nil, fmt.Errorf("the store in %s is damaged: finalized block %s is missing; delete the directory to sync again", c.Store.Directory, finality.Root)
	}
	next.Record = c.Store.GetRecord(next.Finalized.Header.Slot, next.Boundary)
	next.Checkpoint = c.FindCheckpoint(next, c.GetFinalizedEpoch(next))
	next.Head, _ = c.Store.FindCanonical(math.MaxUint64)
	next.IsPinPending = c.Pin != nil && (c.Store.GetPin() == nil || *c.Store.GetPin() != *c.Pin)
	if genesisState != nil {
		c.states.add(c.Rules.GenesisRoot, genesisState)
	}
	var err error
	if next.FinalizedState, err = c.loadState(next.Finalized); err != nil {
		return nil, c.describeDamage(err)
	}
	c.view.Store(&View{Head: next.Finalized, HeadState: next.FinalizedState, Finalized: next.Finalized, FinalizedState: next.FinalizedState})
	if record := c.Store.GetJumpRecord(); record != nil && c.getBoundary(record) > next.Boundary {
		c.proofs.jumpRecord = record
	}
	c.change(nil, c.pruneConflictingBranches)
	// A killed process leaves writes that are visible but not durable (FC-FINAL-3).
	c.Store.Sync()
	return c, nil
}

// GetView returns the current view.
func (c *Chain) GetView() *View { return c.view.Load() }

// Read calls read while the store's canonical chain is that of view. read must not change the
// chain or call Read.
func (c *Chain) Read(read func(view *View)) {
	c.index.RLock()
	defer c.index.RUnlock()
	read(c.view.Load())
}

// WaitForImport returns once no change is running.
func (c *Chain) WaitForImport() {
	c.writer.Lock()
	defer c.writer.Unlock()
}

// IsImporting reports whether a change is running.
func (c *Chain) IsImporting() bool {
	if !c.writer.TryLock() {
		return true
	}
	c.writer.Unlock()
	return false
}

// GetClockSlot returns clock_slot.
func (c *Chain) GetClockSlot() int64 { return c.Rules.Config.SlotAt(c.Clock.NowMs()) }

// GetFinalizedEpoch implements FC-FINAL-4.
func (c *Chain) GetFinalizedEpoch(view *View) uint64 { return c.Rules.Config.Epoch(view.Boundary) }

// change runs edit, chooses the head and publishes the view. The caller holds c.writer.
func (c *Chain) change(imported *Import, edit func()) {
	previous := c.view.Load()
	c.index.Lock()
	edit()
	c.adoptWaitingProofs()
	c.chooseHead(imported)
	c.checkPin()
	if c.next.Finalized != previous.Finalized || c.next.Boundary != previous.Boundary {
		c.Store.Sync() // FC-FINAL-3
	}
	current := new(c.next)
	c.view.Store(current)
	c.index.Unlock()
	c.endObsoleteDivergence()
	if c.Hooks.OnChange != nil {
		c.Hooks.OnChange(previous, current, imported)
	}
}

func (c *Chain) putFinality(batch *store.Batch) {
	batch.PutFinality(&store.Finality{Root: c.next.Finalized.Root, Boundary: c.next.Boundary, EarliestRoot: c.next.Earliest.Root})
}

// IsPinUnfinalized reports whether the pin is pending and its epoch is above the finalized epoch of view.
func (c *Chain) IsPinUnfinalized(view *View) bool {
	return view.IsPinPending && c.Pin.Epoch > c.GetFinalizedEpoch(view)
}

// checkPin implements SYNC-PIN-1.
func (c *Chain) checkPin() {
	if !c.next.IsPinPending || c.IsPinUnfinalized(&c.next) {
		return
	}
	checkpoint := c.FindCheckpoint(&c.next, c.Pin.Epoch)
	if checkpoint == nil {
		return
	}
	if checkpoint.Root != c.Pin.Root {
		c.Store.Fatal(fmt.Errorf("SYNC-PIN-1: the finalized checkpoint of epoch=%d is %s, expected %s from --wss-checkpoint", c.Pin.Epoch, checkpoint.Root, c.Pin.Root))
	}
	c.Store.Write(func(batch *store.Batch) { batch.PutPin(c.Pin) })
	c.next.IsPinPending = false
}

// GetUsage reports the chain's memory.
func (c *Chain) GetUsage() []bounded.Usage {
	return append(c.states.getUsage(c.GetView()), c.certificates.getUsage(), c.failures.getUsage())
}
