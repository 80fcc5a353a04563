package p2p

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"google.golang.org/protobuf/proto"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// newDefaultHost returns a host with libp2p's default services, which reads and discards a session.
func newDefaultHost(t *testing.T) host.Host {
	_, privateKey, err := ed25519.GenerateKey(nil)
	testchain.Check(t, err)
	key, err := crypto.UnmarshalEd25519PrivateKey(privateKey)
	testchain.Check(t, err)
	remote, err := libp2p.New(libp2p.Identity(key), libp2p.NoListenAddrs, libp2p.ResourceManager(&network.NullResourceManager{}))
	testchain.Check(t, err)
	t.Cleanup(func() { _ = remote.Close() })
	remote.SetStreamHandler(sessionProtocol, func(stream network.Stream) { _, _ = io.Copy(io.Discard, stream) })
	return remote
}

func connectHost(t *testing.T, remote host.Host, node *Host) {
	testchain.Check(t, remote.Connect(t.Context(), libp2ppeer.AddrInfo{ID: node.host.ID(), Addrs: node.host.Network().ListenAddresses()}))
}

func writeToNewStream(t *testing.T, remote host.Host, node *Host, protocolID protocol.ID, data []byte) {
	stream, err := remote.NewStream(t.Context(), node.host.ID(), protocolID)
	testchain.Check(t, err)
	_, err = stream.Write(data)
	testchain.Check(t, err)
}

// connectMember connects remote and waits until it is authenticated as member.
func connectMember(t *testing.T, remote host.Host, node *Host, member uint64) {
	connectHost(t, remote, node)
	hello := *node.Handler.GetHello()
	hello.Credential.Credential.Member = member
	writeToNewStream(t, remote, node, sessionProtocol, wire.EncodeFrame(wire.KindHello, &hello))
	testchain.WaitUntil(t, "the peer is authenticated", func() bool {
		_, isAuthenticated := node.findMember(remote.ID())
		return isAuthenticated
	})
}

func encodeRPC(t *testing.T, messages ...*pubsubpb.Message) []byte {
	encoded, err := proto.Marshal(&pubsubpb.RPC{Publish: messages})
	testchain.Check(t, err)
	return append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...)
}

func TestNodeAnswersIdentifyButKeepsNothingOfThePeer(t *testing.T) {
	node, remote := startHost(t, time.Hour, new(testHandler)), newDefaultHost(t)
	var wasAsked atomic.Bool
	remote.SetStreamHandler("/ipfs/id/1.0.0", func(stream network.Stream) {
		wasAsked.Store(true)
		_ = stream.Close()
	})
	connectHost(t, remote, node) // It returns once identify has ended.
	if supported, _ := remote.Peerstore().SupportsProtocols(node.host.ID(), pubsub.GossipSubID_v12); len(supported) == 0 {
		t.Error("the answer to identify before Hello lacks gossipsub")
	}
	expected := []protocol.ID{"/ipfs/id/1.0.0", pubsub.GossipSubID_v12, partsProtocol, requestProtocol, sessionProtocol}
	if actual := slices.Sorted(slices.Values(node.host.Mux().Protocols())); !slices.Equal(actual, expected) {
		t.Fatalf("protocols=%v, expected %v", actual, expected)
	}
	testchain.Check(t, remote.Close())
	testchain.WaitUntil(t, "the peerstore has no key of the peer", func() bool { return !slices.Contains(node.host.Peerstore().Peers(), remote.ID()) })
	if wasAsked.Load() {
		t.Error("the node sent an identify request, expected none")
	}
}

func TestGossipFlowsBothWaysWithADefaultHost(t *testing.T) {
	var validatedCount atomic.Int64
	node, remote := startHost(t, time.Hour, &testHandler{validate: func() { validatedCount.Add(1) }}), newDefaultHost(t)
	testchain.Check(t, node.SetSubscribed(true))
	router, err := pubsub.NewGossipSub(t.Context(), remote, pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(),
		pubsub.WithMessageIdFn(computeMessageID))
	testchain.Check(t, err)
	topic, err := router.Join(node.gossip.prefix + gossip.TopicRoute)
	testchain.Check(t, err)
	connectMember(t, remote, node, 1)
	testchain.WaitUntil(t, "the peer has the node's subscription", func() bool { return len(topic.ListPeers()) > 0 })
	testchain.WaitUntil(t, "a message is validated", func() bool {
		testchain.Check(t, topic.Publish(t.Context(), []byte(time.Now().String())))
		return validatedCount.Load() > 0
	})
}

