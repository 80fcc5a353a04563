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
		if c.IsAnchored(block.Root) {
			post, err = c.Processor.ApplyFinalBodies(parent, block)
		} else {
			post, err = c.Processor.ApplyBody(parent, block)
		}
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
	c.addBlocks(Update{Imported: block, ImportedState: post, ImportDuration: duration}, func(edit *edit) {
		edit.applyIncludedCertificate(block, parent.Committee)
	})
	return nil
}

// ImportFinalRun adds consecutive blocks that the latest anchor proves final, with one transition and one edit for all (SYNC-JUMP-2).
// Their certificates are skipped, because the anchor's record supersedes them.
// It reports whether it has done so. Otherwise nothing has changed, and ImportBlock finds the block that is at fault, if any.
func (c *Chain) ImportFinalRun(blocks []*types.Block) bool {
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	start, view, last := c.clock.Elapsed(), c.GetView(), blocks[len(blocks)-1]
	if !c.isFinalRun(view, blocks) || !c.Processor.VerifyHeaders(view.HeadState.Groups, blocks) {
		return false
	}
	c.States.evictOldestIfFull()
	post, err := c.Processor.ApplyFinalBodies(view.HeadState, blocks...)
	if err != nil {
		return false
	}
	update := Update{Imported: last, ImportedAncestors: blocks[:len(blocks)-1], ImportedState: post, ImportDuration: c.clock.Elapsed() - start}

	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.GetView().Head.Root != view.Head.Root {
		return false
	}
	c.addBlocks(update, func(*edit) {})
	return true
}

// isFinalRun reports whether blocks are anchored, continue the head, and have the bodies that their headers name.
// A change of the sets or of the schedule of upgrades needs the checks of ImportBlock.
func (c *Chain) isFinalRun(view *View, blocks []*types.Block) bool {
	parentRoot := view.Head.Root
	for _, block := range blocks {
		header := &block.Header
		if header.ParentRoot != parentRoot || !c.IsAnchored(block.Root) || transition.CheckBodyForm(block) != nil ||
			header.SetsRoot != view.Head.Header.SetsRoot || len(block.Body.Operations) > 0 ||
			view.HeadState.GetUpgrade().GetVersion(header.GetSlot()) > types.HighestVersion ||
			c.Network.IsFuture(header.GetSlot(), c.clock.Now()) || c.IsKnown(block.Root) {
			return false
		}
		parentRoot = block.Root
	}
	return true
}

// addBlocks stores the executed blocks of imported and adds them to the tree. applyCertificate runs within that edit. The caller holds writeMutex.
func (c *Chain) addBlocks(imported Update, applyCertificate func(*edit)) {
	var entries []*Entry
	for _, block := range imported.ListImported() {
		entries = append(entries, &Entry{block.Header, block.Signature, block.Root, c.store.AppendBlock(block, KindImported)})
		c.Tree.partRoots.Add(block.Root, block.PartRoots)
	}
	last := entries[len(entries)-1]
	c.uncommittedCount += len(entries)
	c.lastImportLocation = last.Location
	c.States.addState(last.Root, imported.ImportedState)
	c.applyEdit(func(edit *edit) {
		imported.Old, imported.New, imported.Fork = edit.update.Old, edit.update.New, edit.update.Fork
		edit.update = imported
		for _, entry := range entries {
			c.index.addSide(entry)
		}
		if last.outranks(edit.Head) {
			edit.setHead(last)
		}
		edit.retryWaiting()
		applyCertificate(edit)
		edit.applyCachedCertificates(last)
	})
	c.retainSideTip(last)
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

	entry, parent := c.Tree.GetTreeEntry(header.ParentRoot), c.ComputeTreeState(header.ParentRoot)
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
