package pool

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func listNonces(plan *Plan) (nonces []uint64) {
	transfers := slices.Concat(plan.Batches...)
	for index := range transfers.Len() {
		nonces = append(nonces, transfers.Get(index).GetNonce())
	}
	return nonces
}

func TestEarlyPlanLeavesRoomForWhatTheBlockMayOmit(t *testing.T) {
	f := newFixture(t, 100)
	transfers := f.genesis.SignSequence(f.random, make([]uint64, 20)...)
	f.checkSubmit(transfers[:5*types.TransferSize], strings.TrimSpace(strings.Repeat("pending ", 5)))
	plan := f.UpdatePlan(nil, 1, PhaseAfterDeadline, testchain.MemberCount, false)
	plan.NoteSent(len(plan.Batches))
	f.checkSubmit(transfers[5*types.TransferSize:], strings.TrimSpace(strings.Repeat("pending ", 15)))
	plan = f.UpdatePlan(plan, 2, PhaseAwaitingBlock, testchain.MemberCount, false)
	f.includeTransfers(transfers[:2*types.TransferSize], true)
	plan = f.UpdatePlan(plan, 2, PhaseAfterBlock, testchain.MemberCount, false)
	if actual, expected := listNonces(plan), []uint64{5, 6, 7, 2, 3, 4, 8, 9}; !slices.Equal(actual, expected) {
		t.Errorf("nonces=%d, expected %d", actual, expected)
	}
}

func TestBlockBeginsWithThePreviewedPartsThatAreStillValid(t *testing.T) {
	const count = 2*types.PartTransfers + 5
	builder := testchain.New(t, 2, 1, count)
	log, err := heldlog.Open(t.TempDir())
	testchain.Check(t, err)
	defer log.Close()
	f := &fixture{Pool: New(builder.Verifier.Network, log, 0), current: Chain{Head: builder.State}}
	testchain.Check(t, f.Reload(builder.State))
	transfers, draft := builder.SignSequence(rand.New(rand.NewPCG(1, 2)), make([]uint64, count)...), newDraft()
	f.addCandidates(transfers)
	previewed := f.ExtendDraft(draft, builder.State, types.Root{1}, count, 2)
	selected := f.SelectTransfers(draft, builder.State, types.Root{1}, builder.State.Core.GetBlockLimit(&builder.Verifier.Config))
	if len(previewed.PartRoots) != 2 || !slices.Equal(selected.PartRoots, previewed.PartRoots) || !slices.Equal(selected.Transfers, transfers) {
		t.Fatalf("previewed parts=%d and selected transfers=%d, expected 2 and all %d", len(previewed.PartRoots), selected.Transfers.Len(), count)
	}
	const lowerLimit = types.PartTransfers + 1
	selected = f.SelectTransfers(draft, builder.State, types.Root{1}, lowerLimit)
	if !slices.Equal(selected.Transfers, transfers[:lowerLimit*types.TransferSize]) {
		t.Errorf("selected transfers=%d, expected the first %d", selected.Transfers.Len(), lowerLimit)
	}
	builder.Extend(1, state.Candidates{}, transfers[:types.TransferSize])
	selected = f.SelectTransfers(draft, builder.State, types.Root{2}, builder.State.Core.GetBlockLimit(&builder.Verifier.Config))
	if len(selected.PartRoots) != 0 || !slices.Equal(selected.Transfers, transfers[types.TransferSize:]) ||
		!slices.Equal(previewed.Transfers, transfers[:len(previewed.Transfers)]) {
		t.Errorf("on another parent, parts=%d and transfers=%d, expected 0 and %d and unchanged previews", len(selected.PartRoots), selected.Transfers.Len(), count-1)
	}
}

func TestDiscardedQueueDoesNotRestartThePlan(t *testing.T) {
	f := newFixture(t, 100)
	f.checkSubmit(f.genesis.SignSequence(f.random, 0, 1, 1), "pending pending pending")
	plan := f.UpdatePlan(nil, 2, PhaseAfterBlock, testchain.MemberCount, false)
	f.includeTransfers(f.genesis.SignSequence(f.random, 1), true)
	f.checkQueued(1)
	if updated := f.UpdatePlan(plan, 2, PhaseAfterBlock, testchain.MemberCount, false); updated != plan || updated.count != 3 {
		t.Errorf("isSamePlan=%t with count=%d, expected the same plan with 3 (FORWARD-3 step 2)", updated == plan, updated.count)
	}
}

