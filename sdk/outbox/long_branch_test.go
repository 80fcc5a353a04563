package outbox_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestOverlongBranchIsDownloadedOnce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.advanceSlots(3)
		f.AddEmptyBlock()
		var requestCount atomic.Int32
		box := f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}, Nodes: f.NewPool(0, f.observeBlockRequests(func() { requestCount.Add(1) }))})
		f.requireNoError(box.CatchUp(f.t.Context()))
		synctest.Wait()
		f.requireNoError(box.FillBranchCache())
		for range 80 { // More than the verifier caches.
			f.AddEmptyBlock()
		}
		f.requireNoError(box.CatchUp(f.t.Context()))
		synctest.Wait()
		requestCount.Store(0)
		f.AddEmptyBlock()
		synctest.Wait()
		f.requireNoError(box.CatchUp(f.t.Context()))
		if count := requestCount.Load(); count != 1 {
			f.t.Errorf("a new head cost %d block requests, expected 1", count)
		}
	})
}

// sendDuringStall has one payment included in each of 40 unfinalized blocks, which the outbox has read as heads.
func (f *fixture) sendDuringStall(transport http.RoundTripper) (*outbox.Outbox, []outbox.Payment) {
	f.advanceSlots(3)
	box, batch := f.openThrough(f.newPath(), 0, transport), newPayments(0, 0, 40)
	for index := range batch {
		f.sendUntilAcknowledged(box, batch[index:index+1])
		f.AddBlock()
		synctest.Wait()
	}
	return box, batch
}

func TestStallIsReadFromTheCachedBranch(t *testing.T) {
	t.Parallel()
	for _, finalizeChain := range []func(*sdktest.Network){(*sdktest.Network).FinalizeHead, (*sdktest.Network).Finalize} {
		runFixture(t, func(f *fixture) {
			log := &requestLog{next: f.Network}
			box, batch := f.sendDuringStall(log)
			f.AddEmptyBlock()
			synctest.Wait()
			countHistoryRequests := func() (count int) {
				for _, pathPart := range []string{"/blocks/", "/headers", "/checkpoint", "/chunks", "/feed"} {
					count += log.countRequests(pathPart)
				}
				return count
			}
			initialCount := countHistoryRequests()
			finalizeChain(f.Network)
			results, err := f.trySend(box, batch, outbox.StageFinalized)
			f.requireNoError(err)
			if count := countHistoryRequests() - initialCount; count != 0 {
				f.t.Errorf("the results of the stall cost %d requests for history, expected 0", count)
			}
			f.requirePaidOnce(results)
		})
	}
}

func TestOrphanedCachedBranchGivesNoResult(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var hidesBlocks atomic.Bool
		box, batch := f.sendDuringStall(sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if hidesBlocks.Load() && strings.Contains(request.URL.Path, "/blocks/") {
				return nil, http.ErrServerClosed
			}
			return f.RoundTrip(request)
		}))
		hidesBlocks.Store(true) // The cache keeps the orphaned branch.
		f.Reorganize()
		f.AddEmptyBlock()
		f.FinalizeHead()
		ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
		defer cancel()
		if results, err := box.Deliver(ctx, batch[:1], outbox.StageFinalized, nil); err == nil {
			f.t.Fatalf("results=%+v, expected none from orphaned blocks", results)
		}
		hidesBlocks.Store(false)
		f.sendUntilFinalized(box, batch)
	})
}
