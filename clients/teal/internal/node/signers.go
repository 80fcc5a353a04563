package node

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxQueuedFrames        = 64
	maxRequestsPerSlot     = 4
	maxOfferAgeSlots       = 4
	proposalLookaheadSlots = 4
	parentWaitDivisor      = 12
)

// signerSession is one signer's connection. Node.mutex guards its mutable fields.
type signerSession struct {
	connection SignerConnection
	outbox     chan []byte
	groupID    uint64
	isAttached bool

	// counts has the number of requests of each kind in countSlot.
	counts    map[uint8]int
	countSlot int64
	// kept has the blocks built or confirmed for the connection's latest slot (SERVE-6).
	kept []*types.SignedBlock
}

// send implements SERVE-8.
func (s *signerSession) send(frame []byte) {
	select {
	case s.outbox <- frame:
	default:
		s.connection.Abort()
	}
}

func (s *signerSession) takeQuota(kind uint8, clockSlot int64) bool {
	if clockSlot != s.countSlot {
		clear(s.counts)
		s.countSlot = clockSlot
	}
	s.counts[kind]++
	return s.counts[kind] <= maxRequestsPerSlot
}

// ServeSigner serves an authenticated signer until its connection fails.
func (n *Node) ServeSigner(connection SignerConnection) error {
	session := &signerSession{connection: connection, outbox: make(chan []byte, maxQueuedFrames), counts: map[uint8]int{}}
	done := make(chan struct{})
	defer close(done)
	defer n.runLocked(func() { delete(n.signers, session) })
	go session.writeFrames(done)
	for {
		kind, payload, err := connection.ReadFrame(n.getDirectLimit(wire.KindConfirmRequest, wire.KindPublishBlock))
		if err == nil {
			err = n.handleSignerFrame(session, kind, payload)
		}
		if err != nil {
			return err
		}
	}
}

func (s *signerSession) writeFrames(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case frame := <-s.outbox:
			if _, err := s.connection.Write(frame); err != nil {
				s.connection.Abort()
				return
			}
		}
	}
}

// getDirectLimit returns the frame limits of a role whose largeKinds carry a block or transfers.
func (n *Node) getDirectLimit(largeKinds ...uint8) func(uint8) int {
	return func(kind uint8) int {
		if slices.Contains(largeKinds, kind) {
			return wire.GetBlockFrameLimit(&n.Network.Config)
		}
		return wire.DefaultFrameLimit
	}
}

// checkUnknownKind implements DIRECT-2 for a frame that the connection's role does not send.
func checkUnknownKind(kind uint8) error {
	if kind == wire.KindHello || kind == wire.KindTransferBatch || kind >= wire.KindAttach && kind <= wire.KindPublishBlock {
		return types.Reject("DIRECT-2", types.CodeMalformed, "frame kind=%d is not allowed here", kind)
	}
	return nil
}

func handleDecoded[T any](n *Node, session *signerSession, payload []byte, handle func(*signerSession, *T)) error {
	value, err := types.Decode[T](payload)
	if err == nil {
		n.runLocked(func() { handle(session, value) })
	}
	return err
}

func (n *Node) handleSignerFrame(session *signerSession, kind uint8, payload []byte) error {
	if !session.isAttached {
		if kind == wire.KindAttach {
			return handleDecoded(n, session, payload, n.attachSigner)
		}
		return checkUnknownKind(kind)
	}
	switch kind {
	case wire.KindVote:
		return handleDecoded(n, session, payload, n.submitVote)
	case wire.KindRoute:
		return handleDecoded(n, session, payload, n.submitRoute)
	case wire.KindBuildRequest:
		return handleDecoded(n, session, payload, n.answerBuild)
	case wire.KindConfirmRequest:
		return handleDecoded(n, session, payload, n.answerConfirm)
	case wire.KindPublishHeader:
		return handleDecoded(n, session, payload, n.submitHeader)
	case wire.KindPublishBlock:
		return handleDecoded(n, session, payload, n.submitBlock)
	}
	return checkUnknownKind(kind)
}

func (n *Node) listSigners() []*signerSession { return slices.Collect(maps.Keys(n.signers)) }

func (n *Node) attachSigner(session *signerSession, attach *wire.Attach) {
	n.applyChanges()
	session.groupID, session.isAttached = attach.GroupID, true
	n.signers[session] = struct{}{}
	n.updateSubscriptions()
	n.sendNodeStatus([]*signerSession{session})
	if n.isReady() {
		n.offerHead([]*signerSession{session})
	}
}

func (n *Node) sendNodeStatuses() { n.sendNodeStatus(n.listSigners()) }

// sendNodeStatus implements SERVE-1.
func (n *Node) sendNodeStatus(sessions []*signerSession) {
	if len(sessions) == 0 {
		return
	}
	clockSlot, proposalSlots := n.GetClockSlot(), map[uint64][]uint64{}
	for slot := uint64(max(clockSlot, 1)); n.isReady() && slot <= uint64(max(clockSlot, 0))+proposalLookaheadSlots; slot++ {
		groupID := n.chain.GetHeadState().GetCommittee().GetProposer(n.Network.GenesisRoot, slot).GroupID
		proposalSlots[groupID] = append(proposalSlots[groupID], slot)
	}
	status := wire.NodeStatus{State: uint8(n.machine.State), PeerClockMs: uint64(n.GetPeerClockMs(n.GetTimeMs())), Head: n.chain.GetHead().Header}
	for _, session := range sessions {
		status.ProposalSlots = proposalSlots[session.groupID]
		session.send(wire.EncodeFrame(wire.KindNodeStatus, &status))
	}
}

func (n *Node) offerHead(sessions []*signerSession) {
	head := n.chain.GetHeadState()
	n.offerBlock(sessions, n.chain.GetHead(), &head.Core.RecentRoots, head.GetCommittee())
}

// offerBlock implements SERVE-2 on a ready node.
func (n *Node) offerBlock(sessions []*signerSession, entry *chain.Entry, recentRoots *types.RecentRoots, voters *committee.Committee) {
	sessions = slices.DeleteFunc(sessions, func(session *signerSession) bool { _, isVoter := voters.FindIndex(session.groupID); return !isVoter })
	if len(sessions) == 0 || entry.Header.Height == 0 || n.Network.IsOlderThan(entry.Header.Slot, maxOfferAgeSlots, n.GetTimeMs()) || n.chain.GetEntry(entry.Root) == nil {
		return
	}
	n.CheckFatal(n.store.Sync())
	frame := wire.EncodeFrame(wire.KindOffer, &wire.Offer{Header: entry.Header, Data: entry.GetVoteData(), RecentRoots: *recentRoots})
	for _, session := range sessions {
		session.send(frame)
	}
}

// reportVote implements SERVE-7.
func (n *Node) reportVote(vote *types.SignedVote, origin *signerSession) {
	for session := range n.signers {
		if session.groupID == vote.GroupID && session != origin && n.isReady() {
			session.send(wire.EncodeFrame(wire.KindSeenVote, vote))
		}
	}
}

func (n *Node) submitVote(session *signerSession, vote *types.SignedVote) {
	if subnet, found := n.gossip.FindVoteSubnet(vote); found && n.isReady() {
		_ = n.validateAndPublish(gossip.Publication{Topic: gossip.GetVoteTopic(subnet), Message: vote}, session)
	}
}

func (n *Node) submitRoute(session *signerSession, route *wire.SignedRoute) {
	if n.isReady() {
		_ = n.validateAndPublish(gossip.Publication{Topic: gossip.TopicRoute, Message: route}, session)
	}
}
