package outbox_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/sdk/outbox"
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
