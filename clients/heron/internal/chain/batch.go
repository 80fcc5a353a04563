package chain

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// PreparedBlock is a block for ImportPrepared.
type PreparedBlock struct {
	*types.Block
	// entry is set if the block's bytes are already durable.
	entry *store.Entry
}

// TrustAnchorChain lets the imports of a verified anchor's blocks skip the signatures in their bodies (SYNC-JUMP-2, step 5).
func (c *Chain) TrustAnchorChain(anchor *types.CheckpointAnchor) {
	roots := map[types.Root]bool{anchor.Record.SourceHeader.Root(): true, anchor.Record.SourceHeader.ParentRoot: true}
	for index := range anchor.Headers {
		roots[anchor.Headers[index].ParentRoot] = true
	}
	c.anchorRoots.Store(&roots)
}

func (c *Chain) isInAnchor(root types.Root) bool {
	roots := c.anchorRoots.Load()
	return roots != nil && (*roots)[root]
}

// IsBatchable reports whether block is a new segment that precedes the source of a verified proof. More blocks are
// then going to follow, so its import can wait for those.
func (c *Chain) IsBatchable(block *types.Block) bool {
	view, position := c.GetView(), block.Header.Position
	return position.IsSegment() && view.Waiting != nil && position.IsBefore(view.Waiting.Proof.Data.Source.Position) &&
		position.IsAfter(view.Head.Header.Position) && !c.Failures.IsFailedOrDescendant(block.Root)
}

// PrepareBatch verifies the BLS signatures of batchable blocks together, and writes the blocks with one fsync. If
// a signature or a body is wrong it does neither, and the import of that block returns the error.
func (c *Chain) PrepareBatch(blocks []*types.Block) []PreparedBlock {
	prepared := make([]PreparedBlock, len(blocks))
	for index, block := range blocks {
		prepared[index].Block = block
	}
	hasWrongBody := func(block *types.Block) bool { return block.GetBodyRoot() != block.Header.BodyRoot }
	if len(blocks) > 1 && !slices.ContainsFunc(blocks, hasWrongBody) && c.Rules.VerifyBlockBatch(c.GetView().HeadState.Committee, blocks, c.isInAnchor) {
		for index, entry := range c.Store.AppendBlocks(blocks) {
			prepared[index].entry = entry
		}
	}
	return prepared
}
