package pool

import (
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestForwardingFollowsInclusionInABacklogAndBuildsDoNot(t *testing.T) {
	const queuedCount, blockLimit = 1500, 4000
	f := newFixture(t, blockLimit)
	f.network.MaxTransfersPerBlock = blockLimit
	f.updateLimits(f.current.Head)
	transfers := f.genesis.SignSequence(f.random, slices.Repeat([]uint64{0}, queuedCount)...)
	f.checkSubmit(transfers, strings.TrimSpace(strings.Repeat("pending ", queuedCount)))
	var plan *Plan
	branch := f.genesis.Fork()
	expectPlan := func(slot int64, includedCount, expectedCount int) {
		t.Helper()
		f.NoteClockSlot(slot, true)
		if includedCount > 0 {
			included := transfers[branch.State.GetNonce(0)*types.TransferSize:][:includedCount*types.TransferSize]
			branch.Extend(1, state.Candidates{}, included)
			f.setHead(branch, true, included)
		}
		plan = f.UpdatePlan(plan, uint64(slot+1), PhaseAfterBlock, testchain.MemberCount, false)
		if count, builtCount := len(listNonces(plan)), f.selectBlock().Len(); count != expectedCount || builtCount != f.CountQueued() {
			t.Errorf("slot=%d: planned_count=%d and built_count=%d, expected %d and %d", slot, count, builtCount, expectedCount, f.CountQueued())
		}
	}
	expectPlan(1, 0, queuedCount)
	expectPlan(3, 0, queuedCount)
	expectPlan(4, 0, minBacklogPlanLimit)
	expectPlan(4, 200, 400)
	expectPlan(4, 100, 600)
	expectPlan(5, 0, 300)
	expectPlan(6, 0, minBacklogPlanLimit)
	expectPlan(7, 400, 800)
	branch = f.includeTransfers(transfers[:400*types.TransferSize], false) // It returns 300.
	expectPlan(8, 0, minBacklogPlanLimit)
	expectPlan(8, 1100, minBacklogPlanLimit)
	if limit := f.getPlanLimit(); limit != blockLimit {
		t.Errorf("limit=%d after the drain, expected %d", limit, blockLimit)
	}
}

func TestSlotWithoutANewHeadOrABuildLimitMakesNoBacklog(t *testing.T) {
	const blockLimit = 4000
	f := newFixture(t, blockLimit)
	f.network.MaxTransfersPerBlock = blockLimit
	f.updateLimits(f.current.Head)
	f.checkSubmit(f.genesis.SignSequence(f.random, 0), "pending")
	branch := f.genesis.Fork()
	for _, step := range []struct {
		slot                      int64
		hasBuildLimit, hasNewHead bool
		expected                  int
	}{
		{1, false, true, blockLimit}, {2, false, false, blockLimit}, {3, false, false, blockLimit}, {9, false, true, blockLimit},
		{10, false, false, blockLimit}, {11, false, false, blockLimit}, {12, true, false, minBacklogPlanLimit}, {20, false, false, minBacklogPlanLimit},
	} {
		f.NoteClockSlot(step.slot, step.hasBuildLimit)
		if step.hasNewHead {
			branch.Extend(1, state.Candidates{}, nil)
			f.setHead(branch, true, nil)
		}
		if limit := f.getPlanLimit(); limit != step.expected {
			t.Errorf("step=%+v: limit=%d", step, limit)
		}
	}
}
