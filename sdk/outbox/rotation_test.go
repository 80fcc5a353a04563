package outbox_test

import (
	"crypto"
	"errors"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

type listedKeys struct {
	sdk.Keys
	signers []crypto.Signer
}

func (k listedKeys) ListKeys() []crypto.Signer { return k.signers }

func TestDetailsAreComparedUnderRotatedKeys(t *testing.T) {
	t.Parallel()
	for _, newBatch := range []func(byte) []outbox.Payment{newDigestBatch, newExpiringBatch} {
		runFixture(t, func(f *fixture) {
			first := f.openOutbox(f.newPath(), 0)
			f.RotateAccountKey(0)
			f.sendUntilFinalized(first, newPayments(0, 50, 1)) // The outbox learns the second key.
			f.sendUntilFinalized(first, newBatch(1))
			second := f.openOutbox(f.newPath(), 0)
			f.requireConflict(second, newBatch(2))
			f.sendUntilFinalized(second, newBatch(1))

			f.keys = listedKeys{f.Network, []crypto.Signer{f.GetAccountKey(4), f.GetAccountKey(0)}}
			f.RotateAccountKey(0) // The chain no longer names the second key.
			f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), newBatch(1))
			third := f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}})
			f.requireNoError(third.CatchUp(f.t.Context()))
			if err := third.BindDigests(f.t.Context(), newBatch(2)); !errors.Is(err, outbox.ErrConflict) {
				f.t.Errorf("a match of other details gave error=%v, expected ErrConflict", err)
			}
			f.requireConflict(third, newBatch(2))
			f.requireNoError(third.BindDigests(f.t.Context(), newBatch(1)))
		})
	}
}

func TestTransferWithDeletedTagKeyMatchesOnce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), newDigestBatch(1))
		f.RotateAccountKey(0)
		keys := &keysWithout{Keys: f.Network}
		keys.hidden.Store(f.Genesis.Accounts[0].PublicKey)
		f.keys = keys
		path := f.newPath()
		for range 2 {
			box := f.openWith(path, outbox.Options{Members: []uint64{0}})
			f.requireFinalStatus(box, newDigestBatch(2), outbox.StatusUnverified) // A match does not show what the sender paid for.
			f.requireNoError(box.BindDigests(f.t.Context(), newDigestBatch(2)))
			if err := box.BindDigests(f.t.Context(), newDigestBatch(3)); !errors.Is(err, outbox.ErrConflict) {
				f.t.Fatalf("a second digest gave error=%v, expected ErrConflict", err)
			}
		}
	})
}

func TestConflictOfDetailsConcernsOnlyCallersWithDetails(t *testing.T) {
	t.Parallel()
	for _, losing := range [][]outbox.Payment{newDigestBatch(2), newExpiringBatch(2)} {
		for paidDigest, expected := range []sdk.Status{outbox.StatusUnverified, sdk.StatusRejected} {
			runFixture(t, func(f *fixture) {
				box := f.openOutbox(f.newPath(), 0)
				f.enqueuePayments(box, losing)
				f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 0), newDigestBatch(byte(paidDigest)))
				var results []outbox.Result
				done := make(chan error, 1)
				go func() {
					var err error
					results, err = box.WaitFor(f.t.Context(), newDigestBatch(0), outbox.StageFinalized)
					done <- err
				}()
				synctest.Wait()
				f.requireFinalStatus(box, losing, expected)
				f.requireNoError(<-done)
				f.requirePaidOnce(results)
			})
		}
	}
}
