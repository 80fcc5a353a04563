package sdk

import (
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func TestBlockCacheEvictsTheOldestAtEachLimit(t *testing.T) {
	for transferCount, expectedCount := range map[int]uint64{0: maxCachedBlocks, maxCachedTransfers / 3: 3, maxCachedTransfers + 1: 1} {
		var cache blockCache
		body := types.BlockBody{Transfers: make([]types.SignedTransfer, transferCount)}
		const blockCount = 2 * maxCachedBlocks
		for slot := range uint64(blockCount) {
			cache.addBlock(&types.SignedBlock{Header: types.BlockHeader{Slot: slot}, Body: body})
		}
		for slot := range uint64(blockCount) {
			if isCached := cache.findBlock(types.BlockHeader{Slot: slot}) != nil; isCached != (slot >= blockCount-expectedCount) {
				t.Errorf("transferCount=%d: slot=%d has isCached=%t, expected only the last %d blocks", transferCount, slot, isCached, expectedCount)
			}
		}
	}
}
