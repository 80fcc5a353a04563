package readiness

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/testnet"
)

// Bug 538. The test stops half of the stake, and sets one node's clock three slots back. Half of the slots are then
// empty, so it bounds how long the node may lack a block, and not the distance between two heads, which includes those slots.
func TestNodeWithASlowClockIsNotReadyWithAnOldHead(t *testing.T) {
	t.Parallel()
	for slowIndex, client := range map[int]string{0: "heron", 4: "coot", 8: "teal"} { // The nodes of member 0.
		t.Run(client, func(t *testing.T) { testSlowClock(t, slowIndex) })
	}
}

func testSlowClock(t *testing.T, slowIndex int) {
	t.Parallel()
	const maxLagSlots, observedSlots = 6, 90
	d := testnet.Start(t, 12, 4)
	d.Must(d.Network.Kill(d.SelectTargets(func(node devnetdir.Node) bool { return node.Member >= 2 })))
	for _, target := range d.SelectTargets(func(node devnetdir.Node) bool { return node.Index == slowIndex }) {
		d.Must(d.Network.SetFaults(target, devnet.Faults{ClockOffsetMs: -3000}))
	}
	var referenceSlots []uint64
	for index := range observedSlots {
		referenceSlots = append(referenceSlots, d.GetSyncStatus(1).HeadSlot)
		status := d.GetSyncStatus(slowIndex)
		if index >= maxLagSlots && !status.IsSyncing && status.HeadSlot < referenceSlots[index-maxLagSlots] {
			t.Fatalf("a ready node has head_slot=%d, expected at least %d, which its peer had %d slots earlier",
				status.HeadSlot, referenceSlots[index-maxLagSlots], maxLagSlots)
		}
		d.Must(sdk.Sleep(d.Ctx, time.Second))
	}
	if first, last := referenceSlots[0], referenceSlots[observedSlots-1]; last < first+observedSlots/2 {
		t.Fatalf("the peer's head_slot went from %d to %d, expected blocks throughout the stall", first, last)
	}
}
