package p2p

import (
	"encoding/binary"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/sec"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	identifypb "github.com/libp2p/go-libp2p/p2p/protocol/identify/pb"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"google.golang.org/protobuf/proto"
)

const identifyProtocol = "/ipfs/id/1.0.0"

// newLibp2pHost assembles the transport of NET-TRANSPORT-1 without any of libp2p's services and managers. libp2p.New
// would always run identify, which stores what a peer sends before its credential is checked.
func (h *Host) newLibp2pHost(key crypto.PrivKey) (host.Host, error) {
	security, err := h.newSecurityTransport(key)
	if err != nil {
		return nil, err
	}
	connectionUpgrader, err := upgrader.New([]sec.SecureTransport{security},
		[]upgrader.StreamMuxer{{ID: yamux.ID, Muxer: newMultiplexer(h.buffers)}}, nil, &network.NullResourceManager{}, gater{h})
	if err != nil {
		return nil, err
	}
	transport, err := tcp.NewTCPTransport(connectionUpgrader, &network.NullResourceManager{}, nil, tcp.DisableReuseport())
	if err != nil {
		return nil, err
	}
	id, bus := toPeerID(h.ownKey), eventbus.NewBus()
	store, err := pstoremem.NewPeerstore()
	if err == nil {
		err = store.AddPrivKey(id, key)
	}
	if err != nil {
		return nil, err
	}
	// With the black hole detector, unreachable IPv6 addresses from one member would block dials to all others.
	connections, err := swarm.NewSwarm(id, store, bus, swarm.WithConnectionGater(gater{h}), swarm.WithIPv6BlackHoleSuccessCounter(nil))
	if err != nil {
		return nil, err
	}
	return blankhost.NewBlankHost(connections, blankhost.WithEventBus(bus)), connections.AddTransport(transport)
}

// answerIdentify sends a constant and reads nothing. A peer with libp2p's default host waits for this answer before it
// opens a stream, and gossips only with a node that lists the protocol.
func answerIdentify(stream network.Stream) {
	defer stream.Close()
	// Marshal fails only for a missing required field.
	answer, _ := proto.Marshal(&identifypb.Identify{Protocols: []string{sessionProtocol, requestProtocol, partsProtocol, string(pubsub.GossipSubID_v12)}})
	_, _ = stream.Write(append(binary.AppendUvarint(nil, uint64(len(answer))), answer...))
}
