package chain

import (
	"cmp"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// ImportBlock verifies a block and adds it to the tree (FC-IMPORT-1 to FC-IMPORT-5). The error of a failed block is a *Failure.
func (c *Chain) ImportBlock(block *types.Block) error {
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	start := c.clock.Elapsed()
	parent, err := c.checkImport(block)
	if err != nil {
		return err
	}
	post, isPrepared := c.States.prepared.Peek(block.Root)
	evictUpTo(c.States.prepared, block.Header.Position)
	if !isPrepared {
		c.States.evictOldestIfFull()
		applyBody := c.Processor.ApplyBody
		if c.IsAnchored(block.Root) {
			applyBody = c.Processor.ApplyFinalBody
		}
		post, err = applyBody(parent, block)
	}
	duration := c.clock.Elapsed() - start

	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.index.getTreeEntry(block.Header.ParentRoot, c.GetView().Finalized) == nil {
		return rejectUnknownParent(block) // A proof has pruned the branch during the transition.
	}
	if err != nil {
		return c.noteFailure(block, err)
	}
	entry := &Entry{block.Header, block.Signature, block.Root, c.store.AppendBlock(block, KindImported)}
	c.Tree.partRoots.Add(block.Root, block.PartRoots)
	c.uncommittedCount++
	c.lastImportLocation = entry.Location
	c.States.addState(block.Root, post)
	c.applyEdit(func(edit *edit) {
		edit.update.Imported, edit.update.ImportedState, edit.update.ImportDuration = block, post, duration
		c.index.addSide(entry)
		if entry.outranks(edit.Head) {
			edit.setHead(entry)
		}
		edit.retryWaiting()
		edit.applyCertificates(block, parent.Committee)
	})
	c.retainSideTip(entry)
	return nil
}

// WaitForRunningImport returns when the import or confirmation that is running has ended.
func (c *Chain) WaitForRunningImport() {
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
}

func rejectUnknownParent(block *types.Block) error {
	return types.Reject("FC-IMPORT-4", types.CodeUnknownParent, "parent_root=%s is not in the tree", block.Header.ParentRoot)
}

// checkImport runs the checks that precede the transition, and returns the parent's state.
func (c *Chain) checkImport(block *types.Block) (*state.State, error) {
	header, finalized := &block.Header, c.GetView().Finalized
	if c.Network.IsFuture(header.GetSlot(), c.clock.Now()) {
		return nil, types.Reject("FC-IMPORT-1", types.CodeFutureSlot, "slot=%d is in the future", header.Position)
	}
	if !header.Position.IsAfter(finalized.Header.Position) {
		return nil, types.Reject("FC-IMPORT-2", types.CodeFinalizedSlot, "slot=%d, expected above the finalized %d", header.Position, finalized.Header.Position)
	}
	if c.Tree.GetEntry(block.Root) != nil {
		return nil, types.Reject("FC-IMPORT-3", types.CodeDuplicate, "root=%s is in the tree", block.Root)
	}
	if err := c.checkBeforeReplay(block); err != nil {
		return nil, err
	}

	entry, parent := c.Tree.GetTreeEntry(header.ParentRoot), c.GetTreeState(header.ParentRoot)
	if entry == nil || parent == nil {
		c.TestFailedDescendant(&block.SignedBlock, block.Root)
		return nil, rejectUnknownParent(block)
	}
	return parent, c.Processor.CheckCorrectlySigned(&entry.Header, parent, block)
}

// checkBeforeReplay runs the header checks that need no state, because only a block that a proposer has signed may cost a replay.
func (c *Chain) checkBeforeReplay(block *types.Block) error {
	parent := c.Tree.GetTreeEntry(block.Header.ParentRoot)
	if parent == nil {
		return nil
	}
	if schedule := c.States.GetSchedule(parent.Root); schedule != nil {
		return cmp.Or(c.Processor.CheckSignedHeader(&parent.Header, schedule, &block.SignedBlock), transition.CheckBodyForm(block))
	}
	// A later version may draw its proposers differently.
	if committee := c.States.GetCommittee(parent.Header.SetsRoot); committee != nil && c.GetView().HeadState.UpgradeVersion <= types.HighestVersion {
		return cmp.Or(c.Processor.CheckDrawnSigner(&parent.Header, committee, &block.SignedBlock), transition.CheckBodyForm(block))
	}
	return nil
}
