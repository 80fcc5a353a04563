package p2p

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/multiformats/go-multistream"

	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	sessionProtocol protocol.ID = "/" + wire.Prefix + "session"
	goodbyeTimeout              = time.Second
	// dismissalDelay is how long an inbound peer past --max-peers is served (NET-PEERS-3).
	dismissalDelay = 2 * time.Second
	// replacedConnectionAge separates a simultaneous dial from a peer that has lost its earlier connection.
	replacedConnectionAge = 10 * time.Second
)

type sessionState uint8

const (
	sessionPending    sessionState = iota
	sessionUnverified              // The credential may be of a member that the head does not know yet (NET-SESSION-4).
	sessionAuthenticated
	sessionClosing
)

// remote is a connected peer. Network.mutex guards its fields, except the channels and those that never change.
type remote struct {
	id          peer.ID
	key         types.EdKey
	isOutbound  bool
	connectedAt time.Duration
	// sessions wakes the writer of each connection's session.
	sessions map[network.Conn]limits.Signal
	// settled is closed when the state is no longer pending, and closing when it is closing.
	settled, closing         chan struct{}
	requestSlots, serveSlots chan struct{}
	parts                    *broadcast.Peer

	state sessionState
	// member is wire.GetUnverifiedMember(key) until the peer has authenticated.
	member uint64
	// isDismissed marks an inbound peer past the limit (NET-PEERS-3), and isSample an outbound one past the target (NET-PEERS-6).
	isDismissed, isSample bool
	// presented is this node's credential in the latest Hello to the peer.
	presented    types.SignedCredential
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
	if current == nil || current.state == sessionClosing && current.sessions[connection] == nil {
		key, _ := toNodeKey(id) // The gater has checked the key type.
		current = &remote{
			id: id, key: key, isOutbound: connection.Stat().Direction == network.DirOutbound, connectedAt: n.getElapsed(),
			member: wire.GetUnverifiedMember(key), isSample: n.discovery.dialing[key].isSample,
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
		if current.state == sessionAuthenticated {
			n.unauthenticated.Remove(connection.RemoteMultiaddr().String())
		}

		go n.writeSession(current, connection, signal)
	}
	return current
}

func (n *Network) detach(connection network.Conn) {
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

// disconnect closes a peer's connections without a goodbye.
func (n *Network) disconnect(current *remote) {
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
	err = n.writeHello(current, stream)
	_ = stream.SetDeadline(time.Time{})
	signal.Notify()
	for err == nil {
		select {
		case <-signal:
		case <-current.parts.PartSetSignal:
			err = n.writePartSets(current, stream)
			continue
		}
		unlock := n.lock()
		state, goodbye := current.state, current.goodbye
		unlock()
		if state == sessionClosing || connection.IsClosed() {
			if goodbye != nil {
				_ = wire.WriteFrame(stream, wire.KindGoodbye, types.Encode(goodbye))
			}
			return
		}
		if state == sessionAuthenticated {
			err = n.writeStatus(stream)
		}
	}
	_ = connection.Close()
}

func (n *Network) writeHello(current *remote, stream network.Stream) error {
	err := errors.Join(stream.SetProtocol(sessionProtocol), multistream.SelectProtoOrFail(sessionProtocol, stream))
	if errors.Is(err, multistream.ErrNotSupported[protocol.ID]{}) {
		_, address, _ := manet.DialArgs(stream.Conn().RemoteMultiaddr())
		if !current.isOutbound {
			address, _, _ = net.SplitHostPort(address) // The port changes with each attempt.
		}

		n.Identity.WarnOfWireVersion(address)
	}
	if err != nil {
		return err
	}
	hello := n.Identity.NewHello()
	unlock := n.lock()
	current.presented = hello.Credential
	unlock()
	return wire.WriteFrame(stream, wire.KindHello, types.Encode(hello))
}

func (n *Network) writeStatus(stream io.Writer) error {
	frames := []wire.Frame{wire.NewFrame(wire.KindStatus, n.Node.GetStatus())}
	if certificate := n.Node.EncodeLooseCertificate(); certificate != nil {
		frames = append(frames, wire.Frame{Kind: wire.KindCertificate, Payload: certificate})
	}

	_, err := stream.Write(wire.EncodeFrames(frames...))
	return err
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
		kind, payload, err = wire.ReadFrame(reader, wire.GetDefaultLimit)
		switch {
		case err != nil:
		case kind == wire.KindHello && !hasHello:
			err = n.handleHello(current, payload)
			hasHello = err == nil
		case kind == wire.KindStatus && hasHello:
			err = n.handleStatus(current, payload)
		case (kind == wire.KindPartHave || kind == wire.KindPartRequest) && hasHello:
			err = n.handlePartSet(current, kind, payload)
		case kind == wire.KindCertificate && n.isAuthenticated(current.id):
			err = n.Node.HandleLooseCertificate(current.key, payload)
		case kind == wire.KindGoodbye:
			err = n.handleGoodbye(current, payload)
		}
	}
	if errors.Is(err, wire.ErrInvalid) {
		n.penalize(current, banPenalty, err)
	}
	defer n.lock()()
	if hasHello {
		current.helloStreams--
		if current.helloStreams == 0 && current.state != sessionClosing {
			current.helloTimer.Reset(wire.HelloTimeout)
		}
	}
}

// handleHello checks the peer's network and credential, and admits or refuses it (NET-SESSION-2).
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
		n.closeWithGoodbye(current, goodbye)
		return nil
	}
	current.hello, current.holder = hello, verify.CredentialHolder{Signed: hello.Credential, Role: types.RoleNode, Subject: current.key}
	n.checkCredential(current, isSyncing)
	return nil
}

