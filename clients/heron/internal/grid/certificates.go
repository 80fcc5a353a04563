package grid

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// The number of links that get a certificate or a request (GRID-CERT-1, GRID-CERT-2).
const (
	foreignFanout = 3
	// nearFanout of those are near links, so that a certificate spreads within a site before it has crossed to another.
	nearFanout = 2
	// A node with fewer than minOwnLinks own links doubles foreignFanout, since few others spread it for its member.
	minOwnLinks   = 2
	requestFanout = 2
)

// requestTicks is the schedule of certificate requests.
var requestTicks = [...]int{5, 15, 35, 75, 155}

// isImprovedBy reports whether the round needs a certificate with these commit bits.
func (r *round) isImprovedBy(commitBits ssz.Bitlist) bool {
	return r.certificate == nil || !r.isComplete && r.committee.IsQuorum(commitBits)
}

func (p *Pool) addCertificate(r *round, l *link, votes *wire.PointCertificate) error {
	if err := checkBits(r, votes); err != nil {
		return err
	}
	if signers := votes.Commit.Bits.Union(votes.Plain.Bits); !r.committee.IsQuorum(signers) {
		return newViolation("GRID-FRAME-4", rule.CodeWrongCertificateBits, "the certificate has %d of %d groups, expected a quorum", signers.Count(),
			signers.Len())
	}
	if !r.isImprovedBy(votes.Commit.Bits) {
		return nil
	}
	certificate := newReceivedTerm(r, votes)
	if !p.verifyTerm(r, certificate) {
		return newSignatureViolation(r)
	}
	if p.linksByKey[l.Key] == l {
		e := r.getExchange(l)
		e.hasCertificate, e.hasCompleteCertificate = true, r.committee.IsQuorum(votes.Commit.Bits)
	}
	p.acceptCertificate(r, certificate, p.isOwn(l.Origin))
	return nil
}

// exportCertificate compresses a verified quorum, and saves a block with the same bytes its pairing checks.
func (p *Pool) exportCertificate(r *round, verified *term) *types.Certificate {
	certificate := verified.toCertificate(r)
	p.Rules.BLS.MarkValid(transition.NewAggregateClaim(p.Rules.ComputeVoteMessage(&r.data, true), &certificate.Commit))
	p.Rules.BLS.MarkValid(transition.NewAggregateClaim(p.Rules.ComputeVoteMessage(&r.data, false), &certificate.Plain))
	return certificate
}

// acceptCertificate spreads a verified certificate that improves the round (GRID-CERT-1).
func (p *Pool) acceptCertificate(r *round, certificate *term, isFromOwnLink bool) {
	result := Result{Certificate: p.exportCertificate(r, certificate), Committee: r.committee}
	if r.certificate == nil && len(r.votes) > 0 {
		result.Latency, result.HasLatency = p.getNow()-r.votes[0].arrivedAt, true
	}
	p.actions.Results = append(p.actions.Results, result)
	r.certificate, r.isComplete = certificate, r.committee.IsQuorum(certificate.commit.bits)

	lacksIt := func(l *link) bool {
		e := r.exchanges[l]
		return e == nil || !e.hasCertificate || r.isComplete && !e.hasCompleteCertificate
	}
	p.sendCertificate(r, p.listLinks(func(l *link) bool {
		e := r.exchanges[l]
		return lacksIt(l) && (e != nil && e.hasRequested && !e.wasAnswered || p.isOwn(l.Origin) && !isFromOwnLink)
	}))
	fanout := foreignFanout
	if len(p.listLinks(func(l *link) bool { return p.isOwn(l.Origin) })) < minOwnLinks {
		fanout *= 2
	}
	near := p.sampleLinks(nearFanout, func(l *link) bool { return l.isNear && lacksIt(l) })
	others := p.sampleLinks(fanout-len(near), func(l *link) bool { return !p.isOwn(l.Origin) && lacksIt(l) && !slices.Contains(near, l) })
	p.sendCertificate(r, append(near, others...))

	if !r.data.IsFinalize() && p.Chain.GetHead().State.GetParameters().GetVersion(r.blockSlot).HasBlockProofs() {
		p.expectCertificate(new(types.NewFinalizeData(r.data.Position, r.data.BlockRoot, r.data.SetsRoot)))
	}
}

func (p *Pool) sendCertificate(r *round, links []*link) {
	for _, l := range links {
		e := r.getExchange(l)
		e.hasCertificate, e.hasCompleteCertificate, e.wasAnswered = true, r.isComplete, e.hasRequested
	}
	p.sendToLinks(links, wire.NewFrame(wire.KindCertificate, r.certificate.toPointCertificate(r)))
}

// HandleImport starts to expect the certificate of a recent block, also on a node that gets no votes.
func (p *Pool) HandleImport(data *types.VoteData) {
	const maxAgeSlots = 4
	if !types.IsOlder(data.GetBlockSlot(), p.getClockSlot(), maxAgeSlots) && p.isInWindow(data.Position) {
		p.expectCertificate(data)
	}
	// Only the highest proof waits for its block, so a node that is behind would otherwise finalize nothing (SEGMENT-FINAL-1).
	if r := p.findRound(new(types.NewFinalizeData(data.Position, data.BlockRoot, data.SetsRoot))); r != nil && r.certificate != nil {
		p.actions.Results = append(p.actions.Results, Result{Certificate: r.certificate.toCertificate(r), Committee: r.committee})
	}
}

func (p *Pool) expectCertificate(data *types.VoteData) {
	r := p.getRound(data, p.Self.Member)
	r.requestsStartAt = min(r.requestsStartAt, p.getNow())
	p.activateRound(r)
	p.advanceRound(r)
}

// requestCertificateIfDue covers a node that the random spreading has missed (GRID-CERT-2).
func (p *Pool) requestCertificateIfDue(r *round) {
	if r.certificate != nil || r.requestsStartAt == never {
		return
	}
	head := p.Chain.GetHead()
	reached := head.State.Core.Justified.Position
	if r.data.IsFinalize() {
		reached = head.FinalizedHorizon
	}
	// After a delay, several steps of the schedule send one request.
	previousCount := r.requestCount
	for reached.IsBefore(r.data.GetBlockPosition()) && r.requestCount < len(requestTicks) &&
		p.checkOrSetDeadline(r, r.requestsStartAt+p.getTicks(requestTicks[r.requestCount])) {
		r.requestCount++
	}
	if r.requestCount == previousCount {
		return
	}
	links := p.sampleLinks(requestFanout, func(l *link) bool { return r.exchanges[l] == nil || !r.exchanges[l].wasAsked })
	for _, l := range links {
		r.getExchange(l).wasAsked = true
	}
	p.sendToLinks(links, wire.NewFrame(wire.KindCertificateRequest, &r.data))
}
