package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestHeldMutexIsNoPauseAndClockStepStaysDetectable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stepMs atomic.Int64
		start := time.Now()
		n := &Node{Network: types.NewNetwork(types.Config{SlotDurationMs: 1000}, types.Root{})}
		n.Clock = func() int64 { return time.Since(start).Milliseconds() + stepMs.Load() }
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		go n.watchClock(ctx)
		for _, offsetMs := range []int64{0, 5000} {
			stepMs.Store(offsetMs)
			time.Sleep(10 * time.Second)
			synctest.Wait()
			if actual := syncer.IsClockStep(n.lastTickSlot.Load(), n.GetClockSlot()); actual != (offsetMs != 0) {
				t.Errorf("offset_ms=%d: is_clock_step=%t, expected %t", offsetMs, actual, !actual)
			}
		}
	})
}
