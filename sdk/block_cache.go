package sdk

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/protocol/types"
)

// A block may span many pages of a feed, and the feeds of several members name the same blocks.
const (
	maxCachedBlocks    = 64
	maxCachedTransfers = 400_000 // About 50 MiB. A single larger block is cached alone.
)

// blockCache has the latest blocks whose bodies were verified. It is safe for concurrent use.
type blockCache struct {
	mutex         sync.Mutex
	blocks        []*types.SignedBlock // In order of insertion.
	transferCount int
}

// findBlock returns nil if no cached block has header.
func (c *blockCache) findBlock(header types.BlockHeader) *types.SignedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, block := range slices.Backward(c.blocks) {
		if block.Header == header {
			return block
		}
	}
	return nil
}

func (c *blockCache) addBlock(block *types.SignedBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocks, c.transferCount = append(c.blocks, block), c.transferCount+len(block.Body.Transfers)
	for len(c.blocks) > maxCachedBlocks || len(c.blocks) > 1 && c.transferCount > maxCachedTransfers {
		c.transferCount -= len(c.blocks[0].Body.Transfers)
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
}
