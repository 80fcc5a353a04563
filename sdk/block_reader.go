package sdk

import (
	"context"
	"iter"
	"slices"

	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
)

// minSlotRequestSegments of one slot cost more requests than the rest of the slot costs in bytes, at the standard load.
const minSlotRequestSegments = 4

// blockRun is the outcome of reading consecutive blocks. blocks has those before the failure.
type blockRun struct {
	blocks []Block
	err    error
}

// ReadBlocks yields GetFinalizedBlock of each id in order, and downloads a few ahead. It ends after an error.
func (v *Verifier) ReadBlocks(ctx context.Context, client *Client, ids []BlockID) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		readRun := func(ids []BlockID) blockRun { return v.readRun(ctx, client, ids) }
		for run := range parallel.Map(v.splitRuns(ids), downloadConcurrency, readRun) {
			if slices.ContainsFunc(run.blocks, func(block Block) bool { return !yield(block, nil) }) {
				cancel()
				return
			}
			if run.err != nil {
				yield(Block{}, run.err)
				cancel()
				return
			}
		}
	}
}

// splitRuns yields the uncached segments of a slot together if one request for the slot is cheaper, and every other block alone.
func (v *Verifier) splitRuns(ids []BlockID) iter.Seq[[]BlockID] {
	return func(yield func([]BlockID) bool) {
		for len(ids) > 0 {
			count := slices.IndexFunc(ids, func(id BlockID) bool {
				_, isCached := v.blocks.findBlock(id.Root)
				return isCached || id.Position.GetSlot() != ids[0].Position.GetSlot()
			})
			if count < 0 {
				count = len(ids)
			}
			if count < minSlotRequestSegments || count < int(ids[0].Position.GetNumber()) { // Most of the slot would be needless.
				count = 1
			}
			if !yield(ids[:count]) {
				return
			}
			ids = ids[count:]
		}
	}
}

// readRun requests the slot as the download of its first block, which concurrent readers share.
// It requests each block that this has not given by itself, and so leaves each refusal to GetFinalizedBlock.
func (v *Verifier) readRun(ctx context.Context, client *Client, ids []BlockID) (run blockRun) {
	var segments []types.SignedBlock
	for _, id := range ids {
		block, err := v.getVerifiedBlock(ctx, client, id.Root, func(ctx context.Context) (_ *types.SignedBlock, err error) {
			if client.isArchiveFirst(ctx, id.Position) {
				return client.GetFinalizedBlock(ctx, id)
			}
			if id == ids[0] && len(ids) > 1 {
				segments, _, err = client.GetSegments(ctx, id.Position.GetSlot())
			}
			if err != nil && isUnanswered(ctx, err) {
				return nil, err
			}
			for _, segment := range segments {
				if segment.Header.Position == id.Position && segment.Root() == id.Root {
					return &segment, nil
				}
			}
			return client.GetFinalizedBlock(ctx, id)
		})
		if err != nil {
			return blockRun{run.blocks, err}
		}
		run.blocks = append(run.blocks, block)
	}
	return run
}
