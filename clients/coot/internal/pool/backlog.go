package pool

import (
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// There is a backlog while backlogFullSlots of the head's last backlogWindowSlots with a block have reached the block limit (FORWARD-3).
	backlogWindowSlots = 4
	backlogFullSlots   = 2
	maxBlockSummaries  = 2 * backlogWindowSlots * types.MaxSegmentsPerSlot
)

// MinOverloadedLength transfers are forwarded for a slot, and taken for a block, however short of CPU time the network is (FORWARD-3, FORWARD-5).
const MinOverloadedLength = 256

// blockSummary describes a slot up to one of its blocks.
type blockSummary struct {
	// previousRoot is the last block of the slots before.
	previousRoot  types.Root
	slot          uint64
	transferCount int
	// isLarge and isBulk are about the block itself, and hasBulk about its slot up to it (SEGMENT-BULK-1).
	isLarge, isBulk, hasBulk, isFull bool
}

// backlogTracker describes the latest blocks.
type backlogTracker struct {
	// summaries has its own lock, because an import must not wait for the pool's.
	summaries *lru.Cache[types.Root, blockSummary]
	// viewChange is the latest imported view change that is not bulk, until another block becomes the head. It may be nil.
	viewChange atomic.Pointer[types.Block]
	// importedAt is the monotonic time of the latest import.
	importedAt atomic.Int64
	// includedCounts has the number of held transfers that each of the latest slots with a block included, newest first.
	includedCounts [backlogWindowSlots]int
	// queuedCounts has the length of the queues at the start of clockSlot and of the slots before it.
	queuedCounts [backlogWindowSlots]int
	clockSlot    uint64
}

// NoteImport is called with each imported block and its post-state.
func (p *Pool) NoteImport(block *types.Block, post *state.State) {
	summary := blockSummary{slot: block.Header.GetSlot(), previousRoot: post.RecentRoots.GetAt(block.Header.GetSlot() - 1),
		transferCount: max(len(block.Body.Transfers), int(post.SlotTransferCount))}
	summary.isFull = summary.transferCount >= p.chain.Network.GetBlockLimit(&post.StateCore)
	summary.isLarge = len(block.Body.Transfers) > largeSegmentLength
	if block.Header.Position.IsInitial() {
		summary.isLarge = len(block.Body.Transfers) > largeInitialSegmentLength
	}
	summary.isBulk = summary.isFull || summary.isLarge
	parent, _ := p.backlog.summaries.Peek(block.Header.ParentRoot)
	summary.hasBulk = summary.isBulk || post.SlotSegmentCount > 1 && parent.hasBulk
	p.backlog.summaries.Add(block.Root, summary)
	p.backlog.importedAt.Store(int64(p.clock.Elapsed()))
	if block.Header.Position.IsViewChange() && !summary.isBulk {
		p.backlog.viewChange.Store(block)
	} else if block.Root == p.chain.GetView().Head.Root {
		p.backlog.viewChange.Store(nil)
	}
}

// noteInclusions divides includedCount evenly among the slots by which the head has advanced.
// It is negative if a reorg has returned transfers to the queues, and those then no longer count for the latest slots.
func (b *backlogTracker) noteInclusions(oldHead, head *types.BlockHeader, includedCount int) {
	for index := 0; index < backlogWindowSlots && includedCount < 0; index++ {
		orphanedCount := min(-includedCount, b.includedCounts[index])
		b.includedCounts[index], includedCount = b.includedCounts[index]-orphanedCount, includedCount+orphanedCount
	}
	includedCount = max(0, includedCount)
	slotCount := max(0, min(int(head.GetSlot())-int(oldHead.GetSlot()), int(head.Height)-int(oldHead.Height)))
	if slotCount == 0 {
		b.includedCounts[0] += includedCount
	}
	for range min(slotCount, backlogWindowSlots) {
		copy(b.includedCounts[1:], b.includedCounts[:])
		b.includedCounts[0] = includedCount / slotCount
	}
}

// noteQueueLength is called before each change of the queues, so the first call in a slot has their length at its start.
func (b *backlogTracker) noteQueueLength(clockSlot uint64, queuedCount int) {
	for range min(clockSlot-b.clockSlot, backlogWindowSlots) {
		copy(b.queuedCounts[1:], b.queuedCounts[:])
		b.queuedCounts[0] = queuedCount
	}
	b.clockSlot = clockSlot
}

// getBacklogLimit returns the number of held transfers to send for one slot (FORWARD-3). In a backlog, a proposer takes only a small share from each node.
// isCongested says that blocks have room and yet leave the queues waiting. The limit then also applies to the node's own builds.
func (p *Pool) getBacklogLimit() (limit int, isCongested bool) {
	blockLimit, root, fullCount, includedCount := p.queues.blockLength, p.view.Head.Root, 0, 0
	for _, count := range p.backlog.includedCounts {
		summary, _ := p.backlog.summaries.Peek(root)
		if summary.transferCount >= blockLimit {
			fullCount++
		}
		root, includedCount = summary.previousRoot, includedCount+count
	}
	limit = 2 * slices.Max(p.backlog.includedCounts[:])
	switch {
	case fullCount >= backlogFullSlots:
		return min(blockLimit, max(limit, blockLimit/16, bulkQueueLength)), false
	case includedCount < p.backlog.queuedCounts[backlogWindowSlots-1]:
		return min(blockLimit, max(limit, MinOverloadedLength)), true
	}
	return blockLimit, false
}
