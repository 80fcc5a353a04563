package conformance

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/record"
	identifypb "github.com/libp2p/go-libp2p/p2p/protocol/identify/pb"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// getLibraryCases tests what libp2p's libraries do by default, before a node's own code sees it.
func getLibraryCases() []testCase {
	return []testCase{
		{"hostile/identify_addresses", "NET-TRANSPORT-3 NODE-MEMORY-1", checkIdentifyAddresses},
		{"hostile/gossip_empty_messages", "NET-SESSION-3 NODE-MEMORY-1", func(h *harness) { checkEmptyMessages(h, false) }},
		{"hostile/gossip_empty_member_messages", "GOSSIP-6 NODE-MEMORY-1", func(h *harness) { checkEmptyMessages(h, true) }},
		{"hostile/gossip_peer_exchange", "GOSSIP-2 NET-TRANSPORT-3", checkPeerExchange},
		{"hostile/gossip_ignored_messages", "GOSSIP-6", checkIgnoredMessages},
	}
}

// checkIdentifyAddresses has peers without a credential answer identify with addresses that take 2 MiB when decoded.
func checkIdentifyAddresses(h *harness) {
	const connectionCount, addressCount, componentCount = 250, 9, 4000
	h.startReadyNode(0)
	var answer []byte
	for port := range addressCount {
		address := multiaddr.StringCast(fmt.Sprintf("/ip4/127.0.0.1/udp/%d", port+1) + strings.Repeat("/tls", componentCount))
		answer = protowire.AppendBytes(answer, requireValue(proto.Marshal(&identifypb.Identify{ListenAddrs: [][]byte{address.Bytes()}}))(h))
	}
	watch := h.watchMemory()
	h.isPlaying = true
	for range connectionCount {
		stranger := h.startPeer(h.newEmptyChain(), testpeer.Options{Key: h.newKey(), IdentifyAnswer: answer})
		h.requireNoError(stranger.Connect(h.node.peerAddress), "NET-TRANSPORT-1: dial the peer port")
		h.waitOneInterval()
		stranger.Close()
	}
	watch.expectKeepsFinalizing()
}

// checkEmptyMessages sends RPCs whose messages take two bytes each, and a hundred times that when decoded.
func checkEmptyMessages(h *harness, hasCredential bool) {
	const connectionCount, messageCount = 32, 240 << 10
	h.startReadyNode(0)
	watch, rpc := h.watchMemory(), protowire.AppendBytes(nil, bytes.Repeat([]byte{0x12, 0}, messageCount))
	h.isPlaying = true
	var sentCount atomic.Int64
	for range connectionCount {
		options := h.newMemberOptions(unstakedMember)
		if !hasCredential {
			options.Hello = nil
		}
		sender := h.startPeer(h.newEmptyChain(), options)
		go func() {
			// The node may close the connection, or leave the stream unread.
			for sdk.Sleep(h.ctx, pollInterval) == nil {
				if sender.Connect(h.node.peerAddress) == nil && sender.WriteGossip(nil) == nil {
					sentCount.Add(1)
					_ = sender.WriteGossip(rpc)
				}
			}
		}()
	}
	h.waitUntil("the peers open their gossip streams", func() bool { return sentCount.Load() >= connectionCount })
	watch.expectKeepsFinalizing()
	watch.expectKeepsFinalizing()
}

func checkPeerExchange(h *harness) {
	h.startReadyNode(0)
	var dialCount atomic.Int64
	address := netip.MustParseAddrPort(h.openPort(func(socket net.Conn) {
		dialCount.Add(1)
		_ = socket.Close()
	}))
	key := requireValue(crypto.UnmarshalEd25519PrivateKey(h.newKey()))(h)
	suggested := &peer.PeerRecord{PeerID: requireValue(peer.IDFromPrivateKey(key))(h), Seq: 1,
		Addrs: []multiaddr.Multiaddr{requireValue(manet.FromNetAddr(net.TCPAddrFromAddrPort(address)))(h)}}
	envelope := requireValue(requireValue(record.Seal(suggested, key))(h).Marshal())(h)
	sender, observer := h.connectMember(unstakedMember, "block"), h.connectPeer("block")
	h.requireNoError(sender.SendPrune("block", &pubsubpb.PeerInfo{PeerID: []byte(suggested.PeerID), SignedPeerRecord: envelope}), "send PRUNE")
	h.waitForMessage("the node reads on after the PRUNE", observer, "block", h.gossipBlock(sender).Block)
	h.waitSlots(2)
	expectEqual(h, "count of dials to the peer that a PRUNE lists", dialCount.Load(), 0)
}

// checkIgnoredMessages has a member send three times its limit of outdated routes, slowly enough for any queue.
func checkIgnoredMessages(h *harness) {
	const ignoredCount, batchSize = 3 * 1024, 64
	h.startReadyNodeOn(networkOptions{clockSlot: 4, slotDuration: longSlotDuration})
	flooder, sender, observer := h.connectMember(unstakedMember), h.connectMember(1), h.connectPeer("route")
	for sequence := range uint64(ignoredCount) {
		h.publishValue(flooder, "route", &types.SignedRoute{Route: types.Route{Sequence: sequence}})
		if sequence%batchSize == 0 {
			h.waitOneInterval()
		}
	}
	slot := h.getClockSlot() + 1
	route := h.buildRoute(slot, h.Keys.NewEdKey(), h.openRefusingPort())
	h.publishValue(flooder, "route", route)
	h.waitSlots(2)
	// The limit ends with the slot, which on a busy machine can happen during the flood.
	if time.Now().UnixMilli() < h.Config.SlotStartMs(5) {
		expectEqual(h, "count of forwarded routes from the member past its limit", countMessages(observer, "route", route), 0)
	}
	h.expectRelayed(sender, observer, "route", route)
	h.expectNotPenalized("ignored messages", flooder)
}
