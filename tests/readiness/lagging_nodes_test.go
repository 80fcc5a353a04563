// Package readiness tests on real processes that a node is not ready while it is behind (P4).
package readiness

import (
	"testing"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/tests/testnet"
)

// Bug 207. The test models congestion that ends connections. Three nodes without stake, of three of the four
// members, lose all peers and return to syncing. Then only the links between them recover, which carry no blocks.
func TestLaggingNodesDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	const stakedCount, maxLagSlots, observedSlots = 4, 8, 60
	d := testnet.Start(t, stakedCount, stakedCount)
	lagging := d.AddNodes(3)
	d.JoinNodes(lagging)
	nodes := d.Network.GetDirectory().Nodes
	setBlockedNodes(d, lagging, nodes)
	d.WaitUntil("the nodes without peers are syncing", func() bool { return d.CountReadyNodes(lagging) == 0 })
	d.RequireFinalizedSlot(d.Clients[:stakedCount], d.GetClockSlot()+maxLagSlots)
	setBlockedNodes(d, lagging, nodes[:stakedCount])

	var lagSlots int64
	endSlot := d.GetClockSlot() + observedSlots
	d.WaitUntil("a ready node lags, or the observation ends", func() bool {
		finalizedSlot := d.GetSyncStatus(0).FinalizedSlot
		for _, target := range lagging {
			if status := d.GetSyncStatus(target.Index); !status.IsSyncing {
				lagSlots = max(lagSlots, int64(finalizedSlot)-int64(status.HeadSlot))
			}
		}
		return lagSlots > maxLagSlots || d.GetClockSlot() >= endSlot
	})
	if lagSlots > maxLagSlots {
		t.Fatalf("a node became ready %d slots behind the finalized block, expected at most %d", lagSlots, maxLagSlots)
	}
	setBlockedNodes(d, lagging, nil)
	d.WaitUntil("the lagging nodes are ready", func() bool { return d.CountReadyNodes(lagging) == len(lagging) })
}

func setBlockedNodes(d *testnet.Devnet, targets []devnet.Target, blocked []devnetdir.Node) {
	var faults devnet.Faults
	for _, node := range blocked {
		faults.BlockedKeys = append(faults.BlockedKeys, node.PublicKey)
	}
	for _, target := range targets {
		d.Must(d.Network.SetFaults(target, faults))
	}
}
