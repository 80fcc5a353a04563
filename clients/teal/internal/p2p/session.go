package p2p

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multistream"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	helloTimeout   = 5 * time.Second
	goodbyeTimeout = time.Second
	dismissalDelay = 2 * time.Second
	// maxSessionStreams leaves room on a connection for a stream that the peer has closed and whose reader still runs.
	maxSessionStreams = 2
	maxStatusesSent   = 16
	maxStatusesTaken  = 64
	avoidanceSlots    = 32
)

type peerState int

const (
	peerPending peerState = iota
	// peerProbed is only asked for its record (NET-SESSION-5).
	peerProbed
	peerUnverified
	peerAuthenticated
	// peerDeparting gets statuses and responses, and nothing else (CRED-6).
	peerDeparting
	peerClosing
)

// peer is a node key with at least one connection. Host.mutex guards its mutable fields.
type peer struct {
	id          libp2ppeer.ID
	key         types.EdKey
	address     string
	source      netip.Prefix
	connectedAt time.Time
	sentHello   *wire.Hello
	// dialedMembers has the members under which its key was being dialled when it connected.
	dialedMembers []uint64
	// probeStarted is closed when the peer enters peerProbed, and probeStatuses then gets its first status.
	probeStarted  chan struct{}
	probeStatuses chan *wire.Status
	// decided is closed when the peer is neither pending nor probed any more, and closed when it is disconnected.
	decided, closed                                       chan struct{}
	requestSlots, serveSlots                              chan struct{}
	servedStreamCount, partStreamCount, gossipStreamCount atomic.Int32
	// ctx ends when the peer is disconnected.
	ctx    context.Context
	cancel context.CancelFunc
	// stateChanged is closed and replaced at each change of state.
	stateChanged chan struct{}
	// inspectedRPCs is signalled when gossipsub takes one of the peer's RPCs from its queue.
	inspectedRPCs chan struct{}
	// partStream is the outbound part stream or nil. It belongs to the goroutine of sendParts.
	partStream network.Stream

	// sentHead is the head of the last status, and statusDueAt when the last one became due.
	sentHead    types.BlockHeader
	statusDueAt time.Time

	// isSample marks an outbound peer of NET-PEERS-6.
	isOutbound, isSample, isDismissed bool
	state                             peerState
	hasPassedProbe                    bool
	wasAccepted, hasRefused           bool
	hello                             *wire.Hello
	goodbye                           *wire.Goodbye
	writers                           map[network.Conn]*sessionWriter
	sessionCount                      int
	helloTimer                        *time.Timer

	status                        wire.PeerStatus
	statusCounter, partSetCounter frameCounter

	// primary is the connection that carries the PartSet frames, which must stay in order.
	primary        network.Conn
	queuedPartSets []byte
	isSendingParts bool
	// wasToldUnbacked is true once any session has sent Backing with false.
	wasToldUnbacked bool
}

// sessionWriter is the sending side of one connection's session.
type sessionWriter struct {
	wake        chan struct{}
	isStatusDue bool
	// readerCount is the number of inbound session streams on the connection. Each may hold a frame.
	readerCount atomic.Int32
	// replacedEntry is due as frame 9, unless it is nil (NET-KEY-1).
	replacedEntry *wire.PeerEntry
	// sentBacking is the last Backing frame of this session, or nil. It belongs to the goroutine of writeSession.
	sentBacking *wire.Backing
}

func (h *Host) setPeerState(current *peer, next peerState) {
	previous := current.state
	current.state = next
	close(current.stateChanged)
	current.stateChanged = make(chan struct{})
	current.wasAccepted = current.wasAccepted || next == peerAuthenticated // Anyone who has a record can pass a probe.
	if (previous == peerPending || previous == peerProbed) && next != peerProbed {
		close(current.decided)
	}
	if previous == peerAuthenticated {
		h.exchange.RemovePeer(current.key)
		h.pollExchange()
	}
}

// wakeWriters makes every session send the goodbye, or else the status.
func (p *peer) wakeWriters() {
	p.statusDueAt = time.Now()
	for _, writer := range p.writers {
		writer.isStatusDue = true
		signalChannel(writer.wake)
	}
}

func (p *peer) getMember() uint64 { return p.hello.Credential.Credential.Member }

func (p *peer) isAccepted() bool {
	return p.state == peerAuthenticated || p.state == peerUnverified
}

