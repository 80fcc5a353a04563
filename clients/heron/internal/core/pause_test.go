package core

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// SYNC-ROUND-4: exit (b) waits a slot after a pause, in which buffered statuses are replaced.
func TestStatusBufferedDuringAPauseDoesNotEndSyncing(t *testing.T) {
	for name, isTickFirst := range map[string]bool{"tick first": true, "status first": false} {
		t.Run(name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
			blocks := network.ExtendChain(network.Genesis, 3, true)
			network.Clock.Advance(network.Rules.Config.Slots(3))
			peer := newTestNode(t, network, chain.Options{}, blocks)
			n := newTestNode(t, network, chain.Options{}, blocks, peer)
			n.Chain.Store.MarkSynced()
			n.runSlots(1)
			n.checkStateAndHead(t, syncer.Syncing, blocks[2])

			bufferedStatus := peer.BuildStatus()
			newBlocks := network.ExtendChain(blocks[2], 8, true) // The clock advances by 5 slots.
			fixture.ImportBlocks(t, peer.Chain, newBlocks...)
			if isTickFirst {
				n.Sync.Tick()
			}
			n.Sync.RecordStatus(syncer.Peer{}, bufferedStatus)
			n.runTasks()
			n.checkStateAndHead(t, syncer.Syncing, blocks[2])
			n.runUntilSettled()
			n.checkStateAndHead(t, syncer.Ready, newBlocks[7])
		})
	}
}

// SYNC-ROUND-4: a round that a peer completed before a pause ends nothing, even before the next tick.
func TestRoundInterruptedByAPauseDoesNotEndSyncing(t *testing.T) {
	for name, test := range map[string]struct {
		isPaused, isTickFirst bool
		expectedState         syncer.State
	}{
		"no pause":    {expectedState: syncer.Ready},
		"tick first":  {isPaused: true, isTickFirst: true, expectedState: syncer.Syncing},
		"round first": {isPaused: true, expectedState: syncer.Syncing},
	} {
		t.Run(name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
			blocks := network.ExtendChain(network.Genesis, 6, true)
			n := newTestNode(t, network, chain.Options{}, blocks[:3], newTestNode(t, network, chain.Options{}, blocks[:3]))
			attachSigner(t, n, 0, 0)
			n.Chain.Store.MarkSynced()
			n.runSlots(1)
			network.Clock.Advance(n.Config.Slots(1))
			n.Sync.Tick()
			// The fetch from an unverified peer keeps the round running.
			n.Sync.RecordStatus(syncer.Peer{Key: types.EdKey{1}, IsUnverified: true}, newTestNode(t, network, chain.Options{}, blocks).BuildStatus())
			task, _ := n.Sync.NextTask()
			if task == nil {
				t.Fatal("task=nil, expected a fetch from the unverified peer")
			}
			if test.isPaused {
				network.Clock.Advance(n.Config.Slots(5))
			}
			if test.isTickFirst {
				n.Sync.Tick()
			}
			n.Sync.CompleteTask(task, syncer.Result{})
			n.runTasks()
			n.checkStateAndHead(t, test.expectedState, blocks[2])
		})
	}
}

// SYNC-ROUND-4: a peer stays live across a clock step, but only its next status completes a round.
func TestStatusBeforeAClockStepCompletesNoRound(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 1, true) // In slot 1, a recent head suffices for certified_head.
	network.Clock.Advance(network.Rules.Config.Slots(5))
	n := newTestNode(t, network, chain.Options{}, blocks, newTestNode(t, network, chain.Options{}, blocks))
	n.Sync.RecordStatus(syncer.Peer{}, n.peers[0].BuildStatus())
	network.Clock.UnixMs -= 5 * int64(n.Config.SlotDurationMs)
	n.runTasks()
	n.checkStateAndHead(t, syncer.Syncing, blocks[0])
	n.runSlots(1)
	n.checkStateAndHead(t, syncer.Ready, blocks[0])
}

// SYNC-ROUND-4: a backward step makes an old head recent. Whichever clock read of a round it
// precedes, that round does not record that the node has been synced.
func TestRoundInterruptedByAClockStepDoesNotMarkSynced(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 1, true) // In slot 1, a recent head suffices for certified_head.
	for stepIndex := 0; ; stepIndex++ {
		network.Clock.Advance(network.Rules.Config.Slots(5))
		n := newTestNode(t, network, chain.Options{}, blocks, newTestNode(t, network, chain.Options{}, blocks))
		n.Sync.RecordStatus(syncer.Peer{}, n.peers[0].BuildStatus())
		readCount := 0
		n.Chain.Clock = fixture.HookedClock{Clock: network.Clock, BeforeRead: func() {
			if readCount == stepIndex {
				network.Clock.UnixMs -= 5 * int64(n.Config.SlotDurationMs)
			}
			readCount++
		}}
		n.runTasks()
		if n.Chain.Store.WasSynced() {
			t.Fatalf("stepIndex=%d: WasSynced=true, expected false", stepIndex)
		}
		if readCount <= stepIndex {
			return
		}
	}
}

// SYNC-ROUND-4: a pause during MarkSynced prevents the transition to ready.
func TestPauseDuringMarkSyncedDoesNotEndSyncing(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 3, true)
	n := newTestNode(t, network, chain.Options{}, blocks, newTestNode(t, network, chain.Options{}, blocks))
	attachSigner(t, n, 0, 0)
	hasPaused, stateChange := false, n.Signals.State.Next()
	n.Chain.Clock = fixture.HookedClock{Clock: network.Clock, BeforeRead: func() {
		if !hasPaused && n.Chain.Store.WasSynced() {
			hasPaused = true
			network.Clock.Advance(n.Config.Slots(5))
		}
	}}
	n.runUntilSettled()
	n.checkStateAndHead(t, syncer.Syncing, blocks[2])
	if !hasPaused || n.Signals.State.Next() != stateChange {
		t.Fatalf("hasPaused=%t, expected true and no change of the state", hasPaused)
	}
	n.runSlots(2)
	n.checkStateAndHead(t, syncer.Ready, blocks[2])
}
