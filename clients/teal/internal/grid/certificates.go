package grid

import (
	"cmp"
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// certificateLevel orders what a round can have.
type certificateLevel uint8

const (
	levelNone certificateLevel = iota
	levelQuorum
	levelComplete // The commit bits alone are a quorum.
)

const (
	// A certificate goes to this many random foreign links, or twice as many from a nearly alone node.
	certificateFanout = 3
	// nearFanout of them are near links.
	nearFanout      = 2
	minOwnLinks     = 2
	linksPerRequest = 2
	// maxImportAgeSlots is the age up to which an import starts certificate requests.
	maxImportAgeSlots = 4
)

var requestTicks = [...]time.Duration{5, 15, 35, 75, 155}

func (r *round) getLevel(votes *wire.PointCertificate) certificateLevel {
	switch {
	case r.voters.IsQuorum(votes.Commit.Bits):
		return levelComplete
	case r.voters.IsQuorum(votes.Commit.Bits, votes.Plain.Bits):
		return levelQuorum
	}
	return levelNone
}

func (p *Pool) receiveCertificate(current *round, origin *Origin, votes *wire.PointCertificate) error {
	if err := current.checkBits(votes); err != nil {
		return err
	}
	level, peer := current.getLevel(votes), current.ensurePeer(origin)
	if level == levelNone {
		return types.Reject("GRID-FRAME-4", types.CodeWrongCertificateBits, "the signers of the certificate for slot=%d are not a quorum",
			current.data.GetBlockSlot())
	}
	peer.receivedLevel = max(peer.receivedLevel, level)
	if level <= current.level {
		return nil
	}
	if !p.verifyVotes(current, votes) {
		return types.Reject("GRID-CERT-1", types.CodeBadCertificateSignature, "the certificate for slot=%d does not verify", current.data.GetBlockSlot())
	}
	p.adoptCertificate(current, votes, origin)
	return nil
}

// adoptCertificate spreads a verified certificate (GRID-CERT-1). origin is nil if this node collected it.
func (p *Pool) adoptCertificate(current *round, votes *wire.PointCertificate, origin *Origin) {
	var action Certified
	action.Certificate, _ = compressCertificate(votes)
	if current.certificate == nil && len(current.ownVotes) > 0 {
		action.FirstVoteAt = current.ownVotes[0].arrivedAt
	}
	current.certificate, current.level = votes, current.getLevel(votes)
	p.sendCertificate(current, p.selectCertificateTargets(current, origin)...)
	p.actions = append(p.actions, action)
	if current.data.IsFinalize() {
		current.claims = nil
	} else if p.chain.HeadSchedule.Upgrade.GetVersion(current.data.GetBlockSlot()).HasBlockFinality() {
		p.startRequests(current.data.ToFinalize())
	}
}

func (p *Pool) selectCertificateTargets(current *round, origin *Origin) []*Origin {
	lacksCertificate := func(link *Origin) bool { return current.readPeer(link).receivedLevel < current.level }
	isRequired := func(link *Origin) bool {
		return current.readPeer(link).hasOpenRequest || p.isOwn(link) && (origin == nil || p.isForeign(origin))
	}
	fanout := certificateFanout
	if len(p.selectLinks(p.isOwn)) < minOwnLinks {
		fanout *= 2
	}
	required := p.selectLinks(func(link *Origin) bool { return isRequired(link) && lacksCertificate(link) })
	isOptional := func(link *Origin) bool { return p.isForeign(link) && !isRequired(link) && lacksCertificate(link) }
	p.rankLinks()
	near := p.sampleLinks(nearFanout, func(link *Origin) bool { return link.isNear && isOptional(link) })
	return slices.Concat(required, near, p.sampleLinks(fanout-len(near), func(link *Origin) bool { return isOptional(link) && !slices.Contains(near, link) }))
}

// rankLinks marks the near links, once in a slot.
func (p *Pool) rankLinks() {
	if p.hasRankedLinks || p.GetRoundTrip == nil {
		return
	}
	p.hasRankedLinks = true
	foreign := p.selectLinks(p.isForeign)
	roundTrips := make(map[*Origin]time.Duration, len(foreign))
	for _, link := range foreign {
		roundTrips[link] = cmp.Or(p.GetRoundTrip(link), math.MaxInt64)
	}
	slices.SortStableFunc(foreign, func(a, b *Origin) int { return cmp.Compare(roundTrips[a], roundTrips[b]) })
	for index, link := range foreign {
		link.isNear = 3*index < len(foreign) && roundTrips[link] < math.MaxInt64
	}
}

func (p *Pool) sendCertificate(current *round, targets ...*Origin) {
	for _, target := range targets {
		if peer := current.peers[target]; peer != nil && peer.hasOpenRequest {
			peer.hasOpenRequest, peer.wasAnswered = false, true
		}
	}
	p.sendFrame(wire.KindCertificate, current.certificate, targets...)
}

func (p *Pool) receiveCertificateRequest(current *round, origin *Origin) {
	peer := current.ensurePeer(origin)
	peer.hasOpenRequest = !peer.wasAnswered
	if peer.hasOpenRequest && current.certificate != nil {
		p.sendCertificate(current, origin)
	}
}

func (e BlockImported) applyTo(p *Pool) {
	if !p.Verifier.IsOlderThan(e.Data.GetBlockSlot(), maxImportAgeSlots, p.now.UnixMs) {
		p.startRequests(e.Data)
	}
	// Only the latest proof waits for its block, so a node that lags would otherwise finalize nothing (SEGMENT-FINAL-1).
	if finalize := p.roundsByData[e.Data.ToFinalize()]; finalize != nil && finalize.certificate != nil {
		certificate, _ := compressCertificate(finalize.certificate)
		p.actions = append(p.actions, Certified{Certificate: certificate})
	}
}

func (p *Pool) startRequests(data types.VoteData) {
	current := p.openRound(data)
	if current.requestsFrom.IsZero() {
		current.requestsFrom = p.now.Monotonic
	}
}

// getRequestTime returns when the next requests of GRID-CERT-2 are due, or the zero time.
func (p *Pool) getRequestTime(current *round) time.Time {
	reached := p.chain.Head.Source.Position
	if current.data.IsFinalize() {
		reached = p.chain.FinalizedHorizon
	}
	if current.certificate != nil || current.requestsFrom.IsZero() || current.requestCount == len(requestTicks) ||
		!reached.IsBefore(current.data.GetBlockPosition()) {
		return time.Time{}
	}
	return current.requestsFrom.Add(requestTicks[current.requestCount] * p.tick)
}

func (p *Pool) requestCertificate(current *round) {
	current.requestCount++
	targets := p.sampleLinks(linksPerRequest, func(link *Origin) bool { return !current.readPeer(link).wasAsked })
	for _, target := range targets {
		current.ensurePeer(target).wasAsked = true
	}
	p.sendFrame(wire.KindCertificateRequest, &current.data, targets...)
}
