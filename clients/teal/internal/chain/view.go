package chain

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// View is an immutable copy of the head's chain and of finality.
type View struct {
	// Entries runs from the finalized block to the head.
	Entries          []*Entry
	FinalizedHorizon types.Position
	FinalizedEpoch   uint64
	// Checkpoint is the checkpoint of FinalizedEpoch.
	Checkpoint types.BlockHeader
	// Record is nil at genesis and while SYNC-JUMP-3 waits for its source.
	Record         *types.FinalizedRecord
	IsProofWaiting bool
	Handoffs       []types.FinalizedRecord
	// StateBytes is the size of the records and whole trees of the head's state.
	StateBytes   int
	HeadCore     types.StateCore
	HeadSchedule *committee.Schedule
	// HighestCertificate is nil if there is none (FC-CERT-2).
	HighestCertificate *types.Certificate

	// WaitingHorizon and WaitingRoot are the horizon and the source of the waiting proof, or zero.
	WaitingHorizon   types.Position
	WaitingRoot      types.Root
	FinalizedMembers []types.Member
	// HighestSlot is the highest slot of any block in the tree.
	HighestSlot uint64
	// HasStallBacklog is that of the Chain.
	HasStallBacklog bool

	// rootBeforeFinalizedSlot is the latest ancestor of the finalized block in an earlier slot.
	rootBeforeFinalizedSlot types.Root
	failedRoots             []types.Root
	failedDescendants       *lru.Cache[types.Root, types.Root]
	finalizedSchedule       *committee.Schedule
	schedules               *lru.Cache[types.Root, *committee.Schedule]
	committees              *lru.Cache[types.Root, *committee.Committee]
}

// FindVoters returns the committee that votes on data, or nil if its sets are unknown, or retired for
// what data would finalize (FC-SETS-1). It also knows the sets of blocks imported since the view was taken.
func (v *View) FindVoters(data *types.VoteData) *committee.Committee {
	voters, _ := v.committees.Get(data.SetsRoot)
	for _, known := range []*committee.Committee{v.finalizedSchedule.Committee, v.HeadSchedule.Committee} {
		if known.Root == data.SetsRoot {
			voters = known
		}
	}
	if voters == nil || voters.IsRetiredBy(v.finalizedSchedule.Committee) &&
		types.GetLater(data.GetBlockPosition(), data.Source.Position).IsAfter(v.GetFinalized().Header.Position) {
		return nil
	}
	return voters
}

// FindSchedule returns the schedule after the block with root and position, or nil if that block is unknown or its
// schedule would take a replay. It also knows the blocks imported since the view was taken.
func (v *View) FindSchedule(root types.Root, position types.Position) *committee.Schedule {
	schedule, _ := v.schedules.Peek(root)
	switch root {
	case v.GetHead().Root:
		schedule = v.HeadSchedule
	case v.GetFinalized().Root:
		schedule = v.finalizedSchedule
	}
	if schedule == nil || schedule.GetPosition() != position {
		return nil
	}
	return schedule
}

// IsHigherCertificate reports whether position is after both head.justified_slot and the highest certificate's.
func (v *View) IsHigherCertificate(position types.Position) bool {
	return position.IsAfter(v.GetHead().Header.JustifiedPosition) && (v.HighestCertificate == nil || position.IsAfter(v.HighestCertificate.Data.Position))
}

// GetView returns the current view.
func (c *Chain) GetView() *View {
	view := &View{
		Entries: slices.Clip(c.headChain), FinalizedHorizon: c.finality.Horizon, FinalizedEpoch: c.Verifier.GetEpoch(c.finality.Horizon.GetSlot()),
		StateBytes: c.main.state.Measure() + c.shrunkBytes, Checkpoint: c.checkpoint, Handoffs: c.sets.GetHandoffs(), HeadCore: c.main.state.Core,
		HeadSchedule: c.GetHeadSchedule(), HighestSlot: c.findHighestSlot(), HasStallBacklog: c.HasStallBacklog(),
		HighestCertificate: c.GetHighestCertificate(), finalizedSchedule: c.FindSchedule(c.GetFinalized()), schedules: c.schedules, committees: c.committees,
	}
	view.FinalizedMembers, view.failedRoots, view.failedDescendants = c.finalizedState.Core.Members, c.listFailedRoots(), c.failures.descendants
	view.rootBeforeFinalizedSlot = c.finalizedState.Core.RecentRoots[(c.GetFinalized().Header.GetSlot()-1)%types.RecentRootCount]
	if waiting := c.GetWaitingRecord(); waiting != nil {
		view.IsProofWaiting, view.WaitingHorizon, view.WaitingRoot = true, c.getHorizon(waiting), waiting.GetSource().Root
	}
	if len(c.finality.Record) > 0 {
		view.Record = &c.finality.Record[0]
	}
	return view
}

