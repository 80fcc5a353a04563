package simulation

import (
	"bytes"
	"encoding/binary"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/core"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const requiredClients = 2

// signerMachine is one group's record and its current signer process.
type signerMachine struct {
	*machine
	current  *signerProcess // nil while the signer is down
	record   protection.Record
	identity Signer
	// nodes maps an entry of the signer's configuration to a node index.
	nodes      []int
	crashPoint crashPoint
}

// crashPoint is the next action after which a signer crashes. The empty string is none.
type crashPoint string

const (
	afterRecord    crashPoint = "its next record, before it releases that signature"
	afterEarlyLock crashPoint = "its next early lock, before it releases the finalize vote"
	afterBlockVote crashPoint = "it has sent its next block vote to the carrier"
)

func (p crashPoint) matchesAction(action core.Action) bool {
	switch action := action.(type) {
	case core.Persist:
		return p == afterRecord && action.IsForSignature || p == afterEarlyLock && action.IsEarlyLock
	case core.Send:
		submitted, isVote := action.Message.(*direct.SubmitVote)
		return p == afterBlockVote && isVote && !submitted.Vote.Vote.Data.IsFinalize()
	}
	return false
}

// signerProcess executes the actions of the real signer logic.
type signerProcess struct {
	*process
	owner *signerMachine
	core  *core.Core
	// links is by the core's node index. An entry without a link is a dial in progress.
	links [maxNodeCount]*signerLink
	// timerSequence invalidates the timers of earlier events.
	timerSequence int
}

// signerLink is a connection between a signer and a node.
type signerLink struct {
	*link
	signer *signerProcess
	node   *nodeProcess
	// entry is the node's index in the signer's configuration, and connection the number that the node sees.
	entry, connection int
	// certifiedPosition is the highest that the node has reported on this connection.
	certifiedPosition types.Position
	// queuedClock, unless nil, waits for the NodeStatus that shares its segment.
	queuedClock *direct.NodeClock
}

func (m *signerMachine) startProcess() {
	w := m.world
	config := core.Config{
		Chain: w.chain.Config, GenesisRoot: w.chain.GenesisRoot, GroupID: uint64(m.index), RequiredClients: requiredClients,
		Key: w.chain.Keys.GetBLSKey(w.chain.Genesis.Groups[m.index].PublicKey), Logger: w.newLogger(m.name),
	}
	for _, node := range m.nodes {
		peer := w.peers[node]
		config.Nodes = append(config.Nodes, signerconfig.Node{Client: peer.Client, Address: peer.DirectAddress, PublicKey: peer.PublicKey, Member: &peer.Member})
	}
	m.current = &signerProcess{process: m.newProcess(), owner: m, core: core.New(config, m.record)}
	m.current.handleTimer()
}

func (m *signerMachine) crashProcess() {
	m.crashPoint = ""
	if m.current != nil {
		m.current.markCrashed()
		m.current = nil
	}
}

func (m *signerMachine) pauseProcess() { m.current.isPaused = true }

func (m *signerMachine) resumeProcess() { m.current.resumeActions(m.current.handleTimer) }

func (s *signerProcess) readTime() core.Time {
	return core.Time{UnixMs: s.getUnixMs(), MonotonicMs: s.getMonotonicMs()}
}

func (s *signerProcess) handleTimer() { s.executeActions(s.core.HandleTimer(s.readTime())) }

func (s *signerProcess) executeActions(actions []core.Action) {
	for _, action := range actions {
		s.executeAction(action)
		if s.owner.crashPoint.matchesAction(action) {
			s.owner.crashProcess()
			return
		}
	}
	s.timerSequence++
	sequence := s.timerSequence
	s.scheduleAction(max(s.core.GetWakeTimeMs()-s.getMonotonicMs(), 1), func() {
		if sequence == s.timerSequence {
			s.handleTimer()
		}
	})
}

func (s *signerProcess) executeAction(action core.Action) {
	switch action := action.(type) {
	case core.Dial:
		l := &signerLink{signer: s, entry: action.Node}
		s.links[action.Node] = l
		s.scheduleAction(s.world.drawDelayMs(), l.completeDial)
	case core.Close:
		if l := s.links[action.Node]; l.link != nil {
			// A close follows the frames that were sent before it, or waits for a timeout on a broken link.
			l.sendOrdered(l.node.process, l.closeLink)
		}
		s.links[action.Node] = nil
	case core.Send:
		frame := Frame{Kind: uint8(action.Message.FrameKind()), Payload: ssz.MarshalUnchecked(action.Message)}
		for _, entry := range action.Nodes {
			l := s.links[entry]
			l.sendOrdered(l.node.process, func() { l.deliverToNode(frame) })
		}
	case core.Persist:
		s.owner.record = action.Record
	case core.LogSignature:
		if action.Header != nil {
			s.world.recordBlock(action.Header)
		} else {
			s.world.recordVote(action.Vote)
		}
	case core.Stop:
		s.world.reportViolation("SIGNER-DUPLICATE-1", "%s stopped on a vote for slot=%d, but no second copy is running",
			s.name, action.Vote.Vote.Data.Position.GetSlot())
	}
}

func (l *signerLink) isCurrent() bool { return l.signer.links[l.entry] == l }

// completeDial leaves a dial to an unreachable or paused node to the signer's own timeout.
func (l *signerLink) completeDial() {
	s, w := l.signer, l.signer.world
	target := w.nodes[s.owner.nodes[l.entry]]
	switch {
	case !l.isCurrent() || target.side != s.side:
	case target.current == nil:
		l.notifySigner()
	case target.current.isResponsive():
		w.network.connectionCount++
		l.node, l.connection = target.current, w.network.connectionCount
		l.link = w.openLink([2]*process{s.process, l.node.process}, [2]func(){l.notifySigner, l.notifyNode})
		l.node.signerLinks[l.connection] = l
		w.writeTrace("%s connects to %s: connection=%d", s.name, target.name, l.connection)
		l.node.callAdapter(func() { l.node.adapter.HandleSignerConnected(l.connection, s.owner.identity) })
		peer := w.peers[target.index]
		hello := &direct.Hello{Client: []byte(peer.Client + "/simulation"), DirectAddress: []byte(peer.DirectAddress), HighestVersion: types.LatestVersion}
		hello.Credential.Credential.Member = peer.Member
		s.executeActions(s.core.HandleConnected(s.readTime(), l.entry, hello))
	}
}

func (l *signerLink) notifySigner() {
	if s := l.signer; l.isCurrent() {
		s.links[l.entry] = nil
		s.executeActions(s.core.HandleDisconnected(s.readTime(), l.entry))
	}
}

func (l *signerLink) notifyNode() {
	delete(l.node.signerLinks, l.connection)
	n := l.node
	n.callAdapter(func() { n.adapter.HandleSignerDisconnected(l.connection) })
}

func (l *signerLink) deliverToNode(frame Frame) {
	l.node.world.writeTrace("%s receives frame kind=%d from %s", l.node.name, frame.Kind, l.signer.name)
	l.node.callAdapter(func() { l.node.adapter.HandleSignerFrame(l.connection, frame) })
}

func (n *nodeProcess) sendSignerFrame(connection int, frame Frame) {
	encoded := append(binary.LittleEndian.AppendUint32(nil, uint32(1+len(frame.Payload))), frame.Kind)
	message, err := direct.ReadMessage(bytes.NewReader(append(encoded, frame.Payload...)))
	if err != nil {
		n.world.reportViolation("DIRECT-2", "%s sent a signer an invalid frame of kind=%d: %v", n.name, frame.Kind, err)
		return
	}
	n.checkSignerMessage(message)
	if l := n.signerLinks[connection]; l != nil {
		l.checkRecoveredCertificate(message)
		if clock, isClock := message.(*direct.NodeClock); isClock {
			l.queuedClock = clock
			return
		}
		s, clock := l.signer, l.queuedClock
		l.queuedClock = nil
		l.sendOrdered(s.process, func() {
			if clock != nil && l.isCurrent() {
				s.executeActions(s.core.HandleMessage(s.readTime(), l.entry, clock))
			}
			if l.isCurrent() {
				n.world.writeTrace("%s receives frame kind=%d from %s", s.name, frame.Kind, n.name)
				s.executeActions(s.core.HandleMessage(s.readTime(), l.entry, message))
			}
		})
	}
}
