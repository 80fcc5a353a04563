package chain

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// View is an immutable snapshot of the chain.
type View struct {
	Head           *store.Entry
	HeadState      *state.State
	Finalized      *store.Entry
	FinalizedState *state.State
	Horizon        types.Position
	// Record is nil at genesis, and after a checkpoint sync until the source is imported.
	Record *types.FinalizedRecord
	// Waiting is the highest verified record whose source is not in the tree, or nil. Its source header may be missing.
	Waiting *types.FinalizedRecord
	// Highest is the highest certificate, or nil (FC-CERT-2). It is durable after the next Store.Sync.
	Highest *HighestCertificate
	// HighestSlot is the latest slot of any block in the tree.
	HighestSlot uint64
	// Checkpoint is the checkpoint of the finalized epoch (FC-FINAL-4).
	Checkpoint *store.Entry
	// Earliest is the first block from which the head's chain has no gap.
	Earliest *store.Entry
	// ReorgCount rises whenever the head moves to a block that does not descend from the old head, and at a checkpoint sync.
	ReorgCount uint64
	// ForkPosition is the position of the common ancestor in the latest reorg. A checkpoint sync sets a lower bound of it.
	ForkPosition types.Position
	// IsPinPending is set until the pinned checkpoint is established (SYNC-PIN-1).
	IsPinPending bool
}

func (v View) copyWithFinalityOf(other *View) *View {
	v.Finalized, v.FinalizedState, v.Horizon = other.Finalized, other.FinalizedState, other.Horizon
	v.Record, v.Checkpoint, v.IsPinPending = other.Record, other.Checkpoint, other.IsPinPending
	return &v
}

// GetClosedSlot returns the last slot of which no further block can become final (PROOF-CLOSED-1).
func (v *View) GetClosedSlot() uint64 {
	slot := v.Horizon.GetSlot()
	if slot > 0 && v.FinalizedState.GetParameters().GetVersion(slot).HasSegments() {
		return slot - 1
	}
	return slot
}

// GetEarliestSlot returns earliest_slot, which counts only whole slots. Without its parent, only an initial block is known to start its slot.
func (v *View) GetEarliestSlot() uint64 {
	if position := v.Earliest.Header.Position; !position.IsInitial() {
		return position.GetSlot() + 1
	}
	return v.Earliest.Header.GetSlot()
}

// Reader answers queries from the published view and the store. Every part of the chain shares one.
type Reader struct {
	Options
	Hooks Hooks

	// index is held exclusively while the store's canonical chain differs from the view.
	index sync.RWMutex
	view  atomic.Pointer[View]
	// nextServingErrorSlot limits the rate of LogServingFailure.
	nextServingErrorSlot atomic.Uint64
	retention            retentionCache
	recentLoads          loadCache
	gate                 transitionGate
}

// GetView returns the current view.
func (r *Reader) GetView() *View { return r.view.Load() }

// Read calls read while the store's canonical chain is that of view. read must not change the
// chain or call Read.
func (r *Reader) Read(read func(view *View)) {
	r.index.RLock()
	defer r.index.RUnlock()
	read(r.view.Load())
}

// GetClockSlot returns clock_slot.
func (r *Reader) GetClockSlot() int64 { return r.Rules.Config.SlotAt(r.Clock.NowMs()) }

// GetCurrentSlot returns clock_slot, or 0 before genesis.
func (r *Reader) GetCurrentSlot() uint64 { return uint64(max(r.GetClockSlot(), 0)) }

// GetFinalizedEpoch returns the epoch of view.Horizon, which may be later than the finalized block's (FC-FINAL-4).
func (r *Reader) GetFinalizedEpoch(view *View) uint64 {
	return r.Rules.Config.GetEpoch(view.Horizon.GetSlot())
}

// IsPinUnfinalized reports whether the pin is pending and its epoch is above the finalized epoch of view.
func (r *Reader) IsPinUnfinalized(view *View) bool {
	return view.IsPinPending && r.Pin.Epoch > r.GetFinalizedEpoch(view)
}

// FindInTree returns the entry of a block of the tree, or nil.
func (r *Reader) FindInTree(root types.Root) *store.Entry { return r.findInTree(r.GetView(), root) }

func (r *Reader) findInTree(view *View, root types.Root) *store.Entry {
	if entry := r.Store.GetEntry(root); entry != nil && (entry.Header.Position.IsAfter(view.Finalized.Header.Position) || root == view.Finalized.Root) {
		return entry
	}
	return nil
}

func (r *Reader) isDeepFork(root types.Root) bool {
	_, fork := r.listSideBranch(r.Store.GetEntry(root))
	return fork != nil && fork.Header.Height+staleBranchSlots < r.GetView().Head.Header.Height
}

