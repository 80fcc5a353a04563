package outbox_test

import (
	"errors"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

func TestMemberIsStoredOnlyAfterItsCheck(t *testing.T) {
	for checkDuration, expected := range map[time.Duration]error{time.Hour: outbox.ErrUnknownUETR, 5 * time.Second: nil} {
		runFixture(t, func(f *fixture) {
			batch, path := newPayments(0, 1, 1), f.newPath()
			f.finalize(f.open(f.newPath(), 0), batch)
			defer f.runHealthySlots()()
			startTime := time.Now()
			box := f.openWith(path, outbox.Options{Members: []uint64{0}, CheckMembers: func() error {
				if time.Since(startTime) < checkDuration {
					return sdk.ErrInconclusive
				}
				return nil
			}})
			time.Sleep(30 * time.Second)
			f.requireNoError(box.Close())
			if _, err := f.open(path, 0).Lookup(f.t.Context(), batch[0].UETR); !errors.Is(err, expected) {
				f.t.Errorf("error=%v with checkDuration=%s, expected %v", err, checkDuration, expected)
			}
		})
	}
}

// The incoming and the outgoing read race for each block, so the test has many payments.
func TestIncomingReadLeavesQueuedPaymentToOutgoingRead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		box := f.openWith(f.newPath(), outbox.Options{Members: []uint64{1}})
		for _, payment := range newPayments(0, 1, 40) {
			batch := newExpiringBatch(1)[:1]
			batch[0].UETR, batch[0].Recipient = payment.UETR, 1
			f.requireFinalStatus(box, batch, sdk.StatusSettled)
		}
	})
}
