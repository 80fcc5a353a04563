package chain

import (
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// checkImport runs the checks that precede the transition and returns the parent (FC-IMPORT-1 to FC-IMPORT-4).
func (c *Chain) checkImport(header *types.BlockHeader, nowMs int64) (*Entry, error) {
	parent := c.entries[header.ParentRoot]
	switch finalized := c.GetFinalized().Header.Position; {
	case c.Verifier.IsFuture(header.GetSlot(), nowMs):
		return nil, types.Reject("FC-IMPORT-1", types.CodeFutureSlot, "slot=%d, expected at most clock_slot=%d", header.GetSlot(), c.Verifier.GetSlotAt(nowMs))
	case !header.Position.IsAfter(finalized):
		return nil, types.Reject("FC-IMPORT-2", types.CodeFinalizedSlot, "position=%d, expected after %d", header.Position, finalized)
	case c.entries[header.ComputeRoot()] != nil:
		return nil, types.Reject("FC-IMPORT-3", types.CodeDuplicate, "the block at position=%d is in the tree", header.Position)
	case parent == nil:
		return nil, types.Reject("FC-IMPORT-4", types.CodeUnknownParent, "parent_root=%#x is not in the tree", header.ParentRoot)
	}
	return parent, nil
}

// Import adds a block to the tree (FC-IMPORT-1 to FC-IMPORT-5) with all its effects. A rejected
// block is noted if it fails or is a failed descendant (FC-DIVERGE-1).
func (c *Chain) Import(block *types.SignedBlock, nowMs int64) error {
	c.ExpireCertificates(nowMs)
	parent, err := c.checkImport(&block.Header, nowMs)
	if types.GetCode(err) == types.CodeUnknownParent {
		if fatal := c.NoteFailedDescendant(block); fatal != nil {
			return fatal
		}
	}
	if err != nil {
		return err
	}
	err = c.importChild(parent, block, nowMs)
	if types.IsFatal(err) { // restoreMain would fail too, and hide the cause.
		return err
	}
	if fatal := c.restoreMain(); fatal != nil {
		return fatal
	}
	if err != nil {
		return err
	}
	c.resizeTrees()
	return c.saveHeadState()
}

// getLargeThreshold returns the most transfers of a segment that is not large (SEGMENT-BULK-1). An initial segment has its
// slot's backlog, and streaming resumes only if that gets children.
func getLargeThreshold(position types.Position) int {
	if position.IsInitial() {
		return 196_608
	}
	return 65_536
}

func (c *Chain) importChild(parent *Entry, block *types.SignedBlock, nowMs int64) error {
	// The signature comes before any replay, unless the parent's schedule was dropped.
	schedule, err := c.LoadSchedule(parent)
	if err != nil {
		return err
	}
	if err := state.CheckSigned(c.Verifier, &parent.Header, schedule, block); err != nil {
		return err
	}
	voters := schedule.Committee
	working, err := c.openCursor(parent)
	if err != nil {
		return err
	}
	root := block.Header.ComputeRoot()
	undo, err := working.state.ApplyBlock(c.Verifier, block, c.getOptions(root))
	if err != nil {
		c.noteFailure(root, block, err)
		return err
	}
	postState := working.state
	entry := c.addEntry(parent, &StoredBlock{block.Header, postState.Core.Justified, postState.Core.GetVersion()}, c.Verifier.GetSlotAt(nowMs))
	c.schedules.Add(root, postState.GetSchedule(&c.Verifier.Config))
	entry.IsSlotFull = postState.Core.GetTransferRoom(&c.Verifier.Config, block.Header.GetSlot()) <= 0
	entry.IsLarge = block.Body.Transfers.Len() > getLargeThreshold(block.Header.Position)
	working.entry = entry
	c.committees.Add(voters.Root, voters)
	c.committees.Add(entry.Header.SetsRoot, postState.GetCommittee())
	if err := c.Store.PutBlock(root, block, c.newEffects(entry, undo, postState)); err != nil {
		return err
	}
	event := ImportEvent{Entry: entry, Block: block, RecentRoots: postState.Core.RecentRoots, Committee: postState.GetCommittee(), ParentCommittee: voters}
	if block.Header.IsFirstInSlot() {
		event.Signers = voters.GetSigners(block.Body.Certificates...)
	}
	c.events = append(c.events, event)
	c.noteSuccess(root)
	if entry.Header.Outranks(&c.GetHead().Header) {
		if err := c.setHead(entry); err != nil {
			return err
		}
	}
	if err := c.retryWaitingProofs(); err != nil {
		return err
	}
	if len(block.Body.Certificates) > 0 { // An attendance certificate has no effect here.
		if err := c.AddCertificate(&block.Body.Certificates[0], voters, nowMs); err != nil {
			return err
		}
	}
	return c.raiseHighestFromCache(root, nowMs)
}

func (c *Chain) newEffects(entry *Entry, undo *state.Undo, postState *state.State) *Effects {
	effects, roots := &Effects{Undo: *undo, Justified: entry.Justified}, postState.ComputeChunkRoots()
	if c.lastImportedRoot != entry.Header.ParentRoot {
		c.lastChunkRoots.Accounts = nil
	}
	effects.setChunkRoots(roots, c.lastChunkRoots.Accounts)
	c.lastImportedRoot, c.lastChunkRoots = entry.Root, roots
	return effects
}

// PlanSignatureCheck returns the check of a correctly signed block's transfers, for a caller that runs it concurrently with
// other uses of the chain. It returns nil if the block is no child of the head, or needs no check.
func (c *Chain) PlanSignatureCheck(block *types.SignedBlock) *state.SignatureCheck {
	root := block.Header.ComputeRoot()
	options := c.getOptions(root)
	if block.Header.ParentRoot != c.GetHead().Root || options.SkipSignatures || c.IsProcessed(root) || state.CheckBodyRoot(block) != nil {
		return nil
	}
	return c.main.state.PlanSignatureCheck(c.Verifier.Network, &block.Body, &options, true)
}

// NoteSignatureCheck spares the next import of the block with root its check, which has succeeded.
func (c *Chain) NoteSignatureCheck(root types.Root, check *state.SignatureCheck) {
	c.checkedRoot = root
	check.CacheResult()
}

// NeedsBodySignatures is false for a block that this node has built or confirmed, and for one that its anchor proves
// final (SYNC-JUMP-2, step 5).
func (c *Chain) NeedsBodySignatures(root types.Root) bool {
	return !c.verifiedBlocks.Contains(root) && !c.anchoredRoots[root]
}

func (c *Chain) getOptions(root types.Root) state.Options {
	return state.Options{
		SkipSignatures: !c.NeedsBodySignatures(root), ComputeRoot: c.ComputeRoot, IsTransferVerified: c.IsTransferVerified,
		SignatureCache: c.signatureCache, SkipTransferSignatures: root == c.checkedRoot,
		// While each block is final before the next, its transfers are not verified again.
		SkipFingerprints: len(c.entries) == 1,
	}
}

func (c *Chain) addEntry(parent *Entry, block *StoredBlock, clockSlot int64) *Entry {
	c.sequence++
	entry := &Entry{
		Root: block.Header.ComputeRoot(), Header: block.Header, Justified: block.Justified, Version: block.Version,
		parent: parent, sequence: c.sequence, importSlot: clockSlot, slotCount: parent.slotCount,
	}
	if block.Header.IsFirstInSlot() {
		entry.slotCount++
	} else {
		entry.firstInSlot = parent.firstInSlot
		if parent.Header.IsFirstInSlot() {
			entry.firstInSlot = new(parent.GetVoteData())
		}
	}
	c.entries[entry.Root] = entry
	return entry
}
