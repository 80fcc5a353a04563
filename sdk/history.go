package sdk

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"puddlewick.example/puddlewick/protocol/types"
)

// ReadHeaders yields the headers of the node's chain with a slot in fromSlot..toSlot, oldest
// first. toSlot should be finalized. It checks that each header is the child of the one before.
func (c *Client) ReadHeaders(ctx context.Context, fromSlot, toSlot uint64) iter.Seq2[types.BlockHeader, error] {
	return func(yield func(types.BlockHeader, error) bool) {
		var parentRoot types.Root
		for maxCount := uint64(MaxHeaderCount); fromSlot <= toSlot; {
			count := min(toSlot-fromSlot, maxCount-1) + 1
			headers, err := c.GetHeaders(ctx, fromSlot, int(count))
			if errors.Is(err, ErrHistoryUnavailable) && count > 1 {
				maxCount = count / 2 // With empty slots, the page may reach a gap after toSlot.
				continue
			}
			if err != nil {
				yield(types.BlockHeader{}, err)
			}
			if len(headers) == 0 {
				return
			}
			for _, signed := range headers {
				header := signed.Header
				if header.Position.Unreviewed() > toSlot {
					return
				}
				if header.Position.Unreviewed() < fromSlot || parentRoot != (types.Root{}) && header.ParentRoot != parentRoot {
					yield(header, fmt.Errorf("%s: header has slot=%d and parent_root=%s, expected at least %d and %s", c.baseURL, header.Position.Unreviewed(), header.ParentRoot, fromSlot, parentRoot))
					return
				}
				if !yield(header, nil) {
					return
				}
				fromSlot, parentRoot = header.Position.Unreviewed()+1, header.Root()
			}
		}
	}
}

// ReadBlocks yields the blocks of ReadHeaders. It does not check a body against its header.
func (c *Client) ReadBlocks(ctx context.Context, fromSlot, toSlot uint64) iter.Seq2[*types.SignedBlock, error] {
	return func(yield func(*types.SignedBlock, error) bool) {
		for header, err := range c.ReadHeaders(ctx, fromSlot, toSlot) {
			var block *types.SignedBlock
			if err == nil {
				block, err = c.GetBlockByRoot(ctx, header.Root())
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
