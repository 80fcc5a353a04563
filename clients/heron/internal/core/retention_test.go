package core

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
)

// NODE-STORE-5: a stall of 50 slots has just ended, and the retention period is 16 slots.
func TestClockThatWasAheadNeitherShortensNorExtendsRetention(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.Extend(network.Genesis, 50, false)
	blocks = append(blocks, network.Extend(blocks[49], 2, true)...)
	n, head := newTestNode(t, network, chain.Options{RetainEpochs: 2}, blocks), blocks[51]
	importBlocks := func(count int, clockOffset time.Duration) (earliestSlot uint64) {
		for range count {
			head = network.Extend(head, 1, true)[0]
			network.Clock.UnixMs += clockOffset.Milliseconds()
			n.Chain.Archive.MaintainStorage()
			fixture.Import(t, n.Chain, head)
			network.Clock.UnixMs -= clockOffset.Milliseconds()
		}
		return n.Chain.GetView().Earliest.Header.Slot
	}
	if earliestSlot := importBlocks(8, 24*time.Hour); earliestSlot != 0 {
		t.Errorf("earliest slot=%d while the clock is ahead, expected 0", earliestSlot)
	}
	if earliestSlot := importBlocks(32, 0); earliestSlot < 64 {
		t.Errorf("earliest slot=%d at slot 92, expected at least 64", earliestSlot)
	}
}

// runAtSlot calls run while the wall clock shows slot.
func runAtSlot(network *fixture.Network, slot int64, run func()) {
	correctMs := network.Clock.UnixMs
	network.Clock.UnixMs = network.Rules.Config.SlotStartMs(slot)
	run()
	network.Clock.UnixMs = correctMs
}

// NODE-STORE-5: the node finalizes all blocks in slot 50.
func TestClockThatIsBehindDuringOneImportDoesNotShortenRetention(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	c := newTestNode(t, network, chain.Options{RetainEpochs: 2}, nil).Chain
	blocks := network.Extend(network.Genesis, 50, true)
	fixture.Import(t, c, blocks[:8]...)
	runAtSlot(network, 9, func() { fixture.Import(t, c, blocks[8]) })
	fixture.Import(t, c, blocks[9:]...)
	if slot := c.GetView().Earliest.Header.Slot; slot != 0 {
		t.Fatalf("earliest slot=%d, expected 0", slot)
	}
}

// NODE-STORE-5: the block of slot 10 is finalized in slot 30, so it stays until slot 46.
func TestClockThatIsBehindDuringALateProofDoesNotShortenRetention(t *testing.T) {
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 1, Version: 2})
	c := newTestNode(t, network, chain.Options{RetainEpochs: 2}, nil).Chain
	blocks := network.Extend(network.Genesis, 30, false)
	fixture.Import(t, c, blocks...)
	runAtSlot(network, 11, func() { c.AddCertificate(network.MakeBlockProof(blocks[9]), blocks[9].State.Committee) })
	fixture.Import(t, c, network.Extend(blocks[29], 15, true)...)
	if slot := c.GetView().Earliest.Header.Slot; slot != 0 {
		t.Fatalf("earliest slot=%d at slot 45, expected 0", slot)
	}
}

// NODE-STORE-5 item 1: slots 20 to 119 are a stall, and the retention period is 16 slots.
func TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall(t *testing.T) {
	for name, storedCount := range map[string]int{"new store": 0, "stopped in the stall": 30} {
		t.Run(name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
			blocks := network.Extend(network.Genesis, 20, true)
			blocks = append(blocks, network.Extend(blocks[19], 100, false)...)
			blocks = append(blocks, network.Extend(blocks[119], 3, true)...)
			options := chain.Options{RetainEpochs: 2}
			n := newTestNode(t, network, options, blocks[:storedCount], newTestNode(t, network, options, blocks))
			n.runSlots(1)
			n.check(t, syncer.Ready, blocks[122])
			if slot := n.Chain.GetView().Earliest.Header.Slot; slot != 120 {
				t.Fatalf("earliest slot=%d, expected the anchor's 120", slot)
			}
			n.Chain.Hooks.OnChange = func(_, view *chain.View, _ *chain.Import) {
				if earliestSlot, backfillSlot := view.Earliest.Header.Slot, n.Chain.Archive.GetBackfillSlot(view); earliestSlot > 16 && earliestSlot <= backfillSlot {
					t.Errorf("backfill_slot=%d, expected below earliest_slot=%d", backfillSlot, earliestSlot)
				}
			}
			n.backfill()
			n.Chain.Archive.MaintainStorage()
			if slot := n.Chain.GetView().Earliest.Header.Slot; slot > 16 {
				t.Fatalf("earliest slot=%d after the backfill, expected at most 16", slot)
			}
			n.Chain.Hooks.OnChange = nil
			for head := blocks[122]; head.Header.Slot < 147; {
				head = network.Extend(head, 1, true)[0]
				fixture.Import(t, n.Chain, head)
			}
			if slot := n.Chain.GetView().Earliest.Header.Slot; slot < 120 {
				t.Fatalf("earliest slot=%d after the retention period, expected at least 120", slot)
			}
		})
	}
}
