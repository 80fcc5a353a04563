package outbox_test

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

func newDigestBatch(digest byte) []outbox.Payment {
	batch := newPayments(0, 1, 1)
	batch[0].Digest[0] = digest
	return batch
}

func (f *fixture) requireFinalStatus(box *outbox.Outbox, batch []outbox.Payment, expected sdk.Status) {
	f.t.Helper()
	defer f.runHealthySlots()()
	results, err := f.trySend(box, batch, outbox.StageFinalized)
	if err != nil || results[0].Status != expected || !results[0].Finalized {
		f.t.Fatalf("results=%+v, error=%v, expected the final status %s", results, err, expected)
	}
	f.requirePaidOnce(nil)
}

func TestDigestDistinguishesPaymentsWithOneUETR(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		firstPath, secondPath := f.newPath(), f.newPath()
		requireConflict := func(path string) {
			f.t.Helper()
			if _, err := f.openOutbox(path, 0).Check(f.t.Context(), newDigestBatch(2)); !errors.Is(err, outbox.ErrConflict) {
				f.t.Fatalf("Check gave error=%v, expected ErrConflict", err)
			}
			f.requireConflict(f.openOutbox(path, 0), newDigestBatch(2))
		}
		_, err := f.openOutbox(firstPath, 0).Enqueue(f.t.Context(), newDigestBatch(1))
		f.requireNoError(err)
		backupPath := f.copyFile(firstPath, f.newPath())
		for _, path := range []string{firstPath, secondPath, backupPath} {
			requireConflict(path)
			f.sendUntilFinalized(f.openOutbox(path, 0), newDigestBatch(0))
			f.sendUntilFinalized(f.openOutbox(path, 0), newDigestBatch(1))
			requireConflict(path)
		}
	})
}

// The expected value follows docs/implementer/payment-encodings.md. Finalized transfers have such tags.
func TestTagHasDocumentedValue(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box, batch := f.openOutbox(f.newPath(), 0), newDigestBatch(1)
		result := f.sendUntilFinalized(box, batch)[0]
		genesisRoot := f.NewPool(0, f.Network).GetGenesisRoot()
		key := sha256.Sum256(ed25519.Sign(f.GetAccountKey(0), append([]byte("puddlewick/1/details-tag"), genesisRoot[:]...)))
		computeMAC := func(parts ...[]byte) uint64 {
			mac := hmac.New(sha256.New, key[:])
			mac.Write(slices.Concat(parts...))
			return binary.BigEndian.Uint64(mac.Sum(nil))
		}
		expected := 1<<63 | computeMAC(result.UETR[:])>>40<<38 | computeMAC(result.UETR[:], result.Digest[:])>>26
		finalized, err := box.Lookup(f.t.Context(), result.UETR)
		if err != nil || finalized[0].ExpirySlot != expected {
			f.t.Fatalf("results=%+v, error=%v, expected ExpirySlot=%d", finalized, err, expected)
		}
	})
}

func TestRotatedKeyLeavesDetailsUnverified(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		first := f.openOutbox(f.newPath(), 0)
		f.sendUntilFinalized(first, newDigestBatch(1))
		f.RotateAccountKey(0)
		keys := &keysWithout{Keys: f.Network}
		keys.hidden.Store(f.Genesis.Accounts[0].PublicKey)
		f.keys = keys
		f.sendUntilFinalized(first, newDigestBatch(1))
		second := f.openOutbox(f.newPath(), 0)
		for _, digest := range []byte{2, 2, 1} {
			f.requireFinalStatus(second, newDigestBatch(digest), outbox.StatusUnverified)
		}
	})
}

func TestQueuedPaymentIsComparedWithAnotherOutboxTransfer(t *testing.T) {
	t.Parallel()
	for paidDigest, expected := range []sdk.Status{outbox.StatusUnverified, sdk.StatusSettled, sdk.StatusRejected} {
		runFixture(t, func(f *fixture) {
			second := f.openOutbox(f.newPath(), 0)
			_, err := second.Check(f.t.Context(), newDigestBatch(1))
			f.requireNoError(err)
			f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 0), newDigestBatch(byte(paidDigest)))
			f.requireFinalStatus(second, newDigestBatch(1), expected)
		})
	}
}
