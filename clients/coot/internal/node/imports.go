package node

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// maxQueuedImports gossiped blocks of any size may wait for their import.
	maxQueuedImports = 8
	// Further blocks may wait while the queue stays within maxBurstBytes, so that a burst of small blocks is not dropped.
	maxBurstBytes = 4 << 20
	// queuedBlockOverheadBytes is charged for each block's goroutine.
	queuedBlockOverheadBytes = 8 << 10
	// queuedTransferBytes are a transfer, its hash and its result.
	queuedTransferBytes = types.SignedTransferBytes + len(types.Root{}) + 1
)

func estimateQueuedBytes(blocks ...*types.Block) (byteCount int) {
	for _, block := range blocks {
		byteCount += queuedBlockOverheadBytes + block.CountBytes() + len(block.Body.Transfers)*len(types.Root{})
	}
	return byteCount
}

// importTracker knows the complete blocks that are queued or importing. The zero value is empty.
type importTracker struct {
	mutex   sync.Mutex
	running []*types.Block
	// ended is notified when an import ends.
	ended limits.Broadcast
}

func (t *importTracker) startImport(block *types.Block) (finish func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.running = append(t.running, block)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		index := slices.Index(t.running, block)
		t.running = slices.Delete(t.running, index, index+1)
		t.ended.Notify()
	}
}

func (t *importTracker) isRunning(root types.Root) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.running, func(block *types.Block) bool { return block.Root == root })
}

// findLargePosition returns the highest position of a block that has more than one part, or zero.
func (t *importTracker) findLargePosition() (position types.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, block := range t.running {
		if len(block.Body.Transfers) > types.PartTransfers {
			position = types.SelectLater(position, block.Header.Position)
		}
	}
	return position
}

func (t *importTracker) listHeaders() (headers []*types.BlockHeader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, block := range t.running {
		headers = append(headers, new(block.Header))
	}
	return headers
}

func (t *importTracker) hasCapacityFor(block *types.Block) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.running) < maxQueuedImports || estimateQueuedBytes(t.running...)+estimateQueuedBytes(block) <= maxBurstBytes
}

func (t *importTracker) getUsage(blockLimit int) limits.Usage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	limitBytes := max(maxBurstBytes, maxQueuedImports*(queuedBlockOverheadBytes+blockLimit*queuedTransferBytes))
	return limits.Usage{Name: "import_queue", Bytes: min(estimateQueuedBytes(t.running...), limitBytes), LimitBytes: limitBytes}
}
