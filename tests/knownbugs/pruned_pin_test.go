//go:build knownbugs

package knownbugs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/testnet"
)

// testPrunedPin starts an empty node of each client with a correct pin whose block every peer has pruned.
func testPrunedPin(t *testing.T) {
	const peerCount, joinTimeout = 3, 30 * time.Second
	d := testnet.Create(t, peerCount, peerCount, devnet.NewOptions())
	d.Must(d.Network.StartAll(d.Ctx, "--retain-epochs", "2"))
	d.RequireFinalizedSlot(d.Clients, 10)
	checkpoint, err := d.Clients[0].GetFinalizedCheckpoint(d.Ctx)
	d.Must(err)
	exportSlot := d.GetClockSlot()
	for index := range peerCount {
		d.WaitUntil("the pinned block is pruned", func() bool { return d.GetSyncStatus(index).EarliestSlot > exportSlot })
	}

	joiners := d.AddNodes(3)
	d.Must(d.Network.Start(joiners, "--wss-checkpoint", fmt.Sprintf("%s:%d", checkpoint.BlockRoot, checkpoint.Epoch)))
	d.Must(d.Network.WaitUntilStarted(d.Ctx, joiners))
	d.Must(sdk.Sleep(d.Ctx, joinTimeout))
	d.WaitUntil("each new node is ready or reports is_pin_unavailable", func() bool {
		return !slices.ContainsFunc(joiners, func(target devnet.Target) bool {
			status := d.GetSyncStatus(target.Index)
			return status.IsSyncing && !status.IsPinUnavailable
		})
	})
	readyCount := d.CountReadyNodes(joiners)
	ExpectFailure(t, readyCount < len(joiners), "%d new nodes are ready after %s, expected %d", readyCount, joinTimeout, len(joiners))
}
