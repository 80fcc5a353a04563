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
	f.checkSubmit(transfers[5*types.TransferSize:], strings.TrimSpace(strings.Repeat("pending ", 15)))
	plan = f.UpdatePlan(plan, 2, PhaseAwaitingBlock, testchain.MemberCount, false)
	f.include(transfers[:2*types.TransferSize], true)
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
	selected := f.SelectTransfers(draft, builder.State, types.Root{1})
	if len(previewed.PartRoots) != 2 || !slices.Equal(selected.PartRoots, previewed.PartRoots) || !slices.Equal(selected.Transfers, transfers) {
		t.Fatalf("previewed parts=%d and selected transfers=%d, expected 2 and all %d", len(previewed.PartRoots), selected.Transfers.Len(), count)
	}
	builder.Extend(1, state.Candidates{}, transfers[:types.TransferSize])
	selected = f.SelectTransfers(draft, builder.State, types.Root{2})
	if len(selected.PartRoots) != 0 || !slices.Equal(selected.Transfers, transfers[types.TransferSize:]) || !slices.Equal(previewed.Transfers, transfers[:len(previewed.Transfers)]) {
		t.Errorf("on another parent, parts=%d and transfers=%d, expected 0 and %d and unchanged previews", len(selected.PartRoots), selected.Transfers.Len(), count-1)
	}
}
