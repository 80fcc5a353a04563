package p2p

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/multiformats/go-multistream"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	helloTimeout   = 5 * time.Second
	goodbyeTimeout = time.Second
	writeTimeout   = 10 * time.Second
	// dismissalDelay is how long a peer past --max-peers is answered (NET-PEERS-3).
	dismissalDelay = 2 * time.Second
	// maxReceivedStatuses is the limit for one slot (NET-SCORE-1).
	maxReceivedStatuses = 64
	// maxConnectionsPerPeer allows for simultaneous dials and for connections that a restart left behind.
	maxConnectionsPerPeer = 4
	maxSessionStreams     = maxConnectionsPerPeer + 1
	// A peer's gossipsub stream and its 4 requests may wait for its Hello.
	maxWaitingStreamsPerPeer = 6
	maxWaitingStreams        = 128
)

type trust uint8

const (
	// trustUnverified is the exception of NET-SESSION-4. The zero trust is that of a peer without a Hello.
	trustUnverified trust = iota + 1
	trustAuthenticated
	// trustDeparting is that of a removed member's node, which only gets statuses and responses (CRED-6).
	trustDeparting
	// trustProbed lasts during a probe, and trustProbeFailed from its failure until the refusal (NET-SESSION-5).
	trustProbed
	trustProbeFailed
	trustClosing
)

func (t trust) isServed() bool { return t == trustAuthenticated || t == trustDeparting }

// sessionInfo is the part of a session that other goroutines read.
type sessionInfo struct {
	trust  trust
	member uint64
	client string
	// clientName is client without the version.
	clientName     string
	highestVersion uint64
	remoteAddress  string
	source         socket.Source
	isOutbound     bool
	isDismissed    bool
}

// session is one peer, over all its connections.
type session struct {
	key       types.EdKey
	startedAt time.Time
	// ctx ends when the peer is disconnected.
	ctx    context.Context
	cancel context.CancelFunc
	// isAuthenticated is closed when the peer is first authenticated or departing, and hasHello when its first Hello has been checked.
	isAuthenticated, hasHello chan struct{}
	// isExtra is dialRequest.isExtra.
	isExtra atomic.Bool
	// presented is the credential of this node's latest Hello, until the peer refuses it.
	presented atomic.Pointer[wire.SignedCredential]
	// replacedEntry, if set, is the confirmed entry whose direct address the peer's Hello has changed (NET-KEY-1).
	replacedEntry atomic.Pointer[wire.PeerEntry]
	// framesDue wakes writeSessionFrames, and partsDue wakes writeParts, which partWriter starts.
	framesDue, partsDue chan struct{}
	partWriter          sync.Once
	isStatusDue         atomic.Bool
	// rpcHandled tells the peer's gossipStream that gossipsub has taken its RPC.
	rpcHandled chan struct{}
	// requests, queuedResponses and activeResponses are the semaphores of REQ-LIMIT-2.
	requests, queuedResponses, activeResponses chan struct{}
	waitingStreamCount, sessionStreamCount     atomic.Int64

	mutex      sync.Mutex
	info       sessionInfo
	credential *wire.CredentialChecker
	entry      wire.PeerEntry
	// probedStatuses passes a status to the probe, and hasSyncedFrame and isUnbacked keep those frames until its end.
	probedStatuses             chan *wire.Status
	hasSyncedFrame, isUnbacked bool
	// hasNewWriter is set until the next status. A new connection may lead to a new process of the peer, which has been told nothing.
	hasNewWriter atomic.Bool
	// readerCount counts the open session streams that had a Hello; helloTimer runs while it is 0.
	readerCount                      int
	helloTimer                       *time.Timer
	statuses, certificates, partSets bounded.SlotCounter

	writeMutex sync.Mutex
	writers    []network.Stream
}

func (s *session) getInfo() sessionInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.info
}

func (n *Network) waitForAuthentication(s *session) bool {
	return n.waitUntilServed(s) && s.getInfo().trust == trustAuthenticated
}

// waitUntilServed holds a stream that has overtaken its peer's Hello. It reports false if the
// peer is disconnected first, or if too many streams wait: each can buffer initialStreamWindowBytes.
func (n *Network) waitUntilServed(s *session) bool {
	if s.getInfo().trust.isServed() {
		return true
	}
	defer n.waitingStreamCount.Add(-1)
	defer s.waitingStreamCount.Add(-1)
	if total, own := n.waitingStreamCount.Add(1), s.waitingStreamCount.Add(1); total > maxWaitingStreams || own > maxWaitingStreamsPerPeer {
		return false
	}
	select {
	case <-s.isAuthenticated:
		return s.getInfo().trust.isServed()
	case <-s.ctx.Done():
		return false
	}
}

func (n *Network) findSession(key types.EdKey) *session {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.sessions[key]
}

func (n *Network) listSessions() []*session {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Collect(maps.Values(n.sessions))
}

