// Package chain implements fork-choice.md: import, the head, finality and divergence.
// All its I/O goes through a Store, and it reads the time from a Clock.
package chain

import (
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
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
	// maxUncommittedBlocks bounds the table's dirty pages while nothing is finalized.
	maxUncommittedBlocks = 32
)

// View is a consistent, immutable summary of the chain.
type View struct {
	Head, Finalized           *Entry
	HeadState, FinalizedState *state.State
	// SourceSlot is source.slot of the finalized record, or the anchor's epoch start after a jump.
	SourceSlot uint64
	// Record is nil at genesis and after a jump until its source is imported.
	Record *types.FinalizedRecord
	// Waiting is the waiting proof (FC-FINAL-2). Its SourceHeader may be unset.
	Waiting *types.FinalizedRecord
	// Checkpoint is the checkpoint of the finalized epoch.
	Checkpoint *Entry
	// Earliest starts the part of the head's chain that has no gap.
	Earliest *Entry
	Sets     *proof.SetHistory
	// ReorgCount rises whenever the head moves to a block that does not descend from it.
	ReorgCount uint64
}

// Update describes one change of the view.
type Update struct {
	Old, New *View
	// ForkSlot is the slot of the common ancestor of the two heads if ReorgCount rose.
	ForkSlot uint64
	// Imported is the block that caused the change, if any.
	Imported       *types.Block
	ImportedState  *state.State
	ImportDuration time.Duration
}

// Options are the dependencies and settings of a Chain.
type Options struct {
	Processor *transition.Processor
	Store     Store
	Clock     clock.Clock
	Logger    *slog.Logger
	// LoadGenesis computes the genesis state, which is not stored.
	LoadGenesis func() (*state.State, error)
	// RetainEpochs is --retain-epochs.
	RetainEpochs uint64
	// Pin is --wss-checkpoint, or nil.
	Pin *Pin
}

// Observer is told of changes, in order. Its methods may read the chain but must not import.
type Observer interface {
	HandleUpdate(*Update)
	HandleFailedBlock(*Failure)
	HandleDivergence(*Failure)
}

// Chain is safe for concurrent use. Its locks are taken in this order: importMutex, the locks of the observer and of
// Processor.DropVerified, treeMutex. A replay runs under treeMutex, and calls neither of those two.
type Chain struct {
	*transition.Processor
	options  Options
	tree     tree
	observer Observer

	// importMutex serializes all writers and all replays. It guards the next three fields.
	importMutex        sync.Mutex
	uncommittedCount   int
	sideTip            sideTip
	lastImportLocation uint64
	// lastSweep belongs to the caller of PruneDeadBranches.
	lastSweep branchSweep
	// treeMutex makes a change of several table keys and the view atomic for readers.
	treeMutex sync.RWMutex
	view      atomic.Pointer[View]

	states, prepared *lru.Cache[types.Root, *state.State]
	committees       *lru.Cache[types.Root, *state.Committee]
	certificates     certificatePool
	failures         failureSet
	highestProofSlot atomic.Uint64
	isPinEstablished atomic.Bool
}

// Origin is what a store records about the genesis, so that a restart need not compute it.
type Origin struct {
	Config types.Config
	Header types.BlockHeader
	Set    []types.SetEntry `ssz-max:"32768"`
}

// finalityMark is the persistent part of a View. Each list has the record, if there is one.
type finalityMark struct {
	FinalizedRoot, EarliestRoot types.Root
	SourceSlot                  uint64
	Record                      []types.FinalizedRecord `ssz-max:"1"`
	Waiting                     []types.FinalizedRecord `ssz-max:"1"`
}

var originKey, finalityKey = makeNamedKey("origin"), makeNamedKey("finality")

// ReadOrigin returns nil for an empty store.
func ReadOrigin(store Store) *Origin { return decodeValue[Origin](store, store.Get(originKey)) }

// Initialize writes the genesis to an empty store.
func Initialize(store Store, config types.Config, header *types.BlockHeader, genesisState *state.State) *Origin {
	origin, root := &Origin{config, *header, genesisState.Sets.Active}, types.ComputeRoot(header)
	store.Put(originKey, types.Encode(origin))
	store.Put(finalityKey, types.Encode(&finalityMark{FinalizedRoot: root, EarliestRoot: root}))
	tree{store}.addCanonical(&Entry{Header: *header, Root: root})
	store.Commit()
	return origin
}

// Open restores the chain of an initialized store.
func Open(options Options) (*Chain, error) {
	c := &Chain{
		Processor: options.Processor, options: options, tree: tree{options.Store},
		states:     limits.NewCache[types.Root, *state.State](stateCacheLength),
		prepared:   limits.NewCache[types.Root, *state.State](preparedCacheLength),
		committees: limits.NewCache[types.Root, *state.Committee](committeeCacheLength),
		failures:   newFailureSet(),
	}
	mark := decodeValue[finalityMark](options.Store, c.tree.Get(finalityKey))
	if mark == nil {
		return nil, fmt.Errorf("the store has no finalized block")
	}
	view := &View{
		Finalized: c.tree.requireEntry(mark.FinalizedRoot), Earliest: c.tree.requireEntry(mark.EarliestRoot), SourceSlot: mark.SourceSlot,
		Record: getOptional(mark.Record), Waiting: getOptional(mark.Waiting), Sets: proof.NewSetHistory(ReadOrigin(options.Store).Set),
	}
	for _, value := range c.tree.scan([]byte{prefixHandoff}) {
		view.Sets = view.Sets.Append(decodeValue[types.FinalizedRecord](options.Store, value))
	}
	view.Head, view.Checkpoint = view.Finalized, c.findCheckpoint(view, c.GetEpoch(view.SourceSlot))
	c.view.Store(view)
	c.restoreCheckpointSnapshot(view.Checkpoint)
	finalizedState, _, err := c.computeState(view.Finalized)
	if err != nil {
		return nil, fmt.Errorf("restore the finalized state at slot=%d: %w", view.Finalized.Header.Slot, err)
	}
	view.HeadState, view.FinalizedState = finalizedState, finalizedState
	c.highestProofSlot.Store(view.SourceSlot)
	c.isPinEstablished.Store(options.Pin == nil || c.HasFlag(options.Pin.String()))
	c.tree.VisitUncommittedBlocks(func(signed *types.SignedBlockHeader, location uint64) {
		root := types.ComputeRoot(&signed.Header)
		if c.tree.getEntry(root) == nil {
			c.tree.addSide(&Entry{signed.Header, signed.Signature, root, location})
		}
	})
	c.change(func(edit *edit) {
		edit.chooseHead()
		edit.retryWaiting()
		edit.needsCommit = true
	})
	return c, nil
}

