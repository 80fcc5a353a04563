package outbox_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const instantExpirySlot = 40

// newInstantPayment is from member 0 to member 1. Its UETR depends only on number.
func newInstantPayment(number int, details byte) outbox.InstantPayment {
	payment := newPayments(0, number, 1)[0]
	payment.Recipient, payment.ExpirySlot, payment.Digest = 1, instantExpirySlot, outbox.Digest{details}
	return outbox.NewInstantPayment(payment)
}

func (f *fixture) openMember(path string, member uint64) *outbox.Outbox {
	return f.openWith(path, outbox.Options{Members: []uint64{member}, DeliverAll: true})
}

func (f *fixture) payAccepted(payer, beneficiary *outbox.Outbox, payment outbox.InstantPayment) {
	f.t.Helper()
	code, err := beneficiary.ComputeAcceptanceCode(f.t.Context(), payment)
	f.requireNoError(err)
	f.requireNoError(payer.EnqueueInstant(f.t.Context(), payment, code))
}

func (f *fixture) requireStates(payer, beneficiary *outbox.Outbox, payment outbox.InstantPayment, expectedPayer, expectedBeneficiary outbox.InstantState) {
	f.t.Helper()
	deadline := time.Now().Add(2 * instantExpirySlot * time.Second)
	paid, err := payer.WaitForPayerOutcome(f.t.Context(), payment, deadline)
	f.requireNoError(err)
	received, err := beneficiary.WaitForBeneficiaryOutcome(f.t.Context(), payment, deadline)
	f.requireNoError(err)
	if paid.State != expectedPayer || received.State != expectedBeneficiary || received.State == outbox.InstantSettled && paid.ID != received.ID {
		f.t.Fatalf("payer=%+v beneficiary=%+v, expected the states %d and %d", paid, received, expectedPayer, expectedBeneficiary)
	}
}

func TestInstantPaymentHasOneOutcomeInEveryOutbox(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, beneficiary := f.openMember(f.newPath(), 0), f.openMember(f.newPath(), 1)
		defer f.runHealthySlots()()
		payment, otherContent, wrongCode, unpaid := newInstantPayment(1, 1), newInstantPayment(1, 2), newInstantPayment(2, 1), newInstantPayment(3, 1)
		f.payAccepted(payer, beneficiary, payment)
		f.payAccepted(payer, beneficiary, otherContent)
		f.requireNoError(payer.EnqueueInstant(f.t.Context(), wrongCode, 7))
		for range 2 {
			f.requireStates(payer, beneficiary, payment, outbox.InstantSettled, outbox.InstantSettled)
			f.requireStates(payer, beneficiary, otherContent, outbox.InstantConflict, outbox.InstantConflict)
			f.requireStates(payer, beneficiary, wrongCode, outbox.InstantSettled, outbox.InstantUnverified)
			f.requireStates(payer, beneficiary, unpaid, outbox.InstantUnknown, outbox.InstantRejected)
			f.RotateAccountKey(1)
			payer, beneficiary = f.openMember(f.newPath(), 0), f.openMember(f.newPath(), 1)
			f.requireNoError(payer.CatchUp(f.t.Context()))
		}
	})
}

func TestInstantPaymentOvertakesUnsignedPayments(t *testing.T) {
	runFixture(t, func(f *fixture) {
		path, payment := f.newPath(), newInstantPayment(1000, 1)
		stored := f.openOutbox(path, 0)
		_, err := stored.Enqueue(f.t.Context(), newPayments(0, 0, 50))
		f.requireNoError(err)
		beneficiary := f.openMember(f.newPath(), 1)
		f.payAccepted(stored, beneficiary, payment)
		defer f.runHealthySlots()()
		f.requireStates(stored, beneficiary, payment, outbox.InstantSettled, outbox.InstantSettled)
		transfers := f.listTransfers()
		claim, paid := transfers[0], transfers[1]
		if !sdk.IsInstantClaim(claim.Amount, claim.ExpirySlot) || outbox.UETR(paid.Reference) != payment.Terms.UETR ||
			claim.Writer != paid.Writer || claim.CheckedHeight != paid.CheckedHeight {
			f.t.Fatalf("first transfers=%+v, expected the claim and its payment with one stamp", transfers[:2])
		}
	})
}