// isKept reports whether the peer has sent a Hello and stays connected.
func (p *peer) isKept() bool { return p.isAccepted() || p.state == peerDeparting }

// isServed reports whether the peer gets statuses and responses.
func (p *peer) isServed() bool { return p.state == peerAuthenticated || p.state == peerDeparting }

func (h *Host) closeWithGoodbye(current *peer, goodbye *wire.Goodbye) {
	if current.goodbye != nil {
		return
	}
	h.setPeerState(current, peerClosing)
	current.goodbye = goodbye
	current.wakeWriters()
	time.AfterFunc(goodbyeTimeout, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.disconnectPeer(current)
	})
}

// writeSession sends Hello, then the frames that are due or the goodbye on each wake-up.
func (h *Host) writeSession(current *peer, connection network.Conn, writer *sessionWriter) {
	defer connection.Close()
	stream, err := h.openStream(connection, sessionProtocol)
	if err != nil {
		return
	}
	if _, err := stream.Write(wire.EncodeFrame(wire.KindHello, current.sentHello)); err != nil {
		h.checkWireVersion(current, stream)
		return
	}
	go h.checkWireVersion(current, stream)
	for range writer.wake {
		h.mutex.Lock()
		goodbye, isStatusDue := current.goodbye, writer.isStatusDue && current.isServed()
		var frames []byte
		writer.isStatusDue = false
		if connection == current.primary {
			frames, current.queuedPartSets = current.queuedPartSets, nil
		}
		if writer.replacedEntry != nil {
			frames, writer.replacedEntry = append(frames, wire.EncodeFrame(wire.KindReplacedEntry, writer.replacedEntry)...), nil
		}
		h.mutex.Unlock()
		if goodbye != nil {
			_, _ = stream.Write(wire.EncodeFrame(wire.KindGoodbye, goodbye))
			_ = stream.CloseWrite()
			<-current.closed
			return
		}
		if isStatusDue {
			status := h.Handler.GetStatus()
			h.noteSentHead(current, &status.Head)
			if !status.IsReady && h.Handler.HasSyncedMarker() {
				frames = append(frames, wire.NewFrame(wire.KindSynced, nil)...)
			}
			frames = append(frames, h.encodeBacking(current, writer)...)
			frames = append(frames, wire.EncodeFrame(wire.KindStatus, status)...)
			if certificate := h.Handler.GetUnincludedCertificate(); certificate != nil {
				frames = append(frames, wire.EncodeFrame(wire.KindHighestCertificate, certificate)...)
			}
		}
		if len(frames) > 0 {
			if _, err := stream.Write(frames); err != nil {
				// The peer no longer reads this stream; its own session may still say why.
				time.Sleep(goodbyeTimeout)
				return
			}
		}
	}
}

// checkWireVersion waits for the answer to the protocol id of an outbound stream.
func (h *Host) checkWireVersion(current *peer, stream network.Stream) {
	_, err := stream.Read(nil)
	if err == nil {
		return
	}
	// A peer that lacks the protocol may reset the stream for the Hello that follows, which discards its answer.
	probe, err := stream.Conn().NewStream(h.ctx)
	if err != nil {
		return
	}
	_ = probe.SetDeadline(time.Now().Add(helloTimeout))
	err = multistream.SelectProtoOrFail(sessionProtocol, probe)
	_ = probe.Reset()
	if !errors.Is(err, multistream.ErrNotSupported[string]{}) {
		return
	}
	address := current.address
	if stream.Conn().Stat().Direction == network.DirInbound { // Its port differs with each attempt.
		address, _, _ = strings.Cut(address, "/tcp/")
	}
	h.versionWarner.Warn(address)
}

func (h *Host) readSession(stream network.Stream) {
	defer stream.Close()
	current := h.attachConnection(stream.Conn())
	if current == nil {
		return
	}
	h.mutex.Lock()
	writer := current.writers[stream.Conn()]
	h.mutex.Unlock()
	if writer == nil {
		return
	}
	readerCount := writer.readerCount.Add(1)
	defer writer.readerCount.Add(-1)
	if readerCount > maxSessionStreams || readerCount > 1 && !h.waitForAcceptance(current.id) {
		return
	}
	reader, hasHello := bufio.NewReaderSize(stream, 512), false
	var err error
	for err == nil {
		var kind uint8
		var payload []byte
		kind, payload, err = wire.ReadFrame(reader, wire.GetDefaultLimit)
		if err == nil {
			h.mutex.Lock()
			err = h.handleFrame(current, kind, payload, &hasHello)
			if kind == wire.KindHello && current.isKept() && !current.isDismissed {
				h.unauthenticated.Remove(stream.Conn().RemoteMultiaddr().String())
			}
			h.mutex.Unlock()
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if types.IsRejection(err) {
		if current.isAccepted() {
			h.addPenalty(current.key, wire.PenaltyInvalid, err)
		}
		h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonProtocolViolation, err.Error()))
	}
	if hasHello {
		current.sessionCount--
		if current.sessionCount == 0 {
			current.helloTimer.Reset(helloTimeout)
		}
	}
}

