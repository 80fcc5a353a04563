// Package p2p is the peer port: sessions, discovery, requests and gossipsub over libp2p (network.md).
package p2p

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/identity"
	"puddlewick.example/puddlewick/clients/heron/internal/metrics"
	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	sessionProtocol = "/" + wire.Namespace + "session"
	requestProtocol = "/" + wire.Namespace + "request"
	partsProtocol   = "/" + wire.Namespace + "parts"
)

// Options configures New.
type Options struct {
	Core     *core.Core
	Identity *identity.Identity
	Book     *addressbook.Book
	Logger   *slog.Logger
	Faults   *faults.Injector
	Metrics  *metrics.Metrics
	// ListenAddress is host:port.
	ListenAddress string
	// BootNodes does not include this node.
	BootNodes             []wire.PeerEntry
	TargetPeers, MaxPeers int
	// IsMaxPeersDefault raises MaxPeers to the number of members (NET-PEERS-3).
	IsMaxPeersDefault bool
	ServeRate         uint64
	// OnDuplicateHint gets a direct address at which a peer has seen this node's key (NET-KEY-1). It must not block.
	OnDuplicateHint func(address string)
}

// Network is the peer port. It is safe for concurrent use.
type Network struct {
	Options

	host            *minimalHost
	transportBudget *transportBudget
	pending         *socket.PendingTable
	dialer          dialer
	scores          scoreTable
	probes          *probeTable
	server          requestServer
	gossip          *gossipRouter
	parts           partScheduler
	// recoveredKey is the latest node to which a link has opened after a failure, until discovery takes it.
	recoveredKey atomic.Pointer[types.EdKey]
	// peersChanged follows a change of the sessions or the end of a dial.
	peersChanged       wake.Signal
	waitingStreamCount atomic.Int64
	departureEnds      [types.MaxMembers]atomic.Pointer[departureEnd]

	// admissionMutex lets each of several simultaneous newcomers dismiss a different peer. It is taken before mutex.
	admissionMutex sync.Mutex
	mutex          sync.Mutex
	sessions       map[types.EdKey]*session
}

// New prepares the peer port.
func New(options Options) (*Network, error) {
	n := &Network{Options: options, sessions: map[types.EdKey]*session{}, pending: socket.NewPendingTable(), transportBudget: newTransportBudget()}
	n.dialer = dialer{Network: n, dialing: map[types.EdKey]dialRequest{}, delays: map[types.EdKey]dialDelay{}}
	n.scores = scoreTable{slotDuration: n.Core.Config.Slots(1), entries: map[types.EdKey]*score{}}
	n.probes = newProbeTable()
	n.server = newRequestServer(n.ServeRate)
	var err error
	n.host, err = newHost(n.Identity.PrivateKey, n.Identity.Client, gater{n})
	return n, err
}

// Listen opens the peer port and sets Identity.PeerAddress.
func (n *Network) Listen(ctx context.Context) (err error) {
	n.gossip, err = newGossipRouter(ctx, n)
	if err != nil {
		return fmt.Errorf("start gossipsub: %w", err)
	}
	isListening := make(chan struct{})
	defer close(isListening)
	n.host.SetStreamHandler(sessionProtocol, n.readSession)
	n.host.SetStreamHandler(requestProtocol, n.serveRequest)
	n.host.SetStreamHandler(partsProtocol, n.readParts)
	n.host.Network().Notify(&network.NotifyBundle{
		ConnectedF: func(_ network.Network, connection network.Conn) {
			go func() {
				<-isListening
				n.openSession(ctx, connection)
			}()
		},
		DisconnectedF: func(_ network.Network, connection network.Conn) { go n.dropIfDisconnected(connection.RemotePeer()) },
	})
	address, err := ToMultiaddr(n.ListenAddress)
	if err == nil {
		err = n.host.Network().Listen(address)
	}
	if err != nil {
		return fmt.Errorf("--port: listen on %s: %w", n.ListenAddress, err)
	}
	port, err := n.host.Network().ListenAddresses()[0].ValueForProtocol(multiaddr.P_TCP)
	n.Identity.PeerAddress = net.JoinHostPort(n.Identity.AdvertiseHost, port)
	return err
}

// Run maintains the peers until ctx ends, and then sends each a Goodbye.
func (n *Network) Run(ctx context.Context) {
	go n.runDiscovery(ctx)
	go n.runStatusBroadcast(ctx)
	go wake.RunOnSignals(ctx, n.gossip.updateSubscriptions, &n.Core.Signals.State)
	wake.RunOnSignals(ctx, n.checkSessions, &n.Core.Signals.Slot, &n.Core.Signals.Head, &n.Core.Signals.State)
	var goodbyes sync.WaitGroup
	for _, s := range n.listSessions() {
		goodbyes.Go(func() { n.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonShutdown}) })
	}
	goodbyes.Wait()
	n.saveAddressBook()
}

// runStatusBroadcast sends the status after a head change and at least once a slot, so that peers count this node as live (NET-STATUS-1).
func (n *Network) runStatusBroadcast(ctx context.Context) {
	var pacer core.StatusPacer
	wake.RunOnSignals(ctx, func() time.Duration {
		peers, wait := pacer.TakeDue(n.Core, n.listServedKeys)
		for _, key := range peers {
			if s := n.findSession(key); s != nil {
				s.requestStatus()
			}
		}
		return wait
	}, &n.Core.Signals.Tick, &n.Core.Signals.Head, &n.Core.Signals.State, &n.Core.Signals.Signers)
}

func (n *Network) listServedKeys() (keys []types.EdKey) {
	for _, s := range n.listSessions() {
		if s.getInfo().trust.isServed() {
			keys = append(keys, s.key)
		}
	}
	return keys
}

// PeerInfo describes an authenticated peer.
type PeerInfo struct {
	Key            types.EdKey
	Member         uint64
	Client         string
	Address        string
	IsOutbound     bool
	HighestVersion uint64
}

// ListPeers returns the authenticated peers.
func (n *Network) ListPeers() (peers []PeerInfo) {
	for _, s := range n.listSessions() {
		if info := s.getInfo(); info.trust == trustAuthenticated {
			peers = append(peers, PeerInfo{s.key, info.member, info.client, info.remoteAddress, info.isOutbound, info.highestVersion})
		}
	}
	return peers
}

// GetUsage reports the memory of the peer port's tables and queues.
func (n *Network) GetUsage() []bounded.Usage {
	memberCount := len(n.Core.Chain.GetView().HeadState.Core.Members)
	return []bounded.Usage{
		n.Book.GetUsage(memberCount),
		bounded.NewUsage("waiting_streams", int(n.waitingStreamCount.Load()), maxWaitingStreams, initialStreamWindowBytes),
		bounded.NewUsage("responses", len(n.server.workers), cap(n.server.workers), wire.ChunkFrameLimit+throttleBytes),
		n.pending.GetUsage("peer_handshakes", 2*wire.DefaultFrameLimit),
		n.gossip.quota.getUsage(memberCount), n.transportBudget.getUsage(memberCount), n.scores.getUsage(), n.dialer.getUsage(),
	}
}

// GetPeerSources implements core.Environment.
func (n *Network) GetPeerSources() (hasBootNode, hasBookEntry bool) {
	return len(n.BootNodes) > 0, n.Book.GetLength() > 0
}
