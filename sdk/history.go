package sdk

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"puddlewick.example/puddlewick/protocol/types"
)

// ReadHeaders yields the headers of the node's chain with a position in from..to, oldest
// first. to should be finalized. It checks that each header is the child of the one before.
func (c *Client) ReadHeaders(ctx context.Context, from, to types.Position) iter.Seq2[types.BlockHeader, error] {
	return func(yield func(types.BlockHeader, error) bool) {
		var parentRoot types.Root
		blocksPerSlot := uint64(1)
		for maxCount := uint64(MaxHeaderCount); !from.IsAfter(to); {
			count := min(estimateBlockCount(from, to, blocksPerSlot), maxCount)
			headers, err := c.GetHeaders(ctx, from, int(count))
			if errors.Is(err, ErrHistoryUnavailable) && count > 1 {
				maxCount = count / 2 // With empty positions, the page may reach a gap after to.
				continue
			}
			if err != nil {
				yield(types.BlockHeader{}, err)
			}
			if len(headers) == 0 {
				return
			}
			pageSlotCount := headers[len(headers)-1].Header.Position.GetSlot() - from.GetSlot()
			blocksPerSlot = max(uint64(len(headers))/max(pageSlotCount, 1), 1)
			for _, signed := range headers {
				header := signed.Header
				if header.Position.IsAfter(to) {
					return
				}
				if header.Position.IsBefore(from) || parentRoot != (types.Root{}) && header.ParentRoot != parentRoot {
					yield(header, fmt.Errorf("%s: header has position=%d and parent_root=%s, expected at least %d and %s",
						c.baseURL, header.Position, header.ParentRoot, from, parentRoot))
					return
				}
				if !yield(header, nil) {
					return
				}
				from, parentRoot = header.Position.GetSuccessor(), header.Root()
			}
		}
	}
}

// estimateBlockCount sizes a request for the headers in from..to. The upper bound would download up to 31 times too many.
func estimateBlockCount(from, to types.Position, blocksPerSlot uint64) uint64 {
	const minCount = 2 * types.MaxSegments // A reader that follows the chain then needs one request.
	slotCount := to.GetSlot() - from.GetSlot() + 1
	if !to.IsSegment() {
		return slotCount
	}
	return min(max(slotCount*blocksPerSlot, minCount), to.GetOrder()-from.GetOrder()+1)
}

// ReadBlocks yields the blocks of ReadHeaders. It does not check a body against its header.
func (c *Client) ReadBlocks(ctx context.Context, from, to types.Position) iter.Seq2[*types.SignedBlock, error] {
	return func(yield func(*types.SignedBlock, error) bool) {
		for header, err := range c.ReadHeaders(ctx, from, to) {
			var block *types.SignedBlock
			if err == nil {
				block, err = c.GetFinalizedBlock(ctx, newBlockID(header))
			}
			if !yield(block, err) || err != nil {
				return
			}
		}
	}
}

// GetBlockByRoot is GetBlock, and checks that the header has that root.
func (c *Client) GetBlockByRoot(ctx context.Context, root types.Root) (*types.SignedBlock, error) {
	block, _, err := c.GetBlock(ctx, AtRoot(root))
	if err == nil && block.Root() != root {
		return nil, fmt.Errorf("%s: block has root=%s, expected %s", c.baseURL, block.Root(), root)
	}
	return block, err
}
