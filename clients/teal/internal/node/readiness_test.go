package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// statusPorts has fixed statuses of live peers.
type statusPorts struct {
	idlePorts
	statuses []wire.PeerStatus
}

func (statusPorts) HasBootNodes() bool                { return true }
func (p statusPorts) ListStatuses() []wire.PeerStatus { return slices.Clone(p.statuses) }

func TestReadinessExpiresWhileTheLedgerIsLocked(t *testing.T) {
	f := newFixture(t, 0)
	f.becomeReady()
	f.Chain.mutex.Lock()
	for slot := range int64(7) {
		f.clockSlot.Store(slot)
		f.lastTickSlot.Store(slot)
		if actual := f.EvaluateSnapshot().IsReady(); actual != (slot <= 4) {
			t.Errorf("is_ready=%t after %d slots, expected %t", actual, slot, !actual)
		}
	}
	f.Chain.mutex.Unlock()
	f.Chain.withLock(func() {})
	if actual, _ := f.Chain.GetSyncState(); actual != syncer.StateSyncing {
		t.Errorf("state=%s once the lock is free, expected syncing", actual)
	}
}

func TestDelayedStatusesDoNotKeepANodeReady(t *testing.T) {
	for ageSlots, isReadyExpected := range map[int64]bool{5: true, 6: false} {
		f := newFixture(t, 10)
		status := wire.Status{ClockMs: uint64(f.Network.GetSlotStartMs(10 - ageSlots)), Head: f.builder.Block.Header}
		f.Host = statusPorts{statuses: []wire.PeerStatus{{Status: status, Member: 1, IsLive: true}}}
		f.becomeReady()
		if actual := f.EvaluateSnapshot().IsReady(); actual != isReadyExpected {
			t.Errorf("age_slots=%d: is_ready=%t, expected %t", ageSlots, actual, isReadyExpected)
		}
	}
}

func TestStartBeforeGenesisCountsAsSyncedOnlyUntilTheClockSteps(t *testing.T) {
	f := newFixture(t, -100_000)
	f.restartNode(t)
	actual := []bool{f.countsAsSynced()}
	f.clockSlot.Store(100)
	actual = append(actual, f.countsAsSynced())
	f.restartNode(t)
	actual = append(actual, f.countsAsSynced())
	if expected := []bool{true, false, false}; !slices.Equal(actual, expected) {
		t.Errorf("counts_as_synced=%t, expected %t", actual, expected)
	}
}

func TestLongWaitBehindShortHoldsOfTheLedgerEndsReadiness(t *testing.T) {
	f := newFixture(t, 0)
	f.becomeReady()
	var isWaiting atomic.Bool
	readClock := f.Clock
	f.Clock = func() int64 {
		defer isWaiting.Store(true)
		return readClock()
	}
	f.Chain.mutex.Lock()
	var waiter sync.WaitGroup
	waiter.Go(func() { f.Chain.withLock(func() {}) })
	testchain.WaitUntil(t, "the waiter has read the clock", isWaiting.Load)
	for _, slot := range []*atomic.Int64{&f.clockSlot, &f.lastTickSlot, &f.lastLockedSlot} {
		slot.Store(5)
	}
	f.Chain.mutex.Unlock()
	waiter.Wait()
	if f.EvaluateSnapshot().IsReady() {
		t.Error("is_ready=true after a wait of 5 slots, expected false")
	}
}
