package outbox_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Bug 1531. An idle member's outbox starts on pruned nodes, which prune again before each of its first requests in turn.
func TestPruningDuringAReadFailsNoPayment(t *testing.T) {
	t.Parallel()
	for pruningRequest := range int64(40) {
		t.Run(fmt.Sprint("request=", pruningRequest), func(t *testing.T) {
			t.Parallel()
			runOnNetwork(t, sdktest.Options{Seed: 1, NodeCount: 1}, func(f *fixture) {
				path := f.newPath()
				box := f.openOutbox(path, 0)
				_, err := box.Enqueue(f.t.Context(), outgoingPayments)
				f.requireNoError(errors.Join(err, box.Close()))
				f.advanceSlots(30)
				f.setEveryBehavior(sdktest.Behavior{EarliestSlot: 10})
				var requestCount atomic.Int64
				transport := sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
					if !strings.Contains(request.URL.Path, "/blocks/") && requestCount.Add(1) == pruningRequest+1 {
						f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
					}
					time.Sleep(50 * time.Millisecond)
					return f.RoundTrip(request)
				})
				box = f.openWith(path, outbox.Options{Members: []uint64{0}, Nodes: f.NewPool(0, transport)})
				time.AfterFunc(10*time.Second, func() { f.advanceSlots(4) })
				ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
				defer cancel()
				_, err = box.Deliver(ctx, outgoingPayments, outbox.StageFinalized, nil)
				f.requireNoError(err)
			})
		})
	}
}

// Bug 1465. Every node has pruned the first payment. Only node 1, which stays behind the others, has the second.
func TestGapIsAcceptedAfterALaggingNodeHasServedAPartOfIt(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box, retained := f.openOutbox(f.newPath(), 0), newPayments(0, 2, 1)
		f.sendUntilFinalized(box, outgoingPayments)
		f.advanceSlots(10)
		f.sendUntilFinalized(box, retained)
		f.requireNoError(box.Close())
		f.advanceSlots(30)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		f.Nodes[1].SetBehavior(sdktest.Behavior{EarliestSlot: 8, IsFrozen: true})
		f.Advance()
		box = f.openWith(f.newPath(), outbox.Options{AllowHistoryGap: true})
		f.sendUntilAcknowledged(box, unpaidPayments)
		f.requireArchivedUETR(box, retained[0])
	})
}
