// Package chain is import, fork choice and finality (fork-choice.md). It reads no clock and
// touches no file except through its parameters, and starts no goroutine.
//
// The tree lives in the store. Memory holds only its tips and a few states, so it does not grow
// while finality stalls (journal/heron-store.md).
//
// Locks are taken in this order:
//
//  1. Archive.mutex, for snapshot files and finalized block files.
//  2. Chain.importing, for the transition of an import or a confirmation.
//  3. Chain.committing, from the end of an import's transition, over the fsync of its block, until that is in the tree.
//  4. Chain.writer, for a change of the tree. A finality proof takes only this one and the next.
//  5. Reader.index, while the store's canonical chain differs from the view. No fsync runs under it.
//  6. The mutex of one of StateCache, SetRegistry, CertificatePool, ImportQueue and FailureTracker.
package chain

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Import describes an imported block.
type Import struct {
	Block     *types.Block
	PostState *state.State
	Duration  time.Duration
	// Evidence is set if the tree has another block of this position and proposer (SYNC-FETCH-6).
	Evidence *types.BlockEvidence
}

// Hooks tell the chain's owner what happened. Each may be nil. They must not block, and must not
// call a method that changes the chain.
type Hooks struct {
	// OnChange follows each import (with imported set) and each other change of the view.
	OnChange func(previous, current *View, imported *Import)
	// OnProof follows each verified finality proof.
	OnProof func(data *types.VoteData)
	// OnCertificate follows each verified certificate of block votes.
	OnCertificate func(data *types.VoteData)
	// OnDequeue follows the removal of a block from the import queue.
	OnDequeue func()
	// OnFailure follows each failed block.
	OnFailure func()
	// OnDivergence follows each change of IsDiverged. Calls may overlap, so it reads the current value.
	OnDivergence func()
	// ListUnverified is transition.Options.ListUnverified.
	ListUnverified func(parent *state.State, block *types.Block) []int
}

// Options configures Open.
type Options struct {
	Rules  *transition.Rules
	Store  *store.Store
	Clock  types.Clock
	Logger *slog.Logger
	// RetainEpochs is the number of epochs with finality to keep; 0 keeps all.
	RetainEpochs uint64
	Pin          *store.Pin
	// StartJob, if set, runs job concurrently. Without it a block is written after its transition instead of during it.
	StartJob func(job func())
}

// Chain orders the changes of its parts, each of which owns its state. It is safe for concurrent
// use, once Hooks is set.
type Chain struct {
	*Reader
	States       *StateCache
	Sets         *SetRegistry
	Certificates *CertificatePool
	Failures     *FailureTracker
	Proposals    *Proposals
	Archive      *Archive
	Queue        *ImportQueue

	importing, committing sync.Mutex
	// committedRoot is the latest block that has taken committing. importing guards it.
	committedRoot types.Root
	// writer guards tree.
	writer sync.Mutex
	tree   *tree
	// anchorRoots holds the blocks that the latest checkpoint sync has proved final, or is nil.
	anchorRoots atomic.Pointer[map[types.Root]bool]
}

// InitializeStore writes the genesis to an empty store.
func InitializeStore(database *store.Store, config *types.Config, genesisState *state.State, genesisBlock *types.Block) {
	entry := database.AppendBlock(genesisBlock)
	database.WriteSnapshot(entry.GetSnapshotID(), genesisState)
	database.Write(func(batch *store.Batch) {
		batch.PutNetwork(&store.Network{Config: *config, GenesisHeader: genesisBlock.Header, GenesisSet: genesisState.Core.Sets.Active})
		batch.PutEntry(entry)
		batch.PutParameters(entry.Root, genesisState)
		batch.PutTip(entry.Root)
		batch.PutCanonical(entry, genesisBlock)
		batch.PutFinality(&store.Finality{Root: entry.Root, EarliestRoot: entry.Root})
	})
	database.Sync()
}

