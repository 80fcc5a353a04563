package store_test

import (
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestFailedRootsOutliveTheirBodies(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8)
	f := newFixture(t, builder)
	f.ComputeRoot = func(*state.State) types.Root { return types.Root{} }
	first := builder.Extend(1, state.Candidates{}, nil)
	blocks := []*types.SignedBlock{first}
	for _, transferCount := range []int{40_000, 40_001, 70_000} { // The last exceeds the limit by itself.
		block := &types.SignedBlock{Header: first.Header, Body: types.BlockBody{Transfers: make(types.Transfers, transferCount*types.TransferSize)}}
		block.Header.BodyRoot = block.Body.GetRoot()
		builder.SignHeader(block)
		blocks = append(blocks, block)
	}
	for index, block := range blocks {
		err := f.Import(block, nowMs)
		if size, limit := f.MeasureFailures(); f.CountFailures(types.NewPlainPosition(1)) != index+1 || size > limit {
			t.Fatalf("error=%v: failure_count=%d of size=%d, expected %d within %d", err, f.CountFailures(types.NewPlainPosition(1)), size, index+1, limit)
		}
	}
	slotStartMs := builder.Verifier.GetSlotStartMs(1)
	testchain.Check(t, f.AddCertificate(&builder.CertifyBlock()[0], builder.State.GetCommittee(), slotStartMs))
	if f.IsProcessed(first.Header.ComputeRoot()) {
		t.Fatal("a certified block without its body counts as processed, expected that sync may fetch it")
	}
	err := f.Import(first, slotStartMs)
	if divergence := f.GetDivergence(); divergence == nil || divergence.Block != first {
		t.Errorf("error=%v: divergence=%v, expected the fetched block (FC-DIVERGE-2)", err, divergence)
	}
}
