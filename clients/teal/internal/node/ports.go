package node

import (
	"context"
	"io"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/forward"
	"puddlewick.example/puddlewick/clients/teal/internal/links"
	"puddlewick.example/puddlewick/clients/teal/internal/p2p"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// PeerPort is implemented by p2p.Host, which documents the methods.
type PeerPort interface {
	syncer.Peers
	PartExchange
	io.Closer
	Start() error
	HasBootNodes() bool
	SetSubscribed(isSubscribed bool) error
	Publish(topic string, data []byte) error
	BroadcastStatus()
	SendStatusInRotation()
	SendMissingStatuses()
	GetLastBroadcast() time.Time
	CountLivePeers() int
	CheckPeers(hasRegistryChanged bool, nowMs int64)
	RequestDials(demand p2p.DialDemand)
	ListPeers() []p2p.PeerSummary
	GetPeerID() string
	CountTopics() int
	CountBans() int
}

// PartExchange is the part of p2p.Host that moves large blocks.
type PartExchange interface {
	StartAssembly(manifest *types.BlockManifest, transfers types.Transfers)
	StopPartRequests(root types.Root)
	GetSyncDelay(root types.Root) time.Duration
	ListAssembling() []types.BlockHeader
	FindGrowingPosition(since time.Time) types.Position
	StartPreview(preview *wire.Preview, transfers types.Transfers, hashes []types.Root)
	ExpirePreviews(importedSlot uint64, clockSlot int64)
	FindPart(partRoot types.Root) (types.Transfers, []types.Root)
	MeasureAssemblies(blockLimit int) (size, limit int)
}

// DirectPort is implemented by direct.Port.
type DirectPort interface {
	io.Closer
	Serve()
	Dial(ctx context.Context, node wire.RouteNode) (*direct.Connection, error)
	CheckConnections(hasRegistryChanged bool, nowMs int64)
}

// LinkManager is implemented by links.Manager.
type LinkManager interface {
	Run(ctx context.Context)
	Wake()
	SetMembers(stakedMembers []uint64)
	AddRouteNodes(member uint64, nodes []wire.RouteNode)
	StartSlot() *wire.PeerEntry
	HasOnlyOutboundForeignLinks() bool
	ServeLink(connection *direct.Connection, payload []byte) error
}

// Forwarder is implemented by forward.Forwarder.
type Forwarder interface {
	io.Closer
	SetNodes(required, kept []wire.RouteNode)
	Send(nodes []wire.RouteNode, plan *pool.Plan)
	RequestParts(builder wire.RouteNode, set *wire.PartSet)
}

// Ports is a node's access to the network. A simulation replaces it.
type Ports struct {
	Host      PeerPort
	Direct    DirectPort
	Links     LinkManager
	Forwarder Forwarder
}

// PortOpener creates the ports of a node whose services exist.
type PortOpener func(n *Node, bootNodes []wire.PeerEntry) (Ports, error)

// OpenSockets is the PortOpener of a real node.
func OpenSockets(n *Node, bootNodes []wire.PeerEntry) (Ports, error) {
	host, err := p2p.New(p2p.Parameters{
		Network: n.Network, Key: n.privateKey, ListenAddress: joinAddress(n.Options.ListenAddress, n.Options.Port), BootNodes: bootNodes, Book: n.book,
		TargetPeers: n.Options.TargetPeers, GetMaxPeers: n.getMaxPeers, ServeRate: n.Options.ServeRate, DeniedMembers: n.Options.DeniedMembers,
		Handler: newPeerHandler(n), Logger: n.Logger,
	})
	if err != nil {
		return Ports{}, err
	}
	port, err := direct.Listen(joinAddress(n.Options.ListenAddress, n.Options.DirectPort), n.privateKey, n.Network, directHandler{n.Identity}, n.Logger)
	manager := links.New(links.Parameters{Config: &n.Network.Config, OwnMember: n.GetHello().GetMember(), Book: n.book, Port: port, Handler: n.Votes})
	return Ports{host, port, manager, forward.New(port, n.Network.GetDuration(1), n.getSegmentInterval, n.GetClockSlot, n.Logger, n.proposals.receivePart)}, err
}

// getMaxPeers implements NET-PEERS-3: readiness after an outage needs peers of most members.
func (n *Node) getMaxPeers() int {
	if n.Options.HasMaxPeers {
		return n.Options.MaxPeers
	}
	activeCount := 0
	for _, member := range n.snapshot.Load().HeadCore.Members {
		if member.IsActive {
			activeCount++
		}
	}
	return max(n.Options.MaxPeers, activeCount)
}