// Open loads the chain from an initialized store. genesisState, if not nil, saves reading the
// snapshot that InitializeStore has just written.
func Open(options Options, genesisState *state.State) (*Chain, error) {
	options.Store.SetRetainedSlots(min(options.RetainEpochs, types.MaxSlot) * options.Rules.Config.SlotsPerEpoch)
	c := &Chain{Reader: &Reader{Options: options}}
	c.States = newStateCache(c.Reader)
	c.Sets = newSetRegistry(c.Reader, c.States)
	c.Certificates = newCertificatePool(c.Reader)
	c.Failures = newFailureTracker(c.Reader, c.States)
	c.Proposals = &Proposals{Reader: c.Reader, states: c.States, certificates: c.Certificates, importing: &c.importing}
	c.Queue = &ImportQueue{Reader: c.Reader}
	c.Archive = &Archive{Reader: c.Reader, states: c.States, editHistory: c.editHistory}
	c.tree = &tree{Reader: c.Reader, states: c.States, sets: c.Sets, certificates: c.Certificates, tips: options.Store.ListTips()}
	if genesisState != nil {
		c.States.addLoadedState(c.Rules.GenesisRoot, genesisState)
	}
	if err := c.tree.loadFinality(); err != nil {
		return nil, err
	}
	// Until the head's state is replayed, the view has the finalized block as its head.
	initial := c.tree.next
	initial.Head, initial.HeadState = initial.Finalized, initial.FinalizedState
	c.view.Store(&initial)
	c.applyChange(nil, c.tree.pruneConflictingBranches)
	if err := c.Archive.restoreHistory(); err != nil {
		return nil, err
	}
	// A killed process leaves writes that are visible but not durable (FC-FINAL-3).
	c.Store.Sync()
	c.Archive.SaveCheckpoints()
	return c, nil
}

// WaitForImport returns once no import is running.
func (c *Chain) WaitForImport() {
	c.importing.Lock()
	defer c.importing.Unlock()
	c.waitForCommit()
}

func (c *Chain) waitForCommit() {
	c.committing.Lock()
	defer c.committing.Unlock()
}

// IsImporting reports whether a transition is running.
func (c *Chain) IsImporting() bool {
	if !c.importing.TryLock() {
		return true
	}
	c.importing.Unlock()
	return false
}

// applyChange runs edit, chooses the head and publishes the view. The caller holds c.writer.
func (c *Chain) applyChange(imported *Import, edit func()) {
	previous := c.view.Load()
	c.index.Lock()
	edit()
	c.tree.adoptWaitingProofs()
	c.tree.chooseHead(imported)
	c.tree.dropPrunedCertificate()
	c.tree.checkPin()
	current := new(c.tree.next)
	// Finality is reported only once it is durable (FC-FINAL-3). During that fsync, readers get the
	// new head with the old finalized block, from which it also descends.
	hasNewFinality := current.Finalized != previous.Finalized || current.Horizon != previous.Horizon
	if hasNewFinality {
		c.view.Store(current.copyWithFinalityOf(previous))
	} else {
		c.view.Store(current)
	}
	c.index.Unlock()
	if hasNewFinality {
		c.Store.Sync()
		c.view.Store(current)
	}
	c.Failures.endObsoleteDivergence()
	if c.Hooks.OnChange != nil {
		c.Hooks.OnChange(previous, current, imported)
	}
}

// GetUsage reports the chain's memory.
func (c *Chain) GetUsage() []bounded.Usage {
	return append(c.States.getUsage(c.GetView()), c.Certificates.getUsage(), c.Failures.getUsage(), c.Queue.getUsage())
}

// lockAndChange is applyChange for a caller that does not hold c.writer.
func (c *Chain) lockAndChange(edit func()) {
	c.writer.Lock()
	defer c.writer.Unlock()
	c.applyChange(nil, edit)
}

// editHistory commits a batch that may move the start of the history.
func (c *Chain) editHistory(edit func(batch *store.Batch, next *View)) {
	c.lockAndChange(func() {
		c.Store.Write(func(batch *store.Batch) {
			edit(batch, &c.tree.next)
			c.tree.putFinality(batch)
		})
	})
}
