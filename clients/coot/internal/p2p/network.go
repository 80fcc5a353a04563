// Package p2p implements the peer port of network.md on libp2p: sessions, discovery, requests, scoring and gossip transport.
package p2p

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/control"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	libp2prate "github.com/libp2p/go-libp2p/x/rate"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// maxPendingPeers bounds the peers that have connected and are not authenticated yet.
	maxPendingPeers       = 1024
	authenticationTimeout = 10 * time.Second
	// streamWindowBytes bounds what one stream buffers. Half of it, which is always in flight, sustains 100 Mbit/s over an 80 ms round trip.
	streamWindowBytes = 2 << 20
	// initialWindowBytes has the 8 outstanding parts of PART-REQUEST-1. From yamux's 256 KiB, a new stream would need three round trips for them.
	initialWindowBytes = 1280 << 10
	// maxStreamsPerConnection leaves room for the 16 requests of REQ-LIMIT-2, the session, parts, gossip and libp2p's identify.
	maxStreamsPerConnection = 64
	maxConnectionsPerPeer   = 4
	// Each stream reserves its window of these limits. It uses that memory only while it is not read.
	maxPeerMemoryBytes   = 128 << 20
	maxStreamMemoryBytes = 4 << 30
	// peerBytes estimates an idle peer's buffers and goroutines.
	peerBytes = 192 << 10
)

// Node is what the network needs from the rest of the node. Its methods are called without the network's lock.
type Node interface {
	GetStatus() *types.Status
	// IsSyncing is also true while an upgrade is required (FC-UPGRADE-1).
	IsSyncing() bool
	// GetReadyPeriod returns whether the node is ready, and a value that changes whenever it returns to syncing.
	GetReadyPeriod() (isReady bool, periodStart time.Duration)
	HasSyncedMarker() bool
	IsBacked() bool
	// ProbePeer reports whether a peer serves a valid record above the finalized horizon (NET-SESSION-5).
	ProbePeer(ctx context.Context, status wire.PeerStatus) bool
	// HandleStatus is called after a status has arrived. It must not block.
	HandleStatus(status *types.Status)
	// HandleUnincludedCertificate takes session frame 6. Its error wraps wire.ErrInvalid.
	HandleUnincludedCertificate(sender types.EdKey, payload []byte) error
	// EncodeUnincludedCertificate returns the payload of session frame 6, or nil if none is due.
	EncodeUnincludedCertificate() []byte
	// IsWithholding is true only under fault injection.
	IsWithholding() bool
	// Serve answers a request other than peers.
	Serve(kind uint8, payload []byte, send wire.Send) error
	// ValidateGossip may block for the validation's delay.
	ValidateGossip(sender types.EdKey, topic string, data []byte) gossip.Result
	// HandleAssembledBlock is called with a block whose last part has arrived.
	HandleAssembledBlock(block *types.Block)
	// CountGossip counts a message for puddlewick_gossip_messages_total.
	CountGossip(topic, result string)
	CountReceivedBlockBytes(byteCount int)
	CountBan()
}

// Options are the settings and dependencies of a Network.
type Options struct {
	Identity      *wire.Identity
	Node          Node
	Logger        *slog.Logger
	ListenAddress string
	BootNodes     []types.PeerEntry
	Book          *addressbook.Book
	// DialSignal is notified when there may be a peer to dial.
	DialSignal limits.Signal
	// ProbeDuplicate gets the entries of session frame 9 (NET-KEY-1). It must not block.
	ProbeDuplicate func(*types.PeerEntry)
	// Exchange's lock is taken after the network's.
	Exchange              *broadcast.Exchange
	DataDirectory         string
	TargetPeers, MaxPeers int
	// Without IsMaxPeersFixed, MaxPeers rises to the number of members (NET-PEERS-3).
	IsMaxPeersFixed     bool
	ServeBytesPerSecond float64
}

