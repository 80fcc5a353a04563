package p2p

import (
	"bufio"
	"errors"
	"fmt"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multistream"

	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	sessionProtocol protocol.ID = "/puddlewick/1/session"
	goodbyeTimeout              = time.Second
	// surplusPeerTime is how long an inbound peer past --max-peers is served (NET-PEERS-3).
	surplusPeerTime = 2 * time.Second
	// replacedConnectionAge separates a simultaneous dial from a peer that has lost its earlier connection.
	replacedConnectionAge = 10 * time.Second
)

type standing uint8

const (
	standingPending standing = iota
	standingSource           // NET-SESSION-4
	standingAuthenticated
	standingClosing
)

// remote is a connected peer. Network.mutex guards its fields, except the channels and those that never change.
type remote struct {
	id          peer.ID
	key         types.EdKey
	isOutbound  bool
	connectedAt time.Duration
	// sessions wakes the writer of each connection's session.
	sessions map[network.Conn]limits.Signal
	// settled is closed when the standing is no longer pending, and closing when it is closing.
	settled, closing         chan struct{}
	requestSlots, serveSlots chan struct{}
	parts                    *broadcast.Peer

	standing     standing
	isSurplus    bool
	goodbye      *types.Goodbye
	hello        *types.Hello
	holder       verify.CredentialHolder
	helloStreams int
	helloTimer   *time.Timer
	openRequests int

	status                        *types.Status
	statusAt                      time.Duration
	statusCounter, partSetCounter slotCounter
}

// setStanding does nothing for a peer that is closing.
func (n *Network) setStanding(current *remote, next standing) {
	switch current.standing {
	case next, standingClosing:
		return
	case standingPending:
		close(current.settled)
	case standingAuthenticated:
		n.Exchange.RemovePeer(current.parts)
	}
	switch current.standing = next; next {
	case standingAuthenticated:
		n.Exchange.AddPeer(current.parts)
	case standingClosing:
		close(current.closing)
	}
	current.wakeSessions()
}

func (r *remote) wakeSessions() {
	for _, signal := range r.sessions {
		signal.Notify()
	}
}