// checkCredential sets the state of a peer whose Hello is for this network.
func (n *Network) checkCredential(current *remote, isSyncing bool) {
	if current.state == sessionClosing {
		return
	}
	err := n.Identity.CheckCredential(&current.holder)
	switch code := types.GetCode(err); {
	case err == nil && current.state != sessionAuthenticated:
		n.admit(current)
	case isSyncing && current.isOutbound && !n.Identity.IsDenied(current.hello.Credential.Credential.Member) && (code == types.CodeUnknownMember || code == types.CodeBadCredentialSignature):
		current.member = wire.GetUnverifiedMember(current.key)
		if current.state == sessionPending {
			go n.requestPeers(current.key, current.member)
		}

		n.setSessionState(current, sessionUnverified)
	case err != nil:
		n.Logger.Warn("a peer's credential failed", "peer", current.key, "error", err)
		n.closeWithGoodbye(current, wire.NewCredentialGoodbye(err))
	}
}

func (n *Network) admit(current *remote) {
	member := current.hello.Credential.Credential.Member
	if n.refusesMember(member) {
		n.closeWithGoodbye(current, wire.NewGoodbye(types.GoodbyeProtocolViolation, fmt.Sprintf("NET-SCORE-1: %d keys of member=%d are banned", maxBannedKeys, member)))
		return
	}
	current.member = member
	n.setSessionState(current, sessionAuthenticated)
	n.Logger.Debug("peer authenticated", "peer", current.key, "client", string(current.hello.Client), "is_outbound", current.isOutbound)
	n.Book.AddHello(current.hello)
	for connection := range current.sessions {
		n.unauthenticated.Remove(connection.RemoteMultiaddr().String())
	}
	if current.isOutbound {
		go n.requestPeers(current.key, member)
	} else {
		n.dismissExcessPeer(member)
	}
}

// dismissExcessPeer applies --max-peers to the member that has the most inbound peers, so that no member can fill the node (NET-PEERS-3).
func (n *Network) dismissExcessPeer(newcomerMember uint64) {
	byMember, inboundCount := map[uint64][]*remote{}, 0
	for _, current := range n.peers {
		if current.state == sessionAuthenticated && !current.isOutbound && !current.isDismissed {
			byMember[current.member] = append(byMember[current.member], current)
			inboundCount++
		}
	}
	if inboundCount <= n.MaxPeers {
		return
	}
	largest := byMember[newcomerMember]
	for _, peers := range byMember {
		if len(peers) > len(largest) {
			largest = peers
		}
	}
	newest := slices.MaxFunc(largest, func(left, right *remote) int { return cmp.Compare(left.connectedAt, right.connectedAt) })
	newest.isDismissed = true
	time.AfterFunc(dismissalDelay, func() {
		defer n.lock()()
		n.closeWithGoodbye(newest, wire.NewGoodbye(types.GoodbyeTooManyPeers, fmt.Sprintf("max_peers=%d", n.MaxPeers)))
	})
}

func (n *Network) handleGoodbye(current *remote, payload []byte) error {
	goodbye, err := wire.Decode[types.Goodbye](payload)
	if err != nil {
		return err
	}
	log := n.Logger.Warn
	if goodbye.Reason == types.GoodbyeShutdown || goodbye.Reason == types.GoodbyeTooManyPeers || goodbye.Reason == types.GoodbyeNotNeeded {
		log = n.Logger.Debug
	}
	log("a peer said goodbye", "peer", current.key, "reason", goodbye.Reason, "message", string(goodbye.Message))
	isSyncing := n.Node.IsSyncing()
	defer n.lock()()
	if goodbye.Reason == types.GoodbyeBadCredential && isSyncing && current.state != sessionPending {
		n.Identity.RotateCredential(current.presented)
	}

	if goodbye.Reason == types.GoodbyeTooManyPeers && current.hello != nil {
		n.backoffs.Add(backoffKey{key: current.key}, n.getElapsed()+n.config.GetDuration(fullPeerSlots))
		// The dial did not fail, so a node without a live peer need not wait a slot to ask for peers again.
		n.backoffs.Add(backoffKey{current.key, string(current.hello.PeerAddress)}, current.connectedAt+min(dismissalDelay, n.config.GetDuration(1)))
	}
	n.disconnect(current)
	return nil
}

// isAuthenticated reports whether a peer may take part in gossip (NET-SESSION-3).
func (n *Network) isAuthenticated(id peer.ID) bool {
	_, isAuthenticated := n.findMember(id)
	return isAuthenticated
}

func (n *Network) findMember(id peer.ID) (member uint64, isAuthenticated bool) {
	current, member := n.findAuthenticated(id)
	return member, current != nil
}

// findAuthenticated returns nil unless the peer is authenticated.
func (n *Network) findAuthenticated(id peer.ID) (current *remote, member uint64) {
	defer n.lock()()
	current = n.peers[id]
	if current == nil || current.state != sessionAuthenticated {
		return nil, 0
	}
	return current, current.member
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

// CheckPeers checks the credentials again, and disconnects unverified peers unless the node is syncing, blocked keys and long silent peers.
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
