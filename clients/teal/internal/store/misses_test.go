package store_test

import (
	"errors"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestIndexMissIsDamageExactlyIfItsBlockIsStored(t *testing.T) {
	builder := testchain.New(t, 400, 1, 600)
	f, verifier := newFixture(t, builder), history.NewMissVerifier()
	var blocks []*types.SignedBlock
	for range 3 {
		large := builder.ExtendRandomly(f.random, 2, 600, true) // It is read through its lookup table.
		testchain.Check(t, f.Import(large, nowMs))
		blocks = append(append(blocks, large), f.extend(builder, 4, true)...)
	}
	f.extend(builder, 70, true) // More than one page of headers.
	checkMisses := func() {
		earliestSlot := f.store.GetEarliestSlot()
		for _, block := range blocks {
			for index := 0; index < block.Body.Transfers.Len(); index += 1 + index/2 {
				position := block.Body.Transfers.Get(index).GetPosition()
				miss := history.IndexMiss{Position: position, FinalizedNonce: f.GetFinalizedState().GetNonce(position.Sender)}
				var expected error
				if block.Header.Slot >= earliestSlot {
					expected = durable.ErrDamaged
				}
				if err := verifier.VerifyMisses(f.getReader(), earliestSlot, []history.IndexMiss{miss}); !errors.Is(err, expected) {
					t.Fatalf("earliest_slot=%d, slot=%d, miss=%+v: error=%v, expected %v", earliestSlot, block.Header.Slot, miss, err, expected)
				}
			}
		}
	}
	for _, index := range []int{3, 12} {
		slot := blocks[index].Header.Slot
		testchain.Check(t, errors.Join(f.store.SyncCheckpointStates(), f.store.Prune(slot)))
		if actual := f.store.GetEarliestSlot(); actual != slot {
			t.Fatalf("earliest_slot=%d, expected %d", actual, slot)
		}
		checkMisses()
	}
	for index, block := range slices.Backward(blocks[:12]) {
		testchain.Check(t, f.store.PutAncestor(blocks[index+1].Header.ComputeRoot(), block))
		checkMisses()
	}
}