// getSession returns the session of a connection's peer, and starts it if there is none.
func (n *Network) getSession(connection network.Conn) *session {
	key, _ := toNodeKey(connection.RemotePeer()) // The gater admits only Ed25519 keys.
	n.mutex.Lock()
	defer n.mutex.Unlock()
	s := n.sessions[key]
	if s == nil {
		s = &session{
			key: key, startedAt: time.Now(), isAuthenticated: make(chan struct{}), hasHello: make(chan struct{}),
			framesDue: make(chan struct{}, 1), partsDue: make(chan struct{}, 1), rpcHandled: make(chan struct{}, 1),
			requests: make(chan struct{}, maxActivePerPeer), activeResponses: make(chan struct{}, maxActivePerPeer),
			queuedResponses: make(chan struct{}, maxQueuedPerPeer),
		}
		s.ctx, s.cancel = context.WithCancel(context.Background())
		s.helloTimer = time.AfterFunc(helloTimeout, func() { n.disconnectSession(s) })
		n.sessions[key] = s
		go n.writeSessionFrames(s)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.info.isOutbound = s.info.isOutbound || connection.Stat().Direction == network.DirOutbound
	s.info.remoteAddress = connection.RemoteMultiaddr().String()
	s.info.source = getSource(connection)
	return s
}

func getSource(connection network.ConnMultiaddrs) socket.Source {
	ip, _ := manet.ToIP(connection.RemoteMultiaddr()) // The only transport is TCP.
	return socket.GetSource(ip)
}

func (n *Network) disconnectSession(s *session) {
	if s.ctx.Err() == nil {
		_ = n.host.Network().ClosePeer(ToPeerID(s.key))
		n.dropIfDisconnected(ToPeerID(s.key))
	}
}

func (n *Network) dropIfDisconnected(id peer.ID) {
	key, _ := toNodeKey(id)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if s := n.sessions[key]; s != nil && n.host.Network().Connectedness(id) != network.Connected {
		delete(n.sessions, key)
		s.cancel()
		s.helloTimer.Stop()
		n.markClosing(s)
		n.peersChanged.Notify()
	}
	if n.sessions[key] == nil && id != n.host.ID() { // The swarm stores the key of every connection.
		n.host.Peerstore().RemovePeer(id)
	}
}

// markClosing reports whether the session was not closing already.
func (n *Network) markClosing(s *session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.info.trust == trustClosing {
		return false
	}
	s.info.trust = trustClosing
	n.probes.releasePeer(s)
	n.Core.Sync.RemovePeer(s.key)
	n.Core.Parts.RemovePeer(s.key)
	go n.ScheduleParts() // The caller may hold n.mutex.
	return true
}

// sendGoodbye returns when the peer is disconnected (NET-SESSION-1).
func (n *Network) sendGoodbye(s *session, goodbye *wire.Goodbye) {
	if !n.markClosing(s) {
		return
	}
	go func() {
		// The peer's Hello may have overtaken the opening of this node's stream.
		for s.ctx.Err() == nil && !s.hasWriter() {
			time.Sleep(10 * time.Millisecond)
		}
		s.writeToStreams(appendFrame(nil, wire.KindGoodbye, goodbye))
	}()
	select {
	case <-s.ctx.Done():
	case <-time.After(goodbyeTimeout):
		n.disconnectSession(s)
	}
}

func (s *session) hasWriter() bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return len(s.writers) > 0
}

// openSession opens this node's session stream on a new connection.
func (n *Network) openSession(ctx context.Context, connection network.Conn) {
	s := n.getSession(connection)
	closeReplacedConnections(n.host.Network().ConnsToPeer(connection.RemotePeer()), connection)
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	stream, err := connection.NewStream(ctx)
	if err == nil {
		err = errors.Join(stream.SetReadDeadline(time.Now().Add(helloTimeout)), multistream.SelectProtoOrFail(sessionProtocol, stream))
	}
	if errors.Is(err, multistream.ErrNotSupported[string]{}) {
		n.Identity.WarnOfWireVersion(formatRemoteAddress(connection))
	}
	if err == nil {
		hello := n.Identity.BuildHelloFor(s.key)
		s.presented.Store(&hello.Credential)
		err = writeMessage(stream, wire.KindHello, ssz.Marshal(hello))
	}
	if err != nil {
		n.Logger.Debug("cannot open a session", "peer", types.FormatHex(s.key[:]), "error", err)
		_ = connection.Close()
		return
	}
	s.writeMutex.Lock()
	s.writers = append(s.writers, stream)
	s.writeMutex.Unlock()
	s.hasNewWriter.Store(true)
	s.requestStatus()
}

// closeReplacedConnections keeps only the connections that a simultaneous dial explains. A peer that dials again
// has lost the older ones, and gossipsub would write to them until the keepalive fails.
func closeReplacedConnections(connections []network.Conn, latest network.Conn) {
	for index, connection := range connections {
		if len(connections)-index > maxConnectionsPerPeer || latest.Stat().Opened.Sub(connection.Stat().Opened) > handshakeTimeout {
			_ = connection.Close()
		}
	}
}

// formatRemoteAddress returns host:port, or only the host of an inbound connection, whose port differs with each attempt.
func formatRemoteAddress(connection network.Conn) string {
	address := connection.RemoteMultiaddr()
	if connection.Stat().Direction == network.DirInbound {
		return address[0].Value()
	}
	return net.JoinHostPort(address[0].Value(), address[1].Value())
}