// listSideBranch returns the roots from entry back to, and without, its latest canonical
// ancestor, and that ancestor; nil if a checkpoint sync has cut the branch off.
func (r *Reader) listSideBranch(entry *store.Entry) (roots []types.Root, fork *store.Entry) {
	for entry != nil && !r.Store.IsCanonical(entry.Root, entry.Header.Position) {
		roots = append(roots, entry.Root)
		entry = r.Store.GetEntry(entry.Header.ParentRoot)
	}
	return roots, entry
}

// FindBlockAtOrBefore returns the head's latest ancestor at or before position, or nil if the node
// lacks that history. For an unfinalized position, call it inside Read.
func (r *Reader) FindBlockAtOrBefore(position types.Position) *store.Entry {
	entry, next := r.Store.FindCanonical(position)
	if entry.Header.Position == position || !entry.Header.Position.IsSegment() && entry.Header.GetSlot() == position.GetSlot() || next == nil ||
		next.Header.ParentRoot == entry.Root {
		return entry
	}
	return nil
}

// IsOrphaned reports whether a former head has left the head's chain, which has since been cut to
// forkPosition at the lowest. isKnown is false if the history has a gap at its position, as after a checkpoint sync.
func (r *Reader) IsOrphaned(oldHead *store.Entry, forkPosition types.Position) (isOrphaned, isKnown bool) {
	if forkPosition.IsAtOrAfter(oldHead.Header.Position) {
		return false, true
	}
	entry := r.FindBlockAtOrBefore(oldHead.Header.Position)
	return entry != nil && entry.Root != oldHead.Root, entry != nil
}

// FindCheckpoint returns the checkpoint of a finalized epoch (FC-FINAL-4), or nil if the node lacks
// that history. The head's chain may have blocks between the finalized block and the boundary.
func (r *Reader) FindCheckpoint(view *View, epoch uint64) *store.Entry {
	if boundary := types.NewPlainPosition(epoch * r.Rules.Config.SlotsPerEpoch); boundary.IsBefore(view.Finalized.Header.Position) {
		return r.FindBlockAtOrBefore(boundary)
	}
	return view.Finalized
}

// ListChain returns up to count consecutive blocks of the head's chain after the canonical block
// previous. It stops at a gap.
func (r *Reader) ListChain(previous *store.Entry, count int) (entries []*store.Entry) {
	r.Store.ScanCanonical(previous.Header.Position.GetSuccessor(), func(entry *store.Entry) bool {
		if entry.Header.ParentRoot != previous.Root {
			return false
		}
		previous, entries = entry, append(entries, entry)
		return len(entries) < count
	})
	return entries
}

// ListSlotSegments returns the stored blocks of last's slot on its chain, oldest first. isWhole is false if earlier ones may be missing.
func (r *Reader) ListSlotSegments(last *store.Entry) (segments []*store.Entry, isWhole bool) {
	for entry := last; entry != nil && !isWhole; {
		segments = append(segments, entry)
		if entry.Header.Position.IsInitial() {
			isWhole = true
			break
		}
		entry = r.Store.GetEntry(entry.Header.ParentRoot)
		isWhole = entry != nil && entry.Header.GetSlot() < last.Header.GetSlot()
	}
	slices.Reverse(segments)
	return segments, isWhole
}

// BuildLocator lists the head, ancestors at growing distances, and the finalized block (SYNC-FETCH-2).
// Distances are in slots, which the store indexes. The side branches that grew last come first, so
// that an interrupted fetch resumes where it stopped. The peer may have pruned every common block of
// those, so it also lists the first block from the peer's earliestSlot on, and anchorRoot if that is in the tree.
func (r *Reader) BuildLocator(earliestSlot uint64, anchorRoot *types.Root) (roots []types.Root) {
	const maxSideTips = 4
	r.Read(func(view *View) {
		tips := slices.DeleteFunc(r.Store.ListTips(), func(tip *store.Entry) bool { return tip.Root == view.Head.Root })
		slices.SortFunc(tips, func(a, b *store.Entry) int { return cmp.Compare(b.ImportOrder, a.ImportOrder) })
		for _, tip := range tips[:min(len(tips), maxSideTips)] {
			roots = append(roots, tip.Root)
		}
		var entries []*store.Entry
		entry := view.Head
		for distance := uint64(1); entry.Header.Position.IsAfter(view.Finalized.Header.Position) && len(roots)+len(entries) < maxLocatorRoots; distance *= 2 {
			entries = append(entries, entry)
			entry = r.Store.FindCanonicalBefore(entry.Header.Position)
			if headSlot := view.Head.Header.GetSlot(); distance > 1 && entry.Header.GetSlot()+distance > headSlot {
				entry, _ = r.Store.FindCanonical(types.NewSlotEnd(headSlot - min(distance, headSlot)))
			}
		}
		if earliestSlot > view.Finalized.Header.GetSlot() {
			r.Store.ScanCanonical(types.NewPlainPosition(earliestSlot), func(oldest *store.Entry) bool {
				entries = append(entries, oldest)
				return false
			})
		}
		if anchorRoot != nil {
			entries = append(entries, cmp.Or(r.findInTree(view, *anchorRoot), view.Finalized))
		}
		slices.SortStableFunc(entries, func(a, b *store.Entry) int { return b.Header.Position.Compare(a.Header.Position) })
		for _, listed := range append(entries, view.Finalized) {
			roots = append(roots, listed.Root)
		}
		roots = slices.Compact(roots)
	})
	return roots
}

