package outbox_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// In an overloaded network no node gets transfers into blocks, and every failover only adds work.
func TestBacklogIsNotSpreadOverTheNodes(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var batch []outbox.Payment
		for sender := range 16 {
			batch = slices.Concat(batch, newPayments(uint64(sender), 100*sender, 100))
		}
		log := &requestLog{next: f.Network}
		box := f.openThrough(f.newPath(), 0, log)
		f.sendUntilAcknowledged(box, batch)
		stop := f.RunSlots(func(int) { f.AddEmptyBlock() })
		time.Sleep(100 * time.Second)
		stop()
		resentCount, queryCount := box.GetStatistics().ResentCount, log.countRequests("/transfers/status")
		if resentCount > 2*uint64(len(batch)) || queryCount > 20 {
			f.t.Errorf("%d transfers were resent, with %d status queries, expected at most twice the backlog of %d, and 20", resentCount, queryCount, len(batch))
		}
		for _, node := range f.Nodes {
			node.Wipe()
		}
		f.sendUntilFinalized(box, batch)
	})
}

func TestRoundTripDoesNotLimitABacklogToOneBatch(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		const roundTrip, senderPaymentCount = time.Second, 4096
		slow := sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == "/puddlewick/v1/transfers" {
				time.Sleep(roundTrip)
			}
			return f.RoundTrip(request)
		})
		box := f.openThrough(f.newPath(), 0, slow)
		f.sendUntilAcknowledged(box, slices.Concat(newPayments(0, 0, 1), newPayments(4, 1, 1)))
		startedAt := time.Now()
		f.sendUntilAcknowledged(box, slices.Concat(newPayments(0, 10, senderPaymentCount), newPayments(4, 2, 8)))
		if elapsed := time.Since(startedAt); elapsed >= 2*roundTrip {
			t.Errorf("two batches took %s, expected one round trip of %s", elapsed, roundTrip)
		}
	})
}

// A bank that is behind reads each block as finalized before it reads it as the head.
func TestFinalizedBlocksOpenTheResendWindow(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		delayed := sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.Contains(request.URL.Path, "/blocks/") {
				time.Sleep(finalityDelay + time.Millisecond)
			}
			return f.RoundTrip(request)
		})
		box, batch := f.openThrough(f.newPath(), 0, delayed), newPayments(0, 0, 3000)
		f.sendUntilAcknowledged(box, batch)
		for _, node := range f.Nodes[:2] {
			node.SetBehavior(sdktest.Behavior{IsDown: true})
			time.Sleep(time.Second)
		}
		defer f.runFastSlots()()
		startedAt := time.Now()
		_, err := f.trySend(box, batch, outbox.StageFinalized)
		if elapsed := time.Since(startedAt); err != nil || elapsed > 6*time.Second {
			t.Errorf("error=%v after %s, expected the window to double in each of at most 6 slots", err, elapsed)
		}
	})
}

func TestReturnToThePreferredNodeWaitsForTheBacklog(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		nodes, batch := f.NewPool(0, f.Network), newPayments(0, 0, 3)
		box := f.openWith(f.newPath(), outbox.Options{Nodes: nodes})
		f.sendUntilAcknowledged(box, batch)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		time.Sleep(20 * time.Second)
		f.sendUntilFinalized(box, batch)
		time.Sleep(5 * time.Second)
		if count, url := box.GetStatistics().ResentCount, nodes.GetCurrent().URL(); count != 0 || url != f.Nodes[0].URL() {
			t.Errorf("%d transfers were resent and the node is %s, expected none and the first node", count, url)
		}
	})
}

func TestFailoverResendsAPaymentThatAnotherOutboxHadSigned(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		failed, batch := f.openOutbox(f.newPath(), 0), newPayments(0, 0, 300)
		f.sendUntilAcknowledged(failed, batch)
		f.requireNoError(failed.Close())
		box := f.openOutbox(f.newPath(), 0)
		f.sendUntilAcknowledged(box, batch[10:11])
		f.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		stop := f.runHealthySlots()
		ctx, cancel := context.WithTimeout(f.t.Context(), 20*time.Second)
		defer cancel()
		results, err := box.WaitFor(ctx, batch[10:11], outbox.StageFinalized)
		stop()
		f.requireNoError(err)
		f.requirePaidOnce(results)
	})
}

// A bank that is behind learns from a resubmission that one account is ahead. The blocks with that account's transfers have others' too.
func TestRepairOfOneAccountDoesNotChangeTheTransfersOfAnother(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		transport := sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == "/eth/v1/events" {
				return nil, errors.New("no events, so that the outbox is behind until its next status query")
			}
			return f.RoundTrip(request)
		})
		var signedCount atomic.Int32
		countSignature := func(types.SignedTransfer, types.TransferID) { signedCount.Add(1) }
		box := f.openWith(f.newPath(), outbox.Options{Nodes: f.NewPool(0, transport), Testing: outbox.Testing{OnSigned: countSignature}})
		for _, batch := range [][]outbox.Payment{newPayments(4, 0, 1), slices.Concat(newPayments(4, 1, 1), newPayments(0, 2, 1))} {
			f.sendUntilAcknowledged(box, batch)
			f.AddBlock()
		}
		last := newPayments(4, 3, 1)
		f.sendUntilAcknowledged(box, last)
		f.FinalizeHead()
		f.requireNoError(box.ReadAccountHistory(0))
		time.Sleep(100 * time.Millisecond)
		f.sendUntilFinalized(box, last)
		if count := signedCount.Load(); count != 4 {
			f.t.Errorf("%d different transfers were signed, expected one for each of 4 payments", count)
		}
	})
}
