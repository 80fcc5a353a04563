package chain

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// ErrFailed is in the error chain of a block that is correctly signed but invalid (FC-DIVERGE-1).
var ErrFailed = errors.New("the block failed")

// FindInTree returns the entry of a block of the tree, or nil.
func (c *Chain) FindInTree(root types.Root) *store.Entry { return c.findInTree(c.GetView(), root) }

func (c *Chain) findInTree(view *View, root types.Root) *store.Entry {
	if entry := c.Store.GetEntry(root); entry != nil && (entry.Header.Slot > view.Finalized.Header.Slot || root == view.Finalized.Root) {
		return entry
	}
	return nil
}

// checkImport implements FC-IMPORT-1 to FC-IMPORT-4 and returns the parent.
func (c *Chain) checkImport(block *types.Block) (*store.Entry, error) {
	slot := block.Header.Slot
	switch {
	case c.Rules.Config.IsFuture(slot, c.Clock.NowMs()):
		return nil, rule.NewError("FC-IMPORT-1", "future_slot", "slot=%d, expected at most clock_slot=%d", slot, c.GetClockSlot())
	case slot <= c.next.Finalized.Header.Slot:
		return nil, rule.NewError("FC-IMPORT-2", "finalized_slot", "slot=%d, expected above the finalized block's %d", slot, c.next.Finalized.Header.Slot)
	case c.FindInTree(block.Root) != nil:
		return nil, rule.NewError("FC-IMPORT-3", "duplicate", "block %s is in the tree", block.Root)
	}
	parent := c.FindInTree(block.Header.ParentRoot)
	if parent == nil {
		c.noteFollower(block)
		return nil, newUnknownParentError(block)
	}
	// The parent's state may take a long replay, so the header comes first. The transition repeats
	// these checks from their caches.
	if committee := c.FindCommittee(parent.Header.SetsRoot); committee != nil {
		return parent, c.Rules.CheckHeader(parent.Header.Slot, committee, block, transition.Options{})
	}
	return parent, nil
}

func newUnknownParentError(block *types.Block) error {
	return rule.NewError("FC-IMPORT-4", "unknown_parent", "parent_root=%s of slot=%d is not in the tree", block.Header.ParentRoot, block.Header.Slot)
}

// Import implements FC-IMPORT-1 to FC-IMPORT-5 and what follows an import.
func (c *Chain) Import(block *types.Block) error {
	c.writer.Lock()
	defer c.writer.Unlock()
	parent, err := c.checkImport(block)
	if err != nil {
		return err
	}
	parentState, err := c.loadState(parent)
	if err != nil {
		c.change(nil, func() { c.discardUnreadable(err) })
		return newUnknownParentError(block)
	}
	startTime := c.Clock.Monotonic()
	postState, err := c.runTransition(parentState, block)
	if err != nil {
		if postState == nil {
			return err
		}
		c.noteFailure(block, err)
		return fmt.Errorf("%w: %w", ErrFailed, err)
	}
	imported := &Import{Block: block, PostState: postState, Duration: c.Clock.Monotonic() - startTime}
	entry := c.Store.AppendBlock(block)
	c.states.addImported(block, parentState, postState)
	if block.Header.Slot%c.Rules.Config.SlotsPerEpoch == 0 {
		c.states.keepUntilSaved(block.Root, postState)
	} else if parent.Header.Slot < c.Rules.Config.EpochStart(block.Header.Slot) {
		c.states.keepUntilSaved(parent.Root, parentState)
	}
	c.change(imported, func() {
		c.addToTree(parent, entry)
		c.adoptWaitingProofs()
		for i := range block.Body.Certificates {
			certificate := new(block.Body.Certificates[i])
			if record := c.observeCertificate(certificate, parentState.Committee); record != nil {
				c.handleProof(record)
			}
			c.holdCertificate(certificate, parentState.Committee)
		}
	})
	c.forgetFailure(block.Root)
	return nil
}

