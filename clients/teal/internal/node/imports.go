package node

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// maxQueuedBlocks bounds the accepted blocks that wait for their import. Sync fetches a dropped one.
const maxQueuedBlocks = 16

// importQueue imports accepted blocks in order, and tells others which imports are under way.
type importQueue struct {
	node *Node

	mutex   sync.Mutex
	queued  []*types.SignedBlock // The first is being imported.
	fetched []*types.SignedBlock
	// finished is closed and replaced after each import.
	finished chan struct{}
}

// addBlock queues a block whose header has been validated. It never blocks.
func (q *importQueue) addBlock(block *types.SignedBlock) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	transferCount := 0
	for _, other := range q.queued {
		if other.Header == block.Header {
			return
		}
		transferCount += other.Body.Transfers.Len()
	}
	if len(q.queued) == maxQueuedBlocks || transferCount > 2*max(q.node.snapshot.Load().GetBlockLimit(), maxQueuedBlocks*types.PartTransfers) {
		q.node.Logger.Warn("the import queue is full", "slot", block.Header.GetSlot())
		return
	}
	q.queued = append(q.queued, block)
	if len(q.queued) == 1 {
		go q.importQueued(block)
	}
}

func (q *importQueue) importQueued(block *types.SignedBlock) {
	runtime.Gosched() // On one core, the block or its last have is forwarded first (PART-HAVE-1).
	for service := q.node.Chain; block != nil; block = q.finishImport(&q.queued, block) {
		q.node.segmentStatus.sendChange()
		q.node.cachePossessionProofs(block.Body.Operations...)
		root := block.Header.ComputeRoot()
		noteCheck := service.checkTransferSignatures(block)
		service.withLockAndPublish(func() {
			noteCheck()
			if !service.chain.IsProcessed(root) {
				_ = service.importBlock(block) // It logs a rejection.
			}
		})
		q.node.Host.StopPartRequests(root)
	}
}

// checkTransferSignatures verifies those of a child of the head without the lock: they are most of its transition, and
// submissions, forwarding and the parent's finalization need the lock meanwhile. The caller must call noteCheck with the
// lock, directly before that transition.
func (c *ChainService) checkTransferSignatures(block *types.SignedBlock) (noteCheck func()) {
	var check *state.SignatureCheck
	c.withLock(func() { check = c.chain.PlanSignatureCheck(block) })
	isValid := check.Run()
	return func() {
		if isValid {
			c.chain.NoteSignatureCheck(block.Header.ComputeRoot(), check)
		}
	}
}

// importNow imports a fetched block and returns its rejection, if any.
func (q *importQueue) importNow(block *types.SignedBlock) (err error) {
	q.mutex.Lock()
	q.fetched = append(q.fetched, block)
	q.mutex.Unlock()
	q.node.segmentStatus.sendChange()
	defer q.finishImport(&q.fetched, block)
	block.Body.GetRoot() // Hashes the transfers without the lock.
	q.node.cachePossessionProofs(block.Body.Operations...)
	q.node.Chain.withLockAndPublish(func() { err = q.node.Chain.importBlock(block) })
	return err
}

// finishImport removes block from a list and returns the list's next block, or nil.
func (q *importQueue) finishImport(list *[]*types.SignedBlock, block *types.SignedBlock) *types.SignedBlock {
	defer q.node.segmentStatus.sendChange()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	*list = slices.DeleteFunc(*list, func(other *types.SignedBlock) bool { return other == block })
	close(q.finished)
	q.finished = make(chan struct{})
	if len(*list) == 0 {
		return nil
	}
	return (*list)[0]
}

// listPending returns the queued and running imports, and a channel that is closed when one finishes.
func (q *importQueue) listPending() ([]*types.SignedBlock, <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Concat(q.queued, q.fetched), q.finished
}

// findQueued returns the accepted block with root, whose body root has been checked, or nil.
func (q *importQueue) findQueued(root types.Root) *types.SignedBlock {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, block := range q.queued {
		if block.Header.ComputeRoot() == root {
			return block
		}
	}
	return nil
}

func (q *importQueue) isPending(root types.Root) bool {
	pending, _ := q.listPending()
	return slices.ContainsFunc(pending, func(block *types.SignedBlock) bool { return block.Header.ComputeRoot() == root })
}

// waitWhile returns once getRemaining is not positive. It calls it again after each import, and when that time has passed.
func (q *importQueue) waitWhile(getRemaining func() time.Duration) {
	for {
		_, finished := q.listPending()
		remaining := getRemaining()
		if remaining <= 0 {
			return
		}
		select {
		case <-finished:
		case <-time.After(remaining):
		}
	}
}

func (q *importQueue) measureBlocks() (size, limit int) {
	pending, _ := q.listPending()
	for _, block := range pending {
		size += len(block.Body.Transfers)
	}
	return size, 4*types.GetMaxBlockBytes(q.node.snapshot.Load().GetBlockLimit()) + maxQueuedBlocks*types.GetMaxBlockBytes(types.PartTransfers)
}

// importBlock imports a block and then the orphans that it unblocks. It returns the first block's
// rejection, if any.
func (c *ChainService) importBlock(block *types.SignedBlock) error {
	n, root, start := c.node, block.Header.ComputeRoot(), time.Now()
	err := c.chain.Import(block, n.GetTimeMs())
	n.exitUnlessRejection(err)
	if err == nil {
		n.Metrics.importSeconds.Observe(time.Since(start).Seconds())
	}
	if !c.chain.IsProcessed(root) {
		n.Logger.Info("a block is not imported", "block_root", fmt.Sprintf("%#x", root), "slot", block.Header.GetSlot(), "error", err)
		return err
	}
	n.Host.StopPartRequests(root)
	for _, child := range c.orphans.takeChildren(root) {
		if child.isPushed {
			_ = n.segmentLinks.acceptPush(child.block, true) // The import decides by itself.
		}
		_ = c.importBlock(child.block)
	}
	return err
}
