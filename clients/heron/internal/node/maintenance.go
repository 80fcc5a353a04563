package node

import (
	"math/rand/v2"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maintenanceSchedule keeps storage maintenance out of the time between a block and its votes.
type maintenanceSchedule struct {
	config *types.Config
	// offset is the time within the head's slot at which maintenance is due.
	offset time.Duration
	// deferredSlot is the head slot whose maintenance is waiting, or 0.
	deferredSlot uint64
}

// takeWait returns 0 if maintenance is due. A later head never postpones it further.
func (s *maintenanceSchedule) takeWait(headSlot uint64, nowMs int64) time.Duration {
	wait := time.Duration(s.config.SlotStartMs(int64(headSlot))-nowMs)*time.Millisecond + s.offset
	if wait <= 0 || wait > s.config.Slots(1) || s.deferredSlot != 0 && s.deferredSlot != headSlot {
		wait, headSlot = 0, 0
	}
	s.deferredSlot = headSlot
	return wait
}

// newMaintenance writes snapshots and deletes what finality has released, behind the node's duties.
func (n *node) newMaintenance() func() time.Duration {
	var head, finalized types.Root
	schedule := maintenanceSchedule{config: n.Core.Config, offset: (n.Core.Config.Slots(1) + rand.N(n.Core.Config.Slots(1))) / 3}
	return func() time.Duration {
		view := n.Core.Chain.GetView()
		if wait := schedule.takeWait(view.Head.Header.Slot, n.Core.Chain.Clock.NowMs()); wait > 0 {
			return wait
		}
		if view.Head.Root != head || view.Finalized.Root != finalized {
			n.Core.Chain.Archive.MaintainStorage()
		}
		if view.Finalized.Root != finalized {
			n.Core.Pool.ReleaseFinalized()
		}
		head, finalized = view.Head.Root, view.Finalized.Root
		return 0
	}
}
