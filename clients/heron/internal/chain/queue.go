package chain

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxQueuedBlocks blocks of the largest size are the queue's limit in bytes. Many more small ones fit.
const maxQueuedBlocks = 8

// ImportQueue lists the complete blocks that wait for their import or are in it.
type ImportQueue struct {
	*Reader
	mutex  sync.Mutex
	blocks []*types.Block
}

// Add lists block until the caller calls remove.
func (q *ImportQueue) Add(block *types.Block) (remove func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.blocks = append(q.blocks, block)
	return func() {
		q.mutex.Lock()
		index := slices.Index(q.blocks, block)
		q.blocks = slices.Delete(q.blocks, index, index+1)
		q.mutex.Unlock()
		if q.Hooks.OnDequeue != nil {
			q.Hooks.OnDequeue()
		}
	}
}

// FindFunc returns a listed block that satisfies isMatch, or nil.
func (q *ImportQueue) FindFunc(isMatch func(*types.Block) bool) *types.Block {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.IndexFunc(q.blocks, isMatch); index >= 0 {
		return q.blocks[index]
	}
	return nil
}

// Find returns the listed block with root, or nil.
func (q *ImportQueue) Find(root types.Root) *types.Block {
	return q.FindFunc(func(block *types.Block) bool { return block.Root == root })
}

// Contains reports whether a block with root is listed.
func (q *ImportQueue) Contains(root types.Root) bool { return q.Find(root) != nil }

// IsFull reports whether a further gossiped block has to be left to sync (NODE-MEMORY-1).
func (q *ImportQueue) IsFull() bool {
	usage := q.getUsage()
	return usage.Bytes >= usage.LimitBytes
}

func (q *ImportQueue) getUsage() bounded.Usage {
	usage := bounded.NewUsage("import_queue", 0, maxQueuedBlocks, types.GetMaxBlockBytes(q.GetBlockLimit()))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, block := range q.blocks {
		usage.Bytes += ssz.GetSize(&block.SignedBlock)
	}
	return usage
}

// FindHighestLargeBlock returns the highest position of a listed block that travels in parts, or 0.
func (q *ImportQueue) FindHighestLargeBlock() (highest types.Position) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, block := range q.blocks {
		if len(block.Body.Transfers) > types.PartTransfers {
			highest = types.MaxPosition(highest, block.Header.Position)
		}
	}
	return highest
}
