// Package p2p implements the peer port of network.md and the gossipsub transport: sessions,
// discovery, requests with their quotas, the streams of block parts, and scoring.
package p2p

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/control"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/broadcast"
	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	sessionProtocol = "/puddlewick/2/session"
	requestProtocol = "/puddlewick/2/request"
	partsProtocol   = "/puddlewick/2/parts"
	// Simultaneous dials make two connections, and a restarted peer two more.
	maxConnectionsPerPeer      = 4
	maxConnectionAgeDifference = 10 * time.Second

	maxUnauthenticatedConnections = 1024
	unauthenticatedTimeout        = 10 * time.Second
)

// Handler is the node behind a Host. Only ProbePeer, ServeRequest and ValidateGossip may block.
type Handler interface {
	GetHello() *wire.Hello
	GetStatus() *wire.Status
	GetTimeMs() int64
	IsSyncing() bool
	// HasSyncedMarker reports whether the store has the synced marker (NET-STATUS-4).
	HasSyncedMarker() bool
	// IsBacked implements SYNC-BACKING-1.
	IsBacked() bool
	IsBlocked(key types.EdKey) bool
	CheckCredential(credential *wire.SignedCredential, role uint8, subject [32]byte) error
	// HandleStatus reports that a peer's status has arrived.
	HandleStatus()
	// HandleNewEntries reports that the address book may have grown.
	HandleNewEntries()
	// HandleReplacedEntry reports what a peer had for this node's key before its Hello (NET-KEY-1). It does not block.
	HandleReplacedEntry(entry *wire.PeerEntry)
	// GetPeerHello is GetHello with the credential for one peer.
	GetPeerHello(key types.EdKey) *wire.Hello
	// HandleCredentialRefused reports a peer's Goodbye with reason 3 in answer to sent. It returns whether
	// there is a credential that the peer has not refused yet.
	HandleCredentialRefused(key types.EdKey, sent *wire.Hello) bool
	// HandleMemberRefused reports that an authenticated peer of peerMember takes the node's member for unknown (API-AUTH-3).
	HandleMemberRefused(peerMember uint64)
	// IsDeparting reports whether a credential that fails is that of a departing peer (CRED-6).
	IsDeparting(credential *wire.SignedCredential, key types.EdKey) bool
	// ShouldProbe reports whether the node seeks a later record from a peer whose credential fails with code (NET-SESSION-5).
	ShouldProbe(credential *wire.SignedCredential, code types.Code) bool
	// ProbePeer reports whether the peer has a valid record beyond the finalized horizon.
	ProbePeer(ctx context.Context, status *wire.PeerStatus) bool
	// GetUnincludedCertificate returns the certificate that follows each status (NET-STATUS-3), or nil.
	GetUnincludedCertificate() *types.Certificate
	// IsUnresponsive is true only under fault injection.
	IsUnresponsive() bool
	// HandlePreviewPart receives a part of a preview with its root and its transfers' hashes.
	HandlePreviewPart(root types.Root, transfers types.Transfers, hashes []types.Root)
	// ServeRequest answers any request but REQ-PEERS-1. A RuleError means invalid_request.
	ServeRequest(kind uint8, payload []byte, send wire.ResponseWriter) error
	// ValidateGossip returns an error as gossip.Validator.Validate does.
	ValidateGossip(topic string, data []byte) error
	// CountGossip records the result of a message of size bytes that was not validated.
	CountGossip(topic, result string, size int)
	// CountPart records a received part of size bytes.
	CountPart(size int)
	// ImportAssembled queues a block whose parts have all arrived.
	ImportAssembled(block *types.SignedBlock)
}

// Parameters configure a Host.
type Parameters struct {
	Network       *types.Network
	Key           ed25519.PrivateKey
	ListenAddress string
	BootNodes     []wire.PeerEntry
	Book          *addressbook.Book
	TargetPeers   int
	// GetMaxPeers returns the limit of inbound peers (NET-PEERS-3). It is called with the host's lock.
	GetMaxPeers   func() int
	ServeRate     int
	DeniedMembers []uint64
	Handler       Handler
	Logger        *slog.Logger
}

// Host is a node's peer port. It is safe for concurrent use.
type Host struct {
	Parameters
	ownKey        types.EdKey
	slotDuration  time.Duration
	ctx           context.Context
	cancel        context.CancelFunc
	host          host.Host
	gossip        gossipState
	serveSlots    chan struct{}
	serveLimiter  *rate.Limiter
	wakeDialer    chan struct{}
	versionWarner *wire.VersionWarner
	buffers       *bufferLimits
	// unauthenticated has the inbound connections without an accepted Hello and those of dismissed newcomers, by remote address.
	unauthenticated *connlimit.Set[string]

	// mutex guards the fields below. It is never held during a blocking call into libp2p.
	mutex            sync.Mutex
	peers            map[libp2ppeer.ID]*peer
	discovery        discovery
	memberServeSlots map[uint64]chan struct{}
	rpcLimits        map[uint64]*rpcLimits
	penalties        map[types.EdKey]*penalty
	exchange         *broadcast.Exchange
	exchangeTimer    *time.Timer
	probeTimes       *lru.Cache[types.EdKey, time.Time]
	probeCount       int
	bannedCount      int
	lastBroadcast    time.Time
	isBroadcastDue   bool
}