func (h *Host) handleFrame(current *peer, kind uint8, payload []byte, hasHello *bool) error {
	switch {
	case kind == wire.KindHello && !*hasHello:
		hello, err := types.Decode[wire.Hello](payload)
		if err == nil {
			*hasHello = true
			current.sessionCount++
			h.handleHello(current, hello)
		}
		return err
	case kind == wire.KindStatus && !*hasHello:
		return types.Reject("NET-SESSION-1", types.CodeMalformed, "the first frame is Status, expected Hello")
	case kind == wire.KindStatus:
		status, err := types.Decode[wire.Status](payload)
		if err == nil && current.isAccepted() {
			h.handleStatus(current, status)
		} else if err == nil && current.state == peerProbed {
			if current.status.ReceivedAt.IsZero() {
				current.probeStatuses <- status
			}
			current.status.Update(status, time.Now())
		}
		return err
	case kind == wire.KindSynced && *hasHello:
		current.status.IsEstablished = true
	case kind == wire.KindBacking && *hasHello:
		backing, err := types.Decode[wire.Backing](payload)
		if err == nil {
			current.status.IsUnbacked = !backing.IsBacked
		}
		return err
	case kind == wire.KindReplacedEntry:
		entry, err := types.Decode[wire.PeerEntry](payload)
		if err == nil && current.isAccepted() {
			h.Handler.HandleReplacedEntry(entry)
		}
		return err
	case kind == wire.KindHighestCertificate:
		certificate, err := types.Decode[types.Certificate](payload)
		if err == nil && current.isAccepted() {
			current.status.Certificate = certificate
			h.Handler.HandleStatus()
		}
		return err
	case kind == wire.KindHave || kind == wire.KindPartRequest:
		set, err := types.Decode[wire.PartSet](payload)
		if err == nil && current.state == peerAuthenticated {
			h.handlePartSet(current, kind, set)
		}
		return err
	case kind == wire.KindGoodbye:
		goodbye, err := types.Decode[wire.Goodbye](payload)
		if err == nil {
			h.handleGoodbye(current, goodbye)
		}
		return err
	}
	return nil
}

func (h *Host) handleGoodbye(current *peer, goodbye *wire.Goodbye) {
	log := h.Logger.Warn
	if goodbye.Reason == wire.ReasonShutdown || goodbye.Reason == wire.ReasonTooManyPeers || goodbye.Reason == wire.ReasonNotNeeded {
		log = h.Logger.Debug
	}
	log("peer sent Goodbye", "peer", formatKey(current.key), "reason", goodbye.Reason, "message", string(goodbye.Message))
	// Anyone can connect, so a stranger's refusal changes nothing.
	if goodbye.Reason == wire.ReasonBadCredential && !current.hasRefused && (current.isOutbound || current.wasAccepted) {
		current.hasRefused = true
		hasUntriedCredential := h.Handler.HandleCredentialRefused(current.key, current.sentHello)
		if hasUntriedCredential {
			h.scheduleRedial(current)
		}
	}
	if goodbye.Reason == wire.ReasonBadCredential && current.wasAccepted && strings.Contains(string(goodbye.Message), string(types.CodeUnknownMember)) &&
		h.Handler.CheckCredential(&current.hello.Credential, wire.RoleNode, current.key) == nil {
		h.Handler.HandleMemberRefused(current.getMember())
	}
	if goodbye.Reason == wire.ReasonTooManyPeers && current.isOutbound {
		h.ensureDialRecord(wire.PeerID{Member: current.status.Member, Key: current.key}).avoidUntil = time.Now().Add(avoidanceSlots * h.slotDuration)
	}
	h.disconnectPeer(current)
}

func formatKey(key types.EdKey) string { return fmt.Sprintf("%#x", key) }
