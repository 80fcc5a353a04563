package simulation

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	seenCacheSlots      = 8
	requestTimeoutSlots = 2
	banSlots            = 32
)

// session is one node's end of a connection to a peer.
type session struct {
	*link
	remote *nodeProcess
	// failRequests has a function for each request that was sent. It does nothing once that has ended.
	failRequests []func(error)
	// bareStatusCount counts the consecutive statuses that a certificate should have followed.
	bareStatusCount int
	// isEstablished is true once this end has sent Synced or a ready status (NET-STATUS-4).
	isEstablished bool
	// isSyncedQueued is true while a Synced waits for the status that shares its segment.
	isSyncedQueued bool
}

func connectNodes(first, second *nodeProcess) {
	if first == nil || second == nil || !first.mayConnect(second) || !second.mayConnect(first) {
		return
	}
	first.world.writeTrace("%s connects to %s", first.name, second.name)
	l := first.world.openLink([2]*process{first.process, second.process},
		[2]func(){func() { first.endSession(second.index) }, func() { second.endSession(first.index) }})
	first.sessions[second.index], second.sessions[first.index] = &session{link: l, remote: second}, &session{link: l, remote: first}
	first.callAdapter(func() { first.adapter.HandlePeerConnected(second.index) })
	second.callAdapter(func() { second.adapter.HandlePeerConnected(first.index) })
}

// mayConnect also closes a half-open session with an earlier process of the other node.
func (n *nodeProcess) mayConnect(other *nodeProcess) bool {
	if n.isPaused || n.side != other.side {
		return false
	}
	existing := n.sessions[other.index]
	if existing != nil && existing.remote != other {
		existing.closeLink()
	}
	return existing == nil && n.world.nowMs >= n.bannedUntilMs[other.index]
}

func (n *nodeProcess) endSession(peer int) {
	n.world.writeTrace("%s loses node%d", n.name, peer)
	ended := n.sessions[peer]
	n.sessions[peer] = nil
	n.callAdapter(func() { n.adapter.HandlePeerDisconnected(peer) })
	for _, failRequest := range ended.failRequests {
		failRequest(ErrRequestFailed)
	}
}

func (n *nodeProcess) banPeer(peer int, cause error) {
	if !n.hasCorruptResponse[peer] {
		n.world.reportViolation("NET-SCORE-1", "%s banned node%d, which sent nothing invalid: %v", n.name, peer, cause)
	}
	n.bannedUntilMs[peer] = n.world.nowMs + banSlots*slotMs
	if s := n.sessions[peer]; s != nil {
		s.closeLink()
	}
}

func (n *nodeProcess) sendStatus(peer int, data []byte) {
	var status types.Status
	if err := ssz.Unmarshal(data, &status); err != nil {
		n.world.reportViolation("NET-STATUS-1", "%s sent a malformed Status: %v", n.name, err)
	}
	if s := n.sessions[peer]; s != nil {
		n.checkUnincludedCertificate(s, &status)
		s.isEstablished = s.isEstablished || status.IsReady
		isEstablished, hasSynced := s.isEstablished, s.isSyncedQueued
		s.isSyncedQueued = false
		s.sendOrdered(s.remote.process, func() {
			if hasSynced {
				s.remote.callAdapter(func() { s.remote.adapter.HandleSynced(n.index) })
			}
			s.remote.recordStatus(n.world.peers[n.index].Member, status, isEstablished)
			s.remote.callAdapter(func() { s.remote.adapter.HandleStatus(n.index, data) })
		})
	}
}

func (n *nodeProcess) sendSynced(peer int) {
	if !n.owner.image.mayHaveSynced && n.view.State != Ready {
		n.world.reportViolation("NET-STATUS-4", "%s sent Synced from a disk that was never synced", n.name)
	}
	if s := n.sessions[peer]; s != nil {
		s.isEstablished, s.isSyncedQueued = true, true
	}
}

func (n *nodeProcess) sendCertificate(peer int, data []byte) {
	if err := checkPayload(data, n.world.history.checkCertificate); err != nil {
		n.world.reportViolation("NET-STATUS-3", "%s sent an invalid certificate: %v", n.name, err)
	}
	if s := n.sessions[peer]; s != nil {
		s.bareStatusCount = 0
		s.sendOrdered(s.remote.process, func() { s.remote.callAdapter(func() { s.remote.adapter.HandleCertificate(n.index, data) }) })
	}
}

