package node

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	signerBanSlots = 8
	// maxQueuedTasks bounds a connection's frames that wait for the ChainService.
	maxQueuedTasks = 64
)

// SignerConnection is implemented by direct.Connection.
type SignerConnection interface {
	ReadFrame() (kind uint8, payload []byte, err error)
	SendFrame(frame []byte)
	SendGoodbye(goodbye *wire.Goodbye)
	GetPeerEntry() wire.PeerEntry
}

// signerSession is one attached signer. It implements grid.Endpoint.
type signerSession struct {
	SignerConnection
	node   *Node
	origin *grid.Origin
	// tasks run in order on a second goroutine, so that a vote never waits behind a frame that needs the ChainService.
	tasks chan func()

	// wasReady, guarded by the ChainService's lock, tells whether its last NodeStatus was ready.
	wasReady bool
	// wasToldUndialable, guarded by the same lock, reflects its last Reachability.
	wasToldUndialable bool
	// cancelRequest ends the open SegmentRequest. It belongs to the goroutine that reads the frames.
	cancelRequest context.CancelFunc
	// status is nil until the signer has sent one.
	status atomic.Pointer[receivedSignerStatus]
	// kept, guarded by signerService.mutex, has the blocks built or confirmed for its latest slot (SERVE-6).
	kept []*types.SignedBlock
}

// ServeSigner serves an authenticated signer until its connection fails.
func (n *Node) ServeSigner(connection SignerConnection) error {
	entry := connection.GetPeerEntry()
	if entry.Member != n.GetHello().GetMember() && !n.Network.IsDevelopment {
		return wire.NewGoodbye(wire.ReasonBadCredential, "this node serves only its own member's signers (SERVE-10)")
	}
	if n.signers.isBanned(entry.PublicKey) {
		return wire.NewGoodbye(wire.ReasonProtocolViolation, "this signer key is banned (GRID-BAN-1)")
	}
	attach, err := readAttach(connection)
	if err != nil {
		return err
	}
	session := &signerSession{SignerConnection: connection, node: n, tasks: make(chan func(), maxQueuedTasks), cancelRequest: func() {}}
	session.origin = &grid.Origin{Endpoint: session, Entry: entry, IsSigner: true, GroupID: attach.GroupID}
	if goodbye := session.checkGroup(n.snapshot.Load()); goodbye != nil {
		return goodbye
	}
	return session.serveFrames()
}

func readAttach(connection SignerConnection) (*wire.Attach, error) {
	for {
		kind, payload, err := connection.ReadFrame()
		if err == nil && kind == wire.KindAttach {
			return types.Decode[wire.Attach](payload)
		}
		if err := cmp.Or(err, wire.CheckUnknownKind(kind)); err != nil {
			return nil, err
		}
	}
}

// checkGroup refuses a signer that has attached as another member's group (SERVE-10).
func (s *signerSession) checkGroup(snapshot *Snapshot) *wire.Goodbye {
	if groups := snapshot.HeadCore.Groups; s.origin.GroupID < uint64(len(groups)) && groups[s.origin.GroupID].Member != s.origin.Entry.Member {
		return wire.NewGoodbye(wire.ReasonBadCredential, "the attached group is not of the credential's member (SERVE-10)")
	}
	return nil
}

func (s *signerSession) serveFrames() error {
	n := s.node
	n.Votes.handleEvent(grid.OriginOpened{Origin: s.origin})
	defer n.Votes.handleEvent(grid.OriginClosed{Origin: s.origin})
	defer n.clocks.removeOrigin(s.origin)
	defer n.polls.removeOrigin(s.origin)
	defer close(s.tasks)
	defer func() { s.cancelRequest() }()
	go func() {
		n.Chain.withLock(func() { n.signers.attachSession(s) })
		defer n.signers.detachSession(s)
		for task := range s.tasks {
			task()
		}
	}()
	for {
		kind, payload, err := s.ReadFrame()
		if err == nil {
			err = s.handleFrame(kind, payload)
		}
		if err != nil {
			return err
		}
	}
}