func TestVoidExpiresEveryPaymentWithItsUETR(t *testing.T) {
	runFixture(t, func(f *fixture) {
		box, payment := f.openMember(f.newPath(), 0), newPayments(0, 1, 1)[0]
		f.requireNoError(box.EnqueueVoid(f.t.Context(), payment.UETR, 0))
		defer f.runHealthySlots()()
		for _, sender := range []uint64{0, 4, 0, 4} { // The first finds the void queued.
			payment.Sender = sender
			result, err := box.Pay(f.t.Context(), payment)
			if err != nil || result.Status != sdk.StatusExpired {
				f.t.Fatalf("sender=%d: result=%+v error=%v, expected expired", sender, result, err)
			}
		}
		if count := len(f.listTransfers()); count != 1 {
			f.t.Fatalf("transfer count=%d, expected only the void", count)
		}
	})
}

func TestCancelReplacesOnlyUnsignedPayment(t *testing.T) {
	runFixture(t, func(f *fixture) {
		path, batch := f.newPath(), newPayments(0, 1, 2)
		box := f.openOutbox(path, 0)
		f.sendUntilAcknowledged(box, batch[:1])
		_, err := box.Enqueue(f.t.Context(), batch[1:])
		f.requireNoError(err)
		for _, payment := range batch {
			f.requireNoError(box.Cancel(f.t.Context(), payment.UETR, 0))
		}
		f.requireNoError(box.Close())
		box = f.openMember(path, 0)
		defer f.runHealthySlots()()
		for index, expected := range []sdk.Status{sdk.StatusSettled, sdk.StatusExpired} {
			result, err := box.WaitForDecision(f.t.Context(), batch[index].UETR, 0, time.Now().Add(time.Minute))
			if err != nil || result.Status != expected || result.IsVoid() != (expected == sdk.StatusExpired) {
				f.t.Errorf("payment=%d: result=%+v error=%v, expected status=%s", index, result, err, expected)
			}
		}
	})
}

func TestVoidThatLosesGivesTheWinnersResult(t *testing.T) {
	runFixture(t, func(f *fixture) {
		first, second, batch := f.openOutbox(f.newPath(), 0), f.openMember(f.newPath(), 0), newPayments(0, 1, 1)
		f.sendUntilAcknowledged(first, batch)
		f.requireNoError(second.EnqueueVoid(f.t.Context(), batch[0].UETR, 0))
		other := batch[0]
		other.Amount++
		defer f.runHealthySlots()()
		results, err := second.WaitFor(f.t.Context(), []outbox.Payment{batch[0], other}, outbox.StageFinalized)
		if err != nil || results[0].Status != sdk.StatusSettled || results[1].Reason != outbox.ReasonConflict {
			f.t.Fatalf("results=%+v error=%v, expected settled, and a conflict for the other amount", results, err)
		}
	})
}

func TestBlockedPaymentIsVoidedBeforeItsSignature(t *testing.T) {
	runFixture(t, func(f *fixture) {
		batch := newPayments(0, 1, 3)
		box := f.openWith(f.newPath(), outbox.Options{IsBlocked: func(payment outbox.Payment) bool { return payment.UETR == batch[1].UETR }})
		defer f.runHealthySlots()()
		results, err := f.trySend(box, batch, outbox.StageFinalized)
		f.requireNoError(err)
		statuses := []sdk.Status{results[0].Status, results[1].Status, results[2].Status}
		if !slices.Equal(statuses, []sdk.Status{sdk.StatusSettled, sdk.StatusExpired, sdk.StatusSettled}) {
			f.t.Fatalf("statuses=%v, expected only the second to expire", statuses)
		}
	})
}

