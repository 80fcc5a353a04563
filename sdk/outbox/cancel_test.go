package outbox_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestQueuedPaymentIsCancelledOnceAnotherAccountHasPaid(t *testing.T) {
	t.Parallel()
	batch := slices.Concat(repeatedPayments, unpaidPayments)
	// Each case queues batch in an outbox that does not see the other account pay.
	for name, prepare := range map[string]func(f *fixture, path string) *outbox.Outbox{
		"stored_before": func(f *fixture, path string) *outbox.Outbox {
			box := f.openOutbox(path, 0)
			_, err := box.Enqueue(f.t.Context(), batch)
			f.requireNoError(errors.Join(err, box.Close()))
			f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), outgoingPayments)
			box = f.openOutbox(path, 0) // The cancellation must outlast this process.
			f.requireNoError(errors.Join(box.CatchUp(f.t.Context()), box.Close()))
			return f.openOutbox(path, 0)
		},
		"acknowledged_by_a_lost_node": func(f *fixture, path string) *outbox.Outbox {
			box := f.openOutbox(path, 0)
			f.sendUntilAcknowledged(box, batch)
			f.requireNoError(box.Close())
			f.Nodes[0].Wipe()
			f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), outgoingPayments)
			return f.openOutbox(path, 0)
		},
		"admitted_in_a_partition": func(f *fixture, path string) *outbox.Outbox {
			box := f.openWith(path, outbox.Options{DeliverAll: true})
			f.sendUntilFinalized(box, newPayments(sdktest.MemberCount, 20, 1))
			f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 0), outgoingPayments)
			partitioned := f.withholdLaterProofs()
			partitioned.IsPartitioned = true
			f.setEveryBehavior(partitioned)
			f.advanceSlots(3)
			time.Sleep(time.Second)
			_, err := box.Enqueue(f.t.Context(), batch)
			f.requireNoError(err)
			time.Sleep(10 * time.Second)
			f.setEveryBehavior(sdktest.Behavior{})
			return box
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothVersions(t, func(f *fixture) {
				box := prepare(f, f.newPath())
				stop := f.runHealthySlots()
				results, err := box.Deliver(f.t.Context(), batch, outbox.StageFinalized, nil)
				stop()
				f.requireNoError(err)
				f.requirePaidOnce(results[1:])
				if count := f.countDecisions(batch[0].UETR); count != 1 || results[0].Reason != outbox.ReasonConflict {
					f.t.Fatalf("%d transfers and result=%+v, expected 1 and a conflict", count, results[0])
				}
				f.requireConflict(box, repeatedPayments)
				if found, err := box.Lookup(f.t.Context(), batch[0].UETR); err != nil || len(found) != 1 || found[0].Payment != outgoingPayments[0] {
					f.t.Errorf("results=%+v and error=%v, expected only the settled payment", found, err)
				}
			})
		})
	}
}

// A transfer that a node holds cannot be withdrawn, and its true result must not become a conflict.
func TestSecondPaymentOfAUETRIsReportedByBothOutboxes(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		first, second := f.openOutbox(f.newPath(), 0), f.openOutbox(f.newPath(), 1)
		f.sendUntilAcknowledged(first, outgoingPayments)
		f.sendUntilAcknowledged(second, repeatedPayments)
		f.sendUntilFinalized(first, outgoingPayments)
		f.sendUntilFinalized(second, repeatedPayments)
		for index, box := range []*outbox.Outbox{first, second} {
			if count := box.GetStatistics().DuplicateCount; count != 1 {
				f.t.Errorf("outbox %d has DuplicateCount=%d, expected 1", index, count)
			}
		}
	})
}

func TestPaymentThatIsGivenUpBeforeSlot1Expires(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box, batch := f.openMember(f.newPath(), 0), newPayments(0, 1, 2)
		batch[0].ExpirySlot = 1
		f.enqueuePayments(box, batch[:1])
		f.requireNoError(box.EnqueueVoid(f.t.Context(), batch[1].UETR, sdktest.MemberCount))
		for _, addBlock := range []func(){f.AddBlock, f.AddSegment} {
			time.Sleep(100 * time.Millisecond)
			f.finalizeBlock(addBlock)
		}
		f.sendUntilFinalized(box, batch[:1])
		f.requireReasons(0, "expired")
		f.requireReasons(sdktest.MemberCount, "expired")
	})
}
