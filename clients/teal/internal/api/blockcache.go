package api

import (
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// cachedBlockLifetime covers the requests with which all banks follow one finalized block.
const cachedBlockLifetime = time.Second

// blockCache keeps the block that the feed read last. It is safe for concurrent use.
type blockCache struct {
	block atomic.Pointer[types.SignedBlock]
	timer *time.Timer
}

func newBlockCache() *blockCache {
	cache := new(blockCache)
	cache.timer = time.AfterFunc(cachedBlockLifetime, func() { cache.block.Store(nil) })
	return cache
}

// loadBlock returns a shared block, of which only the transfers and the results may be read.
func (b *blockCache) loadBlock(source *store.Store, root types.Root) (*types.SignedBlock, error) {
	if cached := b.block.Load(); cached != nil && cached.Header.ComputeRoot() == root {
		return cached, nil
	}
	block, err := source.GetBlock(root)
	if err == nil {
		b.block.Store(block)
		b.timer.Reset(cachedBlockLifetime)
	}
	return block, err
}
