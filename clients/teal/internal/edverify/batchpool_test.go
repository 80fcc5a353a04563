package edverify

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBatchPoolLimitsAndExpiresBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newBatchPool(maxBatchCount)
		var batches []*batch
		for range maxBatchCount {
			batches = append(batches, pool.acquireBatch())
		}
		acquired := make(chan *batch, 1)
		go func() { acquired <- pool.acquireBatch() }()
		synctest.Wait()
		if len(acquired) != 0 {
			t.Fatalf("acquire returned with %d batches in use", maxBatchCount)
		}
		pool.releaseBatch(batches[0])
		reused := <-acquired
		if reused != batches[0] {
			t.Fatal("acquire did not reuse the released batch")
		}
		for _, released := range batches[1:] {
			pool.releaseBatch(released)
		}
		time.Sleep(2 * batchIdleTimeout)
		pool.releaseBatch(reused)
		if len(pool.idle) != 1 {
			t.Fatalf("idle batch count = %d, expected 1", len(pool.idle))
		}
	})
}
