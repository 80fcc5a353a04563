package core

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// retaining keeps 2 epochs with finality, which are 16 slots.
var retaining = chain.Options{RetainEpochs: 2}

func (n *testNode) checkEarliestSlot(t *testing.T, expectedSlot uint64) {
	t.Helper()
	view := n.Chain.GetView()
	if slot := view.GetEarliestSlot(); slot != expectedSlot || n.Chain.NeedsBackfill(view) {
		t.Fatalf("earliest_slot=%d with backfill_slot=%d at head=%d, expected %d and no backfill", slot, n.Chain.GetBackfillSlot(view),
			view.Head.Header.GetSlot(), expectedSlot)
	}
}

// Bugs 722, 732 and 820: what a node keeps depends on no clock.
func TestRetentionIsTheSameWithAnyClockAndAcrossARestart(t *testing.T) {
	for _, offsetSlots := range []int{0, 20, 100_000} {
		network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 1), vfs.NewCrashableMem()
		blocks := network.ExtendChain(network.Genesis, 70, true)
		network.Clock.UnixMs = network.Rules.Config.SlotStartMs(50)
		c := network.OpenChain(t, fs, retaining)
		fixture.ImportBlocks(t, c, blocks[:50]...)
		c.Store.Sync()
		network.Clock.UnixMs = network.Rules.Config.SlotStartMs(int64(70 + offsetSlots))
		n := new(testNode)
		n.Core = New(Options{Chain: network.OpenChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), retaining), Environment: n})
		// The proof in block 50 is of epoch 6. Epoch 2's first proof has the source 15, in epoch 1.
		n.checkEarliestSlot(t, 8)
		fixture.ImportBlocks(t, n.Chain, blocks[50:]...)
		n.checkEarliestSlot(t, 24)
	}
}

// buildStall returns 20 slots with finality, 100 without, and 3 with. With hasCertificate, one block in the stall is certified without a proof.
func buildStall(network *fixture.Network, hasCertificate bool) []*fixture.Node {
	blocks := network.ExtendChain(network.Genesis, 20, true)
	blocks = append(blocks, network.ExtendChain(blocks[19], 50, false)...)
	var proposal transition.Proposal
	if hasCertificate {
		proposal.Certificates = []*types.Certificate{network.MakePlainCertificate(blocks[69])}
	}
	blocks = append(blocks, network.ProposeBlock(blocks[69], 71, proposal))
	blocks = append(blocks, network.ExtendChain(blocks[70], 49, false)...)
	return append(blocks, network.ExtendChain(blocks[119], 3, true)...)
}

// Bugs 860 and 902: a node that was away gets a stall's results, and keeps them for 2 epochs with finality.
func TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall(t *testing.T) {
	for name, test := range map[string]struct {
		storedCount, laterCount int
		hasCertificate          bool
	}{
		"new store": {0, 0, false}, "stopped in the stall": {30, 0, false}, "certificate in the stall": {0, 0, true}, "late return": {0, 16, false},
	} {
		t.Run(name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
			blocks := buildStall(network, test.hasCertificate)
			blocks = append(blocks, network.ExtendChain(blocks[122], test.laterCount, true)...)
			head, peer := blocks[len(blocks)-1], newTestNode(t, network, retaining, blocks)
			n := newTestNode(t, network, retaining, blocks[:test.storedCount], peer)
			n.runUntilSettled()
			n.checkStateAndHead(t, syncer.Ready, head)
			if view := n.Chain.GetView(); view.GetEarliestSlot() < 120 || !n.Chain.NeedsBackfill(view) {
				t.Fatalf("earliest_slot=%d, expected the anchor's and a backfill", view.GetEarliestSlot())
			}
			n.runBackfill()
			n.Chain.Archive.MaintainStorage()
			if slot := n.Chain.GetView().GetEarliestSlot(); slot > 16 {
				t.Fatalf("earliest_slot=%d after the backfill, expected at most 16", slot)
			}
			fixture.ImportBlocks(t, n.Chain, network.ExtendChain(head, 161-len(blocks), true)...)
			if slot := n.Chain.GetView().GetEarliestSlot(); slot != 120 && slot != 128 { // A backfilled epoch's first record has a later source.
				t.Fatalf("earliest_slot=%d after 3 epochs with finality, expected 120 or 128", slot)
			}
		})
	}
}

// SYNC-BACKFILL-1: the records of backfilled epochs end the backfill, although the peer has more.
func TestBackfillEndsAtTheRetentionLimit(t *testing.T) {
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 1, Version: 3})
	blocks := network.ExtendInSegments(network.Genesis, 70, 3)
	n := newTestNode(t, network, retaining, nil, newTestNode(t, network, chain.Options{}, blocks))
	n.runSlots(1)
	n.runBackfill()
	n.Chain.Archive.MaintainStorage()
	view := n.Chain.GetView()
	if limit, slot := n.Chain.GetBackfillSlot(view), view.GetEarliestSlot(); limit != 32 || slot != 32 {
		t.Fatalf("backfill_slot=%d and earliest_slot=%d, expected 32 for both", limit, slot)
	}
}
