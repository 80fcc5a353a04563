package node

import (
	"crypto/ed25519"
	"io"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/forward"
	"puddlewick.example/puddlewick/clients/teal/internal/p2p"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// PeerPort is implemented by p2p.Host, which documents the methods.
type PeerPort interface {
	syncer.Peers
	io.Closer
	Start() error
	SetTopics(names []string) error
	Publish(topic string, data []byte) error
	StartAssembly(manifest *types.BlockManifest, transfers types.Transfers)
	StopPartRequests(root types.Root)
	MeasureAssemblies() (size, limit int)
	BroadcastStatus()
	GetLastBroadcast() time.Time
	CountLivePeers() int
	CheckPeers(hasRegistryChanged bool, nowMs int64)
	SetDialTargets(extraCount int, signerSubnets []uint64)
	TakeChangedBook() []wire.PeerRecord
	MeasureBook() (size, limit int)
	ListPeers() []p2p.PeerSummary
	GetPeerID() string
	CountTopics() int
	CountBans() int
}

// DirectPort is implemented by direct.Port.
type DirectPort interface {
	io.Closer
	Serve()
	CheckConnections(hasRegistryChanged bool, nowMs int64)
}

// Forwarder is implemented by forward.Forwarder.
type Forwarder interface {
	SetNodes(required, kept []wire.RouteNode)
	Send(nodes []wire.RouteNode, plan *pool.Plan)
}

// SignerConnection is implemented by direct.Connection.
type SignerConnection interface {
	io.Writer
	ReadFrame(getLimit func(kind uint8) int) (kind uint8, payload []byte, err error)
	Abort()
}

// Ports is a node's access to the network. A simulation replaces it.
type Ports struct {
	Host      PeerPort
	Direct    DirectPort
	Forwarder Forwarder
}

// PortOpener creates the ports of a node whose chain is loaded.
type PortOpener func(n *Node, key ed25519.PrivateKey, bootNodes, knownPeers []wire.PeerRecord) (Ports, error)

// OpenSockets is the PortOpener of a real node.
func OpenSockets(n *Node, key ed25519.PrivateKey, bootNodes, knownPeers []wire.PeerRecord) (Ports, error) {
	host, err := p2p.New(p2p.Parameters{
		Network: n.Network, Key: key, ListenAddress: joinAddress(n.Options.ListenAddress, n.Options.Port), BootNodes: bootNodes, KnownPeers: knownPeers,
		TargetPeers: n.Options.TargetPeers, MaxPeers: n.Options.MaxPeers, ServeRate: n.Options.ServeRate, Handler: n, Logger: n.Logger,
	})
	if err != nil {
		return Ports{}, err
	}
	port, err := direct.Listen(joinAddress(n.Options.ListenAddress, n.Options.DirectPort), key, n.Network, n, n.Logger)
	return Ports{host, port, forward.New(port, n.Network.GetDuration(1), n.Logger)}, err
}

// ServeDirect implements direct.Handler.
func (n *Node) ServeDirect(connection *direct.Connection) error {
	if connection.IsSigner() {
		return n.ServeSigner(connection)
	}
	for {
		_ = connection.SetReadDeadline(time.Now().Add(n.Network.GetDuration(silentForwarderSlots)))
		if err := n.readForwardedFrame(connection); err != nil {
			return err
		}
	}
}

func (n *Node) readForwardedFrame(connection *direct.Connection) error {
	kind, size, err := wire.ReadFrameHeader(connection, n.getDirectLimit(wire.KindTransferBatch))
	if err != nil {
		return err
	}
	if kind == wire.KindTransferBatch {
		return wire.ReadBatch(connection, size, func(piece []byte) error { return n.ReceiveBatch(connection.Key, piece) })
	}
	if _, err := connection.ReadPayload(kind, size); err != nil {
		return err
	}
	return checkUnknownKind(kind)
}

// IsBlocked implements p2p.Handler and direct.Handler.
func (n *Node) IsBlocked(key types.EdKey) bool { return n.Faults.IsBlocked(key) }
