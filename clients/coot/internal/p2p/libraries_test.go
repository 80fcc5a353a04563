package p2p

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	"google.golang.org/protobuf/encoding/protodelim"

	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
)

// startConnectedNodes returns two nodes of member 0 that have authenticated each other. The server is subscribed.
func startConnectedNodes(t *testing.T, genesis *testchain.Network) (server, client *testNode) {
	server = startNode(t, genesis, 0)
	client = startNode(t, genesis, 1, server)
	if err := server.network.SetSubscribed(true); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the client has the server's subscriptions", func() bool {
		return len(client.network.router.topics[gossip.TopicBlock].ListPeers()) == 1 && server.network.isAuthenticated(client.network.host.ID())
	})
	return server, client
}

func openTestStream(t *testing.T, from, to host.Host, name protocol.ID) network.Stream {
	t.Helper()
	stream, err := from.NewStream(t.Context(), to.ID(), name)
	if err != nil {
		t.Fatal(err)
	}
	return stream
}

func (n *testNode) newMessage(topic, data string) *pb.Message {
	return &pb.Message{Topic: new(n.network.router.prefix + topic), Data: []byte(data)}
}

func TestIdentifyIsAnsweredButNeverRequested(t *testing.T) {
	server := startNode(t, testchain.New(t, 1, 1), 0).network.host
	stranger, err := libp2p.New(libp2p.NoListenAddrs)
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	var requestCount, sessionCount atomic.Int32
	stranger.SetStreamHandler(identify.ID, func(network.Stream) { requestCount.Add(1) })
	stranger.SetStreamHandler(sessionProtocol, func(network.Stream) { sessionCount.Add(1) })
	if err := stranger.Connect(t.Context(), peer.AddrInfo{ID: server.ID(), Addrs: server.Network().ListenAddresses()}); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the session has started", func() bool { return sessionCount.Load() > 0 })
	actual, _ := stranger.Peerstore().GetProtocols(server.ID())
	expected := []protocol.ID{identify.ID, pubsub.GossipSubID_v12, partsProtocol, requestProtocol, sessionProtocol}
	if slices.Sort(actual); !slices.Equal(actual, expected) || requestCount.Load() > 0 {
		t.Errorf("NET-TRANSPORT-3: protocols=%v identify_count=%d, expected %v and 0", actual, requestCount.Load(), expected)
	}
	_ = stranger.Close()
	waitUntil(t, "the server has forgotten the stranger", func() bool { return !slices.Contains(server.Peerstore().Peers(), stranger.ID()) })
}

func TestRPCPastTheFieldLimitIsDropped(t *testing.T) {
	server, client := startConnectedNodes(t, testchain.New(t, 1, 1))
	// The client's own stream would replace the test's.
	client.network.router.pubsub.BlacklistPeer(server.network.host.ID())
	stream := openTestStream(t, client.network.host, server.network.host, pubsub.GossipSubID_v12)
	sendRPC := func(data string, fieldCount int) {
		// The message has three fields, and the control message and its IWANT one each.
		_, err := protodelim.MarshalTo(stream, &pb.RPC{Publish: []*pb.Message{server.newMessage(gossip.TopicBlock, data)},
			Control: &pb.ControlMessage{Iwant: []*pb.ControlIWant{{MessageIDs: make([]string, fieldCount-5)}}}})
		if err != nil {
			t.Fatal(err)
		}
	}
	// Together, these are several times the member's share.
	for index := range 32 {
		expected := strings.Repeat("within", index+1)
		sendRPC("past", 8193)
		sendRPC(expected, 8192)
		if actual := <-server.validated; actual != expected {
			t.Fatalf("GOSSIP-6: validated=%q, expected %q", actual, expected)
		}
	}
}

func TestControlMessagesAreBounded(t *testing.T) {
	server, client := startConnectedNodes(t, testchain.New(t, 1, 1))
	topic, validID := new(server.network.router.prefix+gossip.TopicBlock), strings.Repeat("x", 20)
	control := &pb.ControlMessage{
		Ihave: []*pb.ControlIHave{{TopicID: topic, MessageIDs: []string{validID + "x", validID, ""}}},
		Iwant: []*pb.ControlIWant{{MessageIDs: slices.Repeat([]string{validID}, 1000)}, {MessageIDs: slices.Repeat([]string{validID}, 1000)}},
		Graft: []*pb.ControlGraft{{TopicID: topic}, {TopicID: topic}, {TopicID: new("unknown")}},
		Prune: []*pb.ControlPrune{{TopicID: topic, Peers: []*pb.PeerInfo{{PeerID: []byte("other")}}, Backoff: new(uint64(1 << 32))}},
	}
	_ = server.network.router.inspectRPC(client.network.host.ID(), &pubsub.RPC{RPC: pb.RPC{Control: control}})
	actual := []int{len(control.Ihave[0].MessageIDs), len(control.Iwant[1].MessageIDs), len(control.Graft),
		len(control.Prune[0].Peers), int(control.Prune[0].GetBackoff())}
	if expected := []int{1, 24, 1, 0, 60}; !slices.Equal(actual, expected) {
		t.Errorf("GOSSIP-6: IHAVE ids, further IWANT ids, GRAFTs, PRUNE's peers and its backoff=%v, expected %v", actual, expected)
	}
}

func TestIgnoredMessagesAreLimitedInEachSlot(t *testing.T) {
	genesis := testchain.New(t, 1, 1)
	server, client := startConnectedNodes(t, genesis)
	router, sender := server.network.router, client.network.host.ID()
	for slot := range int64(2) {
		genesis.Clock.Set(genesis.GetSlotStart(slot + 1))
		admittedCount := 0
		for range 2000 {
			rpc := &pubsub.RPC{RPC: pb.RPC{Publish: []*pb.Message{server.newMessage(gossip.TopicRoute, "old")}}}
			_ = router.inspectRPC(sender, rpc)
			for _, message := range rpc.Publish {
				admittedCount++
				router.validateMessage(t.Context(), sender, &pubsub.Message{Message: message})
			}
		}
		if admittedCount != 1024 {
			t.Errorf("GOSSIP-6: admitted_count=%d, expected 1024", admittedCount)
		}
	}
}

func TestUnreadStreamsAreLimitedForEachMember(t *testing.T) {
	const streamCount, payloadBytes = 56, 1 << 20
	for name, isRead := range map[protocol.ID]bool{"/read": true, "/unread": false} {
		server, client := startConnectedNodes(t, testchain.New(t, 1, 1))
		connection := client.network.host.Network().ConnsToPeer(server.network.host.ID())[0]
		server.network.host.SetStreamHandler(name, func(stream network.Stream) {
			_, _ = stream.Write([]byte{0})
			if isRead {
				_, _ = io.CopyN(io.Discard, stream, payloadBytes)
				_, _ = stream.Write([]byte{0})
			}
		})
		for range streamCount {
			stream, err := client.network.host.NewStream(t.Context(), server.network.host.ID(), name)
			if err != nil {
				break
			}
			_, _ = stream.Write(bytes.Repeat([]byte{1}, payloadBytes))
			_, _ = io.CopyN(io.Discard, stream, map[bool]int64{false: 1, true: 2}[isRead])
		}
		if connection.IsClosed() == isRead {
			t.Errorf("NET-TRANSPORT-3: is_closed=%t with is_read=%t", connection.IsClosed(), isRead)
		}
	}
}
