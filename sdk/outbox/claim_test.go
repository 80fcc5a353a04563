package outbox_test

import (
	"testing"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func newExpiringBatch(digest byte) []outbox.Payment {
	batch := newDigestBatch(digest)
	batch[0].ExpirySlot = 10_000
	return batch
}

func TestConcurrentPaymentsWithOneTimeLimitAreCompared(t *testing.T) {
	t.Parallel()
	for paidDigest, expected := range []sdk.Status{outbox.StatusUnverified, sdk.StatusSettled, sdk.StatusRejected} {
		runOnBothVersions(t, func(f *fixture) {
			first, second, paid := f.openOutbox(f.newPath(), 0), f.openOutbox(f.newPath(), 0), newExpiringBatch(byte(paidDigest))
			_, err := second.Enqueue(f.t.Context(), newExpiringBatch(1))
			f.requireNoError(err)
			if queued, err := second.ListQueued(); err != nil || len(queued) != 1 {
				f.t.Fatalf("queued=%+v, error=%v, expected only the payment", queued, err)
			}
			f.sendUntilAcknowledged(first, paid)
			f.requireFinalStatus(second, newExpiringBatch(1), expected)
			for _, box := range []*outbox.Outbox{first, second, f.openOutbox(f.newPath(), 0)} {
				if expected == sdk.StatusRejected {
					f.requireConflict(box, newExpiringBatch(1))
				}
				f.sendUntilFinalized(box, paid)
			}
		})
	}
}

func TestFinalizedClaimReservesUnsentPayment(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.setEveryBehavior(sdktest.Behavior{PoolSize: 1})
		firstPath := f.newPath()
		first := f.openOutbox(firstPath, 0)
		if _, err := f.trySend(first, newExpiringBatch(1), outbox.StageAcknowledged); err == nil {
			f.t.Fatal("the payment was acknowledged, expected its claim to fill the pool")
		}
		f.requireNoError(first.Close())
		f.advanceSlots(len(f.Nodes) + 2)
		second := f.openOutbox(f.newPath(), 0)
		f.requireConflict(second, newExpiringBatch(2))
		f.sendUntilFinalized(second, newExpiringBatch(1))
		f.sendUntilFinalized(f.openOutbox(firstPath, 0), newExpiringBatch(1))
	})
}
