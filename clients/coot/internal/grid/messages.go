package grid

import (
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// An origin may name this many vote data with one data.slot (GRID-FRAME-3).
	maxForeignRounds = 2
	maxOwnRounds     = 8
	// A foreign origin has N times these limits for one slot.
	maxForeignRoundsPerSegment = 4
	maxForeignFramesPerSegment = 1024
)

// message is a decoded frame. A vote has vote, a sum has member and votes, a certificate has votes, and a request has only data.
type message struct {
	origin     Origin
	kind       uint8
	receivedAt time.Duration
	data       *types.VoteData
	vote       *types.PointVote
	isCarrier  bool
	// isUnvouched marks a sum that came in frame 29.
	isUnvouched bool
	member      uint64
	votes       *types.PointCertificate
}

func (m *message) decodePayload(payload []byte) error {
	switch m.kind {
	case KindVote:
		m.vote = new(types.PointVote)
		m.data = &m.vote.Vote.Data
		return m.vote.Decode(payload)
	case KindSum:
		var sum types.MemberSum
		err := sum.Decode(payload)
		m.member, m.votes, m.data = sum.Member, &sum.Votes, &sum.Votes.Data
		return err
	case KindCertificate:
		m.votes = new(types.PointCertificate)
		m.data = &m.votes.Data
		return m.votes.Decode(payload)
	}
	m.data = new(types.VoteData)
	return types.DecodeInto(m.data, payload)
}

// HandleFrame takes a frame of kind 18 to 23, 29 or 30 from a link. An error says why it was dropped, and wraps wire.ErrInvalid if the link is banned for it.
func (p *Pool) HandleFrame(key types.EdKey, kind uint8, payload []byte) error {
	index, isOpen := p.searchLink(key)
	if !isOpen {
		return fmt.Errorf("the link to key=%s is closed", key)
	}
	sender := p.links[index]
	sender.frameCount++
	sender.hasSentSum = sender.hasSentSum || kind == KindSum || kind == KindUnverifiedSum
	frameLimit := maxForeignFramesPerSegment * p.getSegmentLimit()
	if sender.frameCount > frameLimit && !p.isOwn(sender.Origin) && !p.config.IsDevelopment {
		return p.reportViolation(sender.Origin, fmt.Errorf("GRID-BAN-1: more than %d frames in one slot", frameLimit))
	}
	received := message{origin: sender.Origin, kind: kind}
	switch kind {
	case KindAttendance:
		return p.handleAttendance(sender, payload)
	case KindSumRefusal:
		return p.handleRefusal(sender, payload)
	case KindUnverifiedSum:
		received.kind, received.isUnvouched = KindSum, true
	}
	if err := received.decodePayload(payload); err != nil {
		return p.reportViolation(sender.Origin, err)
	}
	if position := received.data.GetPosition(); received.isUnvouched && (p.isOwn(sender.Origin) || position.IsInitial()) {
		return fmt.Errorf("SEGMENT-SUM-2: an unverified sum of member=%d has position=%d, expected a foreign member and a later segment", sender.Member, position)
	}
	return p.admitMessage(received)
}

// HandleSubmittedVote is HandleFrame for a signer's vote. It retains submitted.
func (p *Pool) HandleSubmittedVote(origin Origin, submitted *types.SubmittedVote) error {
	return p.admitMessage(message{origin: origin, kind: KindVote, data: &submitted.Vote.Vote.Data, vote: &submitted.Vote, isCarrier: submitted.IsCarrier})
}

func (p *Pool) reportViolation(origin Origin, cause error) error {
	p.banOrigin(origin, cause)
	return wire.MarkInvalid(cause)
}

func (p *Pool) admitMessage(received message) error {
	data, origin := received.data, received.origin
	hasPlainVote := received.vote != nil && !received.vote.Vote.Commit || received.votes != nil && received.votes.Plain.Bits.Count() > 0
	if data.IsFinalize() && (*data != data.GetFinalizeData() || hasPlainVote) {
		return p.reportViolation(origin, types.Reject("GRID-FRAME-1", types.CodeMalformed, "finalize data for slot=%d has another source or a vote without commit",
			data.GetSlot()))
	}
	if !p.isInWindow(data) {
		return types.Reject("GRID-FRAME-2", types.CodeWrongSlot, "position=%d is too far from clock_slot=%d", data.GetPosition(), p.getClockSlot())
	}
	current := p.nameRound(&received)
	if current == nil {
		return types.Reject("GRID-FRAME-3", types.CodeTooManyRounds, "the origin or its member=%d has named too many vote data with slot=%d",
			origin.Member, data.Round)
	}
	received.receivedAt = p.getTime()
	if err := p.checkMessage(current, &received); err != nil {
		return p.reportViolation(origin, err)
	}
	if p.isActive(current) && len(current.deferred) == 0 {
		verificationCount := p.verificationCount
		p.applyMessage(current, &received)
		// A sum or a certificate makes nothing due unless it has led to a verification.
		if received.votes != nil && p.verificationCount == verificationCount {
			return nil
		}
	} else if p.reserveBytes(current.slot, origin.Member, p.getEntryBytes()+received.countBitBytes()) {
		current.deferred = append(current.deferred, received)
	}
	p.advanceRound(current)
	return nil
}

func (m *message) countBitBytes() int {
	if m.votes == nil {
		return 0
	}
	return len(m.votes.Commit.Bits) + len(m.votes.Plain.Bits)
}

