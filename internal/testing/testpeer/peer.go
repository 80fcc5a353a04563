// Package testpeer is a scripted peer for testing one node on loopback. It serves a chain that the
// test builds, records what the node sends, and sends any bytes that the test gives it. It validates
// nothing and never dials by itself.
package testpeer

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	sessionProtocol protocol.ID = "/puddlewick/2/session"
	requestProtocol protocol.ID = "/puddlewick/2/request"
	partsProtocol   protocol.ID = "/puddlewick/2/parts"
	gossipProtocol  protocol.ID = "/meshsub/1.2.0"
)

// Options describes a peer.
type Options struct {
	Key ed25519.PrivateKey
	// Hello is sent with the peer's own address filled in where it has none. If it is nil, the peer opens no session.
	Hello *types.Hello
	// Topics are the names of the gossip topics to subscribe to, such as "block".
	Topics []string
	// IsGossipSendOnly makes the peer refuse the node's gossipsub stream. It still opens its own.
	IsGossipSendOnly bool
	// HasOtherWireVersion makes the peer refuse the protocol ids of this wire version.
	HasOtherWireVersion bool
	// ClockOffset is added to the clock in each status.
	ClockOffset time.Duration
	// FrameDelay is the time before each frame of a response.
	FrameDelay time.Duration
	// PieceDelay is the time between a frame's pieces of 32 KiB, the least that counts as progress (REQ-LIMIT-3).
	PieceDelay time.Duration
	// IdentifyAnswer, unless nil, replaces the answer of libp2p's identify protocol.
	IdentifyAnswer []byte
	// EditStatus, unless nil, changes each status before it is sent.
	EditStatus func(*types.Status)
	// Intercept may be nil.
	Intercept Interceptor
}

// Interceptor replaces the correct response to a request. It may block until ctx ends, and is called concurrently.
type Interceptor func(ctx context.Context, request Frame, response []Frame) []Frame

// Observations is what a peer has received so far.
type Observations struct {
	Hellos   []types.Hello
	Statuses []types.Status
	Goodbyes []types.Goodbye
	// SyncedCount counts the frames of NET-STATUS-4.
	SyncedCount int
	// Backings are the frames of SYNC-BACKING-1.
	Backings []types.Backing
	// ReplacedEntries are the frames of NET-KEY-1.
	ReplacedEntries []types.PeerEntry
	// Certificates are the frames of NET-STATUS-3.
	Certificates []types.Certificate
	Requests     []Frame
	Messages     []Message
	// Haves, PartRequests and Parts are the frames of PART-STREAM-1.
	Haves, PartRequests []types.PartSet
	Parts               []types.BlockPart
	// Subscriptions has each topic name that the node ever subscribed to: true if it still is.
	Subscriptions map[string]bool
	// Mesh has the topic names on which the node forwards messages to this peer.
	Mesh map[string]bool
	// AnnouncementCount counts gossipsub's IHAVE messages.
	AnnouncementCount int
	// Violations lists what the node sent against the specification.
	Violations []error
}

// Peer is a libp2p host on loopback. It is safe for concurrent use.
type Peer struct {
	// Address is the peer's key and peer port.
	Address networkdir.NodeAddress

	options     Options
	host        host.Host
	topicPrefix string
	chain       atomic.Pointer[Chain]
	isMuted     atomic.Bool
	ctx         context.Context
	cancel      context.CancelFunc

	mutex    sync.Mutex // guards the fields below
	sessions map[network.Conn]*sharedStream
	gossip   *sharedStream
	observed Observations
}

// sharedStream serializes the writes of several goroutines.
type sharedStream struct {
	mutex  sync.Mutex
	stream network.Stream
}

func (s *sharedStream) writeData(data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.stream.Write(data)
	return err
}

