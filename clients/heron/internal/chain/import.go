package chain

import (
	"errors"
	"fmt"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// ErrFailed is in the error chain of a block that is correctly signed but invalid (FC-DIVERGE-1).
var ErrFailed = errors.New("the block failed")

// checkImport implements FC-IMPORT-1 to FC-IMPORT-4 and returns the parent.
func (c *Chain) checkImport(block *types.Block) (*store.Entry, error) {
	if block.Root == c.committedRoot || block.Header.ParentRoot == c.committedRoot {
		c.waitForCommit()
	}
	slot, finalized := block.Header.GetSlot(), c.GetView().Finalized.Header.Position
	switch {
	case c.Rules.Config.IsFuture(slot, c.Clock.NowMs()):
		return nil, rule.NewError("FC-IMPORT-1", rule.CodeFutureSlot, "slot=%d, expected at most clock_slot=%d", slot, c.GetClockSlot())
	case block.Header.Position.IsAtOrBefore(finalized):
		return nil, rule.NewError("FC-IMPORT-2", rule.CodeFinalizedSlot, "position=%d, expected above the finalized block's %d",
			block.Header.Position, finalized)
	case c.FindInTree(block.Root) != nil:
		return nil, rule.NewError("FC-IMPORT-3", rule.CodeDuplicate, "block %s is in the tree", block.Root)
	}
	parent := c.FindInTree(block.Header.ParentRoot)
	if parent == nil {
		c.RecordFailedDescendant(block)
		return nil, newUnknownParentError(block)
	}
	// The parent's state may take a long replay, so the header comes first. The transition repeats
	// these checks from their caches.
	if schedule := c.States.FindSchedule(parent); schedule != nil {
		return parent, c.Rules.CheckHeader(schedule, block, transition.Options{})
	}
	return parent, nil
}

func newUnknownParentError(block *types.Block) error {
	return rule.NewError("FC-IMPORT-4", rule.CodeUnknownParent, "parent_root=%s of position=%d is not in the tree", block.Header.ParentRoot,
		block.Header.Position)
}

// ImportBlock implements FC-IMPORT-1 to FC-IMPORT-5 and what follows an import.
func (c *Chain) ImportBlock(block *types.Block) error {
	return c.ImportPrepared(PreparedBlock{Block: block})
}

// ImportPrepared is ImportBlock for a result of PrepareBatch.
func (c *Chain) ImportPrepared(prepared PreparedBlock) error {
	block := prepared.Block
	removeFromQueue := c.Queue.Add(block)
	defer removeFromQueue()
	getEntry := sync.OnceValue(func() *store.Entry {
		if prepared.entry != nil {
			return prepared.entry
		}
		return c.Store.AppendBlock(block)
	})
	imported, parentState, err := c.executeBlock(block, getEntry)
	if err != nil {
		return err
	}
	defer c.committing.Unlock()
	return c.commitImport(imported, getEntry(), parentState)
}

// executeBlock runs the transition, while getEntry writes the block. On success the caller holds c.committing.
// The next transition thus waits for this block's fsync only if it needs the block.
func (c *Chain) executeBlock(block *types.Block, getEntry func() *store.Entry) (_ *Import, parentState *state.State, _ error) {
	c.importing.Lock()
	defer c.importing.Unlock()
	parent, err := c.checkImport(block)
	if err != nil {
		return nil, nil, err
	}
	parentState, err = c.States.loadState(parent)
	if err != nil {
		c.lockAndChange(func() { c.tree.discardIfUnreadable(parent.Root) })
		return nil, nil, newUnknownParentError(block)
	}
	startTime := c.Clock.Monotonic()
	if err := c.Rules.CheckHeader(parentState.GetSchedule(), block, transition.Options{}); err != nil {
		return nil, nil, err
	}
	// A correctly signed block is written once, whether it is valid or fails.
	if c.StartJob != nil && !c.Failures.IsFailedOrDescendant(block.Root) {
		c.StartJob(func() { getEntry() })
	}
	postState, err := c.runTransition(parentState, block)
	if err != nil {
		c.recordFailure(block, getEntry, err)
		return nil, nil, fmt.Errorf("%w: %w", ErrFailed, err)
	}
	imported := &Import{Block: block, PostState: postState, Duration: c.Clock.Monotonic() - startTime}
	c.committing.Lock()
	c.committedRoot = block.Root
	return imported, parentState, nil
}

// commitImport adds an executed block, whose bytes are durable, to the tree.
func (c *Chain) commitImport(imported *Import, entry *store.Entry, parentState *state.State) error {
	block, postState := imported.Block, imported.PostState
	c.writer.Lock()
	defer c.writer.Unlock()
	parent := c.FindInTree(block.Header.ParentRoot)
	if parent == nil { // A proof has finalized another branch during the transition.
		return newUnknownParentError(block)
	}
	for _, other := range c.Store.ListEntriesAt(block.Header.Position) {
		if other.Header.Proposer == block.Header.Proposer && other.Root != block.Root {
			imported.Evidence = &types.BlockEvidence{First: types.SignedBlockHeader{Header: other.Header, Signature: other.Signature},
				Second: block.GetSignedHeader()}
		}
	}
	c.States.addImported(block, parentState, postState)
	c.States.keepCheckpoint(block, parentState, postState)
	// A handoff is fsynced, which must not happen inside applyChange.
	var record *types.FinalizedRecord
	if certificate := block.Body.GetCertificate(); certificate != nil {
		record = c.observeCertificate(certificate, parentState.Committee)
		c.Certificates.addCertificate(certificate, parentState.Committee)
	}
	c.applyChange(imported, func() {
		c.tree.addToTree(parent, entry, postState)
		c.tree.adoptWaitingProofs()
		if record != nil {
			c.tree.handleProof(record)
		}
		c.tree.testCertificatesOf(block)
	})
	c.Failures.forgetFailure(block.Root)
	return nil
}

// runTransition takes a correctly signed block. It reuses the post-state of a block that this node has built or confirmed.
func (c *Chain) runTransition(parentState *state.State, block *types.Block) (*state.State, error) {
	if postState := c.States.takePrepared(block.Root); postState != nil {
		return postState, nil
	}
	exitGate := c.gate.beginTransition(len(block.Body.Transfers))
	defer exitGate()
	options := transition.Options{IsFinal: c.isInAnchor(block.Root), ListUnverified: c.Hooks.ListUnverified}
	return c.Rules.ApplyBlock(block.Header.ParentRoot, parentState, block, options)
}

// IsMissing reports whether a block is neither in the tree, nor failed, nor a failed descendant.
func (c *Chain) IsMissing(root types.Root) bool {
	return !c.Failures.IsFailedOrDescendant(root) && c.FindInTree(root) == nil
}
