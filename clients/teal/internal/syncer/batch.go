package syncer

import (
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/parallel"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// maxBatchBlocks keeps a batch's claims, at most five for each block, within the verifier's cache.
	maxBatchBlocks    = 32
	maxBatchTransfers = 8192
	// maxBatchDelay bounds how long after an import blocks are collected, and so how long a peer's frames go unchecked.
	maxBatchDelay = 50 * time.Millisecond
	// minParallelBlocks is the share of a batch that is worth another core and another final exponentiation.
	minParallelBlocks = 8
)

// blockBatch has received blocks whose BLS signatures are verified together, before they are imported one by one.
type blockBatch struct {
	blocks        []*types.SignedBlock
	transferCount int
	// startedAt is the end of the previous batch's import.
	startedAt time.Time
}

// addToBatch reports whether the batch must be imported before another block is read.
func (f *chainFetch) addToBatch(block *types.SignedBlock) (isDue bool) {
	f.batch.blocks = append(f.batch.blocks, block)
	f.batch.transferCount += block.Body.Transfers.Len()
	return len(f.batch.blocks) == maxBatchBlocks || f.batch.transferCount >= maxBatchTransfers || f.measureSince(f.batch.startedAt) >= maxBatchDelay
}

// importBatch imports the blocks up to the first that fails or finishes the fetch.
func (f *chainFetch) importBatch() error {
	blocks := f.batch.blocks
	defer func() { f.batch = blockBatch{startedAt: f.clock.Now()} }()
	if len(blocks) == 0 {
		return nil
	}
	f.cacheSignatures(blocks)
	isRedundant := true
	for _, block := range blocks {
		f.isFrameRedundant = false
		if err := f.importBlock(block); err != nil || f.isFinished {
			return err
		}
		f.knownImportCount = f.importCount.Load()
		isRedundant = isRedundant && f.isFrameRedundant
	}
	f.isFrameRedundant = isRedundant
	return nil
}

// cacheSignatures verifies the headers and certificates of new blocks under the head's keys, without the chain's lock. It
// decides nothing: an import verifies by itself whatever it does not find in the verifier's cache.
func (s *Syncer) cacheSignatures(blocks []*types.SignedBlock) {
	roots := make([]types.Root, len(blocks))
	for index, block := range blocks {
		roots[index] = block.Header.ComputeRoot()
	}
	isNew, needsCertificates := make([]bool, len(blocks)), make([]bool, len(blocks))
	view := inspectChain(s, func(tree *chain.Chain) *chain.View {
		for index, root := range roots {
			isNew[index] = !tree.IsProcessed(root) && blocks[index].Header.Position.IsAfter(tree.GetFinalized().Header.Position)
			needsCertificates[index] = tree.NeedsBodySignatures(root)
		}
		return tree.GetView()
	})
	parallel.ForRanges(len(blocks), minParallelBlocks, maxBatchBlocks, func(start, end int) {
		var claims []committee.Claim
		for index := start; index < end; index++ {
			block := blocks[index]
			if !isNew[index] || block.Header.Proposer >= uint64(len(view.HeadCore.Groups)) {
				continue
			}
			block.Body.GetRoot() // Hashes the transfers.
			claims = append(claims, s.verifier.NewHeaderClaim(&view.HeadCore.Groups[block.Header.Proposer].PublicKey, block))
			if needsCertificates[index] {
				claims = append(claims, s.verifier.ListCertificateClaims(view.HeadSchedule.Committee, block)...)
			}
		}
		s.verifier.CacheClaims(claims)
	})
}
