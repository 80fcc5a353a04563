package node

import (
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func TestInterruptedPassNeitherEndsSyncingNorWritesSyncedMarker(t *testing.T) {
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
				f := newFixture(t, test.startSlot)
				pass := f.newPass()
				for _, slot := range test.tickSlots {
					f.clockSlot.Store(slot)
					f.Chain.withLockAndPublish(f.Chain.tickReadiness)
				}
				f.clockSlot.Store(test.endSlot)
				f.Chain.FinishPass(pass)
				if f.Chain.isReady() != test.isReadyExpected {
					t.Errorf("is_ready=%t, expected %t", f.Chain.isReady(), test.isReadyExpected)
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

func TestPauseDuringSyncedMarkerWriteDoesNotPublishReadyState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		pass := f.newPass()
		f.Clock = func() int64 {
			if f.hasSyncedMarker.Load() {
				return f.Network.GetSlotStartMs(5)
			}
			return f.Network.GetSlotStartMs(0)
		}
		f.Chain.FinishPass(pass)
		if actual, since := f.Chain.GetSyncState(); actual != syncer.StateSyncing || !since.After(pass.SyncingSince) {
			t.Errorf("state=%s for %s, expected a new period of syncing", actual, time.Since(since))
		}
	})
}
