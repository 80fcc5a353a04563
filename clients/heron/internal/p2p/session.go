package p2p

import (
	"bufio"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multistream"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	helloTimeout   = 5 * time.Second
	goodbyeTimeout = time.Second
	writeTimeout   = 10 * time.Second
	// surplusDuration is how long a peer past --max-peers is answered (NET-PEERS-3).
	surplusDuration = 2 * time.Second
	// maxReceivedStatuses is the limit for one slot (NET-SCORE-1).
	maxReceivedStatuses = 64
	// maxConnectionsPerPeer allows for simultaneous dials and for connections that a restart left behind.
	maxConnectionsPerPeer = 4
	// A peer's gossipsub stream and its 4 requests may wait for its Hello.
	maxWaitingStreamsPerPeer = 6
	maxWaitingStreams        = 256
)

type trust uint8

const (
	// trustSource is the exception of NET-SESSION-4. The zero trust is that of a peer without a Hello.
	trustSource trust = iota + 1
	trustAuthenticated
	trustClosing
)

// sessionInfo is the part of a session that other goroutines read.
type sessionInfo struct {
	trust         trust
	member        uint64
	client        string
	remoteAddress string
	isOutbound    bool
	isSurplus     bool
}

// session is one peer, over all its connections.
type session struct {
	key       types.EdKey
	startedAt time.Time
	// ctx ends when the peer is disconnected.
	ctx    context.Context
	cancel context.CancelFunc
	// isAuthenticated is closed when the peer is first authenticated.
	isAuthenticated chan struct{}
	// framesDue wakes writeSessionFrames, and partsDue wakes writeParts, which partWriter starts.
	framesDue, partsDue chan struct{}
	partWriter          sync.Once
	isStatusDue         atomic.Bool
	// receivedMessages holds the ids of the small gossip messages that the peer has sent.
	receivedMessages *recentMessages
	// requests, queuedResponses and activeResponses are the semaphores of REQ-LIMIT-2.
	requests, queuedResponses, activeResponses chan struct{}
	waitingStreamCount, validatingBytes        atomic.Int64

	mutex       sync.Mutex
	info        sessionInfo
	credential  *wire.CredentialChecker
	peerAddress []byte
	// readerCount counts the open session streams that had a Hello; helloTimer runs while it is 0.
	readerCount        int
	helloTimer         *time.Timer
	statuses, partSets slotCounter

	writeMutex sync.Mutex
	writers    []network.Stream
}

func (s *session) getInfo() sessionInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.info
}

// slotCounter counts frames in one clock slot.
type slotCounter struct {
	slot  int64
	count int
}

func (c *slotCounter) increment(slot int64) int {
	if c.slot != slot {
		*c = slotCounter{slot: slot}
	}
	c.count++
	return c.count
}

// waitForAuthentication holds a stream that has overtaken its peer's Hello. It reports false if the
// peer is disconnected first, or if too many streams wait: each can buffer a window of 256 KiB.
func (n *Network) waitForAuthentication(s *session) bool {
	if s.getInfo().trust == trustAuthenticated {
		return true
	}
	defer n.waitingStreamCount.Add(-1)
	defer s.waitingStreamCount.Add(-1)
	if total, own := n.waitingStreamCount.Add(1), s.waitingStreamCount.Add(1); total > maxWaitingStreams || own > maxWaitingStreamsPerPeer {
		return false
	}
	select {
	case <-s.isAuthenticated:
		return s.getInfo().trust == trustAuthenticated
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
			key: key, startedAt: time.Now(), isAuthenticated: make(chan struct{}), framesDue: make(chan struct{}, 1), partsDue: make(chan struct{}, 1),
			requests: make(chan struct{}, maxActivePerPeer), activeResponses: make(chan struct{}, maxActivePerPeer), queuedResponses: make(chan struct{}, maxQueuedPerPeer),
		}
		s.receivedMessages = &recentMessages{lifetime: n.Core.Config.Slots(1)}
		s.ctx, s.cancel = context.WithCancel(context.Background())
		s.helloTimer = time.AfterFunc(helloTimeout, func() { n.disconnect(s) })
		n.sessions[key] = s
		go n.writeSessionFrames(s)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.info.isOutbound = s.info.isOutbound || connection.Stat().Direction == network.DirOutbound
	s.info.remoteAddress = connection.RemoteMultiaddr().String()
	return s
}