// BuildDenseLocator lists blocks of the head's chain in firstSlot..firstSlot+spanSlots, newest first and
// stepSlots apart, and the finalized block.
func (r *Reader) BuildDenseLocator(firstSlot, spanSlots uint64) (roots []types.Root, stepSlots uint64) {
	stepSlots = spanSlots/maxLocatorRoots + 1
	r.Read(func(view *View) {
		roots = append(roots, view.Finalized.Root)
		for slot := firstSlot; slot <= firstSlot+spanSlots; slot += stepSlots {
			entry, _ := r.Store.FindCanonical(types.NewSlotEnd(max(slot, view.Finalized.Header.GetSlot())))
			roots = append(roots, entry.Root)
		}
	})
	slices.Reverse(roots)
	return slices.Compact(roots), stepSlots
}

// ListCheckpoints returns the two latest finalized epoch checkpoints that the node has, newest first.
func (r *Reader) ListCheckpoints(view *View) []*store.Entry {
	checkpoints := []*store.Entry{view.Checkpoint}
	if epoch := r.GetFinalizedEpoch(view); epoch > 0 {
		if previous := r.FindCheckpoint(view, epoch-1); previous != nil {
			checkpoints = append(checkpoints, previous)
		}
	}
	return checkpoints
}

// GetHorizon returns the position by which records are ordered (PROOF-KIND-1).
func (r *Reader) GetHorizon(record *types.FinalizedRecord) types.Position {
	return r.Rules.Config.GetHorizon(&record.Proof.Data)
}

// GetBlockLimit returns the head state's block limit.
func (r *Reader) GetBlockLimit() int {
	return r.GetView().HeadState.GetParameters().GetBlockLimit(&r.Rules.Config)
}

// GetSegmentLimit returns N, the head state's segment limit (STF-INTERVAL-1).
func (r *Reader) GetSegmentLimit() int { return r.GetView().HeadState.GetSegmentLimit(&r.Rules.Config) }

// IsUpgradeScheduled reports whether the head state schedules a version that this program lacks.
func (v *View) IsUpgradeScheduled() bool {
	return types.Version(v.HeadState.Core.UpgradeVersion) > types.HighestVersion
}

// IsUpgradeRequired reports whether that version has begun (FC-UPGRADE-1).
func (r *Reader) IsUpgradeRequired() bool {
	view := r.GetView()
	return view.IsUpgradeScheduled() && r.GetClockSlot() >= int64(view.HeadState.Core.UpgradeSlot)
}

// ListBranch returns up to count blocks that follow the first locator root on the chain of tip, a
// block of the tree. isFound is false if no root is on that chain, or history is missing after it. Call it inside Read.
func (r *Reader) ListBranch(tip *store.Entry, locator []types.Root, count int) (entries []*store.Entry, isFound bool) {
	sideRoots, fork := r.listSideBranch(tip)
	slices.Reverse(sideRoots)
	for _, root := range locator {
		if index := slices.Index(sideRoots, root); index >= 0 {
			return r.appendEntries(nil, sideRoots[index+1:], count), true
		}
		start := r.Store.GetEntry(root)
		if start == nil || fork == nil || start.Header.Position.IsAfter(fork.Header.Position) || !r.Store.IsCanonical(root, start.Header.Position) {
			continue
		}
		entries = slices.DeleteFunc(r.ListChain(start, count), func(entry *store.Entry) bool { return entry.Header.Position.IsAfter(fork.Header.Position) })
		if root == fork.Root || len(entries) > 0 && entries[len(entries)-1].Root == fork.Root {
			return r.appendEntries(entries, sideRoots, count), true
		}
		return entries, len(entries) > 0
	}
	return nil, false
}

func (r *Reader) appendEntries(entries []*store.Entry, roots []types.Root, count int) []*store.Entry {
	for _, root := range roots[:min(len(roots), count-len(entries))] {
		entries = append(entries, r.Store.GetEntry(root))
	}
	return entries
}

// GetCurrentVersion returns the version of the clock's slot, by the head state.
func (r *Reader) GetCurrentVersion() types.Version {
	return r.GetView().HeadState.GetParameters().GetVersion(r.GetCurrentSlot())
}
