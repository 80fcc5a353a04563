package outbox_test

import (
	"errors"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

func TestMemberIsStoredOnlyAfterItsCheck(t *testing.T) {
	t.Parallel()
	for checkDuration, expected := range map[time.Duration]error{time.Hour: outbox.ErrUnknownUETR, 5 * time.Second: nil} {
		runFixture(t, func(f *fixture) {
			batch, path := newPayments(0, 1, 1), f.newPath()
			f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch)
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
			if _, err := f.openOutbox(path, 0).Lookup(f.t.Context(), batch[0].UETR); !errors.Is(err, expected) {
				f.t.Errorf("error=%v with checkDuration=%s, expected %v", err, checkDuration, expected)
			}
		})
	}
}

// storeMember leaves the file as a gateway with that --member does.
func (f *fixture) storeMember(path string, member uint64) {
	box := f.openWith(path, outbox.Options{Members: []uint64{member}})
	f.requireNoError(box.CatchUp(f.t.Context()))
	f.requireNoError(box.Close())
}

// isOutgoingInFile looks payment up without Options.Members, as a command does.
func (f *fixture) isOutgoingInFile(path string, payment outbox.Payment) bool {
	box := f.openWith(path, outbox.Options{})
	results, err := box.Lookup(f.t.Context(), payment.UETR)
	f.requireNoError(errors.Join(err, box.Close()))
	return results[0].IsOutgoing
}

func TestCorrectedMemberHasNoOutgoingPayments(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		foreign, own, path := newPayments(0, 1, 1), newPayments(1, 2, 1), f.newPath()
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), append(foreign, own...))
		defer f.runHealthySlots()()
		f.storeMember(path, 0)
		f.storeMember(path, 1)
		if f.isOutgoingInFile(path, foreign[0]) {
			f.t.Error("IsOutgoing=true for member=0 in a file without a sending account, expected false")
		}
		f.enqueuePayments(f.openOutbox(path, 0), newPayments(5, 3, 1))
		for payment, expected := range map[outbox.Payment]bool{foreign[0]: false, own[0]: true} {
			if actual := f.isOutgoingInFile(path, payment); actual != expected {
				f.t.Errorf("IsOutgoing=%t for sender=%d after a payment of member=1, expected %t", actual, payment.Sender, expected)
			}
		}
	})
}

// The incoming and the outgoing read race for each block, so the test has many payments.
func TestIncomingReadLeavesQueuedPaymentToOutgoingRead(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box := f.openWith(f.newPath(), outbox.Options{Members: []uint64{1}})
		for _, payment := range newPayments(0, 1, 40) {
			batch := newExpiringBatch(1)[:1]
			batch[0].UETR, batch[0].Recipient = payment.UETR, 1
			f.requireFinalStatus(box, batch, sdk.StatusSettled)
		}
	})
}
