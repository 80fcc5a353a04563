package chain_test

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func importBlocksUpTo(network *testchain.Network, target *chain.Chain, tip *testchain.Tip, lastSlot uint64, isCertified bool) *testchain.Tip {
	for tip.Header.GetSlot() < lastSlot {
		if isCertified {
			tip = network.ExtendCertified(tip)
		} else {
			tip = network.ExtendChain(tip, tip.Header.GetSlot()+1, types.BlockBody{})
		}
		network.ImportBlocks(target, tip)
	}
	return tip
}

// The blocks of a stall become final at slot 44, while the clock is 56 slots slow. It is then corrected (bugs 722, 732 and 820).
func TestClockCorrectionDoesNotShortenRetention(t *testing.T) {
	const trueSlot, retainEpochs = 100, 2
	for name, test := range map[string]struct {
		firstRetainEpochs uint64
		restartsWithStep  bool
	}{
		"step while running": {retainEpochs, false}, "step at a restart": {retainEpochs, true}, "step at the first start with a limit": {0, true},
	} {
		t.Run(name, func(t *testing.T) {
			network, disk := testchain.New(t, 1, 1), new(memstore.Store)
			opened := network.OpenChain(disk, chain.Options{RetainEpochs: test.firstRetainEpochs})
			tip := importBlocksUpTo(network, opened, importBlocksUpTo(network, opened, network.Genesis, 40, false), 44, true)
			network.Clock.StepTo(network.GetSlotStart(trueSlot))
			if test.restartsWithStep {
				opened = network.OpenChain(disk.CopyDurable(), chain.Options{RetainEpochs: retainEpochs})
			}
			tip = network.ExtendChain(tip, trueSlot, types.BlockBody{})
			network.ImportBlocks(opened, tip)
			// Epochs 5 and 12 to 15 have finality by slot 128, and the first of them has finalized the stall.
			for _, step := range []struct{ lastSlot, expectedSlot uint64 }{{120, 0}, {128, 40}, {136, 40}, {144, 96}} {
				tip = importBlocksUpTo(network, opened, tip, step.lastSlot, true)
				if view := opened.GetView(); opened.GetRetentionLimit(view) != step.expectedSlot || view.GetEarliestSlot() > step.expectedSlot {
					t.Fatalf("NODE-STORE-5: limit=%d earliest_slot=%d at slot=%d, expected %d",
						opened.GetRetentionLimit(view), view.GetEarliestSlot(), step.lastSlot, step.expectedSlot)
				}
			}
			if earliestSlot := opened.GetView().GetEarliestSlot(); earliestSlot != 44 {
				t.Fatalf("NODE-STORE-5: earliest_slot=%d, expected 44, the last block before the limit", earliestSlot)
			}
		})
	}
}

func TestPruningResumesAfterTheClockWasAhead(t *testing.T) {
	network := testchain.New(t, 1, 1)
	opened := network.OpenChain(new(memstore.Store), chain.Options{RetainEpochs: 1})
	tip := importBlocksUpTo(network, opened, network.Genesis, 10, true)
	network.Clock.StepTo(network.GetSlotStart(14_400))
	tip = importBlocksUpTo(network, opened, tip, 12, true)
	opened.PruneDeadBranches()
	network.Clock.StepTo(network.GetSlotStart(12))
	tip = importBlocksUpTo(network, opened, tip, 50, true)
	if earliestSlot := opened.GetView().Earliest.Header.Position; earliestSlot.GetSlot() <= 12 {
		t.Errorf("NODE-STORE-5: earliest_slot=%d at slot 50, expected more than 12", earliestSlot)
	}
	orphaned := network.ExtendChain(tip, 52, types.BlockBody{})
	network.ImportBlocks(opened, orphaned)
	for slot := uint64(52); slot <= 52+128; slot++ {
		tip = importBlocksUpTo(network, opened, tip, slot, false)
		opened.PruneDeadBranches()
	}
	if opened.Tree.GetEntry(orphaned.Root) != nil {
		t.Error("NODE-STORE-4: an orphaned block is still stored after 128 slots")
	}
}
