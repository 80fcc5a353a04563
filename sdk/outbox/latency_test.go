package outbox_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// interceptingTransport calls onRequest before each request.
type interceptingTransport struct {
	http.RoundTripper
	onRequest func(*http.Request)
}

func (t interceptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.onRequest(request)
	return t.RoundTripper.RoundTrip(request)
}

// finalizeBlock lets the outboxes submit, finalizes one block, and lets them read it. No time passes.
func (f *fixture) finalizeBlock(addBlock func()) {
	synctest.Wait()
	addBlock()
	synctest.Wait()
	f.FinalizeHead()
	synctest.Wait()
}

func TestFileDoesNotDelayAnotherAccount(t *testing.T) {
	runFixture(t, func(f *fixture) {
		resume := make(chan struct{})
		defer close(resume)
		var isFileSent atomic.Bool
		box := f.openThrough(f.newPath(), 0, interceptingTransport{f.Network, func(request *http.Request) {
			if request.ContentLength > 10_000 {
				isFileSent.Store(true)
				<-resume
			}
		}})
		f.sendUntilFinalized(box, newPayments(0, 5000, 1))
		// The first single payment is queued with the file, and the second during its request.
		f.requireLastIsSentAtOnce(box, slices.Concat(newSmallPayments(0, 0, 1000), newSmallPayments(4, 2000, 1)))
		f.requireLastIsSentAtOnce(box, newSmallPayments(8, 3000, 1))
		if !isFileSent.Load() {
			f.t.Error("the file was not submitted, expected its request to be in flight")
		}
	})
}

// requireLastIsSentAtOnce first lets the pause after the previous small batch end.
func (f *fixture) requireLastIsSentAtOnce(box *outbox.Outbox, batch []outbox.Payment) {
	f.t.Helper()
	time.Sleep(10 * time.Millisecond)
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Microsecond)
	defer cancel()
	f.requireNoError(box.Submit(ctx, batch))
	_, err := box.WaitFor(ctx, batch[len(batch)-1:], outbox.StageAcknowledged)
	f.requireNoError(err)
}

func TestPayWaitsForNoTimerAndNoFsync(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		box := f.openWith(f.newPath(), disk.GetOptions())
		f.sendUntilFinalized(box, newPayments(0, 0, 1))
		var syncCount atomic.Int64
		disk.SetFaults(outbox.DiskFaults{OnSync: func() error {
			syncCount.Add(1)
			return nil
		}})
		for number := range 3 {
			time.Sleep(100 * time.Millisecond)
			results := make(chan outbox.Result, 1)
			go func() {
				result, _ := box.Pay(f.t.Context(), newPayments(0, 1+number, 1)[0]) // An error gives no status.
				results <- result
			}()
			f.finalizeBlock(f.AddSegment)
			if len(results) == 0 || (<-results).Status != sdk.StatusSettled || syncCount.Load() != 0 {
				f.t.Fatalf("payment %d needed %d fsyncs or is not settled, expected its result in the next segment", number, syncCount.Load())
			}
		}
	})
}

func TestStartSubmitWaitsForNoFsyncUntilSync(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const syncDuration = 20 * time.Millisecond
		var disk outbox.FaultyDisk
		box, batch := f.openWith(f.newPath(), disk.GetOptions()), newPayments(0, 0, 4)
		f.sendUntilFinalized(box, batch[:1])
		disk.SetFaults(outbox.DiskFaults{OnSync: func() error { return sdk.Sleep(context.Background(), syncDuration) }})
		startTime := time.Now()
		for index := 1; index < len(batch); index++ {
			f.requireNoError(box.StartSubmit(f.t.Context(), batch[index:][:1]))
		}
		if wait := time.Since(startTime); wait >= syncDuration {
			f.t.Errorf("wait=%s, expected less than one fsync's %s", wait, syncDuration)
		}
		f.requireNoError(box.Sync(f.t.Context()))
		f.requireStoredQueue(f.writeFile(f.newPath(), disk.GetDurableContent()), batch[1:])
	})
}

