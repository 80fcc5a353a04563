package p2p

import (
	"bufio"
	"bytes"
	"io"

	"github.com/libp2p/go-libp2p/core/network"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// readSession reads one of a peer's session streams to its end.
func (n *Network) readSession(stream network.Stream) {
	defer stream.Close()
	s, reader, hasHello := n.getSession(stream.Conn()), bufio.NewReaderSize(stream, 512), false
	// Each stream can hold a frame in memory, also before its peer is authenticated (NET-TRANSPORT-1).
	streamCount := s.sessionStreamCount.Add(1)
	defer s.sessionStreamCount.Add(-1)
	if streamCount > maxSessionStreams {
		_ = stream.Reset()
		return
	}
	for {
		kind, payload, err := n.readSessionFrame(s, reader)
		switch {
		case err != nil:
		case kind == wire.KindHello && !hasHello:
			hasHello = true
			s.addReader(1)
			defer s.addReader(-1)
			err = ssz.DecodeThen(payload, func(hello *wire.Hello) error {
				n.handleHello(s, hello)
				if info := s.getInfo(); info.trust.isServed() && !info.isDismissed || n.probes.isKept(s) {
					n.pending.Remove(stream.Conn().RemoteMultiaddr().String())
				}
				return nil
			})
		case kind == wire.KindStatus && hasHello:
			err = ssz.DecodeThen(payload, func(status *wire.Status) error {
				n.handleStatus(s, status)
				return nil
			})
		case kind == wire.KindSynced && hasHello:
			n.handleSynced(s)
		case kind == wire.KindBacking && hasHello:
			err = ssz.DecodeThen(payload, func(backing *wire.Backing) error {
				n.handleBacking(s, backing)
				return nil
			})
		case kind == wire.KindReplacedEntry && hasHello:
			err = ssz.DecodeThen(payload, func(entry *wire.PeerEntry) error { return n.handleReplacedEntry(s, entry) })
		case kind == wire.KindUnincludedCertificate && hasHello:
			err = ssz.DecodeThen(payload, func(certificate *types.Certificate) error {
				n.handleCertificate(s, certificate)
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

// readSessionFrame charges the frame's buffer while it fills, since strangers can leave thousands incomplete (NET-TRANSPORT-3).
func (n *Network) readSessionFrame(s *session, reader io.Reader) (kind byte, payload []byte, err error) {
	kind, length, err := wire.ReadFrameHeader(reader, wire.GetDefaultLimit)
	if err != nil {
		return 0, nil, err
	}
	defer n.transportBudget.chargeBuffer(s.key, length)()
	payload, err = wire.ReadNewPayload(reader, length)
	return kind, payload, err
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

func (n *Network) handleSynced(s *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasSyncedFrame = true
	if s.info.trust == trustAuthenticated || s.info.trust == trustUnverified {
		n.Core.Sync.RecordSynced(s.key)
	}
}

func (n *Network) handleBacking(s *session, backing *wire.Backing) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isUnbacked = !backing.IsBacked
	if s.info.trust == trustAuthenticated || s.info.trust == trustUnverified {
		n.Core.Sync.RecordBacking(s.key, backing.IsBacked)
	}
}

// recordStatus passes a status to the sync machine. The caller holds s.mutex.
func (n *Network) recordStatus(s *session, status *wire.Status) {
	hasWork := n.Core.Sync.RecordStatus(syncer.Peer{Key: s.key, Member: s.info.member,
		Client: s.info.clientName, IsUnverified: s.info.trust == trustUnverified}, status)
	if hasWork {
		n.Core.Signals.SyncTasks.Notify()
	}
}

func (n *Network) handleStatus(s *session, status *wire.Status) {
	clockSlot := n.Core.Chain.GetClockSlot()
	s.mutex.Lock()
	if s.info.trust == trustProbed {
		select {
		case s.probedStatuses <- status:
		default:
		}
	}
	isFlood := s.statuses.Increment(clockSlot) == maxReceivedStatuses+1
	if s.info.trust == trustAuthenticated || s.info.trust == trustUnverified {
		n.recordStatus(s, status)
	}
	s.mutex.Unlock()
	n.Core.Parts.RecordStatus(s.key, status)
	if offsetMs := int64(status.ClockMs) - n.Core.Chain.Clock.NowMs(); max(offsetMs, -offsetMs) > int64(n.Core.Config.SlotDurationMs) {
		n.Core.Signals.Discovery.Notify()
	}
	if isFlood {
		n.penalizePeer(s.key, minorPenalty,
			rule.NewError("NET-SCORE-1", rule.CodeTooManyStatuses, "more than %d statuses in slot=%d", maxReceivedStatuses, clockSlot))
	}
}

// handleCertificate takes at most as many certificates as statuses, since each may cost pairings (NET-STATUS-3).
func (n *Network) handleCertificate(s *session, certificate *types.Certificate) {
	s.mutex.Lock()
	count, peerTrust := s.certificates.Increment(n.Core.Chain.GetClockSlot()), s.info.trust
	s.mutex.Unlock()
	if count > maxReceivedStatuses || peerTrust != trustAuthenticated && peerTrust != trustUnverified {
		return
	}
	if err := n.Core.Sync.RecordCertificate(s.key, certificate); err != nil {
		n.Ban(s.key, err)
	}
	n.Core.Signals.SyncTasks.Notify()
}

func (n *Network) handleGoodbye(s *session, goodbye *wire.Goodbye) {
	log := n.Logger.Warn
	if goodbye.Reason == wire.ReasonShutdown || goodbye.Reason == wire.ReasonTooManyPeers || goodbye.Reason == wire.ReasonNotNeeded {
		log = n.Logger.Debug
	}
	log("a peer sent a Goodbye", "peer", types.FormatHex(s.key[:]), "reason", goodbye.Reason, "message", string(goodbye.Message))
	if goodbye.Reason == wire.ReasonBadCredential {
		if info := s.getInfo(); info.trust == trustAuthenticated && bytes.Contains(goodbye.Message, []byte(rule.CodeUnknownMember)) {
			n.Core.Sync.RecordUnknownMemberRefusal(info.member)
		}
		n.handleRefusal(s)
	}
	n.dialer.delayDial(s.key, s.getInfo().isOutbound && goodbye.Reason == wire.ReasonTooManyPeers)
	n.disconnectSession(s)
}