// Network is safe for concurrent use.
type Network struct {
	Options

	config  *types.Config
	ctx     context.Context
	stop    context.CancelFunc
	host    host.Host
	router  *router
	scores  *scoreBoard
	buffers *bufferBudget

	serveSlots       chan struct{}
	responseFrames   frameBudget
	serveLimiter     *rate.Limiter
	statusSignal     limits.Signal
	memberServeSlots [types.MaxMembers]chan struct{}
	// unauthenticated is keyed by the remote address.
	unauthenticated *limits.IdleSet[string]
	backoffs        *lru.Cache[backoffKey, time.Duration]

	mutex             sync.Mutex
	peers             map[peer.ID]*remote
	nextBootWarningAt map[types.EdKey]time.Duration
	discovery         discoveryState
	// servedUntil has, for each member, the monotonic time at which its nodes stop being departing peers.
	servedUntil [types.MaxMembers]time.Duration
	// servedPeriodStart identifies the period of readiness for which servedUntil is valid.
	servedPeriodStart time.Duration
	// refusingMembers have refused this node with unknown_member since it was last ready.
	refusingMembers map[uint64]bool
	// probedSources has the source of each running probe.
	probedSources map[netip.Prefix]bool
	nextProbeAt   *lru.Cache[types.EdKey, time.Duration]
}

// New creates the host. It neither listens nor dials before Start.
func New(options Options) (*Network, error) {
	n := &Network{
		Options: options, config: &options.Identity.Chain.Network.Config, peers: map[peer.ID]*remote{},
		serveSlots: make(chan struct{}, maxServedRequests), serveLimiter: rate.NewLimiter(rate.Limit(options.ServeBytesPerSecond), writePieceBytes),
		statusSignal: limits.NewSignal(), nextBootWarningAt: map[types.EdKey]time.Duration{},
		discovery:       discoveryState{dialing: map[types.EdKey]dialTarget{}, redials: map[types.EdKey]dialTarget{}, unreachedBootNodes: map[types.EdKey]bool{}},
		unauthenticated: limits.NewIdleSet[string](limits.FitToDescriptors(maxPendingPeers)), backoffs: limits.NewCache[backoffKey, time.Duration](maxBackoffs),
		probedSources: map[netip.Prefix]bool{}, nextProbeAt: limits.NewCache[types.EdKey, time.Duration](maxProbedKeys), refusingMembers: map[uint64]bool{},
	}
	n.scores = newScoreBoard(options.Identity.Clock, n.config.GetDuration(timing.Slot))
	n.BootNodes = slices.DeleteFunc(slices.Clone(n.BootNodes), func(entry types.PeerEntry) bool { return entry.PublicKey == n.Identity.GetPublicKey() })
	for _, entry := range n.BootNodes {
		n.discovery.unreachedBootNodes[entry.PublicKey] = true
	}
	for member := range n.memberServeSlots {
		n.memberServeSlots[member] = make(chan struct{}, maxServedPerMember)
	}
	var err error
	n.buffers = newBufferBudget(n)
	n.host, err = newMinimalHost(n)
	if err != nil {
		return nil, fmt.Errorf("create the libp2p host: %w", err)
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.router, err = newRouter(n)
	return n, err
}

func (n *Network) getMaxPeerCount() int {
	return 2*maxPendingPeers + max(n.MaxPeers, types.MaxMembers) + n.TargetPeers
}

// newResourceManager returns fixed limits. libp2p's defaults scale with the host's memory and count IP addresses (NET-TRANSPORT-1).
func newResourceManager(maxPeerCount int) (network.ResourceManager, error) {
	connectionCount := rcmgr.LimitVal(maxPeerCount)
	configured := rcmgr.PartialLimitConfig{
		// Outbound connections are left room when the inbound ones are exhausted.
		System: rcmgr.ResourceLimits{ConnsInbound: connectionCount, Memory: maxStreamMemoryBytes},
		// A connection that is closed for a newer one takes a moment to be released.
		Transient:   rcmgr.ResourceLimits{ConnsInbound: 2 * maxPendingPeers},
		PeerDefault: rcmgr.ResourceLimits{Conns: maxConnectionsPerPeer, Memory: maxPeerMemoryBytes},
	}
	return rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(configured.Build(rcmgr.InfiniteLimits)), rcmgr.WithMetricsDisabled(),
		rcmgr.WithLimitPerSubnet([]rcmgr.ConnLimitPerSubnet{}, []rcmgr.ConnLimitPerSubnet{}), rcmgr.WithConnRateLimiters(&libp2prate.Limiter{}))
}

// Start listens, and dials until Stop.
func (n *Network) Start() error {
	n.host.SetStreamHandler(sessionProtocol, n.readSession)
	n.host.SetStreamHandler(requestProtocol, n.serveRequest)
	n.host.SetStreamHandler(partsProtocol, n.readParts)
	n.host.Network().Notify(&network.NotifyBundle{
		ConnectedF:    func(_ network.Network, connection network.Conn) { n.attachConnection(connection) },
		DisconnectedF: func(_ network.Network, connection network.Conn) { n.detachConnection(connection) },
	})
	address, err := ToMultiaddr(n.ListenAddress)
	if err == nil {
		err = n.host.Network().Listen(address)
	}
	if err != nil {
		return fmt.Errorf("listen on the peer port %s: %w", n.ListenAddress, err)
	}
	go n.runStatusBroadcasts()
	go n.runDiscovery()
	return nil
}

