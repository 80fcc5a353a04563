package node

import (
	"encoding/binary"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// maxDiskCycleSlots bounds the blocks that a deferred snapshot adds to the replay after a crash (NODE-STORE-4).
	maxDiskCycleSlots = 32
)

// getDiskCycle returns the number of a node's current cycle of disk maintenance, and the time until the next one.
// A cycle lasts an epoch. Its phase comes from nodeKey, so that nodes that share a disk do not write their snapshots together.
func getDiskCycle(config *types.Config, nodeKey types.EdKey, now time.Time) (cycle int64, remaining time.Duration) {
	cycleSlots := min(config.SlotsPerEpoch, maxDiskCycleSlots)
	phaseSlot := binary.LittleEndian.Uint64(nodeKey[:]) % cycleSlots
	fraction := timing.EarliestDiskOffset + (timing.LatestDiskOffset-timing.EarliestDiskOffset)*timing.SlotTimer(nodeKey[8])/256
	origin := config.GetSlotStart(int64(phaseSlot) - int64(cycleSlots)).Add(config.GetDuration(fraction))
	elapsed, period := max(0, now.Sub(origin)), config.GetDuration(timing.SlotTimer(cycleSlots))
	return int64(elapsed / period), period - elapsed%period
}

// maintainDisk writes snapshots and deletes expired data, once in each cycle.
func (n *core) maintainDisk() time.Duration {
	cycle, remaining := getDiskCycle(&n.network.Config, n.getPublicKey(), n.clock.Now())
	if cycle == n.diskCycle {
		return remaining
	}
	n.diskCycle = cycle
	n.pool.CompactLog()
	n.chainOptions.Store.MaintainFiles()
	return 0
}
