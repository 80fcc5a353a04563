package p2p

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/multiformats/go-multistream"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// testNode is a ready node on the loopback interface that accepts all gossip but routes. Its clock stands still, so no part times out.
type testNode struct {
	network   *Network
	assembled chan *types.Block
	// validated has the data of each gossiped message.
	validated chan string
}

func (*testNode) GetStatus() *types.Status { return &types.Status{IsReady: true} }

func (*testNode) IsBacked() bool { return true }

func (*testNode) IsSyncing() bool { return false }

func (*testNode) GetReadyPeriod() (bool, time.Duration) { return true, 0 }

func (*testNode) HasSyncedMarker() bool { return true }

// ProbePeer finds a later record only at the node with survivorKeyNumber.
func (*testNode) ProbePeer(_ context.Context, status wire.PeerStatus) bool {
	return status.Key == testchain.GetPublicKey(survivorKeyNumber)
}

func (*testNode) HandleStatus(*types.Status) {}

func (*testNode) Serve(uint8, []byte, wire.Send) error { return wire.ErrUnavailable }

func (*testNode) CountReceivedBlockBytes(int) {}

func (*testNode) CountBan() {}

func (n *testNode) HandleAssembledBlock(block *types.Block) { n.assembled <- block }

func (n *testNode) CountGossip(_, _ string)                             {}
func (*testNode) EncodeUnincludedCertificate() []byte                   { return nil }
func (*testNode) HandleUnincludedCertificate(types.EdKey, []byte) error { return nil }
func (*testNode) IsWithholding() bool                                   { return false }

func (n *testNode) ValidateGossip(_ types.EdKey, topic string, data []byte) gossip.Result {
	if topic == gossip.TopicRoute {
		return gossip.Result{Verdict: gossip.Ignore}
	}
	n.validated <- string(data)
	return gossip.Result{Verdict: gossip.Accept}
}

// startNode starts a node that dials exactly bootNodes.
func startNode(t testing.TB, genesis *testchain.Network, keyNumber uint64, bootNodes ...*testNode) *testNode {
	return startMemberNode(t, genesis, 0, keyNumber, bootNodes...)
}

