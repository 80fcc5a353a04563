// Package edverify verifies Ed25519 signatures under ZIP-215, singly and in batches.
package edverify

import (
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"puddlewick.example/puddlewick/clients/teal/internal/parallel"
)

const (
	// minBatchSize is the smallest share of a batch that is worth another core.
	minBatchSize = 512
	// maxBatchSize bounds the working memory of one core to about 2 MiB.
	maxBatchSize = 2048
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify checks one signature.
func Verify(key *[32]byte, message []byte, signature *[64]byte) bool {
	return ed25519.VerifyWithOptions(key[:], message, signature[:], zip215Options)
}

// Source returns the entry at index of a batch. It is called concurrently, and may be called again
// for the same index. It must not block.
type Source func(index int) (key *[32]byte, message []byte, signature *[64]byte)

// VerifyAll reports whether all count entries are valid. It stops at the first invalid range. Each core keeps its batch
// until the end, so a block's signatures go before those of the submissions and previews that call VerifyEach meanwhile.
func VerifyAll(count int, source Source) bool {
	var hasFailed atomic.Bool
	parallel.ForRanges(count, minBatchSize, count, func(start, end int) {
		b := sharedBatches.acquireBatch()
		defer sharedBatches.releaseBatch(b)
		for rangeCount := (end-start-1)/getMaxBatchSize() + 1; rangeCount > 0 && !hasFailed.Load(); rangeCount-- {
			size := (end - start) / rangeCount
			b.loadEntries(source, start, start+size)
			if len(b.entries) < size || !b.computeResidue(b.entries).IsSmallOrder() {
				hasFailed.Store(true)
			}
			start += size
		}
	})
	return !hasFailed.Load()
}

// VerifyEach reports the validity of each of count entries. One invalid entry doubles the cost of
// the multi-scalar multiplication of its range and adds at most maxUnsplitSize single verifications.
func VerifyEach(count int, source Source) []bool {
	if count == 1 {
		return []bool{Verify(source(0))}
	}
	isValid := make([]bool, count)
	parallel.ForRanges(count, minBatchSize, getMaxBatchSize(), func(start, end int) {
		b := sharedBatches.acquireBatch()
		defer sharedBatches.releaseBatch(b)
		b.loadEntries(source, start, end)
		b.markValid(source, b.entries, b.computeResidue(b.entries), isValid)
	})
	return isValid
}
