package store_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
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
		blocks = append(append(blocks, large), f.extendChain(builder, 4, true)...)
	}
	f.extendChain(builder, 70, true) // More than one page of headers.
	checkMisses := func() {
		earliestSlot := f.store.GetEarliestSlot()
		for _, block := range blocks {
			for index := 0; index < block.Body.Transfers.Len(); index += 1 + index/2 {
				senderNonce := block.Body.Transfers.Get(index).GetSenderNonce()
				miss := history.IndexMiss{SenderNonce: senderNonce, FinalizedNonce: f.GetFinalizedState().GetNonce(senderNonce.Sender)}
				var expected error
				if block.Header.GetSlot() >= earliestSlot {
					expected = durable.ErrDamaged
				}
				if err := verifier.VerifyMisses(t.Context(), f.getReader(), types.NewPlainPosition(earliestSlot), []history.IndexMiss{miss}); !errors.Is(err,
					expected) {
					t.Fatalf("earliest_slot=%d, slot=%d, miss=%+v: error=%v, expected %v", earliestSlot, block.Header.Position, miss, err, expected)
				}
			}
		}
	}
	for _, index := range []int{3, 12} {
		slot := blocks[index].Header.GetSlot()
		testchain.Check(t, errors.Join(f.store.SyncCheckpointStates(), f.store.Prune(types.NewPlainPosition(slot))))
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

// expiringContext is cancelled after remainingChecks calls of Err.
type expiringContext struct {
	context.Context
	remainingChecks int
}

func (c *expiringContext) Err() error {
	if c.remainingChecks == 0 {
		return context.Canceled
	}
	c.remainingChecks--
	return nil
}

func TestCancelledScanStopsAndKeepsItsProgress(t *testing.T) {
	const earliestSlot, blocksPerAttempt, maxAttempts = 4, 4, 10
	builder := testchain.New(t, 4, 1, 8)
	f := newFixture(t, builder)
	sendersBySlot := map[int][]uint64{1: {0, 1, 2}, 6: {1}, 20: {2}}
	for slot := 1; slot <= 28; slot++ {
		transfers := builder.SignSequence(f.random, sendersBySlot[slot]...)
		testchain.Check(t, f.Import(builder.Extend(1, state.Candidates{Certificates: builder.CertifyBlock()}, transfers), nowMs))
	}
	testchain.Check(t, errors.Join(f.store.SyncCheckpointStates(), f.store.Prune(types.NewPlainPosition(earliestSlot))))
	for lastNonce, expected := range []error{nil, durable.ErrDamaged} {
		var misses []history.IndexMiss
		for _, senderNonce := range []types.SenderNonce{{Sender: 0}, {Sender: 1}, {Sender: 2, Nonce: uint64(lastNonce)}} {
			misses = append(misses, history.IndexMiss{SenderNonce: senderNonce, FinalizedNonce: f.GetFinalizedState().GetNonce(senderNonce.Sender)})
		}
		verifier, err, attemptCount := history.NewMissVerifier(), context.Canceled, 0
		for ; errors.Is(err, context.Canceled) && attemptCount < maxAttempts; attemptCount++ {
			err = verifier.VerifyMisses(&expiringContext{t.Context(), blocksPerAttempt}, f.getReader(), types.NewPlainPosition(earliestSlot), misses)
		}
		if !errors.Is(err, expected) || attemptCount == 1 {
			t.Errorf("error=%v in attempt=%d, expected %v after several cancelled attempts", err, attemptCount, expected)
		}
	}
}
