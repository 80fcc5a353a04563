// Package chain implements fork-choice.md: import, the head, finality and divergence.
// All its I/O goes through a Store, and it reads the time from a Clock.
package chain

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// View is a consistent, immutable summary of the chain.
type View struct {
	Head, Finalized           *Entry
	HeadState, FinalizedState *state.State
	// Source is source.slot of the finalized record, or the anchor's epoch start after a checkpoint sync.
	Source types.Position
	// Horizon is the position up to which the chain is final, empty slots included.
	Horizon types.Position
	// Highest may be nil.
	Highest *HighestCertificate
	// Record is nil at genesis and after a checkpoint sync until its source is imported.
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
	// OrphanedRoot is the head that the latest reorg left.
	OrphanedRoot types.Root
	// retentionLimit changes atomically with Earliest, so that a backfill never appears to have ended before it has (API-SYNC-1).
	retentionLimit uint64
}

// GetEarliestSlot returns the slot from which the head's chain has every block. Only whole slots count.
func (v *View) GetEarliestSlot() uint64 {
	if position := v.Earliest.Header.Position; !position.IsInitial() {
		return position.GetSlot() + 1
	}
	return v.Earliest.Header.GetSlot()
}

// GetClosedSlot returns the latest slot of which no further block can become final (PROOF-CLOSED-1).
func (v *View) GetClosedSlot() uint64 {
	slot, hasSegments := v.Horizon.GetSlot(), v.Source.IsSegment()
	if v.Record == nil {
		hasSegments = v.FinalizedState.GetUpgrade().GetVersion(slot) >= types.Version3
	}
	if hasSegments {
		return max(slot, 1) - 1
	}
	return slot
}

// HasFinalizedVersion3 reports whether the finalized block has version 3. A genesis block can have it.
func (v *View) HasFinalizedVersion3() bool { return v.FinalizedState.Shape >= types.ShapeLedger }

// Update describes one change of the view.
type Update struct {
	Old, New *View
	// Fork is the position of the common ancestor of the two heads if ReorgCount rose.
	Fork types.Position
	// IsCheckpointSync says that an anchor replaced the tree. Fork is then only a lower bound, and there may be no fork.
	IsCheckpointSync bool
	// Imported is the block that caused the change, if any.
	Imported       *types.Block
	ImportedState  *state.State
	ImportDuration time.Duration
	// ImportedAncestors are the blocks that ImportFinalRun has added before Imported. Their states were not computed.
	ImportedAncestors []*types.Block
}

// ListImported returns the added blocks, oldest first. Imported must not be nil.
func (u *Update) ListImported() []*types.Block {
	return append(slices.Clip(u.ImportedAncestors), u.Imported)
}

// Options are the dependencies and settings of a Chain.
type Options struct {
	Processor *transition.Processor
	Store     Store
	Clock     clock.Clock
	Logger    *slog.Logger
	// Observer may be nil. Open does not call it.
	Observer Observer
	// LoadGenesis computes the genesis state, which is not stored.
	LoadGenesis func() (*state.State, error)
	// RetainEpochs is --retain-epochs.
	RetainEpochs uint64
	// Pin is --wss-checkpoint, or nil.
	Pin *Pin
}

// Observer is told of changes, in order. Its methods may query the chain, but must neither change it nor wait for I/O.
type Observer interface {
	HandleUpdate(*Update)
	HandleFailedBlock(*Failure)
	HandleDivergence(*Failure)
}

// Chain changes the block tree, and is safe for concurrent use. Its exported fields answer queries.
// Locks are taken in this order: importMutex, writeMutex, the observer's locks, Tree.mutex.
type Chain struct {
	Network   *types.Network
	Processor *transition.Processor
	Tree      *Tree
	States    *States
	Failures  *Failures

	options          Options
	store            Store
	clock            clock.Clock
	observer         Observer
	certificates     *certificateCache
	highestCertified atomic.Pointer[types.VoteData]
	highestProof     atomic.Pointer[types.VoteData]
	isPinEstablished atomic.Bool
	anchoredRoots    atomic.Pointer[map[types.Root]bool]
	damageLog        rate.Sometimes
	// lastSweep belongs to the caller of PruneDeadBranches.
	lastSweep branchSweep

	// importMutex serializes the transitions of imports, so that a block from two sources runs once. Proofs and certificates do not take it.
	importMutex sync.Mutex

	// writeMutex serializes edits and replays. It guards the fields below.
	writeMutex         sync.Mutex
	index              *blockIndex
	uncommittedCount   int
	sideTip            sideTip
	lastImportLocation uint64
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
	Source                      types.Position
	Record                      []types.FinalizedRecord `ssz-max:"1"`
	Waiting                     []types.FinalizedRecord `ssz-max:"1"`
}

