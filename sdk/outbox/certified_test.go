package outbox_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// The block's proof may exist on the other side of a partition.
func TestUETROfACertifiedBlockIsNeitherDeniedNorPaidAgain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isRepeated atomic.Bool
		box := f.openCurrentOutboxWith(f.Network, outbox.Testing{OnSigned: func(signed types.SignedTransfer, _ types.TransferID) {
			if signed.Transfer.Reference == repeatedPayments[0].UETR {
				isRepeated.Store(true)
			}
		}})
		f.sleepUntilSlot(50)
		f.acknowledge(f.open(f.newPath(), 1), outgoingPayments)
		f.AddBlock()
		f.AddBlock()
		time.Sleep(time.Second)
		if _, err := box.Lookup(f.t.Context(), outgoingPayments[0].UETR); !errors.Is(err, sdk.ErrInconclusive) {
			f.t.Errorf("error=%v, expected ErrInconclusive", err)
		}
		f.enqueuePayments(box, repeatedPayments)
		unrelatedPayments := newPayments(2*sdktest.MemberCount, 9, 1)
		f.requireLookup(box, unrelatedPayments, outbox.ErrUnknownUETR)
		f.acknowledge(box, unrelatedPayments)
		time.Sleep(20 * time.Second)
		if isRepeated.Load() {
			f.t.Fatal("a second account has signed the UETR, expected it to wait for finality")
		}
		f.sleepUntilSlot(80)
		f.finalizeClockSlot(80)
		f.requireCancellation(box, repeatedPayments)
	})
}

func TestDryRunDoesNotCallTheUETROfACertifiedBlockNew(t *testing.T) {
	runFixture(t, func(f *fixture) {
		box := f.openCurrentOutboxWith(f.Network, outbox.Testing{})
		f.sleepUntilSlot(50)
		f.acknowledge(f.open(f.newPath(), 1), outgoingPayments)
		f.AddBlock()
		f.AddBlock()
		time.Sleep(time.Second)
		forwarded := outgoingPayments[0]
		forwarded.Sender = 2
		for payment, expected := range map[outbox.Payment]error{
			outgoingPayments[0]: sdk.ErrInconclusive, repeatedPayments[0]: sdk.ErrInconclusive, newPayments(0, 9, 1)[0]: nil, forwarded: nil,
		} {
			if _, err := box.Check(f.t.Context(), []outbox.Payment{payment}); !errors.Is(err, expected) {
				f.t.Errorf("error=%v for uetr=%s and sender=%d, expected %v", err, payment.UETR, payment.Sender, expected)
			}
		}
	})
}

func TestCheckAbsenceExaminesCertifiedBlocks(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.openCurrentOutboxWith(f.Network, outbox.Testing{})
		f.sleepUntilSlot(50)
		payment := outgoingPayments[0]
		f.acknowledge(f.open(f.newPath(), 1), outgoingPayments[:1])
		f.AddBlock()
		f.AddBlock()
		time.Sleep(time.Second)
		pool := f.NewPool(1, f.Network)
		senderMembers, recipientMembers := []uint64{payment.Sender % sdktest.MemberCount}, []uint64{payment.Recipient % sdktest.MemberCount}
		for subject, expected := range map[*sdk.Subject]error{
			nil:                                           sdk.ErrInconclusive,
			{Accounts: []uint64{payment.Sender}}:          sdk.ErrInconclusive,
			{Accounts: []uint64{payment.Recipient}}:       sdk.ErrInconclusive,
			{SenderMembers: senderMembers}:                sdk.ErrInconclusive,
			{RecipientMembers: recipientMembers}:          sdk.ErrInconclusive,
			{RecipientMembers: senderMembers}:             nil,
			{Accounts: []uint64{2 * sdktest.MemberCount}}: nil,
			{IsGovernance: true}:                          nil,
			sdk.NewExistenceSubject():                     nil,
		} {
			_, err := pool.ConfirmSubjectSlot(f.t.Context(), time.Now(), subject)
			if !errors.Is(err, expected) || err != nil && !strings.Contains(err.Error(), "certified block") {
				f.t.Errorf("error=%v for subject=%+v, expected %v", err, subject, expected)
			}
		}
	})
}