// attach registers a connection, once, and starts its session. It returns nil for a closed connection.
func (n *Network) attach(connection network.Conn) *remote {
	defer n.lock()()
	if connection.IsClosed() {
		return nil
	}
	id := connection.RemotePeer()
	current := n.peers[id]
	if current == nil || current.standing == standingClosing && current.sessions[connection] == nil {
		key, _ := toNodeKey(id) // The gater has checked the key type.
		current = &remote{
			id: id, key: key, isOutbound: connection.Stat().Direction == network.DirOutbound, connectedAt: n.getElapsed(),
			sessions: map[network.Conn]limits.Signal{}, settled: make(chan struct{}), closing: make(chan struct{}), parts: broadcast.NewPeer(key),
			requestSlots: make(chan struct{}, maxRequestsPerPeer), serveSlots: make(chan struct{}, maxRequestsPerPeer),
		}
		created := current
		current.helloTimer = time.AfterFunc(wire.HelloTimeout, func() {
			defer n.lock()()
			if created.helloStreams == 0 {
				n.disconnect(created)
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
		go n.writeSession(current, connection, signal)
	}
	return current
}

func (n *Network) detach(connection network.Conn) {
	defer n.lock()()
	current := n.peers[connection.RemotePeer()]
	if current == nil || current.sessions[connection] == nil {
		return
	}
	current.wakeSessions()
	if delete(current.sessions, connection); len(current.sessions) == 0 {
		n.Logger.Debug("peer disconnected", "peer", current.key)
		current.helloTimer.Stop()
		n.setStanding(current, standingClosing)
		delete(n.peers, current.id)
		n.dialSignal.Notify()
	}
}

// disconnect closes a peer's connections without a goodbye.
func (n *Network) disconnect(current *remote) {
	n.setStanding(current, standingClosing)
	for connection := range current.sessions {
		go connection.Close()
	}
}

func (n *Network) sayGoodbye(current *remote, goodbye *types.Goodbye) {
	if current.standing != standingClosing {
		current.goodbye = goodbye
		n.setStanding(current, standingClosing)
		time.AfterFunc(goodbyeTimeout, func() {
			defer n.lock()()
			n.disconnect(current)
		})
	}
}

// writeSession implements the sending side of NET-SESSION-1.
func (n *Network) writeSession(current *remote, connection network.Conn, signal limits.Signal) {
	stream, err := connection.NewStream(n.ctx)
	if err != nil {
		return
	}
	defer stream.Close()
	_ = stream.SetDeadline(time.Now().Add(wire.HelloTimeout))
	if err = errors.Join(stream.SetProtocol(sessionProtocol), multistream.SelectProtoOrFail(sessionProtocol, stream)); err == nil {
		err = wire.WriteFrame(stream, wire.KindHello, n.Identity.EncodeHello())
	}
	_ = stream.SetDeadline(time.Time{})
	for signal.Notify(); err == nil; {
		select {
		case <-signal:
		case <-current.parts.PartSetSignal:
			err = n.writePartSets(current, stream)
			continue
		}
		unlock := n.lock()
		standing, goodbye := current.standing, current.goodbye
		unlock()
		if standing == standingClosing || connection.IsClosed() {
			if goodbye != nil {
				_ = wire.WriteFrame(stream, wire.KindGoodbye, types.Encode(goodbye))
			}
			return
		}
		if standing == standingAuthenticated {
			err = wire.WriteFrame(stream, wire.KindStatus, types.Encode(n.Node.GetStatus()))
		}
	}
	_ = connection.Close()
}

// readSession implements the receiving side of NET-SESSION-1.
func (n *Network) readSession(stream network.Stream) {
	defer stream.Close()
	current := n.attach(stream.Conn())
	if current == nil {
		return
	}
	reader, hasHello := bufio.NewReaderSize(stream, 512), false
	var err error
	for err == nil {
		var kind uint8
		var payload []byte
		switch kind, payload, err = wire.ReadFrame(reader, wire.GetDefaultLimit); {
		case err != nil:
		case kind == wire.KindHello && !hasHello:
			err = n.handleHello(current, payload)
			hasHello = err == nil
		case kind == wire.KindStatus && hasHello:
			err = n.handleStatus(current, payload)
		case (kind == wire.KindPartHave || kind == wire.KindPartRequest) && hasHello:
			err = n.handlePartSet(current, kind, payload)
		case kind == wire.KindGoodbye:
			err = n.handleGoodbye(current, payload)
		}
	}
	if errors.Is(err, wire.ErrInvalid) {
		n.penalize(current.key, banPenalty, err)
	}
	defer n.lock()()
	if hasHello {
		if current.helloStreams--; current.helloStreams == 0 && current.standing != standingClosing {
			current.helloTimer.Reset(wire.HelloTimeout)
		}
	}
}

// handleHello implements NET-SESSION-2.
func (n *Network) handleHello(current *remote, payload []byte) error {
	hello, err := wire.Decode[types.Hello](payload)
	if err != nil {
		return err
	}
	goodbye, isSyncing := n.Identity.CheckNetwork(hello), n.Node.IsSyncing()
	defer n.lock()()
	current.helloStreams++
	if goodbye != nil {
		n.Logger.Warn("a peer is on another network", "peer", current.key, "difference", string(goodbye.Message))
		n.sayGoodbye(current, goodbye)
		return nil
	}
	current.hello, current.holder = hello, verify.CredentialHolder{Signed: hello.Credential, Role: types.RoleNode, Subject: current.key}
	n.checkCredential(current, isSyncing)
	return nil
}

// checkCredential sets the standing of a peer whose Hello is for this network.
func (n *Network) checkCredential(current *remote, isSyncing bool) {
	if current.standing == standingClosing {
		return
	}
	err := n.Identity.CheckCredential(&current.holder)
	switch code := types.GetCode(err); {
	case err == nil && current.standing != standingAuthenticated:
		n.admit(current)
	case isSyncing && current.isOutbound && (code == "unknown_member" || code == "bad_credential_signature"):
		if current.standing == standingPending {
			go n.requestPeers(current.key)
		}
		n.setStanding(current, standingSource)
	case err != nil:
		n.Logger.Warn("a peer's credential failed", "peer", current.key, "error", err)
		n.sayGoodbye(current, wire.NewCredentialGoodbye(err))
	}
}

func (n *Network) admit(current *remote) {
	inboundCount := n.countPeers(func(other *remote) bool { return !other.isOutbound && !other.isSurplus })
	n.setStanding(current, standingAuthenticated)
	n.Logger.Debug("peer authenticated", "peer", current.key, "client", string(current.hello.Client), "is_outbound", current.isOutbound)
	n.book.add(types.PeerRecord{PublicKey: current.key, Member: current.hello.Credential.Credential.Member, PeerAddress: current.hello.PeerAddress}, true, n.getElapsed())
	if current.isOutbound {
		go n.requestPeers(current.key)
	} else if current.isSurplus = inboundCount >= n.MaxPeers; current.isSurplus {
		time.AfterFunc(surplusPeerTime, func() {
			defer n.lock()()
			n.sayGoodbye(current, wire.NewGoodbye(types.GoodbyeTooManyPeers, fmt.Sprintf("max_peers=%d", n.MaxPeers)))
		})
	}
}

func (n *Network) handleGoodbye(current *remote, payload []byte) error {
	goodbye, err := wire.Decode[types.Goodbye](payload)
	if err != nil {
		return err
	}
	log := n.Logger.Warn
	if goodbye.Reason == types.GoodbyeShutdown || goodbye.Reason == types.GoodbyeTooManyPeers {
		log = n.Logger.Debug
	}
	log("a peer said goodbye", "peer", current.key, "reason", goodbye.Reason, "message", string(goodbye.Message))
	defer n.lock()()
	if entry := n.book.byKey[current.key]; entry != nil && goodbye.Reason == types.GoodbyeTooManyPeers {
		entry.fullUntil = n.getElapsed() + n.config.GetDuration(fullPeerSlots)
		// The dial did not fail, so a node without a live peer need not wait a slot to ask for peers again.
		entry.retryAt = min(entry.retryAt, current.connectedAt+surplusPeerTime)
	}
	n.disconnect(current)
	return nil
}

// isAuthenticated reports whether a peer may take part in gossip (NET-SESSION-3).
func (n *Network) isAuthenticated(id peer.ID) bool {
	defer n.lock()()
	return n.peers[id] != nil && n.peers[id].standing == standingAuthenticated
}

// countPeers counts the authenticated peers that match.
func (n *Network) countPeers(matches func(*remote) bool) (count int) {
	for _, current := range n.peers {
		if current.standing == standingAuthenticated && matches(current) {
			count++
		}
	}
	return count
}

// CheckPeers checks the credentials again, and disconnects sources unless the node is syncing, blocked keys and long silent peers.
func (n *Network) CheckPeers() {
	isSyncing := n.Node.IsSyncing()
	defer n.lock()()
	for _, current := range n.peers {
		if n.Identity.IsBlocked(current.key) || n.getElapsed() > max(current.connectedAt, current.statusAt)+n.config.GetDuration(maxSilentSlots) {
			n.disconnect(current)
		} else if current.hello != nil {
			n.checkCredential(current, isSyncing)
		}
	}
}

// PeerInfo describes an authenticated peer.
type PeerInfo struct {
	PeerID, Address, Client string
	Member                  uint64
	IsOutbound              bool
}

// ListPeers returns the authenticated peers.
func (n *Network) ListPeers() (peers []PeerInfo) {
	defer n.lock()()
	for _, current := range n.peers {
		for connection := range current.sessions {
			if current.standing == standingAuthenticated {
				peers = append(peers, PeerInfo{
					current.id.String(), connection.RemoteMultiaddr().String(), string(current.hello.Client), current.hello.Credential.Credential.Member, current.isOutbound,
				})
			}
			break
		}
	}
	return peers
}
