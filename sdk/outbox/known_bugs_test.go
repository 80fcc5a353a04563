package outbox_test

import (
	"errors"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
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
