package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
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

type unconfiguredPeerPort struct{ PeerPort }

func (unconfiguredPeerPort) IsConfigured() bool { return false }

func newGenesisNode(t *testing.T, syncState syncer.State) *Node {
	builder := testchain.New(t, 4, 1, 8)
	tree, err := chain.NewAtGenesis(chain.Parameters{
		Verifier: builder.Verifier, GenesisSet: builder.State.Core.Sets.Active, Store: chain.NewMemoryStore(),
	}, builder.State, builder.Block)
	testchain.Check(t, err)
	return &Node{Network: builder.Verifier.Network, chain: tree, machine: syncer.Machine{State: syncState}}
}

// The published snapshot still says ready until the tick's holder releases the mutex.
func TestPauseStaysDetectableAfterTheTickThatFindsIt(t *testing.T) {
	n := newGenesisNode(t, syncer.StateReady)
	n.Host, n.Logger, n.Clock = unconfiguredPeerPort{}, slog.New(slog.DiscardHandler), func() int64 { return n.Network.GetSlotStartMs(6) }
	n.tickMachine()
	if n.isReady() || !syncer.IsClockStep(n.lastTickSlot.Load(), n.GetClockSlot()) {
		t.Errorf("state=%s and last_tick_slot=%d, expected syncing and 0", n.machine.State, n.lastTickSlot.Load())
	}
}

func TestRoundFromBeforeAPauseDoesNotEndSyncing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, start := newGenesisNode(t, syncer.StateSyncing), time.Now()
		n.Host, n.Clock = unconfiguredPeerPort{}, func() int64 { return n.Network.GetSlotStartMs(100) + time.Since(start).Milliseconds() }
		n.isPinned, n.machine.HasSynced, n.machine.SlotDuration = true, true, time.Second
		n.publishSnapshot()
		if n.hasPausedWhileSyncing() {
			t.Fatal("has_paused=true at the start, expected false")
		}
		time.Sleep(n.Network.GetDuration(7))
		n.FinishRound(syncer.Round{IsConfigured: true, SyncingSince: start, Delay: time.Second, LiveCount: 1, CompletedCount: 1})
		if actual, since := n.GetSyncState(); actual != syncer.StateSyncing || time.Since(since) != 0 || n.hasPausedWhileSyncing() {
			t.Errorf("state=%s for %s, expected a new period of syncing", actual, time.Since(since))
		}
	})
}