func TestPaymentIsDurableWhenPayTimesOut(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		box, batch := f.openWith(f.newPath(), disk.GetOptions()), newPayments(0, 0, 2)
		f.sendUntilFinalized(box, batch[:1])
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		if _, err := box.Pay(ctx, batch[1]); err == nil {
			f.t.Fatal("Pay succeeded without a block, expected a timeout")
		}
		f.requireStoredQueue(f.writeFile(f.newPath(), disk.GetDurableContent()), batch[1:])
	})
}

// submitSteadily submits count payments from account 0 without a backlog, in less than a slot.
func (f *fixture) submitSteadily(box *outbox.Outbox, first, count int) {
	for batch := range slices.Chunk(newSmallPayments(0, first, count), 200) {
		f.requireNoError(box.Submit(f.t.Context(), batch))
		time.Sleep(10 * time.Millisecond)
	}
}

func TestSteadyLoadIsLimitedOnlyBesideAConcurrentWriter(t *testing.T) {
	runFixture(t, func(f *fixture) {
		other, box := f.openOutbox(f.newPath(), 0), f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}})
		finalizeAndCount := func() int {
			f.finalizeBlock(f.AddBlock)
			chain := f.GetFinalizedChain()
			return len(chain[len(chain)-1].Block.Body.Transfers)
		}
		f.sendUntilAcknowledged(other, newSmallPayments(4, 20_000, 1))
		finalizeAndCount()
		f.submitSteadily(box, 0, 5000)
		if count := finalizeAndCount(); count != 5000 {
			f.t.Errorf("the block after a takeover has %d transfers, expected all 5000", count)
		}
		f.sendUntilAcknowledged(other, newSmallPayments(4, 20_001, 1))
		finalizeAndCount()
		f.submitSteadily(box, 5000, 3000)
		if count := finalizeAndCount(); count != types.ReferenceWindow/2 {
			f.t.Errorf("a block beside a concurrent writer has %d transfers, expected half a window", count)
		}
		if count := box.GetStatistics().UncheckedCount + other.GetStatistics().UncheckedCount; count != 0 {
			f.t.Errorf("UncheckedCount=%d, expected 0", count)
		}
	})
}

// Each read of the file takes a millisecond of simulated time, in which the loop serves no other call.
func TestRepeatedBatchDoesNotBlockOtherCalls(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		box, batch := f.openWith(f.newPath(), disk.GetOptions()), newSmallPayments(0, 0, 6000)
		f.sendUntilFinalized(box, batch)
		disk.SetFaults(outbox.DiskFaults{OnRead: func() { time.Sleep(time.Millisecond) }})
		for name, repeatBatch := range map[string]func() ([]outbox.Result, error){
			"Check":   func() ([]outbox.Result, error) { return box.Check(f.t.Context(), batch) },
			"Enqueue": func() ([]outbox.Result, error) { return box.Enqueue(f.t.Context(), batch) },
			"Deliver": func() ([]outbox.Result, error) { return box.Deliver(f.t.Context(), batch, outbox.StageFinalized, nil) },
		} {
			var isFinished atomic.Bool
			startTime, longestWait := time.Now(), time.Duration(0)
			go func() {
				defer isFinished.Store(true)
				results, err := repeatBatch()
				if err != nil || slices.ContainsFunc(results, func(result outbox.Result) bool { return result.Status != sdk.StatusSettled }) {
					f.t.Errorf("%s has error=%v or an unsettled result, expected every payment to be settled", name, err)
				}
			}()
			for ; !isFinished.Load(); time.Sleep(time.Millisecond) {
				callTime := time.Now()
				_, err := box.ListQueued()
				f.requireNoError(err)
				longestWait = max(longestWait, time.Since(callTime))
			}
			if duration := time.Since(startTime); longestWait > duration/2 {
				f.t.Errorf("another call waited %s during %s of %s, expected at most half", longestWait, name, duration)
			}
		}
	})
}