var originKey, finalityKey = makeNamedKey("origin"), makeNamedKey("finality")

// ReadOrigin returns nil for an empty store.
func ReadOrigin(store Store) *Origin { return decodeValue[Origin](store, store.Get(originKey)) }

// InitializeStore writes the genesis to an empty store.
func InitializeStore(store Store, config types.Config, header *types.BlockHeader, genesisState *state.State) *Origin {
	origin, root := &Origin{config, *header, genesisState.Sets.Active}, types.ComputeRoot(header)
	index := newBlockIndex(store, &config)
	index.Put(originKey, types.Encode(origin))
	index.Put(finalityKey, types.Encode(&finalityMark{FinalizedRoot: root, EarliestRoot: root}))
	index.addCanonical(&Entry{Header: *header, Root: root})
	index.commitRows()
	return origin
}

// Open restores the chain of an initialized store.
func Open(options Options) (*Chain, error) {
	network := options.Processor.Network
	tree := &Tree{store: options.Store, config: &network.Config, partRoots: limits.NewCache[types.Root, []types.Root](partRootsCacheLength)}
	tree.peerTree = &Tree{store: peerStore{options.Store, options.Store.NewTableReader(abortRead)}, config: tree.config, partRoots: tree.partRoots}
	c := &Chain{
		Network: network, Processor: options.Processor, Tree: tree, States: newStates(tree, &options), Failures: newFailures(),
		certificates: &certificateCache{config: &network.Config, clock: options.Clock},
		options:      options, store: options.Store, clock: options.Clock, index: newBlockIndex(options.Store, &network.Config),
		damageLog: rate.Sometimes{Interval: network.GetEpochDuration()},
	}
	mark := decodeValue[finalityMark](options.Store, c.index.Get(finalityKey))
	if mark == nil {
		return nil, fmt.Errorf("the store has no finalized block: %w", pagefile.ErrDamaged)
	}
	view := &View{
		Finalized: c.index.requireEntry(mark.FinalizedRoot), Earliest: c.index.requireEntry(mark.EarliestRoot), Source: mark.Source,
		Record: getOptional(mark.Record), Waiting: getOptional(mark.Waiting), Sets: proof.NewSetHistory(ReadOrigin(options.Store).Set),
	}
	for _, value := range c.index.scanRows([]byte{prefixHandoff}) {
		view.Sets = view.Sets.Append(decodeValue[types.FinalizedRecord](options.Store, value))
	}
	view.Head, view.Checkpoint = view.Finalized, c.index.findCheckpoint(view, c.Network.GetEpoch(view.Source.GetSlot()))
	view.Horizon = c.getHorizon(view.Source, view.Record)
	tree.publishView(c.index.clone(), view)
	c.restoreCheckpointSnapshots(view)
	finalizedState, _, err := c.States.computeState(c.index, view.Finalized)
	if err != nil {
		return nil, fmt.Errorf("restore the finalized state at slot=%d: %w", view.Finalized.Header.Position, err)
	}
	view.HeadState, view.FinalizedState = finalizedState, finalizedState
	c.restoreCheckpointSnapshots(view) // The replay may have discarded a damaged one.
	c.highestProof.Store(&types.VoteData{Source: types.Justified{Position: view.Source}})
	c.highestCertified.Store(new(types.VoteData))
	c.isPinEstablished.Store(options.Pin == nil || c.HasFlag(options.Pin.String()))
	c.store.VisitUncommittedBlocks(func(signed *types.SignedBlockHeader, location uint64) {
		root := types.ComputeRoot(&signed.Header)
		if c.index.getEntry(root) == nil {
			c.index.addSide(&Entry{signed.Header, signed.Signature, root, location})
		}
	})
	c.applyEdit(func(edit *edit) {
		edit.indexProgress()
		edit.updateRetentionLimit()
		edit.chooseHead()
		edit.retryWaiting()
		edit.restoreHighest()
		edit.freeForgottenFailures()
		edit.needsCommit = true
	})
	c.observer = options.Observer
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

// GetView never blocks.
func (c *Chain) GetView() *View { return c.Tree.GetView() }

// IsKnown reports whether a block is in the tree, failed or a failed descendant.
func (c *Chain) IsKnown(root types.Root) bool {
	return c.Tree.GetEntry(root) != nil || c.Failures.FindFailure(root) != nil
}

// GetBlockLimit returns the head state's limit on a block's transfers.
func (c *Chain) GetBlockLimit() int { return c.Network.GetBlockLimit(&c.GetView().HeadState.StateCore) }

// GetSegmentLimit returns N by the head state.
func (c *Chain) GetSegmentLimit() int {
	return c.Network.GetSegmentLimit(&c.GetView().HeadState.StateCore)
}

// GetStreamDuration converts a timer by the head state's segment interval.
func (c *Chain) GetStreamDuration(timer timing.StreamTimer) time.Duration {
	fullMs := uint64(timing.StreamInterval.Milliseconds())
	return time.Duration(timer) * time.Duration(min(c.Network.GetSegmentIntervalMs(&c.GetView().HeadState.StateCore), fullMs)) / time.Duration(fullMs)
}

// GetHeadSchedule returns the schedule of the head's children.
func (c *Chain) GetHeadSchedule() *state.Schedule {
	return c.GetView().HeadState.GetSchedule(c.Network)
}

// GetSegmentInterval returns I by the head state.
func (c *Chain) GetSegmentInterval() time.Duration {
	return time.Duration(c.Network.GetSegmentIntervalMs(&c.GetView().HeadState.StateCore)) * time.Millisecond
}

// SyncBlocks makes every imported block durable (SERVE-2).
func (c *Chain) SyncBlocks() { c.store.SyncBlocks() }

// HasFlag reports whether SetFlag was ever called with name on this store.
func (c *Chain) HasFlag(name string) bool {
	return readTree(c.Tree, func(*View) bool { return c.Tree.index.Get(makeNamedKey("flag/"+name)) != nil })
}

// SetFlag durably records a fact.
func (c *Chain) SetFlag(name string) {
	if c.HasFlag(name) {
		return
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.index.Put(makeNamedKey("flag/"+name), []byte{1})
	c.commitView(c.GetView())
}

// GetUsage reports the collections in memory.
func (c *Chain) GetUsage() []limits.Usage {
	view := c.GetView()
	stateBytes := view.HeadState.EstimateBytes()
	// A transfer copies at most two pages and about four nodes.
	deltaBytes := min(stateBytes, c.GetBlockLimit()*1024)
	groupCount := len(view.HeadState.Groups)
	return []limits.Usage{
		limits.CountUsage("head_and_finalized_states", 2, 2, stateBytes),
		limits.CountUsage("recent_states", c.States.recent.Len()+c.States.prepared.Len(), stateCacheLength+preparedCacheLength, deltaBytes),
		limits.CountUsage("known_sets", c.States.committees.Len(), committeeCacheLength, 224*groupCount),
		limits.CountUsage("part_roots", c.Tree.partRoots.Len(), partRootsCacheLength, 128+32*types.CountParts(c.GetBlockLimit())),
		limits.CountUsage("schedules", c.States.schedules.Len(), scheduleCacheLength, 256+groupCount),
		limits.CountUsage("certificates", len(c.ListCertificates()), maxCachedCertificates, 400+groupCount/4),
		limits.CountUsage("failed_blocks", c.Failures.failed.Len()+c.Failures.descendants.Len(), maxFailedBlocks+maxFailedDescendants, 512),
	}
}
