package outbox_test

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Release 0.3.0 wrote the file. Its snapshot has tags, claims, a cancelled payment, and the claim of a payment that is final.
func TestFormat3OpensWholeAndPaysInVersion3(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		finalized, queued, cancelled := newPayments(0, 0, 6), newPayments(0, 100, 3), newPayments(4, 50, 1)
		finalized[1].Digest[0], queued[1].Digest[0] = 1, 1
		finalized[2].Digest[0], finalized[2].ExpirySlot = 1, 900
		queued[2].Digest[0], queued[2].ExpirySlot = 1, 900
		others := slices.Concat(newPayments(12, 50, 1), newPayments(8, 60, 1), newPayments(1, 64, 1))
		others[1].ExpirySlot = 900
		chainWriter := f.openOutbox(f.newPath(), 0)
		f.sendUntilAcknowledged(chainWriter, slices.Concat(finalized, others))
		f.requireNoError(chainWriter.Close())
		f.advanceSlots(3)

		f.setEveryBehavior(sdktest.Behavior{IsDown: true}) // Everything must come from the file.
		box := f.openWith(f.copyFile("testdata/format-3.outbox", f.newPath()), outbox.Options{Members: []uint64{0}})
		actual, err := box.ListQueued()
		f.requireNoError(err)
		hasSameUETR := func(a, b outbox.Payment) bool { return a.UETR == b.UETR && a.Digest == b.Digest }
		if count := box.GetStatistics().QueuedCount; !slices.EqualFunc(actual, slices.Concat(queued, cancelled), hasSameUETR) || count != len(actual)+1 {
			f.t.Fatalf("queued=%v and QueuedCount=%d, expected %v, %v and one claim", actual, count, queued, cancelled)
		}
		results, err := box.Check(f.t.Context(), finalized)
		f.requireNoError(err)
		f.requirePaidOnce(results)
		incoming, err := box.LookupFiltered(f.t.Context(), others[2].UETR, outbox.Filter{IsIncoming: true, Sender: &others[2].Sender})
		if err != nil || incoming[0].Status != sdk.StatusSettled {
			f.t.Errorf("incoming=%+v and error=%v, expected the settled payment", incoming, err)
		}

		f.setEveryBehavior(sdktest.Behavior{})
		f.Upgrade(types.Version2)
		f.Upgrade(types.Version3)
		f.sendUntilFinalized(box, queued)
		f.requireConflictResult(box, cancelled)
		f.requireReasons(8, "settled") // The unused claim is not sent.
	})
}
