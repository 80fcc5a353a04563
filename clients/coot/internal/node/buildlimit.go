package node

import (
	"cmp"
	"math"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// buildLimit is that of FORWARD-6. The zero value limits nothing. It is safe for concurrent use.
type buildLimit struct {
	mutex sync.Mutex
	// transferCount is 0 while there is no limit.
	transferCount int
	raisedSlot    uint64
}

func (l *buildLimit) getTransferCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return cmp.Or(l.transferCount, math.MaxInt)
}

// updateBuildLimit is called when a ready node has imported an initial segment.
func (n *core) updateBuildLimit(block *types.Block) {
	const minFloor, floorDivisor, minDelaySlots = 1024, 16, 0.5
	l, slot, blockLimit, transferCount := &n.proposer.buildLimit, block.Header.GetSlot(), n.chain.GetBlockLimit(), len(block.Body.Transfers)
	delaySlots := n.clock.Now().Sub(n.network.GetSlotStart(int64(slot))).Seconds() / n.network.GetDuration(timing.Slot).Seconds()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if floor := max(minFloor, blockLimit/floorDivisor); delaySlots > 1 && transferCount > floor {
		l.transferCount = max(floor, min(cmp.Or(l.transferCount, math.MaxInt), int(float64(transferCount)/delaySlots)))
	} else if delaySlots < 1 && slot != l.raisedSlot {
		l.raisedSlot, l.transferCount = slot, int(float64(l.transferCount)/max(delaySlots, minDelaySlots))
	}
	if l.transferCount >= blockLimit {
		l.transferCount = 0
	}
}

// truncateBatches returns the first transferCount transfers of batches.
func truncateBatches(batches []types.HashedTransfers, transferCount int) (truncated []types.HashedTransfers) {
	for _, batch := range batches {
		keptCount := min(transferCount, len(batch.Transfers))
		truncated, transferCount = append(truncated, batch.Slice(0, keptCount)), transferCount-keptCount
	}
	return truncated
}
