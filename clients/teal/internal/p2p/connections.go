package p2p

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func (h *Host) handleConnected(_ network.Network, connection network.Conn) {
	h.attachConnection(connection)
}

// attachConnection returns the peer of a connection and starts its session writer. It returns nil if the
// connection is closed, or must be because its peer is being disconnected.
func (h *Host) attachConnection(connection network.Conn) *peer {
	id := connection.RemotePeer()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if connection.IsClosed() {
		return nil
	}
	current := h.peers[id]
	if current == nil {
		current = &peer{
			id: id, address: connection.RemoteMultiaddr().String(), connectedAt: time.Now(), writers: map[network.Conn]*sessionWriter{}, primary: connection,
			decided: make(chan struct{}), closed: make(chan struct{}), stateChanged: make(chan struct{}), inspectedRPCs: make(chan struct{}, 1),
			source: getSource(connection.RemoteMultiaddr()), probeStarted: make(chan struct{}), probeStatuses: make(chan *wire.Status, 1),
			requestSlots: make(chan struct{}, maxRequestsPerPeer), serveSlots: make(chan struct{}, maxRequestsPerPeer),
		}
		current.ctx, current.cancel = context.WithCancel(h.ctx)
		current.key, _ = toNodeKey(id)
		current.status.Key, current.status.ConnectedAt = current.key, current.connectedAt
		for dialed, record := range h.discovery.records {
			if dialed.Key == current.key && record.isDialing {
				current.isSample = current.isSample || record.isSample
				current.dialedMembers = append(current.dialedMembers, dialed.Member)
			}
		}
		current.sentHello = h.Handler.GetPeerHello(current.key)
		current.helloTimer = time.AfterFunc(helloTimeout, func() { h.expireSession(current) })
		h.peers[id] = current
	}
	if current.writers[connection] == nil && current.state == peerClosing {
		go func() { _ = connection.Close() }()
		return nil
	}
	if current.writers[connection] == nil {
		writer := &sessionWriter{wake: make(chan struct{}, 1), isStatusDue: true}
		current.writers[connection] = writer
		current.isOutbound = current.isOutbound || connection.Stat().Direction == network.DirOutbound
		go h.writeSession(current, connection, writer)
		signalChannel(writer.wake)
		current.closeExcessConnections()
	}
	return current
}

// closeExcessConnections keeps the newest maxConnectionsPerPeer, and none that is much older than the newest.
// Gossipsub would go on writing into one that a restarted peer has left behind (NET-SESSION-1).
func (p *peer) closeExcessConnections() {
	connections := slices.SortedFunc(maps.Keys(p.writers), func(a, b network.Conn) int { return b.Stat().Opened.Compare(a.Stat().Opened) })
	for index, connection := range connections {
		if index >= maxConnectionsPerPeer || connections[0].Stat().Opened.Sub(connection.Stat().Opened) >= maxConnectionAgeDifference {
			go func() { _ = connection.Close() }()
		}
	}
}

func (h *Host) handleDisconnected(_ network.Network, connection network.Conn) {
	h.host.Peerstore().RemovePeer(connection.RemotePeer()) // The swarm stores the key of every connection.
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.peers[connection.RemotePeer()]
	if current == nil || current.writers[connection] == nil {
		return
	}
	close(current.writers[connection].wake)
	delete(current.writers, connection)
	if len(current.writers) == 0 {
		h.setPeerState(current, peerClosing)
		current.helloTimer.Stop()
		close(current.closed)
		current.cancel()
		delete(h.peers, current.id)
		h.gossip.backlogs.removePeer(current.id) // Gossipsub drops the queue of a stream that never opened without a trace.
		signalChannel(h.wakeDialer)
	} else if current.primary == connection {
		current.primary = slices.Collect(maps.Keys(current.writers))[0]
		signalChannel(current.writers[current.primary].wake)
	}
}

// expireSession disconnects a peer that has not established its session in time (NET-SESSION-1).
func (h *Host) expireSession(current *peer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current.sessionCount == 0 {
		h.disconnectPeer(current)
	}
}

// disconnectPeer closes a peer's connections without a goodbye.
func (h *Host) disconnectPeer(current *peer) {
	h.setPeerState(current, peerClosing)
	for _, connection := range slices.Collect(maps.Keys(current.writers)) {
		go func() { _ = connection.Close() }()
	}
}
