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
}

// NoteImport is called with each imported block and its post-state.
func (p *Pool) NoteImport(block *types.Block, post *state.State) {
	summary := blockSummary{slot: block.Header.GetSlot(), previousRoot: post.RecentRoots.GetAt(block.Header.GetSlot() - 1),
		transferCount: max(len(block.Body.Transfers), int(post.SlotTransferCount))}
	summary.isFull = summary.transferCount >= p.chain.Network.GetBlockLimit(&post.StateCore)
	summary.isLarge = len(block.Body.Transfers) > largeSegmentLength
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
func (b *backlogTracker) noteInclusions(oldHead, head *types.BlockHeader, includedCount int) {
	slotCount := min(head.GetSlot()-oldHead.GetSlot(), head.Height-oldHead.Height)
	if slotCount == 0 {
		b.includedCounts[0] += includedCount
	}
	for range min(slotCount, backlogWindowSlots) {
		copy(b.includedCounts[1:], b.includedCounts[:])
		b.includedCounts[0] = includedCount / int(slotCount)
	}
}

// getForwardingLimit returns the number of transfers to send for one slot. In a backlog, a proposer takes only a small share from each node.
func (p *Pool) getForwardingLimit() int {
	blockLimit, root, fullCount := p.queues.blockLength, p.view.Head.Root, 0
	for range backlogWindowSlots {
		summary, _ := p.backlog.summaries.Peek(root)
		if summary.transferCount >= blockLimit {
			fullCount++
		}
		root = summary.previousRoot
	}
	if fullCount < backlogFullSlots {
		return blockLimit
	}
	return min(blockLimit, max(2*slices.Max(p.backlog.includedCounts[:]), blockLimit/16, bulkQueueLength))
}
