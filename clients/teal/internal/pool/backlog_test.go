package pool

import (
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestPlanLimitFollowsInclusionsInABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		blocks               [recentBlockCount]recentBlock
		blockLimit, expected int
	}{
		"one full block":      {[recentBlockCount]recentBlock{{0, true, 5}}, 10_000, 10_000},
		"twice the maximum":   {[recentBlockCount]recentBlock{{0, true, 5}, {0, false, 900}, {0, true, 7}}, 10_000, 1800},
		"absolute minimum":    {[recentBlockCount]recentBlock{{0, true, 5}, {0, true, 5}}, 10_000, 1024},
		"relative minimum":    {[recentBlockCount]recentBlock{{0, true, 5}, {0, true, 5}}, 64_000, 4000},
		"at most block limit": {[recentBlockCount]recentBlock{{0, true, 9000}, {0, true, 5}}, 10_000, 10_000},
	} {
		pool := Pool{blockLimit: test.blockLimit, recentBlocks: test.blocks}
		if actual := pool.getPlanLimit(); actual != test.expected {
			t.Errorf("%s: limit=%d, expected %d", name, actual, test.expected)
		}
	}
}

func TestQueuesThatBlocksDoNotDrainLimitPlansAndBuildsUntilTheyDo(t *testing.T) {
	f := newFixture(t, 2000)
	f.network.MaxTransfersPerBlock = 2000
	f.updateLimits(f.current.Head)
	transfers := f.genesis.SignSequence(f.random, slices.Repeat([]uint64{0}, 900)...)
	f.checkSubmit(transfers, strings.TrimSpace(strings.Repeat("pending ", transfers.Len())))
	checkLimits := func(slot int64, expectedPlanLimit, expectedBuiltCount int) {
		t.Helper()
		f.NoteSlotStart(slot)
		if limit, count := f.getPlanLimit(), f.selectBlock().Len(); limit != expectedPlanLimit || count != expectedBuiltCount {
			t.Errorf("slot=%d: plan_limit=%d and built_count=%d, expected %d and %d", slot, limit, count, expectedPlanLimit, expectedBuiltCount)
		}
	}
	for slot := range int64(3) {
		checkLimits(1+slot, 2000, 900)
	}
	checkLimits(4, minStarvedPlanLength, minStarvedPlanLength)
	f.NoteHeadBlock(4, 256)
	f.includeTransfers(transfers[:256*types.TransferSize], true)
	checkLimits(5, 512, 512)
	f.NoteHeadBlock(5, 644)
	f.includeTransfers(transfers, true)
	checkLimits(6, 2000, 0)
}