func getOptional[T any](list []T) *T {
	if len(list) == 0 {
		return nil
	}
	return &list[0]
}

func makeOptional[T any](value *T) []T {
	if value == nil {
		return nil
	}
	return []T{*value}
}

// SetObserver must be called before the chain is shared between goroutines.
func (c *Chain) SetObserver(observer Observer) { c.observer = observer }

// GetView never blocks.
func (c *Chain) GetView() *View { return c.view.Load() }

// GetBoundaryOf returns the finalized boundary of a view.
func (c *Chain) GetBoundaryOf(view *View) uint64 { return c.GetBoundary(view.SourceSlot) }

// GetCommittee returns the known sets with a root (FC-SETS-1), or nil.
func (c *Chain) GetCommittee(setsRoot types.Root) *state.Committee {
	view := c.GetView()
	for _, committee := range []*state.Committee{view.HeadState.Committee, view.FinalizedState.Committee} {
		if committee.Root == setsRoot {
			return committee
		}
	}
	committee, _ := c.committees.Get(setsRoot)
	return committee
}

// SyncBlocks makes every imported block durable (SERVE-2).
func (c *Chain) SyncBlocks() { c.tree.SyncBlocks() }

// HasFlag reports whether SetFlag was ever called with name on this store.
func (c *Chain) HasFlag(name string) bool { return c.tree.Get(makeNamedKey("flag/"+name)) != nil }

// SetFlag durably records a fact.
func (c *Chain) SetFlag(name string) {
	if !c.HasFlag(name) {
		c.importMutex.Lock()
		defer c.importMutex.Unlock()
		c.tree.Put(makeNamedKey("flag/"+name), []byte{1})
		c.tree.Commit()
	}
}

// GetUsage reports the collections in memory.
func (c *Chain) GetUsage() []limits.Usage {
	view := c.GetView()
	stateBytes := view.HeadState.EstimateBytes()
	// A transfer copies at most two pages and about four nodes.
	deltaBytes := min(stateBytes, int(c.MaxTransfersPerBlock)*1280)
	groupCount := len(view.HeadState.Groups)
	return []limits.Usage{
		limits.CountUsage("head_and_finalized_states", 2, 2, stateBytes),
		limits.CountUsage("recent_states", c.states.Len()+c.prepared.Len(), stateCacheLength+preparedCacheLength, deltaBytes),
		limits.CountUsage("known_sets", c.committees.Len(), committeeCacheLength, 224*groupCount),
		limits.CountUsage("certificates", c.certificates.count(), maxHeldCertificates, 400+groupCount/4),
		limits.CountUsage("failed_blocks", c.failures.failed.Len()+c.failures.followers.Len(), maxFailedBlocks+maxFollowers, 512),
	}
}

// edit is a change of the chain in progress. Its View is the next view.
type edit struct {
	*View
	chain            *Chain
	update           Update
	needsCommit      bool
	removedLocations []uint64
}

// change applies a function atomically and tells the observer. The caller holds importMutex.
func (c *Chain) change(apply func(*edit)) {
	next := *c.GetView()
	current := &edit{View: &next, chain: c, update: Update{Old: c.GetView(), New: &next, ForkSlot: math.MaxUint64}}
	c.treeMutex.Lock()
	apply(current)
	current.resolveHeadState()
	if !c.tree.isCanonical(current.update.Old.Head) {
		next.ReorgCount++
		current.dropOrphanedStates()
	}
	current.maintainSnapshots()
	prunedSlot := current.pruneHistory()
	if current.needsCommit || c.uncommittedCount >= maxUncommittedBlocks {
		c.tree.Put(finalityKey, types.Encode(&finalityMark{
			next.Finalized.Root, next.Earliest.Root, next.SourceSlot, makeOptional(next.Record), makeOptional(next.Waiting),
		}))
		c.tree.Commit() // FC-FINAL-3: before the view is published.
		c.uncommittedCount = 0
	}
	c.view.Store(&next)
	c.dropFinalizedStates(next.Finalized.Header.Slot)
	c.treeMutex.Unlock()
	if len(current.removedLocations) > 0 {
		c.tree.FreeBlocks(current.removedLocations, c.tree.hasBlockAt)
	}
	if prunedSlot > 0 {
		c.tree.PruneBlocks(prunedSlot)
	}
	if c.observer != nil {
		c.observer.HandleUpdate(&current.update)
	}
}

func (e *edit) setHead(head *Entry) {
	e.update.ForkSlot = min(e.update.ForkSlot, e.chain.tree.setHead(head))
	e.Head = head
}

// chooseHead removes what does not descend from the finalized block and applies FC-HEAD-1 to the rest.
func (e *edit) chooseHead() { e.setHead(e.chain.tree.pruneSide(e.Finalized, e.removeBlock)) }
