package p2p

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/control"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	handshakeTimeout = 10 * time.Second
	// A burst of 2,048 handshakes is admitted (NET-TRANSPORT-1). With the timeout, the rate
	// bounds how many can be pending.
	handshakeBurst      = 2048
	handshakesPerSecond = 200
	// maxStreamsPerConnection exceeds the 16 request streams of REQ-LIMIT-2 and the long-lived ones.
	maxStreamsPerConnection = 48
	// maxStreamWindowBytes fills 400 Mbit/s at a round trip of 80 ms.
	maxStreamWindowBytes = 4 << 20
)

// newHost assembles libp2p from its parts, which leaves the other transports, the relay and the
// resource manager's limits for each IP address out of the program (NET-TRANSPORT-1).
func newHost(nodeKey ed25519.PrivateKey, client string, isRefused func(types.EdKey) bool) (host.Host, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(nodeKey)
	if err != nil {
		return nil, err
	}
	id, gate := ToPeerID(types.EdKey(nodeKey[ed25519.SeedSize:])), &gater{isRefused, rate.NewLimiter(handshakesPerSecond, handshakeBurst)}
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
	multiplexer.MaxIncomingStreams, multiplexer.MaxStreamWindowSize = maxStreamsPerConnection, maxStreamWindowBytes
	multiplexers := []upgrader.StreamMuxer{{ID: yamux.ID, Muxer: &multiplexer}}
	security, err := libp2ptls.New(libp2ptls.ID, key, multiplexers)
	if err != nil {
		return nil, err
	}
	connectionUpgrader, err := upgrader.New([]sec.SecureTransport{wrappingTransport{security}}, multiplexers, nil, nil, gate, upgrader.WithAcceptTimeout(handshakeTimeout))
	if err != nil {
		return nil, err
	}
	transport, err := tcp.NewTCPTransport(connectionUpgrader, nil, nil, tcp.DisableReuseport())
	if err != nil {
		return nil, err
	}
	bus := eventbus.NewBus()
	connections, err := swarm.NewSwarm(id, peerstore, bus, swarm.WithConnectionGater(gate), swarm.WithDialRanker(swarm.NoDelayDialRanker), swarm.WithIPv6BlackHoleSuccessCounter(nil))
	if err == nil {
		err = connections.AddTransport(transport)
	}
	if err != nil {
		return nil, err
	}
	basicHost, err := basichost.NewHost(connections, &basichost.HostOpts{EventBus: bus, UserAgent: client, DisableSignedPeerRecord: true})
	if err != nil {
		return nil, err
	}
	basicHost.Start()
	return basicHost, nil
}

// wrappingTransport applies wrapSocket below TLS.
type wrappingTransport struct{ sec.SecureTransport }

func (t wrappingTransport) SecureInbound(ctx context.Context, socket net.Conn, id peer.ID) (sec.SecureConn, error) {
	return t.SecureTransport.SecureInbound(ctx, wrapSocket(socket), id)
}

func (t wrappingTransport) SecureOutbound(ctx context.Context, socket net.Conn, id peer.ID) (sec.SecureConn, error) {
	return t.SecureTransport.SecureOutbound(ctx, wrapSocket(socket), id)
}

// gater refuses banned keys and keys that are not Ed25519, and paces inbound handshakes.
type gater struct {
	isRefused  func(types.EdKey) bool
	handshakes *rate.Limiter
}

func (g *gater) InterceptPeerDial(id peer.ID) bool {
	key, isEd25519 := toNodeKey(id)
	return isEd25519 && !g.isRefused(key)
}

func (g *gater) InterceptSecured(_ network.Direction, id peer.ID, _ network.ConnMultiaddrs) bool {
	return g.InterceptPeerDial(id)
}
func (g *gater) InterceptAccept(network.ConnMultiaddrs) bool                   { return g.handshakes.Allow() }
func (*gater) InterceptAddrDial(peer.ID, multiaddr.Multiaddr) bool             { return true }
func (*gater) InterceptUpgraded(network.Conn) (bool, control.DisconnectReason) { return true, 0 }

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