// runTransition reuses the post-state of a block that this node has built or confirmed.
func (c *Chain) runTransition(parentState *state.State, block *types.Block) (*state.State, error) {
	if postState := c.states.takePrepared(block.Root); postState != nil {
		if err := c.Rules.CheckHeader(parentState.Core.Slot, parentState.Committee, block, transition.Options{}); err != nil {
			return nil, err
		}
		return postState, nil
	}
	return c.Rules.Apply(block.Header.ParentRoot, parentState, block, transition.Options{ListUnverified: c.Hooks.ListUnverified})
}

// ChooseParent implements FC-BUILD-1. It returns nil if there is no proposal.
func (c *Chain) ChooseParent(slot uint64) (*store.Entry, *state.State) {
	parent := c.GetView().Head
	for _, certificate := range c.ListCertificates() {
		if certificate.Data.Slot == slot-1 {
			if certified := c.FindInTree(certificate.Data.BlockRoot); certified != nil {
				parent = certified
				break
			}
		}
	}
	if parent.Header.Slot >= slot {
		return nil, nil
	}
	parentState, err := c.loadState(parent)
	if err != nil {
		c.Logger.Warn("cannot load the parent state of a proposal", "slot", slot, "error", err)
		return nil, nil
	}
	return parent, parentState
}

// Build returns an unsigned block, whose import will not run the transition again.
func (c *Chain) Build(parent *store.Entry, parentState *state.State, slot uint64, proposal *transition.Proposal) *types.Block {
	proposal.Certificates = c.ListCertificates()
	block, postState := c.Rules.Build(parent.Root, parentState, slot, proposal)
	c.states.addPrepared(block.Root, postState)
	return block
}

// Confirm implements SERVE-5. An error with the code unknown_parent means "cannot tell".
func (c *Chain) Confirm(block *types.Block) error {
	parent := c.FindInTree(block.Header.ParentRoot)
	if parent == nil {
		return newUnknownParentError(block)
	}
	// The block is unsigned, so it gets at most a short replay, and only while no other runs.
	if c.findCachedState(parent.Root) == nil {
		if c.hasForkedLongAgo(parent.Root) || !c.confirming.TryLock() {
			return newUnknownParentError(block)
		}
		defer c.confirming.Unlock()
	}
	parentState, err := c.replayState(parent)
	if err != nil {
		return newUnknownParentError(block)
	}
	postState, err := c.Rules.Apply(parent.Root, parentState, block, transition.Options{IsUnsigned: true, ListUnverified: c.Hooks.ListUnverified})
	if err == nil {
		c.states.addPrepared(block.Root, postState)
	}
	return err
}

// IsVoteDataInTree reports whether data is the vote data of a block of the tree. It never replays a block.
func (c *Chain) IsVoteDataInTree(data *types.VoteData) bool {
	entry := c.FindInTree(data.BlockRoot)
	if entry == nil || entry.Header.Slot == 0 || entry.Header.Slot != data.Slot || entry.Header.JustifiedSlot != data.Source.Slot || entry.Header.SetsRoot != data.SetsRoot {
		return false
	}
	if postState := c.findCachedState(entry.Root); postState != nil {
		return postState.Core.Justified == data.Source
	}
	boundary := c.Rules.Config.Boundary(data.Source.Slot)
	for entry != nil && entry.Header.Slot > boundary {
		if c.Store.IsCanonical(entry.Root, entry.Header.Slot) {
			entry, _ = c.Store.FindCanonical(boundary)
		} else {
			entry = c.Store.GetEntry(entry.Header.ParentRoot)
		}
	}
	return entry != nil && entry.Root == data.Source.Root
}

// IsOnAbandonedBranch reports whether a block cannot become the head and its import would replay
// a branch that forked long ago. Gossip does not pay for that; sync fetches the block if it matters.
func (c *Chain) IsOnAbandonedBranch(header *types.BlockHeader) bool {
	return !header.Outranks(&c.GetView().Head.Header) && c.findCachedState(header.ParentRoot) == nil && c.hasForkedLongAgo(header.ParentRoot)
}

func (c *Chain) hasForkedLongAgo(root types.Root) bool {
	_, fork := c.listSideBranch(c.Store.GetEntry(root))
	return fork != nil && fork.Header.Height+staleBranchSlots < c.GetView().Head.Header.Height
}
