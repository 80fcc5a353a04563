package p2p

import (
	"bufio"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	helloTimeout     = 5 * time.Second
	goodbyeTimeout   = time.Second
	surplusPeerTime  = 2 * time.Second
	maxStatusesSent  = 16
	maxStatusesTaken = 64
	avoidanceSlots   = 32
)

type peerState int

const (
	peerPending peerState = iota
	peerSource
	peerAuthenticated
	peerClosing
)

// peer is a node key with at least one connection. Host.mutex guards its mutable fields.
type peer struct {
	id          libp2ppeer.ID
	key         types.EdKey
	address     string
	connectedAt time.Time
	// decided is closed when the peer leaves peerPending, and closed when it is disconnected.
	decided, closed                    chan struct{}
	requestSlots, serveSlots           chan struct{}
	servedStreamCount, partStreamCount atomic.Int32
	// partStream is the outbound part stream or nil. It belongs to the goroutine of sendParts.
	partStream network.Stream

	isOutbound, isSurplus bool
	state                 peerState
	hello                 *wire.Hello
	goodbye               *wire.Goodbye
	writers               map[network.Conn]*sessionWriter
	sessionCount          int
	helloTimer            *time.Timer

	status                        wire.PeerStatus
	statusCounter, partSetCounter frameCounter

	// primary is the connection that carries the PartSet frames, which must stay in order.
	primary        network.Conn
	queuedPartSets []byte
	isSendingParts bool
}

// sessionWriter is the sending side of one connection's session.
type sessionWriter struct {
	wake        chan struct{}
	isStatusDue bool
}

func (h *Host) setPeerState(current *peer, next peerState) {
	previous := current.state
	current.state = next
	if previous == peerPending {
		close(current.decided)
	}
	if previous == peerAuthenticated {
		h.exchange.RemovePeer(current.key)
		h.pollExchange()
	}
}

// wakeWriters makes every session send the goodbye, or else the status.
func (p *peer) wakeWriters() {
	for _, writer := range p.writers {
		writer.isStatusDue = true
		signal(writer.wake)
	}
}

func (p *peer) getMember() uint64 { return p.hello.Credential.Credential.Member }

func (p *peer) isAccepted() bool {
	return p.state == peerAuthenticated || p.state == peerSource
}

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
		h.disconnect(current)
	})
}

// writeSession sends Hello, then the frames that are due or the goodbye on each wake-up.
func (h *Host) writeSession(current *peer, connection network.Conn, writer *sessionWriter) {
	defer connection.Close()
	stream, err := h.openStream(connection, sessionProtocol)
	if err != nil {
		return
	}
	if _, err := stream.Write(wire.EncodeFrame(wire.KindHello, h.Handler.GetHello())); err != nil {
		return
	}
	for range writer.wake {
		h.mutex.Lock()
		goodbye, isStatusDue := current.goodbye, writer.isStatusDue && current.state == peerAuthenticated
		var frames []byte
		writer.isStatusDue = false
		if connection == current.primary {
			frames, current.queuedPartSets = current.queuedPartSets, nil
		}
		h.mutex.Unlock()
		if goodbye != nil {
			_, _ = stream.Write(wire.EncodeFrame(wire.KindGoodbye, goodbye))
			_ = stream.CloseWrite()
			<-current.closed
			return
		}
		if isStatusDue {
			frames = append(frames, wire.EncodeFrame(wire.KindStatus, h.Handler.GetStatus())...)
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

func (h *Host) readSession(stream network.Stream) {
	defer stream.Close()
	current := h.attach(stream.Conn())
	if current == nil {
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
			if kind == wire.KindHello && current.isAccepted() {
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

func (h *Host) handleHello(current *peer, hello *wire.Hello) {
	if current.state == peerClosing {
		return
	}
	if goodbye := wire.CheckNetwork(h.Network, hello); goodbye != nil {
		h.Logger.Warn("peer is on another network (NET-SESSION-2)", "peer", formatKey(current.key), "difference", string(goodbye.Message))
		h.closeWithGoodbye(current, goodbye)
		return
	}
	isFirst := current.state == peerPending
	current.hello = hello
	h.checkCredential(current)
	if !current.isAccepted() || !isFirst {
		return
	}
	if current.isOutbound {
		go h.requestPeers(current.key)
	} else if h.countPeers(func(other *peer) bool { return other.isAccepted() && !other.isOutbound && !other.isSurplus }) > h.MaxPeers {
		current.isSurplus = true // NET-PEERS-3
		time.AfterFunc(surplusPeerTime, func() {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonTooManyPeers, fmt.Sprintf("inbound peers exceed max-peers=%d", h.MaxPeers)))
		})
	}
}

// checkCredential implements NET-SESSION-2 and NET-SESSION-4 for a peer with a Hello.
func (h *Host) checkCredential(current *peer) {
	err := h.Handler.CheckCredential(&current.hello.Credential, wire.RoleNode, current.key)
	switch code := types.GetCode(err); {
	case err == nil:
		if current.state != peerAuthenticated {
			h.setPeerState(current, peerAuthenticated)
			current.wakeWriters()
		}
		h.book.add(wire.PeerRecord{PublicKey: current.key, Member: current.getMember(), PeerAddress: current.hello.PeerAddress}, true)
	case (code == types.CodeUnknownMember || code == types.CodeBadCredentialSignature) && current.isOutbound && h.Handler.IsSyncing():
		h.setPeerState(current, peerSource)
	default:
		h.Logger.Warn("peer's credential is refused", "peer", formatKey(current.key), "error", err)
		h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonBadCredential, string(code)))
	}
}

// CheckPeers closes the connections of blocked keys and checks the credentials that have expired,
// those of sources, and all of them if hasRegistryChanged.
func (h *Host) CheckPeers(hasRegistryChanged bool, nowMs int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, current := range h.peers {
		if h.Handler.IsBlocked(current.key) {
			h.disconnect(current)
		} else if current.isAccepted() && (hasRegistryChanged || current.state == peerSource || current.hello.Credential.Credential.IsExpired(nowMs)) {
			h.checkCredential(current)
		}
	}
}

func (h *Host) handleGoodbye(current *peer, goodbye *wire.Goodbye) {
	log := h.Logger.Warn
	if goodbye.Reason == wire.ReasonShutdown || goodbye.Reason == wire.ReasonTooManyPeers {
		log = h.Logger.Debug
	}
	log("peer sent Goodbye", "peer", formatKey(current.key), "reason", goodbye.Reason, "message", string(goodbye.Message))
	if entry := h.book.entries[current.key]; entry != nil && goodbye.Reason == wire.ReasonTooManyPeers && current.isOutbound {
		entry.avoidUntil = time.Now().Add(avoidanceSlots * h.slotDuration)
	}
	h.disconnect(current)
}

func formatKey(key types.EdKey) string { return fmt.Sprintf("%#x", key) }
