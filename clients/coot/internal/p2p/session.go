package p2p

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/multiformats/go-multistream"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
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
	sessionProbed                  // The credential fails, and the peer may prove a later finalized record (NET-SESSION-5).
	sessionAuthenticated
	sessionDeparting // The member has been removed, and may still fetch the chain (CRED-6).
	sessionClosing
)

// isServed reports whether a peer gets statuses and responses.
func (s sessionState) isServed() bool { return s == sessionAuthenticated || s == sessionDeparting }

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
	// The peer may remember a frame of an earlier connection, so the first status always has one.
	var announced *types.Backing
	var sentEntry *types.PeerEntry
	for err == nil {
		select {
		case <-signal:
		case <-current.parts.PartSetSignal:
			err = n.writePartSets(current, stream)
			continue
		}
		unlock := n.lock()
		state, goodbye, replacedEntry := current.state, current.goodbye, current.replacedEntry
		unlock()
		if state == sessionClosing || connection.IsClosed() {
			if goodbye != nil {
				_ = wire.WriteFrame(stream, wire.KindGoodbye, types.Encode(goodbye))
			}
			return
		}
		if state.isServed() {
			var frames []wire.Frame
			if replacedEntry != sentEntry {
				sentEntry = replacedEntry
				_ = wire.WriteFrame(stream, wire.KindReplacedEntry, types.Encode(replacedEntry)) // The status's write repeats an error.
			}
			backing := &types.Backing{IsBacked: n.Node.IsBacked()}
			if announced == nil || *announced != *backing {
				frames = append(frames, wire.NewFrame(wire.KindBacking, backing))
			}
			announced = backing
			err = n.writeStatus(stream, frames)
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
	hello.Credential = n.Identity.GetCredentialFor(current.key)
	unlock := n.lock()
	current.presented = hello.Credential
	unlock()
	return wire.WriteFrame(stream, wire.KindHello, types.Encode(hello))
}

// writeStatus puts backing, which has at most one frame, directly before the status.
func (n *Network) writeStatus(stream io.Writer, backing []wire.Frame) error {
	var frames []wire.Frame
	status := n.Node.GetStatus()
	if !status.IsReady && n.Node.HasSyncedMarker() {
		frames = append(frames, wire.Frame{Kind: wire.KindSynced})
	}
	frames = append(append(frames, backing...), wire.NewFrame(wire.KindStatus, status))
	if certificate := n.Node.EncodeUnincludedCertificate(); certificate != nil {
		frames = append(frames, wire.Frame{Kind: wire.KindCertificate, Payload: certificate})
	}

	_, err := stream.Write(wire.EncodeFrames(frames...))
	return err
}

// sessionReader is the receiving side of one session stream (NET-SESSION-1).
type sessionReader struct {
	*Network
	sender *remote
	// hasHello says that the stream counts in sender.helloStreams.
	hasHello bool
}

// readSession returns when the stream ends or has an invalid frame, for which it bans the peer.
func (n *Network) readSession(stream network.Stream) {
	defer stream.Close()
	session := sessionReader{Network: n, sender: n.attachConnection(stream.Conn())}
	if session.sender == nil {
		return
	}
	defer session.releaseHello()
	if err := session.readFrames(bufio.NewReaderSize(stream, 512)); errors.Is(err, wire.ErrInvalid) {
		n.penalizePeer(session.sender, banPenalty, err)
	}
}

func (r *sessionReader) readFrames(input *bufio.Reader) error {
	for {
		kind, length, err := wire.ReadFramePrefix(input, wire.GetDefaultLimit)
		if err != nil {
			return err
		}
		// Anybody can open session streams, so a payload is allocated only as it arrives.
		payload, err := io.ReadAll(io.LimitReader(input, int64(length)))
		if len(payload) < length {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		if err := r.handleFrame(kind, payload); err != nil {
			return err
		}
	}
}

// handleFrame skips unknown kinds, a second Hello, and the frames that need a Hello before it.
func (r *sessionReader) handleFrame(kind uint8, payload []byte) error {
	switch {
	case kind == wire.KindGoodbye:
		return r.handleGoodbye(r.sender, payload)
	case kind == wire.KindCertificate && r.isAuthenticated(r.sender.id):
		return r.Node.HandleUnincludedCertificate(r.sender.key, payload)
	case r.hasHello:
		return r.handleAnnouncement(kind, payload)
	case kind == wire.KindHello:
		err := r.handleHello(r.sender, payload)
		r.hasHello = err == nil
		return err
	}
	return nil
}

func (r *sessionReader) handleAnnouncement(kind uint8, payload []byte) error {
	switch kind {
	case wire.KindPartHave, wire.KindPartRequest:
		return r.handlePartSet(r.sender, kind, payload)
	case wire.KindStatus:
		return r.handleStatus(r.sender, payload)
	case wire.KindBacking:
		return r.handleBacking(r.sender, payload)
	case wire.KindReplacedEntry:
		return r.handleReplacedEntry(r.sender, payload)
	case wire.KindSynced:
		r.handleSynced(r.sender)
	}
	return nil
}

// releaseHello starts the timeout of NET-SESSION-1.2 if this was the peer's last stream with a Hello.
func (r *sessionReader) releaseHello() {
	if !r.hasHello {
		return
	}
	defer r.lock()()
	r.sender.helloStreams--
	if r.sender.helloStreams == 0 && r.sender.state != sessionClosing {
		r.sender.helloTimer.Reset(wire.HelloTimeout)
	}
}

func (n *Network) handleReplacedEntry(current *remote, payload []byte) error {
	entry, err := wire.Decode[types.PeerEntry](payload)
	unlock := n.lock()
	isAdmitted := current.state == sessionAuthenticated || current.state == sessionUnverified
	unlock()
	if err == nil && isAdmitted {
		n.ProbeDuplicate(entry)
	}
	return err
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
	if goodbye.Reason == types.GoodbyeBadCredential {
		n.recordRefusal(current, goodbye)
		if isSyncing && current.state != sessionPending {
			n.Identity.RotateCredential(current.presented)
		}
		hasUntried := n.Identity.NoteRefusal(current.key, current.presented)
		if hasUntried && current.redialTarget != nil {
			n.discovery.redials[current.key] = *current.redialTarget
		}
	}

	if goodbye.Reason == types.GoodbyeTooManyPeers && current.hello != nil {
		n.backoffs.Add(backoffKey{key: current.key}, n.getElapsed()+n.config.GetDuration(timing.FullPeerBackoff))
		// The dial did not fail, so a node without a live peer need not wait a slot to ask for peers again.
		n.backoffs.Add(backoffKey{current.key, string(current.hello.PeerAddress)}, current.connectedAt+min(dismissalDelay, n.config.GetDuration(timing.Slot)))
	}
	n.disconnectPeer(current)
	return nil
}