func (n *Network) disconnect(s *session) {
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
}

// markClosing reports whether the session was not closing already.
func (n *Network) markClosing(s *session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.info.trust == trustClosing {
		return false
	}
	s.info.trust = trustClosing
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
		s.broadcast(appendFrame(nil, wire.KindGoodbye, goodbye))
	}()
	select {
	case <-s.ctx.Done():
	case <-time.After(goodbyeTimeout):
		n.disconnect(s)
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
	if connections := n.host.Network().ConnsToPeer(connection.RemotePeer()); len(connections) > maxConnectionsPerPeer {
		_ = connections[0].Close()
	}
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	stream, err := connection.NewStream(ctx)
	if err == nil {
		err = errors.Join(stream.SetReadDeadline(time.Now().Add(helloTimeout)), multistream.SelectProtoOrFail(sessionProtocol, stream))
	}
	if err == nil {
		err = writeMessage(stream, wire.KindHello, ssz.Marshal(n.Identity.BuildHello()))
	}
	if err != nil {
		n.Logger.Debug("cannot open a session", "peer", types.FormatHex(s.key[:]), "error", err)
		_ = connection.Close()
		return
	}
	s.writeMutex.Lock()
	s.writers = append(s.writers, stream)
	s.writeMutex.Unlock()
	s.requestStatus()
}

// readSession reads one of a peer's session streams to its end.
func (n *Network) readSession(stream network.Stream) {
	defer stream.Close()
	s, reader, hasHello := n.getSession(stream.Conn()), bufio.NewReaderSize(stream, 512), false
	for {
		kind, payload, err := wire.ReadFrame(reader, wire.GetDefaultLimit)
		switch {
		case err != nil:
		case kind == wire.KindHello && !hasHello:
			hasHello = true
			s.addReader(1)
			defer s.addReader(-1)
			err = ssz.DecodeThen(payload, func(hello *wire.Hello) error {
				n.handleHello(s, hello)
				return nil
			})
		case kind == wire.KindStatus && hasHello:
			err = ssz.DecodeThen(payload, func(status *wire.Status) error {
				n.handleStatus(s, status)
				return nil
			})
		case (kind == wire.KindHave || kind == wire.KindPartRequest) && hasHello:
			err = ssz.DecodeThen(payload, func(set *wire.PartSet) error {
				n.handlePartSet(s, kind, set)
				return nil
			})
		case kind == wire.KindGoodbye:
			err = ssz.DecodeThen(payload, func(goodbye *wire.Goodbye) error {
				n.handleGoodbye(s, goodbye)
				return nil
			})
		}
		if err != nil {
			n.handleReadError(s, err)
			return
		}
	}
}

// handleReadError bans an authenticated peer for a malformed frame, and disconnects any other.
func (n *Network) handleReadError(s *session, err error) {
	if rule.GetCode(err) != rule.CodeMalformed {
		return
	}
	if s.getInfo().trust == trustAuthenticated {
		n.Ban(s.key, err)
	} else {
		go n.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonViolation, Message: wire.TruncateText(err.Error())})
	}
}

func (s *session) addReader(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readerCount += count
	if s.readerCount == 0 {
		s.helloTimer.Reset(helloTimeout)
	} else {
		s.helloTimer.Stop()
	}
}

// handleHello implements NET-SESSION-2.
func (n *Network) handleHello(s *session, hello *wire.Hello) {
	if err := n.Identity.BuildHello().CheckSameNetwork(hello); err != nil {
		n.refuse(s, err)
		return
	}
	s.mutex.Lock()
	s.credential = &wire.CredentialChecker{Signed: hello.Credential, Role: wire.RoleNode, Subject: s.key}
	s.info.member, s.info.client, s.peerAddress = hello.Credential.Credential.Member, string(hello.Client), hello.PeerAddress
	s.mutex.Unlock()
	n.checkCredential(s)
}

