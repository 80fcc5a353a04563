package node

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maintenanceSchedule runs background work once a slot, outside the time between a block and its proof.
type maintenanceSchedule struct {
	config *types.Config
	// offset is the time within each slot at which the work is due. It differs between nodes, which may share a host.
	offset   time.Duration
	lastSlot int64
}

// takeDue reports whether the current slot's work is due, counts it as done, and returns the time until the next.
func (s *maintenanceSchedule) takeDue(nowMs int64) (isDue bool, wait time.Duration) {
	shiftedMs := nowMs - s.offset.Milliseconds()
	slot := s.config.SlotAt(shiftedMs)
	isDue, s.lastSlot = slot != s.lastSlot, slot
	return isDue, s.config.Slots(1) - s.config.GetSlotOffset(shiftedMs)
}

// newMaintenance writes snapshots, deletes what finality has released and runs the other duties of each slot.
func (n *node) newMaintenance() func() time.Duration {
	c := n.core
	schedule := maintenanceSchedule{config: c.Config, offset: timing.MaintenanceStart.Get(c.Config) + rand.N(timing.MaintenanceSpread.Get(c.Config)),
		lastSlot: math.MinInt64}
	warnings := &warner{core: c, logger: n.logger, warnedSlots: map[string]int64{}}
	return func() time.Duration {
		startedAt := time.Now()
		isDue, wait := schedule.takeDue(c.Chain.Clock.NowMs())
		warnings.checkConditions(n.getCredentialExpiry())
		// A node that is catching up passes many epochs in one slot, and needs their snapshots (NODE-STORE-4).
		isStorageDue := isDue || types.IsOlder(c.Chain.GetView().Head.Header.GetSlot(), c.Chain.GetClockSlot(), 1)
		if isStorageDue && !c.Chain.Archive.CanDeferMaintenance(binary.LittleEndian.Uint64(n.identity.PublicKey[:])) {
			c.Chain.Archive.MaintainStorage()
		}
		if isDue {
			n.collector.recordClockSlot(c.Chain.GetClockSlot(), c.Chain.GetView().Head.Header.JustifiedPosition.GetSlot())
			c.Pool.ReleaseFinalized()
			c.RunSlotDuties()
		}
		return max(wait-time.Since(startedAt), time.Millisecond)
	}
}