// Start returns a listening peer that serves chain. It stops when ctx ends or Close is called.
func Start(ctx context.Context, chain *Chain, options Options) (*Peer, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(options.Key)
	if err != nil {
		return nil, err
	}
	p := &Peer{
		options:     options,
		topicPrefix: fmt.Sprintf("/puddlewick/2/%x/", chain.builder.GenesisRoot[:8]),
		sessions:    map[network.Conn]*sharedStream{},
		observed:    Observations{Subscriptions: map[string]bool{}, Mesh: map[string]bool{}},
	}
	p.chain.Store(chain)
	p.host, err = libp2p.New(libp2p.Identity(key), libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"),
		libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport()), libp2p.Security(libp2ptls.ID, libp2ptls.New),
		libp2p.Muxer(yamux.ID, yamux.DefaultTransport), libp2p.ResourceManager(&network.NullResourceManager{}),
		libp2p.DisableRelay(), libp2p.DisableMetrics(), libp2p.Ping(false))
	if err != nil {
		return nil, fmt.Errorf("start the test peer: %w", err)
	}
	p.ctx, p.cancel = context.WithCancel(ctx)
	context.AfterFunc(p.ctx, p.Close)
	address, err := manet.ToNetAddr(p.host.Network().ListenAddresses()[0])
	if err != nil {
		p.Close()
		return nil, err
	}
	p.Address = networkdir.NodeAddress{PublicKey: ed25519.GetPublicKey(options.Key), Address: address.String()}
	if !options.HasOtherWireVersion {
		p.host.SetStreamHandler(sessionProtocol, p.readSession)
		p.host.SetStreamHandler(requestProtocol, p.serveRequest)
		p.host.SetStreamHandler(partsProtocol, p.readParts)
	}
	if options.IdentifyAnswer != nil {
		p.host.SetStreamHandler(identify.ID, func(stream network.Stream) {
			_, _ = stream.Write(options.IdentifyAnswer) // The node may refuse it.
			_ = stream.Close()
		})
	}
	if !options.IsGossipSendOnly {
		p.host.SetStreamHandler(gossipProtocol, p.readGossip)
	}
	p.host.Network().Notify(&network.NotifyBundle{ConnectedF: func(_ network.Network, connection network.Conn) {
		go p.openSession(connection)
		go p.openGossip(connection)
	}})
	go p.sendStatuses(time.Duration(chain.builder.Config.SlotDurationMs) * time.Millisecond / 2)
	return p, nil
}

// Close closes the listener and every connection.
func (p *Peer) Close() {
	p.cancel()
	_ = p.host.Close()
}

// GetID returns the peer's libp2p id.
func (p *Peer) GetID() string { return p.host.ID().String() }

// Connect dials a node's peer port, unless the peer is connected to it.
func (p *Peer) Connect(node networkdir.NodeAddress) error {
	key, err := crypto.UnmarshalEd25519PublicKey(node.PublicKey[:])
	if err != nil {
		return err
	}
	id, err := peer.IDFromPublicKey(key)
	if err != nil {
		return err
	}
	addressPort, err := netip.ParseAddrPort(node.Address)
	if err != nil {
		return err
	}
	address, err := manet.FromNetAddr(net.TCPAddrFromAddrPort(addressPort))
	if err != nil {
		return err
	}
	// A forced dial would bypass libp2p's backoff too, but panics if the host closes meanwhile.
	if dialer, isSwarm := p.host.Network().(*swarm.Swarm); isSwarm {
		dialer.Backoff().Clear(id)
	}
	return p.host.Connect(p.ctx, peer.AddrInfo{ID: id, Addrs: []multiaddr.Multiaddr{address}})
}

// IsConnected reports whether a connection is open.
func (p *Peer) IsConnected() bool { return len(p.host.Network().Conns()) > 0 }

// Observe returns what the peer has received so far.
func (p *Peer) Observe() Observations {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	observed := p.observed // The slices are append-only.
	observed.Subscriptions, observed.Mesh = maps.Clone(observed.Subscriptions), maps.Clone(observed.Mesh)
	return observed
}

func (p *Peer) recordObservation(update func(*Observations)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.observed)
}

func (p *Peer) recordViolation(format string, arguments ...any) {
	p.recordObservation(func(o *Observations) { o.Violations = append(o.Violations, fmt.Errorf(format, arguments...)) })
}
