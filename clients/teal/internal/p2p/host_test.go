package p2p

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	manet "github.com/multiformats/go-multiaddr/net"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const testTimeout = time.Minute

// testHandler is a ready node that accepts every credential and message.
type testHandler struct {
	hello     wire.Hello
	assembled chan *types.SignedBlock
	validate  func()
	// validationErr is the result of every validation.
	validationErr error
	onGetHello    func()
	hasDropped    atomic.Bool
	// probe, if not nil, makes it a syncing node that knows no member, and decides each probe.
	probe func(context.Context, *wire.PeerStatus) bool
}

func (h *testHandler) GetHello() *wire.Hello {
	if h.onGetHello != nil {
		h.onGetHello()
	}
	return &h.hello
}

func (h *testHandler) ImportAssembled(block *types.SignedBlock) { h.assembled <- block }
func (h *testHandler) ValidateGossip(string, []byte) error      { h.validate(); return h.validationErr }
func (*testHandler) GetStatus() *wire.Status                    { return &wire.Status{IsReady: true} }
func (*testHandler) HasSyncedMarker() bool                      { return true }
func (h *testHandler) IsSyncing() bool                          { return h.probe != nil }
func (*testHandler) IsBlocked(types.EdKey) bool                 { return false }
func (*testHandler) HandleReplacedEntry(*wire.PeerEntry)        {}
func (*testHandler) HandleStatus()                              {}
func (*testHandler) CountPart(int)                              {}

func (h *testHandler) CheckCredential(*wire.SignedCredential, uint8, [32]byte) error {
	if h.probe != nil {
		return types.Reject("CRED-3", types.CodeUnknownMember, "the member does not exist")
	}
	return nil
}

func (*testHandler) ShouldProbe(*wire.SignedCredential, types.Code) bool { return true }

func (h *testHandler) ProbePeer(ctx context.Context, status *wire.PeerStatus) bool {
	return h.probe(ctx, status)
}

func (*testHandler) ServeRequest(uint8, []byte, wire.ResponseWriter) error {
	return wire.ErrUnavailable
}
func (*testHandler) HandlePreviewPart(types.Root, types.Transfers, []types.Root) {}

func (*testHandler) HandleMemberRefused(uint64)                            {}
func (*testHandler) HandleNewEntries()                                     {}
func (*testHandler) GetTimeMs() int64                                      { return 0 }
func (h *testHandler) GetPeerHello(types.EdKey) *wire.Hello                { return &h.hello }
func (*testHandler) HandleCredentialRefused(types.EdKey, *wire.Hello) bool { return false }
func (*testHandler) IsDeparting(*wire.SignedCredential, types.EdKey) bool  { return false }
func (*testHandler) GetUnincludedCertificate() *types.Certificate          { return nil }
func (*testHandler) IsUnresponsive() bool                                  { return false }

func (h *testHandler) CountGossip(_, result string, _ int) {
	if result == "dropped" {
		h.hasDropped.Store(true)
	}
}

// startHost starts a host on a free loopback port, connected to neighbours only: its Hello has no address.
func startHost(t testing.TB, slotDuration time.Duration, handler *testHandler, neighbours ...*Host) *Host {
	_, key, err := ed25519.GenerateKey(nil)
	testchain.Check(t, err)
	var bootNodes []wire.PeerEntry
	for _, neighbour := range neighbours {
		address, err := manet.ToNetAddr(neighbour.host.Network().ListenAddresses()[0])
		testchain.Check(t, err)
		bootNodes = append(bootNodes, wire.PeerEntry{PublicKey: neighbour.ownKey, PeerAddress: []byte(address.String())})
	}
	handler.hello.Config = types.Config{SlotDurationMs: uint64(slotDuration.Milliseconds()), MaxTransfersPerBlock: 20_000, VoteSubnetCount: 1}
	host, err := New(Parameters{
		Network: types.NewNetwork(handler.hello.Config, types.Root{}), Key: key, ListenAddress: "127.0.0.1:0", BootNodes: bootNodes,
		Book:        addressbook.New(types.EdKey(key[ed25519.SeedSize:]), 0, addressbook.Saved{}),
		TargetPeers: len(neighbours), GetMaxPeers: func() int { return 48 }, ServeRate: 1 << 20, Handler: handler, Logger: slog.New(slog.DiscardHandler),
	})
	testchain.Check(t, err)
	t.Cleanup(func() { _ = host.Close() })
	testchain.Check(t, host.Start())
	isPending := func(neighbour *Host) bool {
		return !slices.ContainsFunc(neighbour.ListStatuses(), func(status wire.PeerStatus) bool { return status.Key == host.ownKey })
	}
	for start := time.Now(); host.CountLivePeers() < len(neighbours) || slices.ContainsFunc(neighbours, isPending); time.Sleep(time.Millisecond) {
		if time.Since(start) > testTimeout {
			t.Fatalf("live peers=%d, expected %d in both directions", host.CountLivePeers(), len(neighbours))
		}
	}
	return host
}

func TestPartsAreRelayedOverTwoHops(t *testing.T) {
	const transferCount = 10*types.PartTransfers + 1
	block := &types.SignedBlock{Body: types.BlockBody{Transfers: make(types.Transfers, transferCount*types.TransferSize), Results: make([]byte, transferCount)}}
	_, _ = rand.NewChaCha8([32]byte{}).Read(block.Body.Transfers)
	block.Header.Position = types.NewPlainPosition(1)
	assembled, manifest := make(chan *types.SignedBlock, 2), types.NewBlockManifest(block)
	publisher := startHost(t, time.Hour, &testHandler{})
	relay := startHost(t, time.Hour, &testHandler{assembled: assembled}, publisher)
	last := startHost(t, time.Hour, &testHandler{assembled: assembled}, relay)
	publisher.StartAssembly(manifest, block.Body.Transfers)
	relay.StartAssembly(manifest, nil)
	last.StartAssembly(manifest, nil)
	for count := range 2 {
		select {
		case received := <-assembled:
			if !bytes.Equal(ssz.Encode(received), ssz.Encode(block)) {
				t.Error("an assembled block differs from the published one")
			}
		case <-time.After(testTimeout):
			t.Fatalf("assembled blocks=%d, expected 2", count)
		}
	}
}

func (*testHandler) IsBacked() bool { return true }
