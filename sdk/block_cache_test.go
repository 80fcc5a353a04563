package sdk

import (
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func TestBlockCacheEvictsTheOldestAtEachLimit(t *testing.T) {
	for transferCount, expectedCount := range map[int]uint64{0: maxCachedBlocks, maxCachedTransfers / 3: 3, maxCachedTransfers + 1: minCachedBlocks} {
		var cache blockCache
		body := types.BlockBody{Transfers: make([]types.SignedTransfer, transferCount)}
		const blockCount = 2 * maxCachedBlocks
		for slot := range uint64(blockCount) {
			cache.addBlockLocked(Block{BlockID: BlockID{types.NewPlainPosition(slot), types.Root{byte(slot)}}, Body: &body})
		}
		for slot := range uint64(blockCount) {
			if _, isCached := cache.findBlock(types.Root{byte(slot)}); isCached != (slot >= blockCount-expectedCount) {
				t.Errorf("transferCount=%d: slot=%d has isCached=%t, expected only the last %d blocks", transferCount, slot, isCached, expectedCount)
			}
		}
	}
}
