package outbox

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestDeviceJobsWaitOnlyWhileTheDeviceSigns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := deviceJobLimiter{permits: make(chan struct{}, 1)}
		reportSignature, _ := limiter.acquirePermit(t.Context())
		var startedCount atomic.Int32
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() {
				limiter.acquirePermit(t.Context())
				startedCount.Add(1)
			})
		}
		for range 100 {
			time.Sleep(300 * time.Millisecond)
			reportSignature()
		}
		if count := startedCount.Load(); count != 0 {
			t.Errorf("%d jobs started without a permit while the device signed, expected 0", count)
		}
		stallTime := time.Now()
		group.Wait()
		if duration := time.Since(stallTime); duration > 2*permitTimeout {
			t.Errorf("jobs waited %s behind a hung one, expected at most %s", duration, 2*permitTimeout)
		}
	})
}
