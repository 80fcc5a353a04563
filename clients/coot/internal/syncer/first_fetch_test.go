package syncer

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// concurrentHost runs each job in a goroutine.
type concurrentHost struct{ inlineHost }

func (concurrentHost) StartJob(job func()) { go job() }

// slowFetchFixture is a node with an old head and the synced marker, and is that node's Network.
// Member 1 has the same head. Member 2, with a quarter of the stake, announces a better one.
type slowFetchFixture struct {
	t       *testing.T
	network *testchain.Network
	syncer  *Syncer
	head    *testchain.Tip
	// frames supplies the open request's response. A nil frame ends it.
	frames chan []byte
}

// newSlowFetchFixture returns once member 2's first fetch is slow and is the only unmet condition of exit (b).
func newSlowFetchFixture(t *testing.T) *slowFetchFixture {
	network := testchain.New(t, 4, 1)
	f := &slowFetchFixture{t: t, network: network, head: network.ExtendCertified(network.Genesis), frames: make(chan []byte)}
	blockChain := network.OpenChain(new(memstore.Store), chain.Options{})
	network.ImportBlocks(blockChain, f.head)
	network.Clock.Set(network.GetSlotStart(20))
	f.syncer = New(Options{
		Chain: blockChain, Clock: network.Clock, Network: f, Logger: slog.New(slog.DiscardHandler),
		Host: concurrentHost{inlineHost{blockChain}}, AssumeSynced: true,
	})
	f.assertStateAfter(0, Syncing)
	f.assertStateAfter(network.GetDuration(1), Syncing)
	return f
}

func (*slowFetchFixture) ListSilentStatuses() []wire.PeerStatus { return nil }

func (f *slowFetchFixture) IsConfigured() bool { return true }

func (f *slowFetchFixture) ListStatuses() []wire.PeerStatus {
	now, clockMs := f.network.Clock.Elapsed(), uint64(f.network.Clock.Now().UnixMilli())
	return []wire.PeerStatus{
		{Key: types.EdKey{1}, Member: 1, ReceivedAt: now, Status: types.Status{ClockMs: clockMs, Head: f.head.Header}},
		{Key: types.EdKey{2}, Member: 2, ReceivedAt: now, Status: types.Status{ClockMs: clockMs,
			Head: types.BlockHeader{Position: types.NewSlotPosition(19), JustifiedPosition: types.NewSlotPosition(18)}}},
	}
}

func (f *slowFetchFixture) SendRequest(ctx context.Context, request *wire.Request) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case frame := <-f.frames:
			if frame == nil {
				return wire.ErrUnavailable
			}
			err := request.HandleData(frame)
			if err != nil {
				return err
			}
		}
	}
}

func (f *slowFetchFixture) sendFrame(frame []byte) {
	f.frames <- frame
	synctest.Wait()
}

func (f *slowFetchFixture) assertStateAfter(delay time.Duration, expected State) {
	f.t.Helper()
	f.network.Clock.Set(f.network.Clock.Now().Add(delay))
	f.syncer.HandleTick()
	// The first Step may end a pass, and the second then runs the next one.
	for range 2 {
		f.syncer.Step(f.t.Context())
		synctest.Wait()
	}
	if state := f.syncer.RefreshState(); state != expected {
		f.t.Fatalf("SYNC-READY-2: state=%s at clock_slot=%d, expected %s", state, f.syncer.getClockSlot(), expected)
	}
}

func TestOnlyFirstBlockFetchDelaysExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFetchFixture(t)
		f.sendFrame(nil)
		f.assertStateAfter(f.network.GetDuration(1), Syncing) // The second fetch starts.
		f.assertStateAfter(f.syncer.getSlowTimeout(), Ready)
	})
}

func TestNewPeriodResetsFirstBlockFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFetchFixture(t)
		f.sendFrame(nil)
		f.assertStateAfter(f.network.GetDuration(pauseSlots), Syncing)
		f.assertStateAfter(f.network.GetDuration(1), Syncing)
	})
}

func TestOpenFetchDelaysExitByTwoSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFetchFixture(t)
		slotDuration := f.network.GetDuration(1)
		f.assertStateAfter(slotDuration, Syncing)
		f.sendFrame(f.head.Encode())
		f.assertStateAfter(slotDuration-time.Millisecond, Syncing)
		f.assertStateAfter(time.Millisecond, Ready)
	})
}

func TestFetchedCertificateRestartsTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFetchFixture(t)
		slotDuration := f.network.GetDuration(1)
		f.assertStateAfter(slotDuration, Syncing)
		f.sendFrame(f.network.ExtendCertified(f.head).Encode())
		f.assertStateAfter(slotDuration, Syncing)
		f.assertStateAfter(slotDuration, Syncing)
		f.assertStateAfter(slotDuration, Ready)
	})
}

// lateEndPeer sends its frame at once, and calls beforeEnd before the response ends.
type lateEndPeer struct {
	repeatingPeer
	beforeEnd func()
}

func (p *lateEndPeer) SendRequest(ctx context.Context, request *wire.Request) error {
	defer p.beforeEnd()
	return p.repeatingPeer.SendRequest(ctx, request)
}

func TestWaitForAFrameRunsOnAcrossResponses(t *testing.T) {
	network, peer := testchain.New(t, 1, 1), new(lateEndPeer)
	syncer := newSyncer(network, &peer.repeatingPeer)
	syncer.Network = peer
	open, isSlow := syncer.newFetch(t.Context(), peer.status), false
	peer.beforeEnd = func() {
		network.Clock.Set(network.Clock.Now().Add(syncer.getSlowTimeout() * 2 / 3))
		isSlow = open.getTimeUntilSlow() == 0
	}
	for _, expected := range []bool{false, true} {
		_ = open.sendRequest(t.Context(), wire.RequestBlocksAfter, nil, func([]byte) error {
			open.isFrameRedundant = true
			return nil
		})
		if isSlow != expected {
			t.Fatalf("SYNC-FETCH-3: is_slow=%t after request_count=%d, expected %t", isSlow, peer.requestCount, expected)
		}
	}
}
