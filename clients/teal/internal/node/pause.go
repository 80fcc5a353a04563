package node

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
)

// watchClock provides the slot ticks of SYNC-RETURN-1 (a) without the mutex and without I/O, so that
// an overloaded node does not take its own backlog for a pause (journal/teal-overload.md). After a
// real pause or clock step it leaves lastTickSlot unchanged until a new period of syncing starts.
func (n *Node) watchClock(ctx context.Context) {
	for ticks := time.Tick(n.Network.GetDuration(1)); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if lastSlot, slot := n.lastTickSlot.Load(), n.GetClockSlot(); !syncer.IsClockStep(lastSlot, slot) {
			n.lastTickSlot.CompareAndSwap(lastSlot, slot)
		}
	}
}
