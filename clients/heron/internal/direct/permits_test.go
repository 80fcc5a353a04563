package direct

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPermitOutlastsItsLeaseOnlyInTheHandler(t *testing.T) {
	newSleep := func(duration time.Duration) func() error {
		return func() error {
			time.Sleep(duration)
			return nil
		}
	}
	for _, test := range []struct{ read, handle, expectedWait time.Duration }{{time.Hour, 0, time.Second}, {0, time.Hour, time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			permits, startedAt := make(permitPool, 1), time.Now()
			var holder sync.WaitGroup
			defer holder.Wait()
			holder.Go(func() { _ = permits.runWithPermit(time.Second, newSleep(test.read), newSleep(test.handle)) })
			synctest.Wait()
			if err := permits.runWithPermit(time.Second, newSleep(0), newSleep(0)); err != nil || time.Since(startedAt) != test.expectedWait {
				t.Errorf("wait=%s with error=%v, expected %s", time.Since(startedAt), err, test.expectedWait)
			}
		})
	}
}