func (c *Chain) findHighestSlot() uint64 {
	slot := c.GetHead().Header.GetSlot()
	if len(c.entries) > len(c.headChain) {
		for _, entry := range c.entries {
			slot = max(slot, entry.Header.GetSlot())
		}
	}
	return slot
}

// IsCurrent reports whether view still describes the chain.
func (c *Chain) IsCurrent(view *View) bool {
	waiting := c.GetWaitingRecord()
	isProofWaiting := waiting != nil
	if isProofWaiting && c.getHorizon(waiting) != view.WaitingHorizon || !slices.Equal(view.failedRoots, c.listFailedRoots()) {
		return false
	}
	return view.GetHead() == c.GetHead() && view.GetFinalized() == c.GetFinalized() && view.FinalizedHorizon == c.finality.Horizon &&
		(view.Record != nil) == (len(c.finality.Record) > 0) && len(view.Handoffs) == len(c.sets.GetHandoffs()) && view.IsProofWaiting == isProofWaiting &&
		view.HighestCertificate == c.GetHighestCertificate()
}

// HasFailed reports whether a block has failed or is a failed descendant.
func (v *View) HasFailed(root types.Root) bool {
	if ancestor, found := v.failedDescendants.Peek(root); found {
		root = ancestor
	}
	return slices.Contains(v.failedRoots, root)
}

// HasHeaderFailed is HasFailed for a header, which it hashes only if some block has failed.
func (v *View) HasHeaderFailed(header *types.BlockHeader) bool {
	return len(v.failedRoots) > 0 && v.HasFailed(header.ComputeRoot())
}

// IsSlotFinalized reports whether slot is at most the finalized block's, and no further block of it can become final (PROOF-CLOSED-1).
func (v *View) IsSlotFinalized(slot uint64) bool {
	finalized := v.GetFinalized().Header.Position
	return slot < finalized.GetSlot() || slot == finalized.GetSlot() && (!finalized.IsSegment() || v.FinalizedHorizon.GetSlot() > slot)
}

// GetHead returns the head.
func (v *View) GetHead() *Entry { return v.Entries[len(v.Entries)-1] }

// GetFinalized returns the finalized block.
func (v *View) GetFinalized() *Entry { return v.Entries[0] }

// FindPosition returns the index of the first entry that is not before position, and whether it is at position.
func (v *View) FindPosition(position types.Position) (int, bool) {
	index, found := slices.BinarySearchFunc(v.Entries, position, func(entry *Entry, target types.Position) int { return entry.Header.Position.Compare(target) })
	return index, found && v.Entries[index].Header.Position == position
}

// HasVotedBlock reports whether the block of data is one of Entries.
func (v *View) HasVotedBlock(data *types.VoteData) bool {
	index, found := v.FindPosition(data.GetBlockPosition())
	return found && v.Entries[index].Root == data.BlockRoot
}

// BuildLocator lists the roots among which a peer finds a common ancestor, by descending position (SYNC-FETCH-2).
// They include the oldest block that a peer with earliestSlot can have, and anchor unless that is nil.
func (v *View) BuildLocator(earliestSlot uint64, anchor *Entry) (locator []types.Root) {
	entries := []*Entry{v.GetFinalized()}
	for distance := 0; distance < len(v.Entries)-1; distance = max(1, 2*distance) {
		entries = append(entries, v.Entries[len(v.Entries)-1-distance])
	}
	if index, _ := v.FindPosition(types.NewPlainPosition(min(earliestSlot, types.SegmentBase-1))); index < len(v.Entries) {
		entries = append(entries, v.Entries[index])
	}
	if anchor != nil {
		entries = append(entries, anchor)
	}
	slices.SortStableFunc(entries, func(a, b *Entry) int { return b.Header.Position.Compare(a.Header.Position) })
	for _, entry := range slices.Compact(entries) {
		locator = append(locator, entry.Root)
	}
	return locator
}