// markSeen reports whether the message is new to the seen cache.
func (n *nodeProcess) markSeen(topic string, data []byte) bool {
	key := topic + string(data)
	if n.world.nowMs < n.seenUntilMs[key] {
		return false
	}
	n.seenUntilMs[key] = n.world.nowMs + seenCacheSlots*slotMs
	return true
}

func (n *nodeProcess) publishMessage(topic string, data []byte) {
	n.world.writeTrace("%s publishes %s", n.name, topic)
	n.markSeen(topic, data)
	n.floodGossip(topic, data)
}

func (n *nodeProcess) floodGossip(topic string, data []byte) {
	for _, s := range n.sessions {
		if s != nil && slices.Contains(s.remote.view.Topics, topic) {
			s.sendUnordered(s.remote.process, func() { s.remote.receiveGossip(n.index, topic, data) })
		}
	}
}

func (n *nodeProcess) receiveGossip(peer int, topic string, data []byte) {
	if !slices.Contains(n.view.Topics, topic) || !n.markSeen(topic, data) {
		return
	}
	applyVerdict := func(verdict Verdict) {
		n.world.writeTrace("%s validates %s from node%d: verdict=%d", n.name, topic, peer, verdict)
		switch verdict {
		case Accept:
			n.floodGossip(topic, data)
		case Reject:
			n.world.reportViolation("GOSSIP-4", "%s rejected a message that node%d accepted: topic=%s data=%#x", n.name, peer, topic, data)
		}
	}
	n.callAdapter(func() {
		n.adapter.HandleGossip(peer, topic, data, func(verdict Verdict) { n.host.queueOutput(func() { applyVerdict(verdict) }) })
	})
}

func (n *nodeProcess) sendTransferBatch(peer int, batch []byte) {
	n.world.network.hasForwardedTransfers = true
	if s := n.sessions[peer]; s != nil {
		s.sendUnordered(s.remote.process, func() { s.remote.callAdapter(func() { s.remote.adapter.HandleTransferBatch(n.index, batch) }) })
	}
}

func (n *nodeProcess) sendRequest(peer int, request Frame, handleResponse func([]Frame, error)) {
	n.world.writeTrace("%s sends request kind=%d to node%d", n.name, request.Kind, peer)
	isEnded := false
	endRequest := func(frames []Frame, err error) {
		if !isEnded {
			isEnded = true
			n.world.writeTrace("%s ends request kind=%d to node%d: frame_count=%d has_failed=%t", n.name, request.Kind, peer, len(frames), err != nil)
			n.callAdapter(func() { handleResponse(frames, err) })
		}
	}
	s := n.sessions[peer]
	if s == nil {
		n.scheduleAction(minDelayMs, func() { endRequest(nil, ErrRequestFailed) })
		return
	}
	s.failRequests = append(s.failRequests, func(err error) { endRequest(nil, err) })
	n.scheduleAction(requestTimeoutSlots*slotMs, func() { endRequest(nil, ErrRequestTimeout) })
	server := s.remote
	sendResponse := func(frames []Frame) {
		if server.owner.corruptsResponses && len(frames) > 0 {
			frames, n.hasCorruptResponse[peer] = n.world.corruptFrames(frames), true
		}
		s.sendUnordered(n.process, func() { endRequest(frames, nil) })
	}
	respond := func(frames []Frame) { server.host.queueOutput(func() { sendResponse(frames) }) }
	s.sendUnordered(server.process, func() { server.callAdapter(func() { server.adapter.HandleRequest(n.index, request, respond) }) })
}

// corruptFrames returns a copy of frames with one bit of one payload inverted.
func (w *world) corruptFrames(frames []Frame) []Frame {
	frames = slices.Clone(frames)
	if frame := &frames[w.random.IntN(len(frames))]; frame.Kind == 0 && len(frame.Payload) > 0 {
		frame.Payload = slices.Clone(frame.Payload)
		frame.Payload[w.random.IntN(len(frame.Payload))] ^= 1 << w.random.IntN(8)
	}
	return frames
}