func TestRPCWithTooManyFieldsIsDroppedAndTheStreamContinues(t *testing.T) {
	var validatedCount atomic.Int64
	node, remote := startHost(t, time.Hour, &testHandler{validate: func() { validatedCount.Add(1) }}), newDefaultHost(t)
	testchain.Check(t, node.SetSubscribed(true))
	connectMember(t, remote, node, 1)
	topic := node.gossip.prefix + gossip.TopicRoute
	// The first message has 3 fields, and each empty one is 1.
	newRPC := func(data string, fieldCount int) []byte {
		return encodeRPC(t, append([]*pubsubpb.Message{{Topic: &topic, Data: []byte(data)}}, slices.Repeat([]*pubsubpb.Message{{}}, fieldCount-3)...)...)
	}
	// The last message is dropped and counted after the others have been admitted or not.
	writeToNewStream(t, remote, node, pubsub.GossipSubID_v12,
		slices.Concat(newRPC("a", 8193), encodeRPC(t), newRPC("b", 8192), encodeRPC(t, &pubsubpb.Message{Topic: &topic, Key: []byte{1}})))
	testchain.WaitUntil(t, "every RPC is handled", func() bool { return node.Handler.(*testHandler).hasDropped.Load() && countReservations(node) == 0 })
	if actual := validatedCount.Load(); actual != 1 {
		t.Errorf("validated_count=%d, expected 1: only the RPC with 8,192 fields", actual)
	}
}

func countReservations(node *Host) int {
	node.gossip.admission.mutex.Lock()
	defer node.gossip.admission.mutex.Unlock()
	return len(node.gossip.admission.reservations)
}

func TestIgnoredMessagesAreLimitedForEachMember(t *testing.T) {
	var validatedCount atomic.Int64
	handler := &testHandler{validate: func() { validatedCount.Add(1) }, validationErr: gossip.Ignore("GOSSIP-ROUTE-1", types.CodeDuplicate, "ignored")}
	node := startHost(t, time.Hour, handler)
	testchain.Check(t, node.SetSubscribed(true))
	topic, flooder := node.gossip.prefix+gossip.TopicRoute, newDefaultHost(t)
	connectMember(t, flooder, node, 1)
	var messages []*pubsubpb.Message
	for index := range uint64(1024) {
		messages = append(messages, &pubsubpb.Message{Topic: &topic, Data: binary.AppendUvarint(nil, index)})
	}
	writeToNewStream(t, flooder, node, pubsub.GossipSubID_v12, encodeRPC(t, messages...))
	testchain.WaitUntil(t, "the messages are ignored", func() bool { return validatedCount.Load() == 1024 && countReservations(node) == 0 })
	for member, expectedCount := range map[uint64]int{1: 0, 2: 1} {
		remote, rpc := newDefaultHost(t), new(pubsub.RPC)
		connectMember(t, remote, node, member)
		rpc.Publish = []*pubsubpb.Message{{Topic: &topic}}
		testchain.Check(t, node.inspectRPC(remote.ID(), rpc))
		if len(rpc.Publish) != expectedCount {
			t.Errorf("member=%d: admitted_count=%d, expected %d", member, len(rpc.Publish), expectedCount)
		}
	}
}

func TestControlMessagesCannotChooseWhatGossipsubKeeps(t *testing.T) {
	node, remote := startHost(t, time.Hour, new(testHandler)), newDefaultHost(t)
	connectMember(t, remote, node, 1)
	validID := strings.Repeat("a", 20)
	inspectControl := func() *pubsubpb.ControlMessage {
		rpc := new(pubsub.RPC)
		rpc.Control = &pubsubpb.ControlMessage{
			Prune: []*pubsubpb.ControlPrune{{Peers: []*pubsubpb.PeerInfo{{}}, Backoff: new(uint64(math.MaxUint32))}},
			Ihave: []*pubsubpb.ControlIHave{{MessageIDs: []string{validID + "a", validID}}},
		}
		testchain.Check(t, node.inspectRPC(remote.ID(), rpc))
		return rpc.Control
	}
	control := inspectControl()
	if prune := control.GetPrune()[0]; len(prune.GetPeers()) > 0 || prune.GetBackoff() > 60 {
		t.Errorf("PRUNE=%v, expected no peers and a backoff of at most 60 s", prune)
	}
	if actual := control.GetIhave()[0].GetMessageIDs(); !slices.Equal(actual, []string{validID}) {
		t.Errorf("offered ids=%q, expected only the one of 20 bytes", actual)
	}
	for range 100 {
		tracer{node}.SendRPC(nil, remote.ID())
	}
	if offers := inspectControl().GetIhave(); len(offers) > 0 {
		t.Errorf("offers=%v from a peer with 100 unsent RPCs, expected none", offers)
	}
}

