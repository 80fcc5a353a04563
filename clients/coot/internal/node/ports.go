package node

import (
	"context"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/forwarder"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/p2p"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The methods of this file implement environment and direct.Handler.

func (n *node) HasBootNodes() bool { return len(n.peers.BootNodes) > 0 }

func (n *node) HasAddressBook() bool { return n.peers.HasAddressBook() }

func (n *node) ListStatuses() []wire.PeerStatus { return n.peers.ListStatuses() }

func (n *node) ListSilentStatuses() []wire.PeerStatus { return n.peers.ListSilentStatuses() }

func (n *node) SendRequest(ctx context.Context, request *wire.Request) error {
	return n.peers.SendRequest(ctx, request)
}

func (n *node) PublishMessage(topic string, data []byte) error {
	return n.peers.PublishMessage(topic, data)
}

func (n *node) SetSubscribed(isSubscribed bool) error { return n.peers.SetSubscribed(isSubscribed) }

func (n *node) BroadcastStatus() { n.peers.BroadcastStatus() }

func (n *node) SendStatusToNextPeer() { n.peers.SendStatusToNextPeer() }

func (n *node) CompleteStatuses(headRoot types.Root) { n.peers.CompleteStatuses(headRoot) }

func (n *node) SendLinkFrame(key types.EdKey, frame wire.Frame) { n.links.Send(key, frame) }

func (n *node) ListLinks() []grid.Origin { return n.links.ListLinks() }

func (n *node) HasOnlyDialledLinks() bool { return n.links.HasOnlyDialledLinks() }

func (n *node) BanLink(origin grid.Origin, cause error) { n.links.BanLink(origin, cause) }

func (n *node) ReportSilentLink(key types.EdKey) { n.links.ReportSilence(key) }

func (n *node) NoteRoute(member uint64, route *types.Route) { n.links.NoteRoute(member, route) }

func (n *node) DialForwarding(target types.RouteNode) forwarder.Connection {
	return n.dialer.Dial(n.ctx, target)
}

func (*node) StartJob(job func()) { go job() }

func (n *node) Exit(err error) { n.options.Exit(err) }

func (n *node) CheckConnections() {
	n.peers.CheckPeers()
	n.peers.SampleMembers(n.core.getSampleNeeds())
	n.direct.CheckConnections()
	n.links.CheckConnections()
	n.linkSignal.Notify()
}

func (n *node) ServeSigner(connection *direct.Conn) error { return n.core.signers.Serve(connection) }

func (n *node) ServeLink(connection *direct.Conn, linkState []byte) error {
	return n.links.Serve(connection, linkState)
}

func (n *node) HandleBatch(member uint64, batch *types.TransferBatch) {
	n.core.pool.AddCandidates(member, batch)
}

func (n *node) FindBuiltBlock(root types.Root) *types.Block {
	return n.core.signers.FindBuiltBlock(root)
}

// linkHandler implements links.Handler.
type linkHandler struct {
	*core
	peers *p2p.Network
}

func (h linkHandler) HandleRecoveredNode(entry types.PeerEntry) { h.peers.DialRecoveredNode(entry) }
