package chain

import (
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// GetMissingAncestor returns the root of the next block to backfill, if there is one (SYNC-BACKFILL-1).
func (c *Chain) GetMissingAncestor() (root types.Root, isMissing bool) {
	view := c.GetView()
	return view.Earliest.Header.ParentRoot, c.IsAboveRetentionLimit(view, view.Earliest.Header.Position)
}

// VerifyAncestor checks the body and the signature of a block to backfill.
func (c *Chain) VerifyAncestor(block *types.Block) error {
	if err := transition.CheckBodyForm(block); err != nil {
		return err
	}
	if !c.Processor.VerifyProposerSignature(c.GetView().FinalizedState.Groups, &block.Header, block.Signature) {
		return types.Reject("SYNC-BACKFILL-1", types.CodeBadBlockSignature, "the signature at slot=%d does not verify", block.Header.Position)
	}
	return nil
}

// AddAncestors stores verified blocks, newest first, as far as each is the next missing ancestor. They are durable before a query sees them.
// It stores none, and returns ErrFinalizedConflict, if they bypass the finalized block from before a checkpoint sync.
func (c *Chain) AddAncestors(blocks ...*types.Block) (err error) {
	if len(blocks) == 0 {
		return nil
	}
	c.lockAndApplyEdit(func(edit *edit) {
		if blocks[0].Root != edit.Earliest.Header.ParentRoot {
			return
		}
		beforeGap, oldest := c.index.findBefore(edit.Earliest.Header.Position), blocks[len(blocks)-1]
		// A fork's first block may be later than beforeGap, and have an earlier stored block as its parent.
		parent := c.index.getEntry(oldest.Header.ParentRoot)
		if !oldest.Header.Position.IsAfter(beforeGap.Header.Position) || parent != nil && parent.Root != beforeGap.Root {
			err = NewConflictError(edit.Earliest.Header.Position, beforeGap)
			return
		}
		for _, block := range blocks {
			if block.Root == edit.Earliest.Header.ParentRoot && c.IsAboveRetentionLimit(edit.View, edit.Earliest.Header.Position) {
				entry := &Entry{block.Header, block.Signature, block.Root, c.store.AppendBlock(block, KindBackfilled)}
				c.index.addCanonical(entry)
				edit.setEarliest(entry)
				edit.needsCommit = true
			}
		}
	})
	return err
}

// setEarliest extends the gapless part of the history from a finalized block down through what is stored.
func (e *edit) setEarliest(entry *Entry) {
	for ; entry != nil; entry = e.chain.index.getEntry(entry.Header.ParentRoot) {
		e.Earliest = entry
	}
}
