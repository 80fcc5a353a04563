package outbox_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// observeBlockRequests returns a transport that calls onRequest before each download of a block.
func (f *fixture) observeBlockRequests(onRequest func()) http.RoundTripper {
	return sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		if strings.Contains(request.URL.Path, "/blocks/") {
			onRequest()
		}
		return f.RoundTrip(request)
	})
}

func (f *fixture) requireConflictResult(box *outbox.Outbox, batch []outbox.Payment) {
	f.t.Helper()
	defer f.runHealthySlots()()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	results, err := box.Deliver(ctx, batch, outbox.StageFinalized, nil)
	f.requireNoError(err)
	if count := f.countDecisions(batch[0].UETR); count != 1 || results[0].Reason != outbox.ReasonConflict {
		f.t.Fatalf("%d transfers and reason=%q, expected 1 and a conflict", count, results[0].Reason)
	}
}

func TestNothingIsSentDuringACatchUp(t *testing.T) {
	t.Parallel()
	for name, isPaidDuringCatchUp := range map[string]bool{"paid_after_the_checkpoint": false, "paid_during_the_catch_up": true} {
		t.Run(name, func(t *testing.T) {
			runOnBothVersions(t, func(f *fixture) {
				f.sleepUntilSlot(1)
				var isLinkDown, isLinkSlow atomic.Bool
				finalizeOtherPayment := sync.OnceFunc(func() { f.advanceSlots(2) })
				slowLink := f.observeBlockRequests(func() {
					if isLinkSlow.Load() {
						time.Sleep(1500 * time.Millisecond)
						finalizeOtherPayment()
					}
				})
				link := sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
					if isLinkDown.Load() {
						return nil, errors.New("connection refused")
					}
					return slowLink.RoundTrip(request)
				})
				nodes, err := sdk.NewPool([]string{f.Nodes[0].URL()},
					sdk.Options{Transport: link, GenesisRoot: f.GenesisRoot, Verifier: f.NewPool(0, link).GetVerifier(), OwnNodeCount: 1})
				f.requireNoError(err)
				box := f.openWith(f.newPath(), outbox.Options{DeliverAll: true, Nodes: nodes})
				f.sendUntilFinalized(box, unpaidPayments)
				f.sleepUntilSlot(30)
				isLinkDown.Store(true)
				_, err = box.Enqueue(f.t.Context(), repeatedPayments)
				f.requireNoError(err)
				f.sleepUntilSlot(200)
				const checkpointSlot = 64
				f.advanceSlots(checkpointSlot + 2 - len(f.GetFinalizedChain()))
				if isPaidDuringCatchUp {
					f.advanceSlots(2)
				}
				f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 0), outgoingPayments)
				if !isPaidDuringCatchUp {
					finalizeOtherPayment()
				}
				isLinkSlow.Store(true)
				isLinkDown.Store(false)
				for number := range 40 {
					_, err := box.Enqueue(f.t.Context(), newPayments(sdktest.MemberCount, 100+number, 1))
					f.requireNoError(err)
					time.Sleep(100 * time.Millisecond)
				}
				isLinkSlow.Store(false)
				f.requireConflictResult(box, repeatedPayments)
			})
		})
	}
}

// Format versions 1 and 2 stored another account's transfer without cancelling the queued payment.
func TestStoredQueueIsComparedWithStoredRecords(t *testing.T) {
	t.Parallel()
	for name, sender := range map[string]uint64{"genesis_account": 0, "new_account": sdktest.AccountCount} {
		t.Run(name, func(t *testing.T) {
			runOnBothVersions(t, func(f *fixture) {
				f.payFromNewAccount()
				path, repeated := f.newPath(), newPayments(sdktest.MemberCount, 2, 1)
				box, forwarded := f.openWith(path, outbox.Options{Members: []uint64{0}}), newPayments(sdktest.MemberCount, 4, 1)
				f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), slices.Concat(newPayments(sender, 2, 1), incomingPayments))
				f.requireNoError(errors.Join(box.CatchUp(f.t.Context()), box.EnqueueUnchecked(repeated[0]), box.EnqueueUnchecked(forwarded[0]), box.Close()))
				box = f.openOutbox(path, 0)
				f.requireConflictResult(box, repeated)
				f.sendUntilFinalized(box, forwarded)
			})
		})
	}
}

func TestOutboxWithAnAcceptedGapReadsOnlyNewBlocks(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		const retainedCount = 100
		f.payAndAge()
		f.advanceSlots(retainedCount)
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		path := f.newPath()
		box := f.openWith(path, outbox.Options{AllowHistoryGap: true})
		f.sendUntilFinalized(box, unpaidPayments)
		other := f.openWith(f.newPath(), outbox.Options{AllowHistoryGap: true})
		f.requireNoError(box.Close())
		f.sendUntilFinalized(other, newPayments(2*sdktest.MemberCount, 9, 1))
		f.advanceSlots(30)

		var blockCount atomic.Int64
		box = f.openWith(path, outbox.Options{AllowHistoryGap: true, Nodes: f.NewPool(0, f.observeBlockRequests(func() { blockCount.Add(1) }))})
		f.sendUntilFinalized(box, newPayments(sdktest.MemberCount, 8, 1))
		f.requireConflict(box, newPayments(sdktest.MemberCount, 9, 1))
		if count := blockCount.Load(); count >= retainedCount {
			f.t.Errorf("%d blocks were downloaded, expected fewer than %d", count, retainedCount)
		}
	})
}

func TestFailedReadRenewsTheSendCheck(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		f.sleepUntilSlot(1)
		nodes, err := sdk.NewPoolFromClients([]*sdk.Client{f.Nodes[0].NewClient()},
			sdk.Options{GenesisRoot: f.GenesisRoot, Verifier: f.NewPool(0, f.Network).GetVerifier(), OwnNodeCount: 1})
		f.requireNoError(err)
		nodes.GetVerifier().SetClock(nil)
		box := f.openWith(f.newPath(), outbox.Options{DeliverAll: true, Nodes: nodes})
		f.sendUntilFinalized(box, unpaidPayments)
		f.sleepUntilSlot(30)
		f.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		_, err = box.Enqueue(f.t.Context(), repeatedPayments)
		f.requireNoError(err)
		f.sleepUntilSlot(60)
		f.advanceSlots(36 - len(f.GetFinalizedChain()))

		// The node returns with a proof from after the release, and from before the other payment.
		behind := f.withholdProofsAfter(f.Nodes[1])
		behind.IsPartitioned = true
		f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 1), outgoingPayments)
		f.advanceSlots(2)
		f.Nodes[0].SetBehavior(behind)
		time.Sleep(10 * time.Second)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.requireConflictResult(box, repeatedPayments)
	})
}