func TestMemberThatFillsUnreadStreamsLosesAConnection(t *testing.T) {
	node, other := startHost(t, time.Hour, new(testHandler)), newDefaultHost(t)
	connectMember(t, other, node, 2)
	node.host.SetStreamHandler(requestProtocol, func(network.Stream) {}) // Like a request that waits in a queue.
	const streamBytes, peerCount, streamsPerPeer = 2 << 20, 5, 8
	for range peerCount {
		remote := newDefaultHost(t)
		connectMember(t, remote, node, 1)
		for range streamsPerPeer {
			if stream, err := remote.NewStream(network.WithNoDial(t.Context(), "test"), node.host.ID(), requestProtocol); err == nil {
				_, _ = stream.Write(make([]byte, streamBytes-1024))
			}
		}
	}
	testchain.WaitUntil(t, "a connection is closed", func() bool { return len(node.ListPeers()) <= peerCount })
	if _, isAuthenticated := node.findMember(other.ID()); !isAuthenticated {
		t.Error("the peer of another member was disconnected")
	}
}

func TestHandshakeWithALargeMessageIsClosed(t *testing.T) {
	node := startHost(t, time.Hour, new(testHandler))
	key, err := crypto.UnmarshalEd25519PrivateKey(node.Key)
	testchain.Check(t, err)
	transport, err := node.newSecurityTransport(key)
	testchain.Check(t, err)
	local, remote := net.Pipe()
	go func() { _, _ = transport.SecureInbound(t.Context(), local, "") }()
	// Three records of 16 KiB, with the start of a ClientHello of 60 KiB.
	record := append([]byte{22, 3, 1, 0x40, 0}, make([]byte, 16<<10)...)
	records := bytes.Repeat(record, 3)
	copy(records[5:], []byte{1, 0, 0xf0, 0})
	if count, err := remote.Write(records); err == nil {
		t.Errorf("the handshake read %d bytes, expected at most 32 KiB", count)
	}
}

func TestPeersThatStopWithinAnRPCReleaseTheirMembersLimit(t *testing.T) {
	t.Parallel()
	var validatedCount atomic.Int64
	node := startHost(t, time.Hour, &testHandler{validate: func() { validatedCount.Add(1) }})
	testchain.Check(t, node.SetSubscribed(true))
	topic, idle := node.gossip.prefix+gossip.TopicRoute, newDefaultHost(t)
	connectMember(t, idle, node, 1)
	stream, err := idle.NewStream(t.Context(), node.host.ID(), pubsub.GossipSubID_v12)
	testchain.Check(t, err)
	_, err = stream.Write(encodeRPC(t, &pubsubpb.Message{Topic: &topic, Data: []byte("a")}))
	testchain.Check(t, err)
	testchain.WaitUntil(t, "the first message is validated", func() bool { return validatedCount.Load() == 1 })
	for range maxUnhandledRPCBytes / maxGossipMessageBytes {
		remote := newDefaultHost(t)
		connectMember(t, remote, node, 1)
		writeToNewStream(t, remote, node, pubsub.GossipSubID_v12, binary.AppendUvarint(nil, maxGossipMessageBytes))
	}
	node.mutex.Lock()
	unhandledBytes := node.rpcLimits[1].unhandledBytes
	node.mutex.Unlock()
	isAvailable := func(byteCount int64) bool {
		isAcquired := unhandledBytes.TryAcquire(byteCount)
		if isAcquired {
			unhandledBytes.Release(byteCount)
		}
		return isAcquired
	}
	testchain.WaitUntil(t, "the member's limit is reached", func() bool { return !isAvailable(1) })
	testchain.WaitUntil(t, "the member's limit is released", func() bool { return isAvailable(maxUnhandledRPCBytes) })
	// The timeout does not run between RPCs.
	_, err = stream.Write(encodeRPC(t, &pubsubpb.Message{Topic: &topic, Data: []byte("b")}))
	testchain.Check(t, err)
	testchain.WaitUntil(t, "the second message is validated", func() bool { return validatedCount.Load() == 2 })
}