// Stop says goodbye to all peers and saves the address book. It leaves the host to the end of the process,
// because libp2p's dial worker panics if the host closes while a dial starts.
func (n *Network) Stop() {
	unlock := n.lock()
	n.discovery.isStopped = true
	for _, current := range n.peers {
		n.closeWithGoodbye(current, wire.NewGoodbye(types.GoodbyeShutdown, "shutdown"))
	}
	unlock()
	for deadline := time.Now().Add(goodbyeTimeout); len(n.host.Network().Conns()) > 0 && time.Now().Before(deadline); {
		time.Sleep(goodbyeTimeout / 50)
	}
	n.saveBook()
	n.stop()
}

func (n *Network) lock() (unlock func()) {
	n.mutex.Lock()
	return n.mutex.Unlock
}

func (n *Network) getElapsed() time.Duration { return n.Identity.Clock.Elapsed() }

func (n *Network) getClockSlot() int64 { return n.config.GetSlotAt(n.Identity.Clock.Now()) }

// GetPeerID returns this node's libp2p id.
func (n *Network) GetPeerID() string { return n.host.ID().String() }

// GetUsage reports the collections in memory.
func (n *Network) GetUsage() []limits.Usage {
	defer n.lock()()
	return []limits.Usage{
		n.Book.GetUsage(len(n.Identity.Chain.GetView().HeadState.Members)),
		limits.CountUsage("peers", len(n.peers), n.getMaxPeerCount(), peerBytes),
		limits.CountUsage("peer_scores", n.scores.scores.Len(), maxScores, 160),
		limits.CountUsage("served_responses", len(n.serveSlots), maxServedRequests, writePieceBytes+wire.GetResponseLimit(wire.RequestChunks)),
		n.responseFrames.getUsage(),
		n.router.admission.budget.GetUsage("gossip_validation", 1),
	}
}

func toPeerID(key types.EdKey) peer.ID {
	// Both calls fail only on a wrong key length.
	publicKey, _ := crypto.UnmarshalEd25519PublicKey(key[:])
	id, _ := peer.IDFromPublicKey(publicKey)
	return id
}

func toNodeKey(id peer.ID) (key types.EdKey, isEd25519 bool) {
	publicKey, err := id.ExtractPublicKey()
	if err != nil || publicKey.Type() != crypto.Ed25519 {
		return key, false
	}
	raw, err := publicKey.Raw()
	return types.EdKey(raw), err == nil
}

// gater refuses banned and blocked keys, and inbound connections during shutdown.
type gater struct{ *Network }

func (g gater) InterceptPeerDial(id peer.ID) bool {
	key, isEd25519 := toNodeKey(id)
	return isEd25519 && !g.scores.isBanned(key) && !g.Identity.IsBlocked(key)
}

func (g gater) InterceptSecured(_ network.Direction, id peer.ID, _ network.ConnMultiaddrs) bool {
	return g.InterceptPeerDial(id)
}

func (g gater) InterceptAccept(connection network.ConnMultiaddrs) bool {
	if closer, isCloser := connection.(io.Closer); isCloser {
		address := connection.RemoteMultiaddr().String()
		g.unauthenticated.AddFromSource(address, closer, getSource(connection))
		time.AfterFunc(authenticationTimeout, func() {
			if g.unauthenticated.Contains(address) {
				_ = closer.Close()
			}
		})
	}
	defer g.lock()()
	return !g.discovery.isStopped
}

// InterceptAddrDial gets resolved addresses. Only the operator may name a local one, as a boot node.
func (g gater) InterceptAddrDial(id peer.ID, address multiaddr.Multiaddr) bool {
	key, _ := toNodeKey(id)
	ip, _ := manet.ToIP(address)
	resolved, _ := netip.AddrFromSlice(ip)
	defer g.lock()()
	return g.discovery.dialing[key].isBootNode || g.Identity.IsDialable(resolved)
}

func (gater) InterceptUpgraded(network.Conn) (bool, control.DisconnectReason) { return true, 0 }
