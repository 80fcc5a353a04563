//go:build knownbugs

package knownbugs

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
	"puddlewick.example/puddlewick/tests/testnet"
)

// testRecordBackfillBesideOldNodes joins three nodes to a network of 0.2.0, which is upgraded afterwards.
// It must pass (SYNC-BACKFILL-2), and is here because it builds that release.
func testRecordBackfillBesideOldNodes(t *testing.T) {
	const joinSlot, querySlot, settleDuration = 150, 10, 25 * time.Second
	oldBinDirectory := buildCommit(t, "e735fb4") // Before the shell's timeout starts.
	d, newBinDirectory := &testnet.Devnet{Shell: shell.New(t)}, shell.PrepareBinDirectory(t)
	path, options := filepath.Join(d.Directory, "devnet"), devnet.NewOptions()
	options.NodeCount, options.MemberCount, options.ValidatorCount, options.AccountCount = 6, 6, 60, 500
	options.SlotDuration, options.SlotsPerEpoch, options.ProtocolVersion = 500*time.Millisecond, 8, types.Version2
	oldNetwork, err := devnet.Create(d.Ctx, path, options, devnet.RunOptions{BinDirectory: oldBinDirectory})
	d.Must(err)
	d.Network, err = devnet.Open(path, devnet.RunOptions{BinDirectory: newBinDirectory})
	d.Must(err)
	t.Cleanup(func() { d.Must(d.Network.StopAll()) })
	d.Must(oldNetwork.StartAll(d.Ctx))
	founders, err := d.Network.GetTargets(0, 1, 2, 3, 4, 5)
	d.Must(err)
	d.Must(sdk.Sleep(d.Ctx, time.Until(time.UnixMilli(d.Network.GetDirectory().Network.Config.SlotStartMs(joinSlot)))))
	joiners, err := d.Network.AddNodes(d.Ctx, 3)
	d.Must(err)
	d.StartTargets(joiners)
	d.Must(sdk.Sleep(d.Ctx, settleDuration))
	d.Must(d.Network.Stop(founders))
	d.StartTargets(founders)

	directory := d.Network.GetDirectory()
	for _, node := range directory.Nodes[options.NodeCount:] {
		client, err := directory.NewClient(node)
		d.Must(err)
		t.Cleanup(client.Close)
		d.WaitUntil(fmt.Sprintf("%s has a record at most 64 slots after slot=%d", node.Client, querySlot), func() bool {
			record, err := client.GetFinalityProof(d.Ctx, types.NewPlainPosition(querySlot))
			return err == nil && record.SourceHeader.Position.GetSlot() <= querySlot+64
		})
	}
}