func TestStallBacklogKeepsOneWholePlanLoaded(t *testing.T) {
	const blockLimit, count = minStallWindowTransfers, 4 * minStallWindowTransfers
	f := newFixture(t, 4*count)
	f.network.MaxTransfersPerBlock = blockLimit
	f.HasStallBacklog = true
	senders := slices.Concat(slices.Repeat([]uint64{0}, count/2), slices.Repeat([]uint64{11}, count/2))
	f.checkSubmit(f.genesis.SignSequence(f.random, senders...), strings.TrimSpace(strings.Repeat("pending ", count)))
	testchain.Check(t, f.Reload(f.current.Head))
	branch := f.genesis.Fork()
	for slot := range uint64(count / blockLimit) {
		planned := slices.Concat(f.UpdatePlan(nil, slot, PhaseAfterDeadline, testchain.MemberCount, false).Batches...)
		if expected := blockLimit - blockLimit/lateReserveDivisor; planned.Len() != expected || f.loadedCount > blockLimit*3/2 {
			t.Fatalf("slot=%d: planned=%d, loaded=%d, expected %d and at most %d", slot, planned.Len(), f.loadedCount, expected, blockLimit*3/2)
		}
		branch.Extend(1, state.Candidates{}, planned)
		f.setHead(branch, true, nil)
	}
}

func TestDivergedNodeForwardsWhatItsHeadIncludes(t *testing.T) {
	f := newFixture(t, 100)
	transfers := f.genesis.SignSequence(f.random, make([]uint64, 10)...)
	f.checkSubmit(transfers, strings.Repeat("pending ", 9)+"pending")
	f.includeTransfers(transfers[:6*types.TransferSize], true)
	var plan *Plan
	for slot, expected := range [][]uint64{{0, 1, 2, 3, 6, 7, 8, 9}, {4, 5, 6, 7, 8, 9}, {0, 1, 2, 3, 6, 7, 8, 9}} {
		testchain.Check(t, f.LoadPassed(f.current.Head, f.current.Finalized))
		plan = f.UpdatePlan(plan, uint64(slot), PhaseAfterBlock, testchain.MemberCount, true)
		plan.NoteSent(len(plan.Batches))
		if actual := listNonces(plan); !slices.Equal(actual, expected) {
			t.Errorf("slot=%d: nonces=%d, expected %d", slot, actual, expected)
		}
	}
}

func TestDiscardedBatchesDoNotCountAsSent(t *testing.T) {
	f := newFixture(t, 100)
	transfers := f.genesis.SignSequence(f.random, 0, 0, 0, 0)
	f.checkSubmit(transfers[:2*types.TransferSize], "pending pending")
	plan := f.UpdatePlan(nil, 1, PhaseAfterDeadline, testchain.MemberCount, false)
	plan.NoteSent(len(plan.Batches))
	f.checkSubmit(transfers[2*types.TransferSize:], "pending pending")
	f.UpdatePlan(plan, 1, PhaseAfterDeadline, testchain.MemberCount, false)
	if actual, expected := listNonces(f.UpdatePlan(plan, 2, PhaseAwaitingBlock, testchain.MemberCount, false)), []uint64{2, 3}; !slices.Equal(actual, expected) {
		t.Errorf("nonces=%d, expected %d", actual, expected)
	}
}

func TestOnlyAReorgOrAReplacedQueueResendsEverything(t *testing.T) {
	f := newFixture(t, 100)
	transfers := f.genesis.SignSequence(f.random, 0, 1, 1)
	f.checkSubmit(transfers, "pending pending pending")
	plan := f.UpdatePlan(nil, 1, PhaseAfterBlock, testchain.MemberCount, false)
	expectResend := func(description string, expected bool) {
		t.Helper()
		oldNumber := plan.ResendNumber
		plan = f.UpdatePlan(plan, plan.Slot+1, PhaseAfterBlock, testchain.MemberCount, false)
		if actual := plan.ResendNumber != oldNumber; actual != expected {
			t.Errorf("%s: is_resent=%t, expected %t", description, actual, expected)
		}
	}
	f.includeTransfers(transfers[:types.TransferSize], true)
	expectResend("an inclusion", false)
	branch := f.includeTransfers(nil, false)
	expectResend("a reorg", true)
	branch.Extend(1, state.Candidates{}, branch.SignSequence(f.random, 1))
	f.setHead(branch, true, nil)
	expectResend("a competing transfer", true)
}
