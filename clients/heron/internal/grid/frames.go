package grid

import (
	"errors"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// maxFramesPerSlot times the segment limit is the limit for a foreign link (GRID-BAN-1).
const maxFramesPerSlot = 1024

// HandleFrame takes a link's frame that satisfies wire.IsGridKind. The error says why the frame was
// dropped; with rule.ErrReject, the link is among the bans.
func (p *Pool) HandleFrame(key types.EdKey, frame wire.Frame) error {
	if err := p.CountFrame(key); err != nil {
		return err
	}
	l := p.linksByKey[key]
	err := p.dispatchFrame(l, frame)
	p.BanIfViolation(l.Origin, err)
	return err
}

// CountFrame counts a frame of any kind toward the limit of GRID-BAN-1. Its errors are those of HandleFrame.
func (p *Pool) CountFrame(key types.EdKey) error {
	l := p.linksByKey[key]
	if l == nil {
		return errors.New("the link is closed")
	}
	frameCount := l.frames.Increment(p.getClockSlot())
	if limit := maxFramesPerSlot * p.getSegmentLimit(); frameCount > limit && !p.isTrusted(l.Origin) {
		err := newViolation("GRID-BAN-1", rule.CodeRateLimited, "more than %d frames in one slot", limit)
		p.banOrigin(l.Origin, err)
		return err
	}
	return nil
}

func newViolation(ruleID string, code rule.Code, format string, arguments ...any) error {
	return rule.Reject(rule.NewError(ruleID, code, format, arguments...))
}

// BanIfViolation bans origin if err has rule.ErrReject.
func (p *Pool) BanIfViolation(origin Origin, err error) {
	if errors.Is(err, rule.ErrReject) {
		p.banOrigin(origin, err)
	}
}

func (p *Pool) dispatchFrame(l *link, frame wire.Frame) error {
	receive := func(subject frameSubject, apply func(*round) error) error {
		return p.receiveFrame(subject, deferredFrame{l.Origin, len(frame.Payload), apply})
	}
	switch frame.Kind {
	case wire.KindVote:
		return wire.DecodeOrReject(frame.Payload, func(vote *wire.PointVote) error {
			return receive(getVoteSubject(vote), func(r *round) error { return p.addVote(r, l.Origin, vote, false) })
		})
	case wire.KindSumRefusal:
		return p.handleSumRefusal(l, frame.Payload)
	case wire.KindSum, wire.KindUnverifiedSum:
		sum, err := p.decodeSum(l.Member, frame.Payload)
		if err != nil {
			return err
		}
		isUnvouched := frame.Kind == wire.KindUnverifiedSum
		if position := sum.Votes.Data.GetBlockPosition(); isUnvouched && (p.isOwn(l.Origin) || position.IsInitial()) {
			return rule.NewError("SEGMENT-SUM-2", rule.CodeWrongSlot,
				"an unverified sum has position=%d and member=%d, expected a later segment and a foreign link", position, l.Member)
		}
		subject := frameSubject{data: &sum.Votes.Data, hasPlainVote: sum.Votes.Plain.Bits.Count() > 0, isRelayed: p.isOwn(l.Origin) && sum.Member != l.Member}
		return receive(subject, func(r *round) error { return p.addSum(r, l, sum, isUnvouched) })
	case wire.KindCertificate:
		return wire.DecodeOrReject(frame.Payload, func(votes *wire.PointCertificate) error {
			return receive(frameSubject{data: &votes.Data, hasPlainVote: votes.Plain.Bits.Count() > 0},
				func(r *round) error { return p.addCertificate(r, l, votes) })
		})
	case wire.KindAttendance:
		return wire.DecodeOrReject(frame.Payload, func(attendance *wire.Attendance) error {
			slices.Sort(attendance.GroupIDs)
			l.receivedGroupIDs = attendance.GroupIDs
			return nil
		})
	case wire.KindCertificateRequest, wire.KindSumRequest:
		return wire.DecodeOrReject(frame.Payload, func(data *types.VoteData) error {
			return receive(frameSubject{data: data}, func(r *round) error {
				p.answerRequest(r, l, frame.Kind)
				return nil
			})
		})
	}
	return rule.Reject(wire.NewWrongKindError(frame.Kind))
}

// frameSubject is what GRID-FRAME-1 to GRID-FRAME-3 read of a frame.
type frameSubject struct {
	data         *types.VoteData
	hasPlainVote bool
	// isRelayed is set for an own link's sum of a foreign member, whose data that link has not chosen.
	isRelayed bool
}

func getVoteSubject(vote *wire.PointVote) frameSubject {
	return frameSubject{data: &vote.Vote.Data, hasPlainVote: !vote.Vote.Commit}
}

// receiveFrame applies a decoded frame to its round, now or as soon as the round is active.
func (p *Pool) receiveFrame(subject frameSubject, frame deferredFrame) error {
	data := subject.data
	if data.IsFinalize() && (subject.hasPlainVote || *data != types.NewFinalizeData(data.GetBlockPosition(), data.BlockRoot, data.SetsRoot)) {
		return newViolation("GRID-FRAME-1", rule.CodeMalformed, "finalize data of slot=%d, expected its own block as the source and only commit votes",
			data.GetBlockSlot())
	}
	r, err := p.admitData(frame.origin, data, subject.isRelayed)
	if err != nil {
		return err
	}
	r.hasFrame = true
	p.activateRound(r)
	if r.committee != nil {
		err = frame.apply(r)
		p.advanceRound(r)
		return err
	}
	member := frame.origin.Member
	if limit := p.getQuota(frame.origin).deferredBytes; p.deferredBytes[member]+frame.byteCount > limit {
		return rule.NewError("NODE-MEMORY-1", rule.CodeTooManyRounds, "member=%d has %d bytes of frames waiting for their sets or their slot", member, limit)
	}
	p.deferredBytes[member] += frame.byteCount
	r.deferred = append(r.deferred, frame)
	return nil
}

func (p *Pool) answerRequest(r *round, l *link, kind byte) {
	if p.linksByKey[l.Key] != l {
		return
	}
	e := r.getExchange(l)
	if kind == wire.KindCertificateRequest {
		e.hasRequested = true
		if r.certificate != nil && !e.wasAnswered {
			p.sendCertificate(r, []*link{l})
		}
		return
	}
	if e.wasSumAnswered && e.sumAnsweredSlot == p.getClockSlot() {
		return
	}
	answer := func(frame wire.Frame) {
		e.wasSumAnswered, e.sumAnsweredSlot = true, p.getClockSlot()
		p.sendFrame(l.Origin, frame)
	}
	for _, vote := range r.submitted {
		if vote.term.member != p.Self.Member { // The own member's sum omits a foreign signer's vote (GRID-DEVELOPMENT-1).
			answer(wire.NewFrame(wire.KindVote, vote.term.vote))
		}
	}
	if sum := p.sumOwnVotes(r); sum != nil {
		answer(sum.toSumFrame(r))
		p.collectClaims(r)
	}
}