// New returns a host that does not listen or dial until Start.
func New(parameters Parameters) (*Host, error) {
	h := &Host{
		Parameters: parameters, ownKey: types.EdKey(parameters.Key[ed25519.SeedSize:]), slotDuration: parameters.Network.GetDuration(1),
		serveSlots: make(chan struct{}, maxServedRequests), serveLimiter: rate.NewLimiter(rate.Limit(parameters.ServeRate), getWriteSize(parameters.ServeRate)),
		unauthenticated: connlimit.New[string](connlimit.ScaleLimit(maxUnauthenticatedConnections)),
		wakeDialer:      make(chan struct{}, 1), peers: map[libp2ppeer.ID]*peer{}, penalties: map[types.EdKey]*penalty{},
	}
	h.BootNodes = slices.DeleteFunc(slices.Clone(h.BootNodes), func(boot wire.PeerEntry) bool { return boot.PublicKey == h.ownKey })
	h.discovery.records, h.memberServeSlots = map[wire.PeerID]*dialRecord{}, map[uint64]chan struct{}{}
	h.probeTimes = lru.New[types.EdKey, time.Time](maxProbedKeys)
	h.versionWarner = wire.NewVersionWarner(&h.Network.Config, h.Logger)
	h.exchange = broadcast.NewExchange(&h.Network.Config, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	h.exchangeTimer = time.AfterFunc(math.MaxInt64, func() { h.updateExchange(func() {}) })
	key, err := crypto.UnmarshalEd25519PrivateKey(parameters.Key)
	if err != nil {
		return nil, err
	}
	h.buffers, h.rpcLimits = newBufferLimits(), map[uint64]*rpcLimits{}
	h.host, err = h.newLibp2pHost(key)
	if err != nil {
		return nil, fmt.Errorf("create the libp2p host: %w", err)
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.host.SetStreamHandler(identifyProtocol, answerIdentify)
	h.host.SetStreamHandler(sessionProtocol, h.readSession)
	h.host.SetStreamHandler(requestProtocol, h.serveStream)
	h.host.SetStreamHandler(partsProtocol, h.readParts)
	h.host.Network().Notify(&network.NotifyBundle{ConnectedF: h.handleConnected, DisconnectedF: h.handleDisconnected})
	return h, h.startGossip()
}

// Start listens and begins to dial.
func (h *Host) Start() error {
	address, err := ToMultiaddress(h.ListenAddress)
	if err == nil {
		err = h.host.Network().Listen(address)
	}
	if err != nil {
		return fmt.Errorf("listen on the peer port %s: %w", h.ListenAddress, err)
	}
	go h.runDialer()
	return nil
}

// Close sends Goodbye to every peer and stops the host.
func (h *Host) Close() error {
	h.cancel()
	var closed []chan struct{}
	h.mutex.Lock()
	for _, current := range h.peers {
		h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonShutdown, "shutdown"))
		closed = append(closed, current.closed)
	}
	h.mutex.Unlock()
	for _, done := range closed {
		<-done
	}
	return errors.Join(h.host.Close(), h.host.Peerstore().Close())
}

// GetPeerID returns the host's libp2p id.
func (h *Host) GetPeerID() string { return h.host.ID().String() }

// ToMultiaddress converts host:port to libp2p's notation.
func ToMultiaddress(address string) (multiaddr.Multiaddr, error) {
	hostName, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	family := "dns"
	if ip, err := netip.ParseAddr(hostName); err == nil && ip.Is4() {
		family = "ip4"
	} else if err == nil {
		family = "ip6"
	}
	hostPart, err := multiaddr.NewComponent(family, hostName)
	if err != nil {
		return nil, err
	}
	portPart, err := multiaddr.NewComponent("tcp", port)
	if err != nil {
		return nil, err
	}
	return multiaddr.Multiaddr{*hostPart, *portPart}, nil
}

func toPeerID(key types.EdKey) libp2ppeer.ID {
	// Neither call can fail for 32 bytes.
	publicKey, _ := crypto.UnmarshalEd25519PublicKey(key[:])
	id, _ := libp2ppeer.IDFromPublicKey(publicKey)
	return id
}

func toNodeKey(id libp2ppeer.ID) (types.EdKey, bool) {
	publicKey, err := id.ExtractPublicKey()
	if err != nil || publicKey.Type() != crypto.Ed25519 {
		return types.EdKey{}, false
	}
	raw, err := publicKey.Raw()
	return types.EdKey(raw), err == nil
}

// gater refuses keys that are not Ed25519, are banned or are blocked.
type gater struct{ host *Host }

func (g gater) InterceptPeerDial(id libp2ppeer.ID) bool {
	key, isEd25519 := toNodeKey(id)
	g.host.mutex.Lock()
	defer g.host.mutex.Unlock()
	return isEd25519 && !g.host.isRefused(key)
}

// InterceptAccept receives the TCP connection itself, before its handshake.
func (g gater) InterceptAccept(addresses network.ConnMultiaddrs) bool {
	connection, isConnection := addresses.(io.Closer)
	if isConnection {
		address := addresses.RemoteMultiaddr().String()
		g.host.unauthenticated.PutFromSource(address, connection, getSource(addresses.RemoteMultiaddr()))
		time.AfterFunc(unauthenticatedTimeout, func() { g.host.unauthenticated.CloseIfPresent(address, connection) })
	}
	return isConnection
}

func (g gater) InterceptSecured(_ network.Direction, id libp2ppeer.ID, _ network.ConnMultiaddrs) bool {
	return g.InterceptPeerDial(id)
}

// InterceptAddrDial sees addresses after name resolution. The operator has chosen the boot nodes.
func (g gater) InterceptAddrDial(id libp2ppeer.ID, address multiaddr.Multiaddr) bool {
	key, _ := toNodeKey(id)
	ip, _ := manet.ToIP(address)
	target, _ := netip.AddrFromSlice(ip)
	return wire.IsDialable(g.host.Handler.GetHello().PeerAddress, target) || g.host.findBootAddress(key) != ""
}

func (gater) InterceptUpgraded(network.Conn) (bool, control.DisconnectReason) { return true, 0 }

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
