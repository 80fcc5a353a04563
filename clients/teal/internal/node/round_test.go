package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

type noOpPeerPort struct{ unconfiguredPeerPort }

func (noOpPeerPort) SetTopics([]string) error { return nil }
func (noOpPeerPort) CheckPeers(bool, int64)   {}
func (noOpPeerPort) BroadcastStatus()         {}

type noOpForwarder struct{ Forwarder }

func (noOpForwarder) SetNodes(_, _ []wire.RouteNode) {}

// roundFixture is a syncing node whose running round meets exit (a) while clockSlot is at most 2.
type roundFixture struct {
	*Node
	clockSlot int64
	round     syncer.Round
}

func newRoundFixture(t *testing.T, clockSlot int64) *roundFixture {
	f := &roundFixture{Node: newGenesisNode(t, syncer.StateSyncing), clockSlot: clockSlot}
	var err error
	f.store, err = store.Open(t.TempDir())
	testchain.Check(t, err)
	t.Cleanup(func() { testchain.Check(t, f.store.Close()) })
	f.Host, f.Logger, f.Clock = noOpPeerPort{}, slog.New(slog.DiscardHandler), func() int64 { return f.Network.GetSlotStartMs(f.clockSlot) }
	f.Syncer, f.pool, f.isPinned = &syncer.Syncer{}, &pool.Pool{}, true
	f.gossip, f.Forwarder = &gossip.Validator{}, noOpForwarder{}
	f.hello.Store(&wire.Hello{})
	f.publishSnapshot()
	f.round = syncer.Round{IsConfigured: true, SyncingSince: f.snapshot.Load().StateSince, LiveCount: 1, CompletedCount: 1}
	time.Sleep(time.Millisecond) // A later period has a different StateSince.
	return f
}

// SYNC-ROUND-4
func TestInterruptedRoundNeitherEndsSyncingNorWritesSyncedRecord(t *testing.T) {
	for name, test := range map[string]struct {
		startSlot, endSlot int64
		tickSlots          []int64
		isReadyExpected    bool
	}{
		"no pause":                               {startSlot: -2, endSlot: 2, isReadyExpected: true},
		"pause without a tick":                   {startSlot: -3, endSlot: 2},
		"pause and a tick":                       {startSlot: -3, tickSlots: []int64{2}, endSlot: 2},
		"backward step without a tick":           {startSlot: 100, endSlot: 2},
		"backward step that only a tick detects": {startSlot: 6, tickSlots: []int64{1}, endSlot: 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newRoundFixture(t, test.startSlot)
				for _, f.clockSlot = range test.tickSlots {
					f.runLocked(f.tickMachine)
				}
				f.clockSlot = test.endSlot
				f.FinishRound(f.round)
				if f.isReady() != test.isReadyExpected {
					t.Errorf("is_ready=%t, expected %t", f.isReady(), test.isReadyExpected)
				}
				hasSynced, err := loadSetting[bool](f.Node, settingSynced)
				testchain.Check(t, err)
				if hasSynced != test.isReadyExpected {
					t.Errorf("stored has_synced=%t, expected %t", hasSynced, test.isReadyExpected)
				}
			})
		})
	}
}

// SYNC-ROUND-4
func TestPauseDuringSyncedRecordWriteDoesNotPublishReadyState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRoundFixture(t, 0)
		f.Clock = func() int64 {
			if f.machine.HasSynced {
				return f.Network.GetSlotStartMs(5)
			}
			return f.Network.GetSlotStartMs(0)
		}
		f.FinishRound(f.round)
		if actual, since := f.GetSyncState(); actual != syncer.StateSyncing || !since.After(f.round.SyncingSince) {
			t.Errorf("state=%s for %s, expected a new period of syncing", actual, time.Since(since))
		}
	})
}
