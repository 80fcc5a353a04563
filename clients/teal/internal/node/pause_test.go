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
		n := &Node{Network: types.NewNetwork(types.Config{SlotDurationMs: 1000}, types.Root{}), Chain: new(ChainService)}
		n.Clock = func() int64 { return time.Since(start).Milliseconds() + stepMs.Load() }
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		n.Chain.mutex.Lock()
		defer n.Chain.mutex.Unlock()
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

// The published snapshot still says ready until the tick's holder publishes its changes.
func TestPauseStaysDetectableAfterTheTickThatFindsIt(t *testing.T) {
	f := newFixture(t, 0)
	f.becomeReady()
	f.clockSlot.Store(6)
	f.Chain.mutex.Lock()
	defer f.Chain.mutex.Unlock()
	f.Chain.tickReadiness()
	if f.Chain.isReady() || !syncer.IsClockStep(f.lastTickSlot.Load(), f.GetClockSlot()) {
		t.Errorf("state=%s and last_tick_slot=%d, expected syncing and 0", f.Chain.state, f.lastTickSlot.Load())
	}
}

func TestPassFromBeforeAPauseDoesNotEndSyncing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 100)
		f.hasSyncedMarker.Store(true)
		pass := f.newPass()
		if f.Chain.hasPausedWhileSyncing() {
			t.Fatal("has_paused=true at the start, expected false")
		}
		f.clockSlot.Store(107)
		f.Chain.FinishPass(pass)
		if actual, since := f.Chain.GetSyncState(); actual != syncer.StateSyncing || time.Since(since) != 0 || f.Chain.hasPausedWhileSyncing() {
			t.Errorf("state=%s for %s, expected a new period of syncing", actual, time.Since(since))
		}
	})
}
