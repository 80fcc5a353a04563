package p2p

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/control"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	handshakeTimeout = 10 * time.Second

	// maxStreamsPerConnection exceeds the 16 request streams of REQ-LIMIT-2 and the long-lived ones.
	maxStreamsPerConnection = 48
	// initialStreamWindowBytes holds the outstanding parts of PART-REQUEST-1. With the default of 256 KiB they take
	// four round trips, until the window has grown (journal/heron-capacity.md).
	initialStreamWindowBytes = 1280 << 10
	// maxStreamWindowBytes fills 400 Mbit/s at a round trip of 80 ms.
	maxStreamWindowBytes = 4 << 20
	// roundTripInterval paces the pings that size a stream's window. Each wakes both nodes.
	roundTripInterval = 10 * time.Minute
)

// newHost assembles libp2p from its parts, which leaves the other transports, the relay and the
// resource manager's limits for each IP address out of the program (NET-TRANSPORT-1).
func newHost(nodeKey ed25519.PrivateKey, client string, gate gater) (*minimalHost, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(nodeKey)
	if err != nil {
		return nil, err
	}
	id := ToPeerID(types.EdKey(nodeKey[ed25519.SeedSize:]))
	peerstore, err := pstoremem.NewPeerstore()
	if err == nil {
		err = peerstore.AddPrivKey(id, key)
	}
	if err == nil {
		err = peerstore.AddPubKey(id, key.GetPublic())
	}
	if err != nil {
		return nil, err
	}
	multiplexer := *yamux.DefaultTransport
	multiplexer.MaxStreamWindowSize = maxStreamWindowBytes
	multiplexer.InitialStreamWindowSize, multiplexer.MeasureRTTInterval = initialStreamWindowBytes, roundTripInterval
	multiplexers := []upgrader.StreamMuxer{{ID: yamux.ID, Muxer: meteredMultiplexer{&multiplexer, gate.transportBudget}}}
	security, err := newSecurity(key, id)
	if err != nil {
		return nil, err
	}
	connectionUpgrader, err := upgrader.New([]sec.SecureTransport{security}, multiplexers, nil, nil, gate, upgrader.WithAcceptTimeout(handshakeTimeout))
	if err != nil {
		return nil, err
	}
	transport, err := tcp.NewTCPTransport(connectionUpgrader, nil, nil, tcp.DisableReuseport())
	if err != nil {
		return nil, err
	}
	bus := eventbus.NewBus()
	connections, err := swarm.NewSwarm(id, peerstore, bus, swarm.WithConnectionGater(gate),
		swarm.WithDialRanker(swarm.NoDelayDialRanker), swarm.WithIPv6BlackHoleSuccessCounter(nil))
	if err == nil {
		err = connections.AddTransport(transport)
	}
	if err != nil {
		return nil, err
	}
	return newMinimalHost(connections, bus, client)
}

// gater refuses banned keys, keys that are not Ed25519 and forbidden addresses, and bounds the handshakes.
type gater struct{ *Network }

func (g gater) InterceptPeerDial(id peer.ID) bool {
	key, isEd25519 := toNodeKey(id)
	return isEd25519 && !g.isRefused(key)
}

func (g gater) InterceptSecured(_ network.Direction, id peer.ID, _ network.ConnMultiaddrs) bool {
	return g.InterceptPeerDial(id)
}
func (g gater) InterceptAccept(connection network.ConnMultiaddrs) bool {
	closer, isCloser := connection.(io.Closer)
	if isCloser {
		g.pending.Add(connection.RemoteMultiaddr().String(), getSource(connection), closer)
	}
	return isCloser
}

// InterceptAddrDial sees resolved addresses. It exempts a boot node's configured one, which comes from the operator.
func (g gater) InterceptAddrDial(id peer.ID, address multiaddr.Multiaddr) bool {
	key, _ := toNodeKey(id)
	if bootNode := g.findBootNode(key); bootNode != nil {
		hostName, port, _ := net.SplitHostPort(string(bootNode.PeerAddress))
		if ip := net.ParseIP(hostName); port == address[1].Value() && (ip == nil || ip.Equal(net.ParseIP(address[0].Value()))) {
			return true
		}
	}
	return g.Identity.CheckDialTarget(net.JoinHostPort(address[0].Value(), "0")) == nil
}
func (gater) InterceptUpgraded(network.Conn) (bool, control.DisconnectReason) { return true, 0 }

// ed25519IDPrefix starts the identity multihash of a protobuf Ed25519 public key.
const ed25519IDPrefix = "\x00\x24\x08\x01\x12\x20"

// ToPeerID returns the libp2p id of a node key.
func ToPeerID(key types.EdKey) peer.ID { return peer.ID(ed25519IDPrefix + string(key[:])) }

func toNodeKey(id peer.ID) (key types.EdKey, isEd25519 bool) {
	copy(key[:], id[min(len(id), len(ed25519IDPrefix)):])
	return key, ToPeerID(key) == id
}

// ToMultiaddr converts host:port.
func ToMultiaddr(address string) (multiaddr.Multiaddr, error) {
	hostName, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	protocol := "dns"
	if ip := net.ParseIP(hostName); ip.To4() != nil {
		protocol = "ip4"
	} else if ip != nil {
		protocol = "ip6"
	}
	hostPart, hostErr := multiaddr.NewComponent(protocol, hostName)
	portPart, portErr := multiaddr.NewComponent("tcp", port)
	if hostErr != nil || portErr != nil {
		return nil, fmt.Errorf("address=%q, expected host:port", address)
	}
	return multiaddr.Multiaddr{*hostPart, *portPart}, nil
}
