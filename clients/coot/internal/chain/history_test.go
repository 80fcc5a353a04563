package chain_test

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func importBlocksUpTo(network *testchain.Network, target *chain.Chain, tip *testchain.Tip, lastSlot uint64, isCertified bool) *testchain.Tip {
	for tip.Header.Slot < lastSlot {
		if isCertified {
			tip = network.ExtendCertified(tip)
		} else {
			tip = network.Extend(tip, tip.Header.Slot+1, types.BlockBody{})
		}
		network.Import(target, tip)
	}
	return tip
}

func TestClockThatWasBehindDoesNotShortenRetention(t *testing.T) {
	const trueSlot, retainEpochs = 100, 2
	for name, firstRetainEpochs := range map[string]uint64{"at the finalization": retainEpochs, "at the first start with a limit": 0} {
		t.Run(name, func(t *testing.T) {
			network, disk := testchain.New(t, 1, 1), new(memstore.Store)
			opened := network.Open(disk, chain.Options{RetainEpochs: firstRetainEpochs})
			tip := importBlocksUpTo(network, opened, importBlocksUpTo(network, opened, network.Genesis, 40, false), 44, true)
			opened = network.Open(disk, chain.Options{RetainEpochs: retainEpochs})
			network.Clock.StepTo(network.GetSlotStart(trueSlot))
			tip = importBlocksUpTo(network, opened, tip, 45, true)
			opened = network.Open(disk.CopyDurable(), chain.Options{RetainEpochs: retainEpochs})
			for _, epochCount := range []uint64{retainEpochs, retainEpochs + 3} {
				tip = importBlocksUpTo(network, opened, tip, trueSlot+epochCount*network.SlotsPerEpoch, true)
				if earliestSlot := opened.GetView().Earliest.Header.Slot; (earliestSlot == 0) != (epochCount == retainEpochs) {
					t.Fatalf("NODE-STORE-5: earliest_slot=%d %d epochs after the finalization, with retain_epochs=%d", earliestSlot, epochCount, retainEpochs)
				}
			}
		})
	}
}

// This is an expected failure for bug 732, when no peer has a better clock. A client cannot import tests/knownbugs.
func TestClockCorrectionAtARestartDoesNotShortenRetention(t *testing.T) {
	const trueSlot, retainEpochs = 100, 2
	network, disk := testchain.New(t, 1, 1), new(memstore.Store)
	opened := network.Open(disk, chain.Options{RetainEpochs: retainEpochs})
	tip := importBlocksUpTo(network, opened, importBlocksUpTo(network, opened, network.Genesis, 40, false), 44, true)
	if earliestSlot := opened.GetView().Earliest.Header.Slot; earliestSlot != 0 {
		t.Fatalf("NODE-STORE-5: earliest_slot=%d before the clock step, expected 0", earliestSlot)
	}
	network.Clock.StepTo(network.GetSlotStart(trueSlot))
	opened = network.Open(disk.CopyDurable(), chain.Options{RetainEpochs: retainEpochs})
	importBlocksUpTo(network, opened, tip, trueSlot, true)
	earliestSlot := opened.GetView().Earliest.Header.Slot
	if earliestSlot == 0 {
		t.Fatal("unexpected pass: earliest_slot=0\nIf the bug is fixed, make this an ordinary test and update the README's known issues.")
	}
	t.Skipf("expected failure: NODE-STORE-5: earliest_slot=%d in the slot of the finalization, expected 0 with retain_epochs=%d", earliestSlot, retainEpochs)
}

func TestPruningResumesAfterTheClockWasAhead(t *testing.T) {
	network := testchain.New(t, 1, 1)
	opened := network.Open(new(memstore.Store), chain.Options{RetainEpochs: 2})
	tip := importBlocksUpTo(network, opened, network.Genesis, 10, true)
	network.Clock.StepTo(network.GetSlotStart(14_400))
	tip = importBlocksUpTo(network, opened, tip, 12, true)
	opened.PruneDeadBranches()
	network.Clock.StepTo(network.GetSlotStart(12))
	tip = importBlocksUpTo(network, opened, tip, 50, true)
	if earliestSlot := opened.GetView().Earliest.Header.Slot; earliestSlot <= 12 {
		t.Errorf("NODE-STORE-5: earliest_slot=%d at slot 50, expected more than 12", earliestSlot)
	}
	orphaned := network.Extend(tip, 52, types.BlockBody{})
	network.Import(opened, orphaned)
	for slot := uint64(52); slot <= 52+128; slot++ {
		tip = importBlocksUpTo(network, opened, tip, slot, false)
		opened.PruneDeadBranches()
	}
	if opened.Tree.GetEntry(orphaned.Root) != nil {
		t.Error("NODE-STORE-4: an orphaned block is still stored after 128 slots")
	}
}
