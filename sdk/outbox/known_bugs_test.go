package outbox_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Bug 105 remains before version 3.
func TestSimultaneousPaymentsFromTwoAccountsSettleOnceInVersion2(t *testing.T) {
	t.Parallel()
	var settledCount int
	runOnVersion2(t, func(f *fixture) {
		f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 0), outgoingPayments)
		f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 0), repeatedPayments)
		f.advanceSlots(4)
		for _, item := range f.listTransfers() {
			if item.Status == sdk.StatusSettled {
				settledCount++
			}
		}
	})
	knownbugs.ExpectFailure(t, settledCount == 2, "%d settled transfers with one UETR, expected 1", settledCount)
}

// Bug 341. A repeated reference overwrites a record of format 1, which leaves a nonce without a record, as in this file.
func TestFormat1WithARepeatedReferenceIsConvertedOnPrunedNodes(t *testing.T) {
	t.Parallel()
	var err error
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, _ := f.restoreFormat1WithoutRecord()
		f.advanceSlots(40)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: 10})
		err = f.checkKnown(path, nil)
	})
	knownbugs.ExpectFailure(t, errors.Is(err, sdk.ErrHistoryUnavailable), "error=%v, expected none", err)
}

// Bug 1140. Each claim takes an entry of the ledger's window, which then covers half as many payments.
func TestUETRInAnAcceptedGapIsProtectedFor4096PaymentsWithClaims(t *testing.T) {
	t.Parallel()
	var decisionCount int
	runFixture(t, func(f *fixture) {
		later := newSmallPayments(0, 1000, types.ReferenceWindow/2)
		for index := range later {
			later[index].Digest[0], later[index].ExpirySlot = 1, 10_000
		}
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), slices.Concat(outgoingPayments, later))
		f.advanceSlots(30)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		f.sendUntilAcknowledged(f.openWith(f.newPath(), outbox.Options{AllowHistoryGap: true}), repeatedPayments)
		f.advanceSlots(4)
		decisionCount = f.countDecisions(repeatedPayments[0].UETR)
	})
	knownbugs.ExpectFailure(t, decisionCount == 2, "%d decisions of one UETR, expected 1", decisionCount)
}

// Bug 1147. The busy outbox pauses for less than the round trips that the other needs to read the queue and continue it.
func TestOutboxWithALongRoundTripGetsANonceBesideABusyOne(t *testing.T) {
	t.Parallel()
	const attemptCount = 20 // The order of the goroutines may give it a nonce in one attempt.
	var err error
	for attempt := 0; err == nil && attempt < attemptCount; attempt++ {
		runFixture(t, func(f *fixture) { err = f.payBesideBusyOutbox(450*time.Millisecond, time.Minute) })
	}
	knownbugs.ExpectFailure(t, errors.Is(err, context.DeadlineExceeded), "error=%v, expected none", err)
}