func (s *signerSession) handleFrame(kind uint8, payload []byte) error {
	switch kind {
	case wire.KindVote:
		return handleDecoded(payload, s.submitVote)
	case wire.KindPoll, wire.KindAnswers:
		return s.node.polls.receiveFrame(s.origin, kind, payload)
	case wire.KindSignerStatus:
		return handleDecoded(payload, s.receiveStatus)
	case wire.KindSignerClock:
		return handleDecoded(payload, s.receiveClock)
	case wire.KindRoute:
		return handleDecoded(payload, s.submitRoute)
	case wire.KindBuildRequest:
		return handleDecoded(payload, s.startBuild)
	case wire.KindSegmentRequest:
		return handleDecoded(payload, s.startSegment)
	case wire.KindConfirmRequest:
		return handleDecoded(payload, s.startConfirmation)
	case wire.KindPublishHeader:
		return handleDecoded(payload, s.submitHeader)
	case wire.KindPublishBlock:
		return handleDecoded(payload, s.submitProposal)
	}
	return wire.CheckUnknownKind(kind)
}

func (s *signerSession) receiveClock(clock *wire.SignerClock) error {
	s.node.clocks.putReport(s.origin, wire.GroupClock{GroupID: s.origin.GroupID, Slot: clock.Slot})
	return nil
}

func (s *signerSession) requireGroup(groupID uint64) error {
	if groupID == s.origin.GroupID {
		return nil
	}
	err := types.Reject("SERVE-10", types.CodeWrongMember, "the message is by group_id=%d, expected the attached %d", groupID, s.origin.GroupID)
	s.Ban(err)
	return err
}

func (s *signerSession) submitVote(submitted *wire.SubmittedVote) error {
	err := s.requireGroup(submitted.Vote.GroupID)
	if err == nil && s.node.EvaluateSnapshot().IsReady() {
		s.node.Votes.handleEvent(grid.VoteSubmitted{Origin: s.origin, Vote: submitted})
	}
	return err
}

// runIfReady calls action with the ChainService's lock, unless the node is not ready and must drop it.
func (s *signerSession) runIfReady(action func()) {
	s.node.Chain.withLockAndPublish(func() {
		if s.node.Chain.isReady() {
			action()
		}
	})
}

func (s *signerSession) submitRoute(route *wire.SignedRoute) error {
	err := s.requireGroup(route.Route.GroupID)
	if err == nil {
		s.tasks <- func() {
			s.runIfReady(func() {
				_ = s.node.Gossip.validateAndPublish(gossip.Publication{Topic: gossip.TopicRoute, Message: route})
			})
		}
	}
	return err
}

// admitRequest reports whether a build or a confirmation for slot is served, and counts it if so.
func (s *signerSession) admitRequest(kind uint8, slot uint64) bool {
	n := s.node
	return n.isCurrentSlot(slot) && n.isReadyForSigners(n.EvaluateSnapshot()) && n.signers.takeQuota(quotaKey{s.origin.GroupID, kind, n.GetClockSlot()})
}

func (s *signerSession) startBuild(request *wire.BuildRequest) error {
	s.tasks <- func() {
		isAdmitted := s.admitRequest(wire.KindBuildRequest, request.Slot)
		if !isAdmitted {
			s.sendBuilt(request.Slot, nil)
			return
		}
		go func() { s.sendBuilt(request.Slot, s.node.proposals.buildBlock(s.origin.GroupID, request.Slot)) }()
	}
	return nil
}

// startSegment replaces the open SegmentRequest, which then gets no answer (SEGMENT-BUILD-1).
func (s *signerSession) startSegment(request *wire.SegmentRequest) error {
	s.cancelRequest()
	ctx, cancel := context.WithCancel(context.Background())
	s.cancelRequest = cancel
	s.tasks <- func() {
		go func() {
			if block, isAnswered := s.node.segments.serveRequest(ctx, s, request); isAnswered && ctx.Err() == nil {
				s.sendBuilt(request.Position.Encoded, block)
			}
		}()
	}
	return nil
}

