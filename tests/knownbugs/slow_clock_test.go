//go:build knownbugs

package knownbugs

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/sdk"
)

// testSlowClockInStall stops half of the stake, and sets one node's clock three slots back.
func testSlowClockInStall(t *testing.T) {
	const maxLagSlots, observedSlots = 8, 90
	d := startDevnet(t, 12, 4)
	d.Must(d.network.Kill(d.selectTargets(func(node devnetdir.Node) bool { return node.Member >= 2 })))
	for _, target := range d.selectTargets(func(node devnetdir.Node) bool { return node.Index == 0 }) {
		d.Must(d.network.SetFaults(target, devnet.Faults{ClockOffsetMs: -3000}))
	}
	var lagSlots int64
	for range observedSlots {
		reference, err := d.clients[1].GetSyncStatus(d.Ctx)
		d.Must(err)
		status, err := d.clients[0].GetSyncStatus(d.Ctx)
		d.Must(err)
		if !status.IsSyncing {
			lagSlots = max(lagSlots, int64(reference.HeadSlot)-int64(status.HeadSlot))
		}
		d.Must(sdk.Sleep(d.Ctx, time.Second))
	}
	ExpectFailure(t, lagSlots > maxLagSlots, "a ready node was %d slots behind, expected at most %d", lagSlots, maxLagSlots)
}
