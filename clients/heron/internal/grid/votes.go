package grid

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Delays in ticks.
const (
	// A node that is not the carrier sends a signer's vote only if the carrier seems to have failed.
	backupRelayTicks      = 2
	developmentRelayTicks = 5
	// voteReportTicks lets a signer's own submission follow the carrier's copy (SERVE-7).
	voteReportTicks = 2
)

// maxVotesPerOrigin different votes of one group and position are enough for evidence (GRID-VOTE-2).
const maxVotesPerOrigin = 2

type attachedSigner struct {
	origin  Origin
	groupID uint64
	// hasValidVote is set once a vote of this connection has verified singly, which rules out a wrong keystore.
	hasValidVote bool
}

// submittedVote is a signer's vote, which this node sends on at relayAt unless that is never.
type submittedVote struct {
	term      *term
	relayAt   time.Duration
	isCarrier bool
}

// voteReport tells a signer of a vote by its group, in case another copy of the signer is running.
type voteReport struct {
	signer   Origin
	term     *term
	deadline time.Duration
}

// AttachSigner makes a signer's connection an origin.
func (p *Pool) AttachSigner(origin Origin, groupID uint64) {
	p.signers = append(p.signers, attachedSigner{origin: origin, groupID: groupID})
}

// DetachSigner reverses AttachSigner. The signer's votes stay.
func (p *Pool) DetachSigner(origin Origin) {
	p.signers = slices.DeleteFunc(p.signers, func(signer attachedSigner) bool { return signer.origin == origin })
	p.reports = slices.DeleteFunc(p.reports, func(report voteReport) bool { return report.signer == origin })
}

func (p *Pool) findSigner(origin Origin) *attachedSigner {
	if index := slices.IndexFunc(p.signers, func(signer attachedSigner) bool { return signer.origin == origin }); index >= 0 {
		return &p.signers[index]
	}
	return nil
}

// SubmitVote takes a signer's vote. The error is as for HandleFrame.
func (p *Pool) SubmitVote(origin Origin, submitted *wire.SubmittedVote) error {
	vote := &submitted.Vote
	var err error
	if signer := p.findSigner(origin); signer != nil && signer.groupID == vote.GroupID {
		apply := func(r *round) error { return p.addVote(r, origin, vote, submitted.IsCarrier) }
		err = p.receiveFrame(getVoteSubject(vote), deferredFrame{origin, ssz.GetSize(vote), apply})
	} else {
		err = newViolation("SERVE-10", rule.CodeWrongMember, "the vote is by group=%d, expected the attached group", vote.GroupID)
	}
	p.BanIfViolation(origin, err)
	return err
}

func (p *Pool) addVote(r *round, origin Origin, vote *wire.PointVote, isCarrier bool) error {
	index, isInCommittee := r.committee.FindGroup(vote.GroupID)
	if !isInCommittee {
		return newViolation("GRID-FRAME-4", rule.CodeWrongCertificateBits, "group=%d is not in the committee", vote.GroupID)
	}
	member := r.committee.Entries[index].Member
	isOwnVote := member == p.Self.Member && p.isOwn(origin)
	if !isOwnVote && !p.Rules.Config.IsDevelopment {
		return newViolation("GRID-FRAME-5", rule.CodeWrongMember, "a vote of member=%d came from member=%d, expected %d for both",
			member, origin.Member, p.Self.Member)
	}
	t := p.keepVote(r, origin, vote, index)
	if t == nil {
		return nil
	}
	if signer := p.findSigner(origin); signer != nil && !signer.hasValidVote {
		signer.hasValidVote = p.verifyTerm(r, t)
		if !signer.hasValidVote {
			p.rejectTerm(r, t)
			return nil
		}
	}
	if isOwnVote && !hasGroupVote(r.votes, vote.GroupID) {
		r.votes, r.ownSum = append(r.votes, t), nil
	}
	p.scheduleRelay(r, t, origin, isCarrier)
	if !isOwnVote && !hasGroupVote(r.claims, vote.GroupID) { // A foreign signer's vote is a claim of one group (GRID-DEVELOPMENT-1).
		r.insertClaim(t)
		p.collectClaims(r)
	}
	return nil
}

func hasGroupVote(terms []*term, groupID uint64) bool {
	return slices.ContainsFunc(terms, func(t *term) bool { return t.vote != nil && t.vote.GroupID == groupID })
}

