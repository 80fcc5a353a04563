//go:build knownbugs

package knownbugs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/sdk"
)

// testPrunedPin starts an empty node of each client with a correct pin whose block every peer has pruned.
func testPrunedPin(t *testing.T) {
	const peerCount, joinTimeout = 3, 30 * time.Second
	d := createDevnet(t, peerCount, peerCount, devnet.NewOptions())
	d.Must(d.network.StartAll(d.Ctx, "--retain-epochs", "2"))
	d.requireFinalizedSlot(d.clients, 10)
	checkpoint, err := d.clients[0].GetFinalizedCheckpoint(d.Ctx)
	d.Must(err)
	exportSlot := d.getClockSlot()
	for index := range peerCount {
		d.WaitUntil("the pinned block is pruned", func() bool { return d.getSyncStatus(index).EarliestSlot > exportSlot })
	}

	joiners := d.addNodes(3)
	d.Must(d.network.Start(joiners, "--wss-checkpoint", fmt.Sprintf("%s:%d", checkpoint.BlockRoot, checkpoint.Epoch)))
	d.Must(d.network.WaitUntilStarted(d.Ctx, joiners))
	d.Must(sdk.Sleep(d.Ctx, joinTimeout))
	d.WaitUntil("each new node is ready or reports is_pin_unavailable", func() bool {
		return !slices.ContainsFunc(joiners, func(target devnet.Target) bool {
			status := d.getSyncStatus(target.Index)
			return status.IsSyncing && !status.IsPinUnavailable
		})
	})
	readyCount := d.countReadyNodes(joiners)
	ExpectFailure(t, readyCount < len(joiners), "%d new nodes are ready after %s, expected %d", readyCount, joinTimeout, len(joiners))
}
