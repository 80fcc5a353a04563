// Package p2p is the peer port: sessions, discovery, requests and gossipsub over libp2p (network.md).
package p2p

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/service"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	sessionProtocol = "/puddlewick/1/session"
	requestProtocol = "/puddlewick/1/request"
	partsProtocol   = "/puddlewick/1/parts"
)

// Network is the peer port. It is safe for concurrent use.
type Network struct {
	*service.Context

	host   host.Host
	book   *addressBook
	scores scoreTable
	server requestServer
	gossip *gossipRouter
	parts  partScheduler
	// peersChanged follows a change of the sessions or of the address book.
	peersChanged       wake.Signal
	waitingStreamCount atomic.Int64

	mutex    sync.Mutex
	sessions map[types.EdKey]*session
}

// New prepares the peer port. Context.Core is needed only from Listen on.
func New(shared *service.Context, bootNodes []wire.PeerRecord) (*Network, error) {
	chain := shared.Identity.Chain
	n := &Network{Context: shared, sessions: map[types.EdKey]*session{}, book: newAddressBook(shared.Identity.PublicKey, bootNodes, chain.Store.GetAddressBook())}
	n.scores = scoreTable{slotDuration: chain.Rules.Config.Slots(1), entries: map[types.EdKey]*score{}}
	n.server = newRequestServer(shared.Flags.ServeRate)
	var err error
	n.host, err = newHost(shared.Identity.PrivateKey, shared.Identity.Client, n.isRefused)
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
	address, err := ToMultiaddr(config.JoinAddress(n.Flags.ListenAddress, n.Flags.Port))
	if err == nil {
		err = n.host.Network().Listen(address)
	}
	if err != nil {
		return fmt.Errorf("listen on --port=%d: %w", n.Flags.Port, err)
	}
	port, err := n.host.Network().ListenAddresses()[0].ValueForProtocol(multiaddr.P_TCP)
	n.Identity.PeerAddress = net.JoinHostPort(n.Flags.AdvertiseAddress, port)
	return err
}

// Run maintains the peers until ctx ends, and then sends each a Goodbye.
func (n *Network) Run(ctx context.Context) {
	go n.runDiscovery(ctx)
	go n.runStatusBroadcast(ctx)
	go wake.RunOnSignals(ctx, n.gossip.updateSubscriptions, &n.Signals.State, &n.Signals.Signers, &n.Signals.Tick)
	wake.RunOnSignals(ctx, n.checkSessions, &n.Signals.Tick, &n.Signals.State)
	var goodbyes sync.WaitGroup
	for _, s := range n.listSessions() {
		goodbyes.Go(func() { n.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonShutdown}) })
	}
	goodbyes.Wait()
	n.saveAddressBook()
}

// runStatusBroadcast implements NET-STATUS-1.
func (n *Network) runStatusBroadcast(ctx context.Context) {
	var pacer core.StatusPacer
	wake.RunOnSignals(ctx, func() time.Duration {
		isDue, wait := pacer.TakeDue(n.Core)
		if isDue {
			for _, s := range n.listSessions() {
				s.requestStatus()
			}
		}
		return wait
	}, &n.Signals.Tick, &n.Signals.Chain, &n.Signals.State)
}

// ArePeersConfigured implements the definition in SYNC-ROUND-2.
func (n *Network) ArePeersConfigured() bool { return n.book.getLength() > 0 }

// PeerInfo describes an authenticated peer.
type PeerInfo struct {
	Key        types.EdKey
	Member     uint64
	Client     string
	Address    string
	IsOutbound bool
}

// ListPeers returns the authenticated peers.
func (n *Network) ListPeers() (peers []PeerInfo) {
	for _, s := range n.listSessions() {
		if info := s.getInfo(); info.trust == trustAuthenticated {
			peers = append(peers, PeerInfo{s.key, info.member, info.client, info.remoteAddress, info.isOutbound})
		}
	}
	return peers
}

// GetUsage reports the memory of the peer port's tables and queues. A queued message is counted
// at the size of a block, which is the largest.
func (n *Network) GetUsage() []bounded.Usage {
	return []bounded.Usage{
		bounded.NewUsage("address_book", n.book.getLength(), maxBookRecords+len(n.book.bootKeys), 320),
		bounded.NewUsage("waiting_streams", int(n.waitingStreamCount.Load()), maxWaitingStreams, 256<<10),
		bounded.NewUsage("responses", len(n.server.workers), cap(n.server.workers), n.Core.Config.MaxBlockBytes()),
		{Name: "gossip_validation", Bytes: int(n.gossip.validatingBytes.Load()), LimitBytes: n.gossip.getValidationLimitBytes()},
	}
}