// nameRound is openRound within the origin's limit, and otherwise returns nil.
func (p *Pool) nameRound(received *message) *round {
	data, origin := received.data, received.origin
	// A relayed sum must not let a foreign member use up an own link's limit.
	if received.kind == KindSum && p.isOwn(origin) && received.member != origin.Member {
		if current := p.findRound(data); current != nil && current.hasMessage {
			return current
		}
		return nil
	}
	slot := p.openSlot(data.Round)
	named := slot.namedRounds[origin]
	if index := slices.IndexFunc(named, func(current *round) bool { return current.data == *data }); index >= 0 {
		return named[index]
	}
	isFull, isForeign := len(named) == maxOwnRounds, !p.isOwn(origin) && !p.config.IsDevelopment
	if isForeign {
		isFull = len(named) == maxForeignRounds || slot.totals.namedCounts[origin] >= maxForeignRoundsPerSegment*p.getSegmentLimit()
	}
	if isFull || !p.reserveBytes(slot, origin.Member, p.getEntryBytes()) {
		return nil
	}
	if isForeign {
		slot.totals.namedCounts[origin]++
	}
	current := p.openRound(data)
	current.hasMessage = true
	slot.namedRounds[origin] = append(named, current)
	return current
}

// resolveCommittee looks up a round's sets, and reports whether they are known.
func (p *Pool) resolveCommittee(current *round) bool {
	if current.committee == nil {
		current.committee = p.options.Chain.GetCommittee(current.data.SetsRoot)
	}
	return current.committee != nil
}

func (p *Pool) isActive(current *round) bool {
	return current.committee != nil && !p.config.IsFuture(current.data.GetSlot(), p.options.Clock.Now())
}

// checkMessage runs GRID-FRAME-4 and GRID-FRAME-5 if the sets are known.
func (p *Pool) checkMessage(current *round, received *message) error {
	switch {
	case !p.resolveCommittee(current):
		return nil
	case received.vote != nil:
		return p.checkVote(current.committee, received)
	case received.votes != nil:
		return p.checkAggregates(current.committee, received)
	}
	return nil
}

func (p *Pool) checkVote(committee *state.Committee, received *message) error {
	index, isFound := state.FindEntry(committee.Entries, received.vote.GroupID)
	if !isFound {
		return types.Reject("GRID-FRAME-4", types.CodeWrongCertificateBits, "group=%d is not in the committee", received.vote.GroupID)
	}
	if member := committee.Entries[index].Member; !p.config.IsDevelopment && (member != p.options.Member || !p.isOwn(received.origin)) {
		return types.Reject("GRID-FRAME-5", types.CodeWrongMember, "a vote of member=%d came from member=%d, expected both to be %d",
			member, received.origin.Member, p.options.Member)
	}
	return nil
}

func (p *Pool) checkAggregates(committee *state.Committee, received *message) error {
	signers := verify.GetSigners(committee, received.votes.Commit.Bits, received.votes.Plain.Bits)
	if signers == nil || signers.Count() == 0 {
		return types.Reject("GRID-FRAME-4", types.CodeWrongCertificateBits, "expected two disjoint aggregates of %d bits with a signer", len(committee.Entries))
	}
	if received.kind == KindCertificate {
		if !committee.IsQuorum(signers) {
			return types.Reject("GRID-FRAME-4", types.CodeWrongCertificateBits, "%d signers of %d are no quorum", signers.Count(), len(committee.Entries))
		}
		return nil
	}
	otherCount := signers.Count()
	for _, index := range committee.ListMemberEntries(received.member) {
		if signers.Has(index) {
			otherCount--
		}
	}
	if otherCount > 0 {
		return types.Reject("GRID-FRAME-4", types.CodeWrongCertificateBits, "a sum of member=%d has %d groups of other members", received.member, otherCount)
	}
	if !p.isOwn(received.origin) && received.member != received.origin.Member {
		return types.Reject("GRID-FRAME-5", types.CodeWrongMember, "a sum has member=%d, expected the link's %d", received.member, received.origin.Member)
	}
	return nil
}

// applyDeferred applies the messages that preceded their sets or their slot, and returns the time at which that slot comes.
func (p *Pool) applyDeferred(current *round) (deadline time.Duration) {
	if len(current.deferred) == 0 || !p.resolveCommittee(current) {
		return clock.Never
	}
	for index := 0; index < len(current.deferred); index++ {
		if err := p.checkMessage(current, &current.deferred[index]); err != nil {
			p.banOrigin(current.deferred[index].origin, err)
			index = -1 // The ban has also removed earlier messages.
		}
	}
	if !p.isActive(current) {
		untilStart := p.config.GetSlotStart(int64(current.data.GetSlot())).Sub(p.options.Clock.Now())
		return p.getTime() + untilStart - types.ClockToleranceMs*time.Millisecond
	}
	for len(current.deferred) > 0 {
		next := current.deferred[0]
		current.deferred = current.deferred[1:]
		p.applyMessage(current, &next)
	}
	current.deferred = nil
	return clock.Never
}

func (p *Pool) applyMessage(current *round, received *message) {
	switch received.kind {
	case KindVote:
		p.addVote(current, received)
	case KindSum:
		p.addSum(current, received)
	case KindCertificate:
		p.addCertificate(current, received)
	case KindCertificateRequest:
		p.answerCertificateRequest(current, received.origin.Key)
	case KindSumRequest:
		p.answerSumRequest(current, received.origin.Key)
	}
}
