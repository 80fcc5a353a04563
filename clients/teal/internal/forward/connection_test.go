package forward

import (
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// fixture is a forwarder with a connection to a port that accepts every credential, and reads only when the test does.
type fixture struct {
	*Forwarder
	t         *testing.T
	hello     wire.Hello
	nodes     []wire.RouteNode
	accepted  chan *direct.Connection
	receiver  *direct.Connection
	clockSlot atomic.Int64
}

func (f *fixture) GetHello() *wire.Hello                                       { return &f.hello }
func (*fixture) GetSegmentLimit() int                                          { return 1 }
func (*fixture) IsBlocked(types.EdKey) bool                                    { return false }
func (*fixture) HandleDuplicate([]byte)                                        {}
func (*fixture) CheckCredential(*wire.SignedCredential, uint8, [32]byte) error { return nil }

func (f *fixture) ServeDirect(connection *direct.Connection) error {
	f.accepted <- connection
	<-f.t.Context().Done()
	return nil
}

func newFixture(t *testing.T) *fixture {
	config, logger := types.Config{SlotDurationMs: 60_000, SlotsPerEpoch: 32}, slog.New(slog.DiscardHandler)
	f := &fixture{t: t, hello: wire.Hello{Config: config, DirectAddress: []byte("127.0.0.1:1")}, accepted: make(chan *direct.Connection)}
	startPort := func() (*direct.Port, wire.RouteNode) {
		publicKey, key, err := ed25519.GenerateKey(nil)
		testchain.Check(t, err)
		port, err := direct.Listen("127.0.0.1:0", key, types.NewNetwork(config, types.Root{}), f, logger)
		testchain.Check(t, err)
		t.Cleanup(func() { _ = port.Close() })
		go port.Serve()
		return port, wire.RouteNode{PublicKey: types.EdKey(publicKey), DirectAddress: []byte(port.GetAddress())}
	}
	port, _ := startPort()
	_, node := startPort()
	f.Forwarder, f.nodes = New(port, time.Minute, func() time.Duration { return time.Minute }, f.clockSlot.Load, logger, nil), []wire.RouteNode{node}
	t.Cleanup(func() { _ = f.Close() })
	f.SetNodes(f.nodes, nil)
	f.receiver = <-f.accepted
	return f
}

// sendPlan sends the nonces below endNonce of one sender for slot.
func (f *fixture) sendPlan(slot, resendNumber, endNonce uint64) {
	plan, transfers := &pool.Plan{Slot: slot, ResendNumber: resendNumber}, make(types.Transfers, endNonce*types.TransferSize)
	for nonce := range endNonce {
		binary.LittleEndian.PutUint64(transfers.Get(int(nonce))[24:], nonce)
	}
	plan.AddTransfers(transfers)
	f.Send(f.nodes, plan)
}

func (f *fixture) readBatch() *wire.TransferBatch {
	_, payload, err := f.receiver.ReadFrame()
	testchain.Check(f.t, err)
	batch, err := types.Decode[wire.TransferBatch](payload)
	testchain.Check(f.t, err)
	return batch
}

func TestTransferIsLeftOutOfOnlyTheNextSlotsBatches(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		slot, resendNumber, endNonce uint64
		expected                     []uint64
	}{
		{1, 0, 2, []uint64{0, 1}}, {2, 0, 3, []uint64{2}}, {3, 0, 4, []uint64{0, 1, 3}}, {4, 0, 4, []uint64{2}},
		{5, 1, 4, []uint64{0, 1, 2, 3}}, {7, 1, 2, []uint64{0, 1}}, {7, 1, 3, []uint64{2}}, {8, 1, 4, []uint64{3}},
	} {
		f.sendPlan(step.slot, step.resendNumber, step.endNonce)
		var nonces []uint64
		for record := range slices.Chunk(f.readBatch().Transfers, types.TransferSize) {
			nonces = append(nonces, record.Get(0).GetNonce())
		}
		if !slices.Equal(nonces, step.expected) {
			t.Errorf("step=%+v: nonces=%d", step, nonces)
		}
	}
}

func TestSlowReaderGetsLittleForASlotThatHasStarted(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the limit of unsent bytes needs Linux")
	}
	// The default receive buffer takes about 1,000 transfers, and a default send buffer up to 32,000.
	const planCount, maxLateCount = 100_000, 8000
	f := newFixture(t)
	f.sendPlan(1, 0, planCount)
	first := f.readBatch()
	time.Sleep(200 * time.Millisecond) // The buffers fill. A slow machine only sends less.
	f.clockSlot.Store(1)
	time.AfterFunc(200*time.Millisecond, func() { f.sendPlan(3, 0, 1) })
	lateCount := 0
	for batch := f.readBatch(); batch.Slot == 1; batch = f.readBatch() {
		lateCount += batch.Transfers.Len()
	}
	if first.Transfers.Len() > 256 || lateCount > maxLateCount {
		t.Errorf("batch_size=%d and late_count=%d, expected at most 256 and %d", first.Transfers.Len(), lateCount, maxLateCount)
	}
}
