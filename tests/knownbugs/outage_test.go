//go:build knownbugs

package knownbugs

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/testnet"
)

// testRestartAcrossGenesis stops every process before the genesis time, and starts it again afterwards.
func testRestartAcrossGenesis(t *testing.T) {
	d := testnet.Launch(t, 3, 3, 30*time.Second)
	targets := d.SelectTargets(func(devnetdir.Node) bool { return true })
	d.Must(d.Network.Kill(targets))
	timeToGenesis := time.Until(time.UnixMilli(d.Network.GetDirectory().Network.Config.SlotStartMs(0)))
	if timeToGenesis <= 0 {
		t.Fatalf("the processes ran for %s after the genesis time, expected them to stop before it", -timeToGenesis)
	}
	d.Must(sdk.Sleep(d.Ctx, timeToGenesis+10*time.Second))
	d.StartTargets(targets)
	slot := testnet.WaitForFinalizedSlot(d.Shell, d.Clients, 1, 40*time.Second)
	ExpectFailure(t, slot == 0, "finalized_slot=%d after 40 slots, expected at least 1", slot)
}

// testRestoredQuorum restores the stores and signer records of three of four members from a backup, and
// starts them without the fourth, which has the later finalized blocks.
func testRestoredQuorum(t *testing.T) {
	d := testnet.Start(t, 12, 4)
	dataPath, backupPath := filepath.Join(d.Directory, "devnet", "data"), filepath.Join(d.Directory, "backup")
	targets := d.SelectTargets(func(devnetdir.Node) bool { return true })
	d.Must(d.Network.Kill(targets))
	d.Must(os.CopyFS(backupPath, os.DirFS(dataPath)))
	d.StartTargets(targets)
	lostSlot := d.GetClockSlot() + 1
	if slot := testnet.WaitForFinalizedSlot(d.Shell, d.Clients, lostSlot, time.Minute); slot < lostSlot {
		t.Fatalf("finalized_slot=%d after the backup, expected at least %d", slot, lostSlot)
	}
	d.Must(d.Network.Kill(targets))
	d.Must(os.RemoveAll(dataPath))
	d.Must(os.Rename(backupPath, dataPath))
	d.StartTargets(d.SelectTargets(func(node devnetdir.Node) bool { return node.Member < 3 }))
	slot := testnet.WaitForFinalizedSlot(d.Shell, d.Clients[:1], lostSlot, time.Minute)
	ExpectFailure(t, slot >= lostSlot, "the restored members finalized slot=%d without the block that was finalized at or after slot %d", slot, lostSlot)
}
