package pool

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// There is a backlog while backlogFullBlocks of the head's last backlogWindowBlocks are full (FORWARD-3).
	backlogWindowBlocks = 4
	backlogFullBlocks   = 2
	maxBlockSummaries   = 32
)

type blockSummary struct {
	parentRoot    types.Root
	transferCount int
}

// backlogTracker describes the latest blocks.
type backlogTracker struct {
	// summaries has its own lock, because an import must not wait for the pool's.
	summaries *lru.Cache[types.Root, blockSummary]
	// includedCounts has the number of held transfers that each block included, by height modulo its length.
	includedCounts [backlogWindowBlocks]int
}

// NoteImport is called with each imported block.
func (p *Pool) NoteImport(block *types.Block) {
	p.backlog.summaries.Add(block.Root, blockSummary{block.Header.ParentRoot, len(block.Body.Transfers)})
}

// noteInclusions divides includedCount evenly among the blocks by which the head has advanced.
func (b *backlogTracker) noteInclusions(oldHeight, height uint64, includedCount int) {
	for distance := range min(height-oldHeight, backlogWindowBlocks) {
		b.includedCounts[(height-distance)%backlogWindowBlocks] = includedCount / int(height-oldHeight)
	}
}

// getForwardingLimit returns the number of transfers to send for one slot. In a backlog, a proposer takes only a small share from each node.
func (p *Pool) getForwardingLimit() int {
	blockLimit, root, fullCount := p.queues.blockLength, p.view.Head.Root, 0
	for range backlogWindowBlocks {
		summary, _ := p.backlog.summaries.Peek(root)
		if summary.transferCount >= blockLimit {
			fullCount++
		}
		root = summary.parentRoot
	}
	if fullCount < backlogFullBlocks {
		return blockLimit
	}
	return min(blockLimit, max(2*slices.Max(p.backlog.includedCounts[:]), blockLimit/16, bulkQueueLength))
}
