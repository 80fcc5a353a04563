package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// clockPeerPorts has one live peer, whose clock is offsetSlots ahead of the node's.
type clockPeerPorts struct {
	idlePorts
	node        *Node
	offsetSlots int64
}

func (p clockPeerPorts) ListStatuses() []wire.PeerStatus {
	status := wire.PeerStatus{IsLive: true, Member: 1, ReceivedAt: time.Now()}
	status.ClockMs = uint64(p.node.Network.GetSlotStartMs(p.node.GetClockSlot() + p.offsetSlots))
	return []wire.PeerStatus{status}
}

// connectClockPeer gives the node a clockPeerPorts until its next restart.
func (f *fixture) connectClockPeer(offsetSlots int64) {
	f.Host = clockPeerPorts{node: f.Node, offsetSlots: offsetSlots}
}

const slowClockLagSlots = 30

// runSlowCatchUp finalizes 40 blocks while the node's clock is slowClockLagSlots behind, after a call of connectPeers.
// It then corrects the clock, imports the remaining blocks and runs an epoch's maintenance without advancing the clock.
func runSlowCatchUp(t *testing.T, connectPeers func(*fixture), isRestarted bool) *fixture {
	f := newFixture(t, 40)
	f.Options.RetainEpochs = 2
	slotScheduler := newScheduler(f.Node)
	catchUp := func() {
		for int64(f.builder.Block.Header.Slot) < f.GetClockSlot() {
			testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{Certificates: f.builder.Certify()}, nil)))
		}
		slotScheduler.runEpochMaintenance(f.GetSnapshot())
	}
	connectPeers(f)
	catchUp()
	f.lastTickSlot.Store(f.clockSlot.Add(slowClockLagSlots))
	if isRestarted {
		f.restartNode(t)
		slotScheduler = newScheduler(f.Node)
	}
	f.connectClockPeer(0)
	catchUp()
	return f
}

// checkPrunedOnlyAfterRetention must follow runSlowCatchUp.
func (f *fixture) checkPrunedOnlyAfterRetention(t *testing.T) {
	if slot := f.store.GetEarliestSlot(); slot != 0 {
		t.Errorf("earliest_slot=%d in the slot of the finalization, expected 0", slot)
	}
	f.importBlocks(t, 32, true)
	if slot := f.store.GetEarliestSlot(); slot < 40 {
		t.Errorf("earliest_slot=%d after twice the retention period, expected at least 40", slot)
	}
}

func TestSlowClockDuringACatchUpDoesNotShortenRetention(t *testing.T) {
	for name, connectPeers := range map[string]func(*fixture){
		"peer with a correct clock": func(f *fixture) { f.connectClockPeer(slowClockLagSlots) },
		"peers disconnected":        func(*fixture) {},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isRestarted=%t", name, isRestarted), func(t *testing.T) {
				runSlowCatchUp(t, connectPeers, isRestarted).checkPrunedOnlyAfterRetention(t)
			})
		}
	}
}

func TestClockCorrectionWhileRunningDoesNotShortenRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := runSlowCatchUp(t, func(f *fixture) { f.connectClockPeer(0) }, false)
		f.checkPrunedOnlyAfterRetention(t)
	})
}

// This is an expected failure: it is skipped while bug 820 shows, and fails once that is fixed.
func TestCorrectionOfAllClocksAtARestartDoesNotShortenRetention(t *testing.T) {
	f := runSlowCatchUp(t, func(f *fixture) { f.connectClockPeer(0) }, true)
	slot := f.store.GetEarliestSlot()
	if slot == 0 {
		t.Fatal("earliest_slot=0: bug 820 no longer shows, so make this an ordinary test")
	}
	t.Skipf("expected failure (bug 820): earliest_slot=%d in the slot of the finalization, expected 0", slot)
}