func (n *Network) refuse(s *session, cause error) {
	n.Logger.Warn("refusing a peer", "peer", types.FormatHex(s.key[:]), "error", cause)
	n.book.delayDial(s.key, n.Core.Config.Slots(1), false)
	go n.sendGoodbye(s, wire.NewGoodbye(cause))
}

// checkCredential sets a peer's trust from its credential and the head state.
func (n *Network) checkCredential(s *session) {
	isSyncing := n.Core.Sync.GetState() == syncer.Syncing
	s.mutex.Lock()
	if s.credential == nil || s.info.trust == trustClosing {
		s.mutex.Unlock()
		return
	}
	err := n.Identity.Check(s.credential)
	code, wasAuthenticated := rule.GetCode(err), s.info.trust == trustAuthenticated
	isSource := isSyncing && s.info.isOutbound && !wasAuthenticated && (code == rule.CodeUnknownMember || code == rule.CodeBadCredentialSignature)
	if err == nil && !wasAuthenticated {
		s.info.trust = trustAuthenticated
		n.Core.Parts.AddPeer(s.key)
		close(s.isAuthenticated)
	} else if isSource {
		s.info.trust = trustSource
	}
	record := wire.PeerRecord{PublicKey: s.key, Member: s.info.member, PeerAddress: s.peerAddress}
	s.mutex.Unlock()
	switch {
	case err != nil && !isSource:
		n.refuse(s, err)
	case err == nil && !wasAuthenticated:
		n.admit(s, record)
	}
}

// admit starts to serve a newly authenticated peer.
func (n *Network) admit(s *session, record wire.PeerRecord) {
	inboundCount := 0
	for _, other := range n.listSessions() {
		if info := other.getInfo(); info.trust == trustAuthenticated && !info.isOutbound && !info.isSurplus {
			inboundCount++
		}
	}
	s.mutex.Lock()
	s.info.isSurplus = !s.info.isOutbound && inboundCount > int(n.Flags.MaxPeers)
	if s.info.isSurplus {
		time.AfterFunc(surplusDuration, func() { n.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonTooManyPeers}) })
	}
	s.mutex.Unlock()
	s.requestStatus()
	n.book.add(record, true)
	n.peersChanged.Notify()
}

func (n *Network) handleStatus(s *session, status *wire.Status) {
	clockSlot := n.Core.Chain.GetClockSlot()
	s.mutex.Lock()
	isFlood := s.statuses.increment(clockSlot) == maxReceivedStatuses+1
	if s.info.trust == trustAuthenticated || s.info.trust == trustSource {
		n.Core.Sync.RecordStatus(s.key, status, s.info.trust == trustSource)
	}
	s.mutex.Unlock()
	n.Core.Parts.RecordStatus(s.key, status)
	n.Signals.Status.Notify()
	if isFlood {
		n.penalize(s.key, minorPenalty, rule.NewError("NET-SCORE-1", rule.CodeTooManyStatuses, "more than %d statuses in slot=%d", maxReceivedStatuses, clockSlot))
	}
}

func (n *Network) handleGoodbye(s *session, goodbye *wire.Goodbye) {
	log := n.Logger.Warn
	if goodbye.Reason == wire.ReasonShutdown || goodbye.Reason == wire.ReasonTooManyPeers {
		log = n.Logger.Debug
	}
	log("a peer sent a Goodbye", "peer", types.FormatHex(s.key[:]), "reason", goodbye.Reason, "message", string(goodbye.Message))
	if goodbye.Reason == wire.ReasonTooManyPeers {
		n.book.delayDial(s.key, n.Core.Config.Slots(32), true)
	}
	n.book.delayDial(s.key, n.Core.Config.Slots(1), false)
	n.disconnect(s)
}

// checkSessions checks every peer's credential again, and drops the peers that a fault blocks.
func (n *Network) checkSessions() time.Duration {
	for _, s := range n.listSessions() {
		if n.Faults.IsBlocked(s.key) {
			n.disconnect(s)
		} else {
			n.checkCredential(s)
		}
	}
	return 0
}
