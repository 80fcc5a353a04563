package chain

import (
	"errors"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// ErrNoProposal reports that FC-BUILD-1 gives no parent.
var ErrNoProposal = errors.New("no proposal")

// BuildPlan is the parent and the certificate of a block to build.
type BuildPlan struct {
	Position    types.Position
	Parent      *Entry
	ParentState *state.State
	// Certificates is in order of preference. The block includes the first valid one.
	Certificates []types.Certificate
}

// GetBuildParent returns the block that a proposal for slot extends (FC-BUILD-1). It takes no write lock and never replays.
func (c *Chain) GetBuildParent(slot uint64) types.Root {
	certified, view := c.findCertifiedBlock(slot-1), c.GetView()
	if certified != nil {
		isCanonical, _ := c.Tree.ClassifyEntry(certified)
		if head := view.Head; !isCanonical || head.Root == certified.Root || head.Header.GetSlot() != certified.Header.GetSlot() {
			return certified.Root
		}
	}
	if unincluded := view.GetUnincludedCertificate(); unincluded != nil && slot >= unincluded.dueSlot {
		isStranded := c.Processor.SelectCertificate(view.Head.Root, view.HeadState, slot, []*types.Certificate{unincluded.Certificate}) == nil
		if isStranded {
			return unincluded.Data.BlockRoot
		}
	}
	return view.Head.Root
}

// findCertifiedBlock returns the block of the tree that the highest cached certificate of a slot names, or nil.
func (c *Chain) findCertifiedBlock(slot uint64) *Entry {
	certificates := c.ListSlotCertificates(slot)
	slices.SortStableFunc(certificates, func(left, right *types.Certificate) int {
		return right.Data.GetPosition().Compare(left.Data.GetPosition())
	})
	for _, certificate := range certificates {
		if entry := c.Tree.GetTreeEntry(certificate.Data.BlockRoot); entry != nil {
			return entry
		}
	}
	return nil
}

// PlanBlock chooses the parent and the certificate for a slot's initial block (FC-BUILD-1, FC-BUILD-2).
func (c *Chain) PlanBlock(slot uint64) (*BuildPlan, error) {
	parentRoot := c.GetBuildParent(slot)
	entry, parent := c.Tree.GetTreeEntry(parentRoot), c.ComputeTreeState(parentRoot)
	if entry == nil || parent == nil || parent.Position.GetSlot() >= slot || parent.GetUpgrade().GetVersion(slot) > types.HighestVersion {
		return nil, ErrNoProposal
	}
	certificates := c.ListCertificates()
	if highest := c.GetView().Highest; highest != nil {
		certificates = append(certificates, highest.Certificate)
	}
	selected := c.Processor.SelectCertificate(parentRoot, parent, slot, certificates)
	return &BuildPlan{parent.GetUpgrade().GetInitialPosition(slot), entry, parent, makeOptional(selected)}, nil
}

// PlanSegment returns nil unless a group proposes at a position, which is not initial, on a parent whose state is in memory (SEGMENT-BUILD-1).
// The plan has no certificate while the node lacks the parent's.
func (c *Chain) PlanSegment(position types.Position, parentRoot types.Root, groupID uint64) *BuildPlan {
	entry, parent := c.Tree.GetTreeEntry(parentRoot), c.States.findStateInMemory(parentRoot)
	if entry == nil || parent == nil || position.IsInitial() {
		return nil
	}
	if transition.CheckProposer(&entry.Header, parent.GetSchedule(c.Network), &types.BlockHeader{Position: position, Proposer: groupID}) != nil {
		return nil
	}
	return &BuildPlan{position, entry, parent, makeOptional(c.FindCertificate(entry))}
}

// FindCertificate returns a verified certificate of a block, or nil.
func (c *Chain) FindCertificate(entry *Entry) *types.Certificate {
	certificates := c.ListSlotCertificates(entry.Header.GetSlot())
	if highest := c.GetView().Highest; highest != nil {
		certificates = append(certificates, highest.Certificate)
	}
	for _, certificate := range certificates {
		if data := &certificate.Data; data.BlockRoot == entry.Root && data.GetPosition() == entry.Header.Position && data.SetsRoot == entry.Header.SetsRoot {
			return certificate
		}
	}
	return nil
}

// SlotProposer is a group that may be building a slot's block. A backup has its route for a later slot.
type SlotProposer struct{ GroupID, RouteSlot uint64 }

// ListSlotProposers returns a slot's proposer by the head, and by its parent too while the head is a view change of that slot without a certificate.
func (c *Chain) ListSlotProposers(slot uint64) []SlotProposer {
	view := c.GetView()
	proposers := []SlotProposer{getSlotProposer(&view.Head.Header, view.HeadState.GetSchedule(c.Network), slot)}
	if head := &view.Head.Header; head.GetSlot() == slot && head.Position.IsViewChange() && c.FindCertificate(view.Head) == nil {
		if parent, schedule := c.Tree.GetEntry(head.ParentRoot), c.States.GetSchedule(head.ParentRoot); parent != nil && schedule != nil {
			proposers = append(proposers, getSlotProposer(&parent.Header, schedule, slot))
		}
	}
	return proposers
}

// getSlotProposer does not draw for a block's own slot, because that block may have changed missed, and with it the draw (SET-7).
func getSlotProposer(block *types.BlockHeader, schedule *state.Schedule, slot uint64) SlotProposer {
	if block.GetSlot() == slot {
		return SlotProposer{block.Proposer, slot + block.Position.GetView()}
	}
	return SlotProposer{schedule.GetProposer(slot).GroupID, slot}
}

// BuildBlock returns an unsigned block with the valid items of candidates, and keeps its post-state for the import.
func (c *Chain) BuildBlock(plan *BuildPlan, candidates *transition.Candidates) *types.Block {
	candidates.Body.Certificates = plan.Certificates
	c.States.evictOldestIfFull()
	block, post := c.Processor.BuildBlock(&plan.Parent.Header, plan.ParentState, plan.Position, candidates)
	c.States.prepared.Add(block.Root, post)
	return block
}

// ConfirmBlock runs the transition without STF-HEADER-4 (SERVE-5), and keeps the post-state for the import.
// The block is unsigned, so it never causes a replay.
func (c *Chain) ConfirmBlock(block *types.Block) error {
	entry, parent := c.Tree.GetTreeEntry(block.Header.ParentRoot), c.States.findStateInMemory(block.Header.ParentRoot)
	if entry == nil || parent == nil {
		return types.Reject("SERVE-5", types.CodeUnknownParent, "parent_root=%s is not a recent block of the tree", block.Header.ParentRoot)
	}
	if err := transition.CheckProposer(&entry.Header, parent.GetSchedule(c.Network), &block.Header); err != nil {
		return err
	}
	if err := transition.CheckBodyForm(block); err != nil {
		return err
	}
	// The signer may publish the block meanwhile, once another node has confirmed it. The lock makes the two share one transition.
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	if c.Tree.GetEntry(block.Root) != nil {
		return nil
	}
	c.States.evictOldestIfFull()
	post, err := c.Processor.ApplyBody(parent, block)
	if err == nil {
		c.States.prepared.Add(block.Root, post)
	}
	return err
}
