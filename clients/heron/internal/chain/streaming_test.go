package chain

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// SEGMENT-BULK-1.
func TestLimitsOfALargeSegment(t *testing.T) {
	for position, limit := range map[types.Position]uint64{
		types.NewSegmentPosition(1, 0, 1): 196_608, types.NewSegmentPosition(1, 0, 2): 65_536, types.NewSegmentPosition(1, 1, 1): 65_536,
	} {
		for transferCount, isExpected := range map[uint64]bool{limit: false, limit + 1: true} {
			if isLargeSegment(&store.Entry{Header: types.BlockHeader{Position: position}, TransferCount: transferCount}) != isExpected {
				t.Errorf("is_large=%t for position=%d and transfer_count=%d, expected %t", !isExpected, position, transferCount, isExpected)
			}
		}
	}
}