// keepVote implements GRID-VOTE-2. It returns nil if the vote is not kept.
func (p *Pool) keepVote(r *round, origin Origin, vote *wire.PointVote, committeeIndex int) *term {
	copies, sentCount := p.positions[r.data.Position].copies, 0
	var t *term
	for _, other := range copies[vote.GroupID] {
		if *other.vote == *vote {
			t = other
		} else if slices.Contains(other.origins, origin) {
			sentCount++
		}
	}
	if sentCount >= maxVotesPerOrigin {
		return nil
	}
	if t != nil {
		p.addOrigin(t, origin)
		return t
	}
	t = newVoteTerm(r, vote, committeeIndex)
	t.arrivedAt, r.hasKeptVote = p.getNow(), true
	p.addOrigin(t, origin)
	copies[vote.GroupID] = append(copies[vote.GroupID], t)
	if len(copies[vote.GroupID]) == 1 {
		return t
	}
	// Copies differ, so one is forged or the group has signed twice.
	for _, other := range slices.Clone(copies[vote.GroupID]) {
		if otherRound := p.findRound(&other.vote.Vote.Data); !p.verifyTerm(otherRound, other) {
			p.rejectTerm(otherRound, other)
		}
	}
	valid := copies[vote.GroupID]
	if !slices.Contains(valid, t) {
		return nil
	}
	if len(valid) == 2 {
		p.actions.Evidence = append(p.actions.Evidence, &types.VoteEvidence{First: valid[0].toSignedVote(), Second: t.toSignedVote()})
	}
	return t
}

// addOrigin records who sent a vote, and schedules its report to the group's other signers (SERVE-7).
func (p *Pool) addOrigin(t *term, origin Origin) {
	if slices.Contains(t.origins, origin) {
		return
	}
	t.origins = append(t.origins, origin)
	p.reports = slices.DeleteFunc(p.reports, func(report voteReport) bool { return report.term == t && report.signer == origin })
	for _, signer := range p.signers {
		if len(t.origins) == 1 && signer.groupID == t.vote.GroupID && signer.origin != origin && !t.vote.Vote.Data.IsFinalize() {
			p.reports = append(p.reports, voteReport{signer.origin, t, p.getNow() + p.getTicks(voteReportTicks)})
		}
	}
}

func (p *Pool) sendDueReports() {
	for len(p.reports) > 0 && p.reports[0].deadline <= p.getNow() {
		p.sendFrame(p.reports[0].signer, wire.NewFrame(wire.KindObservedVote, p.reports[0].term.vote))
		p.reports = slices.Delete(p.reports, 0, 1)
	}
}

// scheduleRelay implements GRID-VOTE-1 for a vote from a signer.
func (p *Pool) scheduleRelay(r *round, t *term, origin Origin, isCarrier bool) {
	index := slices.IndexFunc(r.submitted, func(vote submittedVote) bool { return vote.term == t })
	switch {
	case !origin.IsSigner():
	case index >= 0 && isCarrier && !r.submitted[index].isCarrier:
		r.submitted[index] = submittedVote{t, p.getNow(), true}
	case index >= 0:
	case isCarrier:
		r.submitted = append(r.submitted, submittedVote{t, p.getNow(), true})
	case t.member == p.Self.Member:
		r.submitted = append(r.submitted, submittedVote{t, p.getNow() + p.getTicks(backupRelayTicks), false})
	default:
		r.submitted = append(r.submitted, submittedVote{t, p.getNow() + p.getTicks(developmentRelayTicks), false})
	}
}

func (p *Pool) isVoteRecipient(r *round, vote *term, l *link) bool {
	if vote.member == p.Self.Member {
		return p.isOwn(l.Origin)
	}
	return l.isCollector(r.blockSlot)
}

// isRelayRedundant reports whether there is a sign that the carrier has sent a vote.
func (p *Pool) isRelayRedundant(r *round, vote *term) bool {
	if vote.member == p.Self.Member {
		return slices.ContainsFunc(vote.origins, func(origin Origin) bool { return !origin.IsSigner() && p.isOwn(origin) })
	}
	return r.certificate != nil
}

func (p *Pool) relayDueVotes(r *round) {
	for index := range r.submitted {
		vote := &r.submitted[index]
		if !vote.isCarrier && p.isRelayRedundant(r, vote.term) {
			vote.relayAt = never
		}
		if p.checkOrSetDeadline(r, vote.relayAt) {
			vote.relayAt = never
			p.sendToLinks(p.listLinks(func(l *link) bool { return p.isVoteRecipient(r, vote.term, l) }), wire.NewFrame(wire.KindVote, vote.term.vote))
		}
	}
}