func startMemberNode(t testing.TB, genesis *testchain.Network, member, keyNumber uint64, bootNodes ...*testNode) *testNode {
	signed := genesis.SignCredential(types.Credential{Member: member, Role: types.RoleNode, Subject: testchain.GetPublicKey(keyNumber)}, 1<<32+member)
	node := &testNode{assembled: make(chan *types.Block, 1), validated: make(chan string, 16)}
	identity, err := wire.NewIdentity(wire.IdentityOptions{
		Chain: genesis.OpenChain(new(memstore.Store), chain.Options{}), Clock: genesis.Clock, PrivateKey: ed25519.PrivateKey(testchain.GetKey(keyNumber)),
		ReadCredentials: func() ([]types.SignedCredential, error) { return []types.SignedCredential{signed}, nil },
		IsBlocked:       func(types.EdKey) bool { return false },
	})
	options := Options{
		Identity: identity, Book: addressbook.New(testchain.GetPublicKey(keyNumber), member), DialSignal: limits.NewSignal(),
		Exchange: broadcast.New(&genesis.Config, genesis.Clock, rand.New(rand.NewPCG(keyNumber, 0))),
		Node:     node, Logger: slog.New(slog.DiscardHandler), ListenAddress: "127.0.0.1:0", DataDirectory: t.TempDir(), TargetPeers: 10, MaxPeers: 48,
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, bootNode := range bootNodes {
		address, err := manet.ToNetAddr(bootNode.network.host.Network().ListenAddresses()[0])
		check(err)
		options.BootNodes = append(options.BootNodes, types.PeerEntry{PublicKey: bootNode.network.Identity.GetPublicKey(), PeerAddress: []byte(address.String())})
	}
	check(err)
	node.network, err = New(options)
	check(err)
	check(node.network.Start())
	t.Cleanup(func() {
		node.network.Stop()
		check(node.network.host.Close())
	})
	return node
}

func TestPartsAreRelayedOverTwoHops(t *testing.T) {
	genesis := testchain.New(t, 1, 20_000)
	signed := &types.SignedBlock{Header: types.BlockHeader{Position: types.NewSlotPosition(1)}}
	for nonce := range uint64(10_000) {
		signed.Body.Transfers = append(signed.Body.Transfers, types.SignedTransfer{Transfer: types.Transfer{Nonce: nonce}})
	}
	signed.Header.BodyRoot = types.ComputeRoot(&signed.Body)
	block, publisher := types.NewBlock(signed, nil), startNode(t, genesis, 0)
	relay := startNode(t, genesis, 1, publisher)
	receiver := startNode(t, genesis, 2, relay)
	for _, node := range []*testNode{publisher, relay, receiver} {
		node.network.Exchange.StartAssembly(types.NewManifest(block))
	}
	publisher.network.Exchange.HandleImport(block)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	select {
	case assembled := <-receiver.assembled:
		if !bytes.Equal(assembled.Encode(), block.Encode()) {
			t.Fatal("the assembled block differs from the published one")
		}
	case <-ctx.Done():
		t.Fatal("timeout before the block was assembled")
	}
}

func TestStreamsBeforeAuthenticationReserveNoSharedMemory(t *testing.T) {
	server := startNode(t, testchain.New(t, 1, 1), 0).network.host
	client, err := libp2p.New(libp2p.NoListenAddrs)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.SetStreamHandler(sessionProtocol, func(network.Stream) {})
	if err := client.Connect(t.Context(), peer.AddrInfo{ID: server.ID(), Addrs: server.Network().ListenAddresses()}); err != nil {
		t.Fatal(err)
	}
	for range 8 {
		stream, err := client.Network().NewStream(t.Context(), server.ID())
		if err == nil {
			err = multistream.SelectProtoOrFail(partsProtocol, stream)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	_ = server.Network().ResourceManager().ViewSystem(func(scope network.ResourceScope) error {
		if reservedBytes := scope.Stat().Memory; reservedBytes >= 256<<10 {
			t.Errorf("NET-TRANSPORT-1: reserved_bytes=%d, expected less than one stream window", reservedBytes)
		}
		return nil
	})
	for streamCount := 8; err == nil; streamCount++ {
		if streamCount > maxEarlyStreams {
			t.Fatalf("stream_count=%d, expected the connection to close", streamCount)
		}
		var stream network.Stream
		stream, err = client.Network().NewStream(network.WithNoDial(t.Context(), "one connection"), server.ID())
		if err == nil {
			err = multistream.SelectProtoOrFail(partsProtocol, stream)
		}
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout before %s", description)
		}
	}
}

func TestUnreachedBootNodeIsDialledBesideALivePeer(t *testing.T) {
	genesis := testchain.New(t, 1, 1)
	early, late := startNode(t, genesis, 0), startNode(t, genesis, 1)
	setRefusing := func(isRefusing bool) {
		defer late.network.lock()()
		late.network.discovery.isStopped = isRefusing
	}
	setRefusing(true)
	joiner := startNode(t, genesis, 2, early, late).network
	waitUntil(t, "the first dials have ended", func() bool {
		defer joiner.lock()()
		return joiner.countPeers(joiner.hasRecentStatus) == 1 && len(joiner.discovery.dialing) == 0
	})
	setRefusing(false)
	genesis.Clock.Set(genesis.GetSlotStart(2))
	joiner.DialSignal.Notify()
	waitUntil(t, "the second boot node is live (NET-PEERS-2)", func() bool { return len(joiner.ListStatuses()) == 2 })
}

// endlessConnection fills every buffer that it is read into.
type endlessConnection struct{ net.Conn }

func (endlessConnection) Read(buffer []byte) (int, error) { return len(buffer), nil }

type fixedPeerScope struct {
	network.PeerScope
	id peer.ID
}

func (s fixedPeerScope) Peer() peer.ID { return s.id }

// A read error would close the connection before the goodbye of a ban is written.
func TestByteLimitDoesNotApplyToAPeerThatWasAuthenticated(t *testing.T) {
	peers := &Network{peers: map[peer.ID]*remote{
		"banned":  {state: sessionClosing, member: 1},
		"pending": {member: wire.GetUnverifiedMember(types.EdKey{})},
	}}
	for id, isRefused := range map[peer.ID]bool{"banned": false, "pending": true, "unknown": true} {
		connection := &inboundConnection{Conn: endlessConnection{}, PeerScope: fixedPeerScope{id: id}, peers: peers}
		if _, err := connection.Read(make([]byte, maxUnauthenticatedBytes+1)); (err != nil) != isRefused {
			t.Errorf("peer=%s error=%v, expected is_refused=%t", string(id), err, isRefused)
		}
	}
}

func TestStreamReservesTheWindowThatItGrants(t *testing.T) {
	resources, err := newResourceManager(1)
	if err != nil {
		t.Fatal(err)
	}
	defer resources.Close()
	_ = resources.ViewPeer("peer", func(scope network.PeerScope) error {
		span, err := windowScope{scope}.BeginSpan()
		if err == nil {
			err = errors.Join(span.ReserveMemory(256<<10, network.ReservationPriorityAlways), span.ReserveMemory(7, network.ReservationPriorityAlways))
		}
		if reservedBytes := scope.Stat().Memory; err != nil || reservedBytes != initialWindowBytes+7 {
			t.Errorf("reserved_bytes=%d error=%v, expected the initial window and its growth", reservedBytes, err)
		}
		return nil
	})
}
