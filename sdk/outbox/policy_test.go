package outbox_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Bug 1570. The node has the payment, so it wins against its void.
func TestReplacedPaymentIsQueuedUntilItsDecision(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var isForbidden atomic.Bool
		path, batch := f.newPath(), newPayments(0, 1, 2)
		payment := batch[1]
		options := outbox.Options{DeliverAll: true, IsBlocked: func(outbox.Payment) bool { return isForbidden.Load() }}
		box := f.openWith(path, options)
		checkSum := func(step string, expected outbox.QueuedSum) {
			sums, _, err := box.SumQueued(f.t.Context())
			if err != nil || sums[0] != expected {
				f.t.Fatalf("%s: sums=%v and error=%v, expected %v", step, sums, err, expected)
			}
		}
		f.sendUntilFinalized(box, batch[:1])
		f.setEveryBehavior(sdktest.Behavior{LosesResponses: true})
		f.enqueuePayments(box, batch[1:])
		time.Sleep(time.Second)
		f.requireNoError(box.Close())
		isForbidden.Store(true)
		f.setEveryBehavior(sdktest.Behavior{})
		for _, step := range []string{"replacement", "replay", "snapshot"} {
			box = f.openWith(path, options)
			time.Sleep(5 * time.Second)
			if queued, err := box.ListQueued(); err != nil || len(queued) != 1 || queued[0].Amount != 0 {
				f.t.Fatalf("%s: queued=%v and error=%v, expected the void", step, queued, err)
			}
			checkSum(step, outbox.QueuedSum{Count: 1, Amount: payment.Amount})
			if results, err := box.Lookup(f.t.Context(), payment.UETR); err != nil || results[0].Payment != payment || results[0].Finalized {
				f.t.Fatalf("%s: results=%v and error=%v, expected %v without a final result", step, results, err, payment)
			}
			if step == "replay" {
				f.requireNoError(box.WriteSnapshot())
			}
			f.requireNoError(box.Close())
		}
		box = f.openWith(path, options)
		if result := f.sendUntilFinalized(box, batch[1:])[0]; result.Status != sdk.StatusSettled {
			f.t.Fatalf("status=%s, expected settled", result.Status)
		}
		checkSum("decision", outbox.QueuedSum{})
	})
}

// retransmittingTransport delivers a request once restored is closed, unless it was cancelled before, as TCP does over a link that drops packets.
type retransmittingTransport struct {
	http.RoundTripper
	isDropping atomic.Bool
	restored   chan struct{}
}

func (r *retransmittingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if r.isDropping.Load() {
		select {
		case <-r.restored:
		case <-request.Context().Done():
		}
	}
	return r.RoundTripper.RoundTrip(request)
}

// Bug 1571. The submission is open when the policy changes, and the outage ends before its timeout.
func TestPolicyAbortsAnOpenSubmission(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var isForbidden atomic.Bool
		batch, transport := newPayments(0, 1, 4), &retransmittingTransport{RoundTripper: f.Network, restored: make(chan struct{})}
		box := f.openWith(f.newPath(), outbox.Options{Nodes: f.NewPool(0, transport), DeliverAll: true, IsBlocked: func(payment outbox.Payment) bool {
			return isForbidden.Load() && payment.UETR == batch[2].UETR
		}})
		f.sendUntilFinalized(box, batch[:1])
		transport.isDropping.Store(true)
		f.enqueuePayments(box, batch[1:])
		time.Sleep(time.Second / 2)
		isForbidden.Store(true)
		time.Sleep(time.Second / 2)
		close(transport.restored)
		stop := f.runHealthySlots()
		results, err := f.trySend(box, batch, outbox.StageFinalized)
		stop()
		f.requireNoError(err)
		var statuses []sdk.Status
		for _, result := range results {
			statuses = append(statuses, result.Status)
		}
		expected := []sdk.Status{sdk.StatusSettled, sdk.StatusSettled, sdk.StatusExpired, sdk.StatusSettled}
		if count := f.countDecisions(batch[2].UETR); !slices.Equal(statuses, expected) || count != 1 {
			f.t.Fatalf("statuses=%v and %d decisions, expected %v and 1", statuses, count, expected)
		}
	})
}
