//go:build knownbugs

package knownbugs

import (
	"testing"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

// testLaggingNodes models congestion that ends connections. Three nodes without stake, of three of the four
// members, lose all peers and return to syncing. Then only the links between them recover, which carry no blocks.
func testLaggingNodes(t *testing.T) {
	const stakedCount, maxLagSlots, observedSlots = 4, 8, 60
	d := startDevnet(t, stakedCount, stakedCount)
	lagging := d.addNodes(3)
	d.joinNodes(lagging)
	nodes := d.network.GetDirectory().Nodes
	d.setBlockedNodes(lagging, nodes)
	d.WaitUntil("the nodes without peers are syncing", func() bool { return d.countReadyNodes(lagging) == 0 })
	d.requireFinalizedSlot(d.clients[:stakedCount], d.getClockSlot()+maxLagSlots)
	d.setBlockedNodes(lagging, nodes[:stakedCount])

	var lagSlots int64
	endSlot := d.getClockSlot() + observedSlots
	d.WaitUntil("a ready node lags, or the observation ends", func() bool {
		finalizedSlot := d.getSyncStatus(0).FinalizedSlot
		for _, target := range lagging {
			if status := d.getSyncStatus(target.Index); !status.IsSyncing {
				lagSlots = max(lagSlots, int64(finalizedSlot)-int64(status.HeadSlot))
			}
		}
		return lagSlots > maxLagSlots || d.getClockSlot() >= endSlot
	})
	ExpectFailure(t, lagSlots > maxLagSlots, "a node became ready %d slots behind the finalized block, expected at most %d", lagSlots, maxLagSlots)
}

func (d *testDevnet) setBlockedNodes(targets []devnet.Target, blocked []devnetdir.Node) {
	var faults devnet.Faults
	for _, node := range blocked {
		faults.BlockedKeys = append(faults.BlockedKeys, node.PublicKey)
	}
	for _, target := range targets {
		d.Must(d.network.SetFaults(target, faults))
	}
}