// sendBuilt answers a request for slot, or for that encoded position. block may be nil.
func (s *signerSession) sendBuilt(slot uint64, block *types.SignedBlock) {
	response := &wire.BuildResponse{Slot: slot}
	if block != nil {
		s.node.signers.keepBlock(s, block)
		s.node.segmentLinks.builtRoots.Add(block.Header.ComputeRoot(), struct{}{})
		s.node.segmentLinks.probeLinks(block)
		response.Proposals = append(response.Proposals, wire.NewProposal(block))
	}
	s.SendFrame(wire.EncodeFrame(wire.KindBuildResponse, response))
}

func (s *signerSession) startConfirmation(request *wire.ConfirmRequest) error {
	header := &request.Proposal.Manifest.Block.Header
	sendVerdict := func(verdict uint8) {
		s.SendFrame(wire.EncodeFrame(wire.KindConfirmResponse, &wire.ConfirmResponse{BlockRoot: header.ComputeRoot(), Verdict: verdict}))
	}
	s.tasks <- func() {
		isAdmitted := header.Proposer == s.origin.GroupID && s.admitRequest(wire.KindConfirmRequest, header.GetSlot())
		if !isAdmitted {
			sendVerdict(wire.VerdictCannotTell)
			return
		}
		go func() { sendVerdict(s.confirmProposal(request)) }()
	}
	return nil
}

func (s *signerSession) confirmProposal(request *wire.ConfirmRequest) (verdict uint8) {
	block, err := s.node.proposals.confirmProposal(request)
	if errors.Is(err, errCannotTell) {
		return wire.VerdictCannotTell
	} else if err != nil {
		s.node.Logger.Warn("a signer's proposal fails here", "slot", request.Proposal.Manifest.Block.Header.GetSlot(), "error", err)
		return wire.VerdictMismatch
	}
	s.node.signers.keepBlock(s, block)
	return wire.VerdictConfirmed
}

func (s *signerSession) submitHeader(signed *types.SignedBlockHeader) error {
	if block := s.node.signers.signKeptBlock(*signed); block != nil {
		s.tasks <- func() { s.publishBlock(block) }
	} else {
		s.node.Logger.Debug("a signed header matches no kept block (SERVE-6)", "slot", signed.Header.GetSlot())
	}
	return nil
}

func (s *signerSession) submitProposal(proposal *wire.Proposal) error {
	block, err := assembleProposal(proposal)
	if err != nil {
		s.node.Logger.Warn("a signer's signed proposal is unusable", "error", err)
		return nil
	}
	s.node.segmentLinks.builtRoots.Add(block.Header.ComputeRoot(), struct{}{})
	s.tasks <- func() { s.publishBlock(block) }
	return nil
}

// publishBlock delays a block for the next slot until it is no longer in the future (SERVE-6).
func (s *signerSession) publishBlock(block *types.SignedBlock) {
	n, clockSlot := s.node, s.node.GetClockSlot()
	if !n.Network.IsFuture(block.Header.GetSlot(), n.GetTimeMs()) {
		n.Gossip.cacheSignatures(block)
		s.runIfReady(func() { n.Gossip.publishBlock(block) })
		return
	}
	isAdmitted := block.Header.GetSlot() == uint64(clockSlot+1) && s.admitRequest(wire.KindPublishBlock, block.Header.GetSlot())
	if isAdmitted {
		time.AfterFunc(n.getTimeUntil(clockSlot+1, 0)-(types.ClockToleranceMs-1)*time.Millisecond, func() { s.publishBlock(block) })
	}
}

// Ban implements grid.Endpoint.
func (s *signerSession) Ban(cause error) {
	s.node.signers.banKey(s.origin.Entry.PublicKey, s.node.Network.GetDuration(signerBanSlots))
	s.SendGoodbye(wire.NewGoodbye(wire.ReasonProtocolViolation, cause.Error()))
}

// ReplaceSilent implements grid.Endpoint. Only a link can be silent.
func (*signerSession) ReplaceSilent() {}
