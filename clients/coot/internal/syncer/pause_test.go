package syncer

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const pauseSlots = 10

// steppingClock adds an offset to the system time, but not to the monotonic time.
type steppingClock struct {
	*clock.Manual
	offset time.Duration
	// afterRead runs once, after the next read of the system time. It may be nil.
	afterRead func()
}

func (c *steppingClock) Now() time.Time {
	defer runHookOnce(&c.afterRead)
	return c.Manual.Now().Add(c.offset)
}

func runHookOnce(hook *func()) {
	if run := *hook; run != nil {
		*hook = nil
		run()
	}
}

// pauseFixture is a syncing node whose head is the genesis block, and is that node's Network.
type pauseFixture struct {
	t        *testing.T
	syncer   *Syncer
	clock    *steppingClock
	statuses []wire.PeerStatus
	// afterList runs once, after the next ListStatuses. It may be nil.
	afterList func()
}

// newPauseFixture starts at slot pauseSlots, so the head is not recent for SYNC-READY-2.
func newPauseFixture(t *testing.T, wasSynced bool) *pauseFixture {
	network := testchain.New(t, 1, 1)
	network.Clock.Set(network.GetSlotStart(pauseSlots))
	f := &pauseFixture{t: t, clock: &steppingClock{Manual: network.Clock}}
	blockChain := network.OpenChain(new(memstore.Store), chain.Options{})
	f.syncer = New(Options{
		Chain: blockChain, Clock: f.clock, Network: f, Logger: slog.New(slog.DiscardHandler),
		Host: inlineHost{blockChain}, AssumeSynced: wasSynced,
	})
	return f
}

func (*pauseFixture) ListSilentStatuses() []wire.PeerStatus { return nil }

func (f *pauseFixture) IsConfigured() bool { return true }

func (f *pauseFixture) ListStatuses() []wire.PeerStatus {
	defer runHookOnce(&f.afterList)
	return slices.DeleteFunc(slices.Clone(f.statuses), func(peer wire.PeerStatus) bool {
		return f.clock.Elapsed() > peer.ReceivedAt+f.syncer.Chain.Network.GetDuration(timing.PeerLiveness)
	})
}

func (f *pauseFixture) SendRequest(context.Context, *wire.Request) error {
	return wire.ErrUnavailable
}

// receiveStatus delivers a status from peer that announces the node's own head.
func (f *pauseFixture) receiveStatus(peer wire.PeerStatus) {
	peer.Head, peer.ReceivedAt = f.syncer.Chain.GetView().Head.Header, f.clock.Elapsed()
	peer.ClockMs = uint64(f.clock.Manual.Now().Add(f.clock.offset).UnixMilli())
	f.statuses = append(slices.DeleteFunc(f.statuses, func(other wire.PeerStatus) bool { return other.Key == peer.Key }), peer)
}

func (f *pauseFixture) advanceClock(slotCount timing.SlotTimer) {
	f.clock.Set(f.clock.Manual.Now().Add(f.syncer.Chain.Network.GetDuration(slotCount)))
}

// prepareExit delivers a live peer's status and lets the wait of a slot for is_settled pass, so the next pass can end syncing.
func (f *pauseFixture) prepareExit() {
	f.t.Helper()
	f.receiveStatus(wire.PeerStatus{})
	f.assertStateAfterStep(Syncing)
	f.advanceClock(1)
}

// simulatePause lets pauseSlots pass without a tick, and then delivers a stale status that waited in the socket.
func (f *pauseFixture) simulatePause() {
	f.advanceClock(pauseSlots)
	f.receiveStatus(wire.PeerStatus{})
}

func (f *pauseFixture) assertStateAfterStep(expected State) {
	f.t.Helper()
	f.syncer.Step(f.t.Context())
	if state := f.syncer.RefreshState(); state != expected {
		f.t.Fatalf("SYNC-ROUND-4: state=%s at clock_slot=%d with head_slot=0, expected %s", state, f.syncer.getClockSlot(), expected)
	}
}

func TestPauseWhileSyncingStartsNewPeriod(t *testing.T) {
	for name, interrupt := range map[string]func(*pauseFixture){
		"pause between passes":  (*pauseFixture).simulatePause,
		"pause before a tick":   func(f *pauseFixture) { f.simulatePause(); f.syncer.HandleTick() },
		"pause during a pass":   func(f *pauseFixture) { f.afterList = f.simulatePause },
		"pause during a tick":   func(f *pauseFixture) { f.clock.afterRead = f.simulatePause; f.syncer.HandleTick() },
		"pause before the exit": func(f *pauseFixture) { f.afterList = func() { f.afterList = f.simulatePause } },
		"forward clock step":    func(f *pauseFixture) { f.clock.offset = f.syncer.Chain.Network.GetDuration(pauseSlots) },
		"backward clock step":   func(f *pauseFixture) { f.clock.offset = -f.syncer.Chain.Network.GetDuration(maxTickDistanceSlots + 2) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newPauseFixture(t, true)
			f.prepareExit()
			interrupt(f)
			f.assertStateAfterStep(Syncing)
			f.prepareExit()
			f.assertStateAfterStep(Ready)
		})
	}
}

func TestStatusFromBeforeClockStepCompletesNoPass(t *testing.T) {
	f := newPauseFixture(t, true)
	f.prepareExit()
	f.clock.offset = f.syncer.Chain.Network.GetDuration(pauseSlots)
	f.syncer.HandleTick()
	// An unverified peer's status starts the passes, while the other peer is still live by the monotonic clock.
	f.receiveStatus(wire.PeerStatus{Key: types.EdKey{1}, Member: wire.GetUnverifiedMember(types.EdKey{1})})
	f.assertStateAfterStep(Syncing)
	f.advanceClock(1)
	f.assertStateAfterStep(Syncing)
	f.receiveStatus(wire.PeerStatus{})
	f.assertStateAfterStep(Ready)
}

func TestInterruptedPassDoesNotSetSyncedFlag(t *testing.T) {
	f := newPauseFixture(t, false)
	f.prepareExit()
	// After this clock step the head is recent.
	f.afterList = func() { f.clock.offset = -f.syncer.Chain.Network.GetDuration(pauseSlots) }
	f.assertStateAfterStep(Syncing)
	if f.syncer.Chain.HasFlag(syncedFlag) {
		t.Fatalf("SYNC-ROUND-4: flag=%q is set, expected it unset because the node was never ready", syncedFlag)
	}
}

func TestPassStartsOneSlotAfterTheFirstStatus(t *testing.T) {
	f := newPauseFixture(t, true)
	for index := range byte(2) {
		f.receiveStatus(wire.PeerStatus{Key: types.EdKey{index}})
		f.assertStateAfterStep(Syncing)
		f.advanceClock(0.5)
	}
	f.assertStateAfterStep(Ready)
}
