package store

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func (f *fixture) expectInTree(blocks []*testchain.Tip, expected bool) {
	f.t.Helper()
	for _, block := range blocks {
		if isInTree := f.chain.Tree.GetEntry(block.Root) != nil; isInTree != expected {
			f.t.Fatalf("NODE-STORE-4: the block at slot=%d has is_in_tree=%t, expected %t", block.Header.Position, isInTree, expected)
		}
	}
}

func TestDeadBranchIsPrunedWithoutFinality(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	pruneAt := func(slot int64) {
		f.Clock.Set(f.GetSlotStart(slot))
		f.chain.PruneDeadBranches()
	}
	// Volume 1 has only dead blocks. Volume 2 has dead blocks and the head's chain.
	deadSenders := f.newSenders()
	dead := f.extendChain(f.Genesis, deadSenders, 3, false, 1)
	mustSucceed(t, f.store.blocks.Rotate())
	dead = append(dead, f.extendChain(getLast(dead), deadSenders, 2, false, 2)...)
	first := f.ExtendChain(f.Genesis, 2, types.BlockBody{})
	f.ImportBlocks(f.chain, first)
	canonical := f.extendChain(first, f.newSenders(), 10, false, 3)
	mustSucceed(t, f.store.blocks.Rotate())
	growing := []*testchain.Tip{f.ExtendChain(f.Genesis, 3, types.BlockBody{})}
	f.ImportBlocks(f.chain, growing[0])

	pruneAt(64)
	growing = append(growing, f.ExtendChain(growing[0], 4, types.BlockBody{}))
	f.ImportBlocks(f.chain, growing[1])
	pruneAt(127)
	f.expectInTree(dead, true)
	pruneAt(128)
	for range 2 {
		f.expectInTree(dead, false)
		f.expectInTree(growing, true)
		f.expectHead(getLast(canonical))
		f.expectTransfers(canonical)
		if volumes := f.store.blocks.ListVolumes(); !slices.Equal(volumes, []uint32{2, 3}) {
			t.Fatalf("volumes=%v, expected [2 3]", volumes)
		}
		f.restartNode()
	}

	// A pruned branch can be imported again and become the head's.
	f.ImportBlocks(f.chain, dead...)
	dead = append(dead, f.extendChain(getLast(dead), deadSenders, 10, false, 4)...)
	f.expectHead(getLast(dead))
	f.expectTransfers(dead)
}

func TestRetentionCountsFromFinalization(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{RetainEpochs: 2})
	senders := f.newSenders()
	tip := getLast(f.extendChain(f.Genesis, senders, 40, false, 1))
	// The stall's blocks become final in slot 42.
	for _, isKept := range []bool{true, true, true, true, false} {
		f.store.MaintainFiles()
		f.restartNode()
		blockCount := 6
		if !isKept {
			blockCount = 10
		}
		tip = getLast(f.extendChain(tip, senders, blockCount, true, 2))
		if earliestSlot := f.chain.GetView().Earliest.Header.Position; (earliestSlot.GetSlot() == 0) != isKept {
			t.Fatalf("NODE-STORE-5: earliest_slot=%d at clock_slot=%d, expected is_kept=%t for the stall", earliestSlot, tip.Header.Position, isKept)
		}
	}
}

func TestClockAheadDoesNotShortenRetention(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{RetainEpochs: 2})
	senders := f.newSenders()
	tip := getLast(f.extendChain(getLast(f.extendChain(f.Genesis, senders, 40, false, 1)), senders, 4, true, 2))
	f.store.MaintainFiles()
	f.Clock.Set(f.GetSlotStart(14_400))
	f.extendChain(tip, senders, 6, true, 2)
	if earliestSlot := f.chain.GetView().Earliest.Header.Position; earliestSlot.GetSlot() != 0 {
		t.Fatalf("NODE-STORE-5: earliest_slot=%d 8 slots after a stall, expected 0", earliestSlot)
	}
}
