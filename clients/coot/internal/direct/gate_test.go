package direct

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGateLimitsBatchesAndSkipsSlowSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, finish := newBatchGate(time.Second), make(chan struct{})
		var handledCount atomic.Int64
		waitForFinish := func() error { <-finish; return nil }
		handle := func() error { handledCount.Add(1); return waitForFinish() }
		for member := range uint64(6) {
			read := waitForFinish
			if member >= 2 {
				read = func() error { return nil }
			}
			go func() { _ = gate.runBatch(member, read, handle) }()
			synctest.Wait()
		}
		expectHandled := func(expected int64) {
			t.Helper()
			synctest.Wait()
			if handledCount.Load() != expected {
				t.Errorf("handled_count=%d, expected %d", handledCount.Load(), expected)
			}
		}
		expectHandled(0)
		time.Sleep(time.Minute)
		expectHandled(2)
		close(finish)
		expectHandled(6)
	})
}
