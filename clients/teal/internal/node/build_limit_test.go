package node

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestBuildLimitFollowsTheDelayOfInitialBlocks(t *testing.T) {
	var limit buildLimit
	for _, step := range []struct {
		slot          uint64
		transferCount int
		delaySlots    float64
		expected      int
	}{
		{1, 2000, 3, types.MaxTransfers}, {2, 30_000, 0.9, types.MaxTransfers}, {3, 30_000, 2, 15_000}, {4, 30_000, 1.5, 15_000},
		{5, 3000, 4, 2000}, {6, 0, 0.8, 2500}, {6, 0, 0.8, 2500}, {7, 0, -0.1, 5000}, {8, 0, 0, 10_000}, {9, 0, 0, 20_000}, {10, 0, 0, types.MaxTransfers},
	} {
		limit.noteImport(step.slot, step.transferCount, 32_000, step.delaySlots)
		if actual := limit.getMaxCount(); actual != step.expected {
			t.Errorf("step=%+v: limit=%d", step, actual)
		}
	}
}

func TestLateInitialSegmentLimitsTheNextBuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 8000)
		f.submitTransfers(t, slices.Repeat([]uint64{2}, 2000)...)
		f.clockSlot.Store(4)
		late := f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), slices.Repeat([]uint64{1}, 2200)...)
		testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{Certificates: f.builder.CertifyBlock()}, late)))
		block := f.proposals.buildBlock(f.snapshot.Load().HeadSchedule.GetProposer(f.Network.GenesisRoot, 4).GroupID, 4)
		expectCount(t, "transfers after a block of 2,200 took two slots", block.Body.Results, 1100)
	})
}
