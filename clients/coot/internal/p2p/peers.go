package p2p

import (
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"

	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// remote is a connected peer. Network.mutex guards its fields, except the channels and those that never change.
type remote struct {
	id          peer.ID
	key         types.EdKey
	source      netip.Prefix
	isOutbound  bool
	connectedAt time.Duration
	// sessions wakes the writer of each connection's session.
	sessions map[network.Conn]limits.Signal
	// settled is closed when the state is no longer pending, and closing when it is closing.
	settled, closing         chan struct{}
	requestSlots, serveSlots chan struct{}
	parts                    *broadcast.Peer
	// statusSignal is notified after status is set.
	statusSignal limits.Signal
	// stateChanged is notified after state is set.
	stateChanged limits.Broadcast

	state sessionState
	// member is wire.GetUnverifiedMember(key) until the peer has authenticated.
	member uint64
	// probePassedAt is the monotonic time at which the latest probe found a later record, or nil.
	probePassedAt *time.Duration
	// expectedMember is that of the address book entry that was dialled, or nil.
	expectedMember *uint64
	// redialTarget is nil unless this node dialled the peer or has authenticated it.
	redialTarget *dialTarget
	// isDismissed marks an inbound peer past the limit (NET-PEERS-3), and isSample an outbound one past the target (NET-PEERS-6).
	isDismissed, isSample bool
	// replacedEntry is sent once in each session. It may be nil.
	replacedEntry *types.PeerEntry
	// presented is this node's credential in the latest Hello to the peer.
	presented    types.SignedCredential
	goodbye      *types.Goodbye
	hello        *types.Hello
	client       string
	holder       verify.CredentialHolder
	helloStreams int
	helloTimer   *time.Timer
	openRequests int

	status                        *types.Status
	statusAt                      time.Duration
	sentStatus                    sentStatus
	isEstablished, isUnbacked     bool
	statusCounter, partSetCounter slotCounter
}

// setSessionState does nothing for a peer that is closing.
func (n *Network) setSessionState(current *remote, next sessionState) {
	switch current.state {
	case next, sessionClosing:
		return
	case sessionPending:
		close(current.settled)
	case sessionAuthenticated:
		n.Exchange.RemovePeer(current.parts)
	}
	current.state = next
	switch next {
	case sessionAuthenticated:
		n.Exchange.AddPeer(current.parts, current.member)
	case sessionClosing:
		close(current.closing)
	}
	current.stateChanged.Notify()
	current.wakeSessions()
}

func (r *remote) wakeSessions() {
	for _, signal := range r.sessions {
		signal.Notify()
	}
}

// attachConnection registers a connection, once, and starts its session. It returns nil for a closed connection.
func (n *Network) attachConnection(connection network.Conn) *remote {
	defer n.lock()()
	if connection.IsClosed() {
		return nil
	}
	id := connection.RemotePeer()
	current := n.peers[id]
	if current == nil || current.state == sessionClosing && current.sessions[connection] == nil {
		key, _ := toNodeKey(id) // The gater has checked the key type.
		current = &remote{
			id: id, key: key, isOutbound: connection.Stat().Direction == network.DirOutbound, connectedAt: n.getElapsed(),
			member: wire.GetUnverifiedMember(key), isSample: n.discovery.dialing[key].isSample, source: getSource(connection), statusSignal: limits.NewSignal(),
			sessions: map[network.Conn]limits.Signal{}, settled: make(chan struct{}), closing: make(chan struct{}), parts: broadcast.NewPeer(key),
			requestSlots: make(chan struct{}, maxRequestsPerPeer), serveSlots: make(chan struct{}, maxRequestsPerPeer),
		}
		if target, isDialled := n.discovery.dialing[key]; isDialled && current.isOutbound {
			current.redialTarget = &target
			if !target.isBootNode {
				current.expectedMember = &target.Member
			}
		}
		created := current
		current.helloTimer = time.AfterFunc(wire.HelloTimeout, func() {
			defer n.lock()()
			if created.helloStreams == 0 {
				n.disconnectPeer(created)
			}
		})
		n.peers[id] = current
		go n.writeParts(current)
	}
	if current.sessions[connection] == nil {
		for earlier := range current.sessions {
			if time.Since(earlier.Stat().Opened) > replacedConnectionAge {
				go earlier.Close()
			}
		}
		signal := limits.NewSignal()
		current.sessions[connection] = signal
		if current.state.isServed() && !current.isDismissed {
			n.unauthenticated.Remove(connection.RemoteMultiaddr().String())
		}

		go n.writeSession(current, connection, signal)
	}
	return current
}

func (n *Network) detachConnection(connection network.Conn) {
	n.host.Peerstore().RemovePeer(connection.RemotePeer()) // The swarm has stored its key.
	n.unauthenticated.Remove(connection.RemoteMultiaddr().String())
	defer n.lock()()
	current := n.peers[connection.RemotePeer()]
	if current == nil || current.sessions[connection] == nil {
		return
	}
	current.wakeSessions()
	delete(current.sessions, connection)
	if len(current.sessions) == 0 {
		n.Logger.Debug("peer disconnected", "peer", current.key)
		current.helloTimer.Stop()
		n.setSessionState(current, sessionClosing)
		delete(n.peers, current.id)
		n.DialSignal.Notify()
	}
}

// disconnectPeer closes a peer's connections without a goodbye.
func (n *Network) disconnectPeer(current *remote) {
	n.setSessionState(current, sessionClosing)
	for connection := range current.sessions {
		go connection.Close()
	}
}

func (n *Network) closeWithGoodbye(current *remote, goodbye *types.Goodbye) {
	if current.state != sessionClosing {
		current.goodbye = goodbye
		n.setSessionState(current, sessionClosing)
		time.AfterFunc(goodbyeTimeout, func() {
			defer n.lock()()
			n.disconnectPeer(current)
		})
	}
}

// countPeers counts the authenticated peers that match.
func (n *Network) countPeers(matches func(*remote) bool) (count int) {
	for _, current := range n.peers {
		if current.state == sessionAuthenticated && matches(current) {
			count++
		}
	}
	return count
}

// PeerInfo describes an authenticated peer.
type PeerInfo struct {
	PeerID, Address, Client string
	Member, HighestVersion  uint64
	IsOutbound              bool
}

// ListPeers returns the authenticated peers.
func (n *Network) ListPeers() (peers []PeerInfo) {
	defer n.lock()()
	for _, current := range n.peers {
		for connection := range current.sessions {
			if current.state == sessionAuthenticated {
				peers = append(peers, PeerInfo{
					current.id.String(), connection.RemoteMultiaddr().String(), string(current.hello.Client), current.member, current.hello.HighestVersion, current.isOutbound,
				})
			}
			break
		}
	}
	return peers
}
