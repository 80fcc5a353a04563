package syncer

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// A batch of imports ends with its response, or with the block that passes one of these limits.
const (
	maxBatchBytes = 1 << 20
	maxBatchDelay = 100 * time.Millisecond
)

// importBatch collects a response's blocks while the node is far behind, so that they share a signature batch and an fsync.
type importBatch struct {
	*server
	result    *Result
	blocks    []*types.Block
	byteCount int
	startedAt time.Duration
}

func (b *importBatch) addBlock(block *types.Block) error {
	now := b.chain.Clock.Monotonic()
	if !b.chain.IsBatchable(block) {
		if err := b.importBlocks(); err != nil {
			return err
		}
		return b.importBlock(chain.PreparedBlock{Block: block})
	}
	if len(b.blocks) == 0 {
		b.startedAt = now
	}
	b.blocks, b.byteCount = append(b.blocks, block), b.byteCount+len(block.GetEncoding())
	if b.byteCount >= maxBatchBytes || now-b.startedAt >= maxBatchDelay {
		return b.importBlocks()
	}
	return nil
}

func (b *importBatch) importBlocks() error {
	// Another fetch may have imported some meanwhile.
	blocks, knownCount := b.blocks, 0
	b.blocks, b.byteCount = nil, 0
	for ; knownCount < len(blocks) && !b.chain.IsBatchable(blocks[knownCount]); knownCount++ {
		if err := b.importBlock(chain.PreparedBlock{Block: blocks[knownCount]}); err != nil {
			return err
		}
	}
	for _, block := range b.chain.PrepareBatch(blocks[knownCount:]) {
		if err := b.importBlock(block); err != nil {
			return err
		}
	}
	return nil
}

func (b *importBatch) importBlock(block chain.PreparedBlock) error {
	b.result.lastRoot, b.result.lastPosition = block.Root, block.Header.Position
	b.setProgress(PhaseBlocks, block.Header.GetSlot(), b.task.status.Head.GetSlot())
	b.fetchNewlyAnnouncedRecord(b.result)
	if err := b.importFetched(block, b.result); err != nil {
		return err
	}
	return b.narrowForkSearch(block.Block)
}
