package signerport

import (
	"fmt"
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// maxRequestsPerSegment builds, and as many confirmations, are served for one group (SERVE-5).
const maxRequestsPerSegment = 4

type requestKey struct {
	groupID uint64
	kind    uint8
}

// Session is one attached signer.
type Session struct {
	port       *Port
	connection Connection
	origin     grid.Origin
	groupID    uint64
	reported   reported
	// wait is nil once the signer has been sent PeersAnswered. The port's mutex guards it.
	wait   *fenceWait
	status atomic.Pointer[receivedStatus]
	// openRequest is the latest SegmentRequest, or nil once the session is ending.
	openRequest atomic.Pointer[types.SegmentRequest]
}

// AttachSigner starts the session of a signer with a key and a member's credential, given its Attach frame.
func (p *Port) AttachSigner(connection Connection, key types.EdKey, member uint64, payload []byte) (*Session, error) {
	attach, err := wire.Decode[types.Attach](payload)
	if err != nil {
		return nil, err
	}
	current := &Session{port: p, connection: connection, origin: grid.Origin{Key: key, Member: member}, groupID: attach.GroupID}
	if err := current.checkGroup(); err != nil {
		return nil, err
	}
	if !p.addSession(current) {
		connection.CloseWithGoodbye(wire.NewGoodbye(types.GoodbyeProtocolViolation, "GRID-BAN-1: this key is banned"))
		return nil, fmt.Errorf("signer key=%s is banned", key)
	}
	p.node.HandleSignerAttached(current.origin, current.groupID)
	p.Signal.Notify()
	return current, nil
}

func (p *Port) addSession(added *Session) (isAdded bool) {
	defer p.lock()()
	if p.clock.Elapsed() < p.bannedUntil[added.origin.Key] {
		return false
	}
	p.sessionCount++
	added.wait = &fenceWait{p.clock.Elapsed(), map[uint64]uint64{}}
	added.origin.Connection = p.sessionCount
	p.sessions = append(p.sessions, added)
	return true
}

// checkGroup closes the connection if the attached group is another member's (SERVE-10).
func (s *Session) checkGroup() error {
	groups := s.port.chain.GetView().HeadState.Groups
	if s.groupID >= uint64(len(groups)) || groups[s.groupID].Member == s.origin.Member {
		return nil
	}
	err := fmt.Errorf("SERVE-10: group=%d has member=%d, expected the credential's %d", s.groupID, groups[s.groupID].Member, s.origin.Member)
	s.port.logger.Warn("refusing a signer", "key", s.origin.Key, "error", err)
	s.connection.CloseWithGoodbye(wire.NewGoodbye(types.GoodbyeBadCredential, err.Error()))
	return err
}

// DetachSigner ends a session after its tasks have returned.
func (s *Session) DetachSigner() {
	p := s.port
	s.replaceRequest(nil)
	p.node.HandleSignerDetached(s.origin)
	defer p.Signal.Notify()
	defer p.lock()()
	p.sessions = slices.DeleteFunc(p.sessions, func(other *Session) bool { return other == s })
	p.kept = slices.DeleteFunc(p.kept, func(kept keptBlock) bool { return kept.session == s })
}

// HandleFrame takes a frame from the signer. It passes votes, polls and answers on at once, and returns any slower work as a task.
// Tasks may run concurrently. An error ends the session.
func (s *Session) HandleFrame(kind uint8, payload []byte) (task func(), err error) {
	switch kind {
	case direct.KindVote:
		return nil, s.submitVote(payload)
	case direct.KindSignerStatus:
		return nil, s.handleStatus(payload)
	case direct.KindSignerClock:
		return nil, s.handleClock(payload)
	case direct.KindPoll, direct.KindAnswers:
		return nil, s.relayPollFrame(kind, payload)
	case direct.KindRoute:
		return s.makeRouteTask(payload)
	case direct.KindBuildRequest:
		return makeTask(payload, s.buildBlock)
	case direct.KindSegmentRequest:
		return s.makeSegmentTask(payload)
	case direct.KindConfirmRequest:
		return makeTask(payload, s.confirmBlock)
	case direct.KindPublishHeader:
		return makeTask(payload, s.publishKept)
	}
	return makeTask(payload, s.publishProposal)
}

func makeTask[T any](payload []byte, handle func(*T)) (func(), error) {
	message, err := wire.Decode[T](payload)
	if err != nil {
		return nil, err
	}
	return func() { handle(message) }, nil
}

func (s *Session) handleClock(payload []byte) error {
	reported, err := wire.Decode[types.SignerClock](payload)
	if err == nil {
		s.port.node.HandleSignerClock(s.origin.Key, types.GroupClock{GroupID: s.groupID, Slot: reported.Slot})
	}
	return err
}

func (s *Session) checkSigningGroup(groupID uint64) error {
	if groupID == s.groupID {
		return nil
	}
	return fmt.Errorf("SERVE-10: a signer submitted for group=%d, expected the attached %d", groupID, s.groupID)
}

func (s *Session) submitVote(payload []byte) error {
	submitted, err := wire.Decode[types.SubmittedVote](payload)
	if err == nil {
		err = s.checkSigningGroup(submitted.Vote.GroupID)
	}
	if err != nil {
		s.port.BanSigner(s.origin, err)
	} else if s.port.isReady() {
		s.port.node.SubmitVote(s.origin, submitted)
	}
	return err
}

func (s *Session) relayPollFrame(kind uint8, payload []byte) error {
	err := s.port.node.HandlePollFrame(s.origin, s.groupID, kind, payload)
	if err != nil {
		s.port.BanSigner(s.origin, err)
	}
	return err
}

func (s *Session) makeRouteTask(payload []byte) (func(), error) {
	signed, err := wire.Decode[types.SignedRoute](payload)
	if err != nil {
		return nil, err
	}
	if err := s.checkSigningGroup(signed.Route.GroupID); err != nil {
		s.port.BanSigner(s.origin, err)
		return nil, err
	}
	if !s.port.isReady() {
		return nil, nil
	}
	return func() { s.port.node.SubmitRoute(payload) }, nil
}

// isServable reports whether the node works on the session's requests for slot.
func (s *Session) isServable(slot uint64) bool {
	p := s.port
	distance := int64(min(slot, types.MaxSlot)) - p.getClockSlot()
	return p.isReady() && !p.isStopping.Load() && distance >= -1 && distance <= 1 && s.groupID < uint64(len(p.chain.GetView().HeadState.Groups))
}

// admitRequest is isServable with a quota. That is the group's, so that further connections gain nothing.
func (s *Session) admitRequest(kind uint8, slot uint64) bool {
	if !s.isServable(slot) {
		return false
	}
	p, key := s.port, requestKey{s.groupID, kind}
	clockSlot := p.getClockSlot()
	defer p.lock()()
	if p.requestSlot != clockSlot {
		p.requestSlot = clockSlot
		clear(p.requestCounts)
	}
	p.requestCounts[key]++
	return p.requestCounts[key] <= maxRequestsPerSegment*p.chain.GetSegmentLimit()
}
