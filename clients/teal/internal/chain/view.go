package chain

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// View is an immutable copy of the head's chain and of finality.
type View struct {
	// Entries runs from the finalized block to the head.
	Entries          []*Entry
	FinalizedHorizon uint64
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
	WaitingHorizon   uint64
	WaitingRoot      types.Root
	FinalizedMembers []types.Member

	failedRoots        []types.Root
	failedDescendants  *lru.Cache[types.Root, types.Root]
	finalizedCommittee *committee.Committee
	committees         *lru.Cache[types.Root, *committee.Committee]
}

// FindVoters returns the committee that votes on data, or nil if its sets are unknown, or retired for
// what data would finalize (FC-SETS-1). It also knows the sets of blocks imported since the view was taken.
func (v *View) FindVoters(data *types.VoteData) *committee.Committee {
	voters, _ := v.committees.Get(data.SetsRoot)
	for _, known := range []*committee.Committee{v.finalizedCommittee, v.HeadSchedule.Committee} {
		if known.Root == data.SetsRoot {
			voters = known
		}
	}
	if voters == nil || voters.IsRetiredBy(v.finalizedCommittee) && max(data.GetBlockSlot(), data.Source.Slot) > v.GetFinalized().Header.Slot {
		return nil
	}
	return voters
}

// IsHigherCertificate reports whether slot is above both head.justified_slot and the highest certificate's.
func (v *View) IsHigherCertificate(slot uint64) bool {
	return slot > v.GetHead().Header.JustifiedSlot && (v.HighestCertificate == nil || slot > v.HighestCertificate.Data.Slot)
}

// GetView returns the current view.
func (c *Chain) GetView() *View {
	view := &View{
		Entries: slices.Clip(c.headChain), FinalizedHorizon: c.finality.Horizon, FinalizedEpoch: c.Verifier.GetEpoch(c.finality.Horizon),
		StateBytes: c.main.state.Measure() + c.shrunkBytes, Checkpoint: c.checkpoint, Handoffs: c.sets.GetHandoffs(), HeadCore: c.main.state.Core, HeadSchedule: c.main.state.GetSchedule(),
		HighestCertificate: c.GetHighestCertificate(), finalizedCommittee: c.finalizedState.GetCommittee(), committees: c.committees,
	}
	view.FinalizedMembers, view.failedRoots, view.failedDescendants = c.finalizedState.Core.Members, c.listFailedRoots(), c.failures.descendants
	if waiting := c.GetWaitingRecord(); waiting != nil {
		view.IsProofWaiting, view.WaitingHorizon, view.WaitingRoot = true, c.getHorizon(waiting), waiting.GetSource().Root
	}
	if len(c.finality.Record) > 0 {
		view.Record = &c.finality.Record[0]
	}
	return view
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

// GetHead returns the head.
func (v *View) GetHead() *Entry { return v.Entries[len(v.Entries)-1] }

// GetFinalized returns the finalized block.
func (v *View) GetFinalized() *Entry { return v.Entries[0] }

// FindSlot returns the index of the first entry at or after slot, and whether it is at slot.
func (v *View) FindSlot(slot uint64) (int, bool) {
	return slices.BinarySearchFunc(v.Entries, slot, func(entry *Entry, slot uint64) int { return cmp.Compare(entry.Header.Slot, slot) })
}

// BuildLocator lists the roots among which a peer finds a common ancestor, by descending slot (SYNC-FETCH-2).
// They include the oldest block that a peer with earliestSlot can have, and anchor unless that is nil.
func (v *View) BuildLocator(earliestSlot uint64, anchor *Entry) (locator []types.Root) {
	entries := []*Entry{v.GetFinalized()}
	for distance := 0; distance < len(v.Entries)-1; distance = max(1, 2*distance) {
		entries = append(entries, v.Entries[len(v.Entries)-1-distance])
	}
	if index, _ := v.FindSlot(earliestSlot); index < len(v.Entries) {
		entries = append(entries, v.Entries[index])
	}
	if anchor != nil {
		entries = append(entries, anchor)
	}
	slices.SortStableFunc(entries, func(a, b *Entry) int { return cmp.Compare(b.Header.Slot, a.Header.Slot) })
	for _, entry := range slices.Compact(entries) {
		locator = append(locator, entry.Root)
	}
	return locator
}
