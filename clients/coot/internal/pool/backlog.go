package pool

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// A backlog is measured over backlogWindowSlots (FORWARD-3). Streaming ends when backlogFullSlots of as many have a bulk segment (SEGMENT-BULK-1).
	backlogWindowSlots = 4
	backlogFullSlots   = 2
	maxBlockSummaries  = 2 * backlogWindowSlots * types.MaxSegmentsPerSlot
)

// MinOverloadedLength transfers are forwarded for a slot, and taken for a block, however short of CPU time the network is (FORWARD-3, FORWARD-5).
const MinOverloadedLength = 256

// blockSummary describes a slot up to one of its blocks.
type blockSummary struct {
	// previousRoot is the last block of the slots before.
	previousRoot types.Root
	slot         uint64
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
	// includedCounts has the number of transfers by which new heads have shortened the queues in clockSlot and in the earlier slots that count.
	includedCounts [backlogWindowSlots]int
	// queuedCounts has the length of the queues at the start of those slots.
	queuedCounts [backlogWindowSlots]int
	clockSlot    uint64
	// hasNewHead is about clockSlot. countedSlotCount is the number of earlier slots that have counted.
	hasNewHead       bool
	countedSlotCount int
}

// NoteImport is called with each imported block and its post-state.
func (p *Pool) NoteImport(block *types.Block, post *state.State) {
	summary := blockSummary{slot: block.Header.GetSlot(), previousRoot: post.RecentRoots.GetAt(block.Header.GetSlot() - 1)}
	summary.isFull = max(len(block.Body.Transfers), int(post.SlotTransferCount)) >= p.chain.Network.GetBlockLimit(&post.StateCore)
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

// noteQueueLength is called before each change of the queues, so the first call in a slot has their length at its start.
// An ended slot counts only with a new head or a build limit, because an absent proposer is no congestion (FORWARD-3).
func (b *backlogTracker) noteQueueLength(clockSlot uint64, queuedCount int, hasBuildLimit func() bool) {
	for range min(clockSlot-b.clockSlot, backlogWindowSlots) {
		if b.hasNewHead || hasBuildLimit() {
			copy(b.queuedCounts[1:], b.queuedCounts[:])
			copy(b.includedCounts[1:], b.includedCounts[:])
			b.countedSlotCount++
		}
		b.queuedCounts[0], b.includedCounts[0], b.hasNewHead = queuedCount, 0, false
	}
	b.clockSlot = clockSlot
}

// getBacklogLimit returns the number of held transfers to send for one slot. In a backlog it follows their inclusion (FORWARD-3).
func (p *Pool) getBacklogLimit() int {
	includedCounts, includedCount := &p.backlog.includedCounts, 0
	for _, count := range includedCounts {
		includedCount += count
	}
	if p.backlog.countedSlotCount < backlogWindowSlots-1 || includedCount >= p.backlog.queuedCounts[backlogWindowSlots-1] {
		return p.queues.blockLength
	}
	return min(p.queues.blockLength, max(MinOverloadedLength, includedCounts[1], 2*includedCounts[0]))
}