func TestVoidNeedsVersion3(t *testing.T) {
	runOnVersion2(t, func(f *fixture) {
		defer f.runHealthySlots()()
		if err := f.openMember(f.newPath(), 0).EnqueueVoid(f.t.Context(), outbox.NewUETR(), 0); !errors.Is(err, outbox.ErrUpgradeRequired) {
			f.t.Fatalf("error=%v, expected ErrUpgradeRequired", err)
		}
	})
}

// The node has room for one transfer, so the claim is final before its payment is included.
func TestUncheckedInstantClaimIsSentAgainFirst(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true, PoolSize: 1})
		payer, beneficiary, payment := f.openOnNode(f.newPath(), 0, outbox.Options{DeliverAll: true}), f.openMember(f.newPath(), 1), newInstantPayment(1, 1)
		f.payAccepted(payer, beneficiary, payment)
		time.Sleep(time.Second)
		f.turnOverWindow(1000)
		f.Nodes[0].SetBehavior(sdktest.Behavior{PoolSize: 1})
		stop := f.runHealthySlots()
		f.requireStates(payer, beneficiary, payment, outbox.InstantSettled, outbox.InstantSettled)
		stop()
		f.requireReasons(0, "unchecked", "unchecked", "settled", "settled")
	})
}

// A gateway that does not know a UETR voids it, for a late retry or a cancellation.
func TestSettledInstantPaymentInAGapStaysPending(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		payer, beneficiary, payment := f.openMember(f.newPath(), 0), f.openMember(f.newPath(), 1), newInstantPayment(1, 1)
		defer f.runHealthySlots()()
		f.payAccepted(payer, beneficiary, payment)
		f.requireStates(payer, beneficiary, payment, outbox.InstantSettled, outbox.InstantSettled)
		time.Sleep(30 * time.Second) // Beyond the checkpoint after prunedSlot.
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		if err := f.openMember(f.newPath(), 0).EnqueueVoid(f.t.Context(), payment.Terms.UETR, 0); !errors.Is(err, sdk.ErrHistoryUnavailable) {
			f.t.Errorf("error=%v, expected ErrHistoryUnavailable", err)
		}
		payer = f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}, DeliverAll: true, AllowHistoryGap: true})
		f.requireNoError(payer.EnqueueVoid(f.t.Context(), payment.Terms.UETR, sdktest.MemberCount)) // The ledger ignores it as a duplicate.
		if outcome, err := payer.WaitForPayerOutcome(f.t.Context(), payment, time.Now().Add(10*time.Second)); err != nil || outcome.State != outbox.InstantPending {
			f.t.Errorf("outcome=%+v and error=%v, expected InstantPending", outcome, err)
		}
		f.setEveryBehavior(sdktest.Behavior{})
		f.requireStates(payer, beneficiary, payment, outbox.InstantSettled, outbox.InstantSettled)
	})
}

func TestContentThatHasLostItsClaimGetsTheDecisionOfTheUETR(t *testing.T) {
	runFixture(t, func(f *fixture) {
		crashed, beneficiary := f.openMember(f.newPath(), 0), f.openMember(f.newPath(), 1)
		claimed, otherContent := newInstantPayment(1, 1), newInstantPayment(1, 2)
		f.Nodes[0].SetBehavior(sdktest.Behavior{PoolSize: 1})
		f.payAccepted(crashed, beneficiary, claimed)
		time.Sleep(100 * time.Millisecond)
		f.requireNoError(crashed.Close())
		f.advanceSlots(3)
		if transfers := f.listTransfers(); len(transfers) != 1 {
			f.t.Fatalf("transfers=%+v, expected only the claim", transfers)
		}
		defer f.runHealthySlots()()
		payer := f.openMember(f.newPath(), 0)
		f.payAccepted(payer, beneficiary, otherContent)
		f.requireStates(payer, beneficiary, otherContent, outbox.InstantRejected, outbox.InstantRejected)
		f.requireStates(payer, beneficiary, claimed, outbox.InstantRejected, outbox.InstantRejected)
	})
}
