package grid

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// completeness orders what a round, or a link, has of a certificate.
type completeness uint8

const (
	uncertified completeness = iota
	certified
	// complete means that the commit bits alone are a quorum.
	complete
)

const (
	// A certificate goes to foreignFanout foreign links, or twice as many from a node with fewer than minOwnLinks own ones (GRID-CERT-1).
	foreignFanout = 3
	minOwnLinks   = 2
	// nearFanout of those are near links.
	nearFanout = 2
	// Request n, from 1, goes to requestFanout links firstRequestTicks * (2^n - 1) ticks after the schedule starts (GRID-CERT-2).
	requestFanout      = 2
	firstRequestTicks  = 5
	maxRequestCount    = 5
	maxRequestAgeSlots = 4
)

// linkHistory is what a round and one link have told each other.
type linkHistory struct {
	received               completeness
	hasRequested, wasAsked bool
	hasSumAnswer           bool
	sumAnswerSlot          int64
}

// requestState is the schedule of certificate requests. The zero value has not started.
type requestState struct {
	startedAt time.Duration
	count     int
}

func (r *round) classifyCertificate(commit types.Bits) completeness {
	if r.committee.IsQuorum(commit) {
		return complete
	}
	return certified
}

func (p *Pool) addCertificate(current *round, received *message) {
	if current.completeness == complete {
		return
	}
	exchanged, claimed := current.exchanges[received.origin.Key], current.classifyCertificate(received.votes.Commit.Bits)
	exchanged.received = max(exchanged.received, claimed)
	current.exchanges[received.origin.Key] = exchanged
	if claimed <= current.completeness {
		return
	}
	if verified := p.verifySum(current, []*term{decodeTerm(received.votes, received.origin)}); verified != nil {
		p.adoptCertificate(current, verified, p.isOwn(received.origin))
	}
}

// adoptCertificate spreads a verified certificate and delivers it to the chain (GRID-CERT-1).
func (p *Pool) adoptCertificate(current *round, verified *term, isFromOwnLink bool) {
	isFirst := current.completeness == uncertified
	current.certificate, current.completeness = verified.toPointCertificate(&current.data), current.classifyCertificate(verified.commit.bits)

	lacksCertificate := func(receiver *link) bool { return current.exchanges[receiver.Key].received < current.completeness }
	isRequired := func(receiver *link) bool {
		return p.isOwn(receiver.Origin) && !isFromOwnLink || isFirst && current.exchanges[receiver.Key].hasRequested
	}
	fanout := foreignFanout
	if len(p.selectLinks(func(receiver *link) bool { return p.isOwn(receiver.Origin) })) < minOwnLinks {
		fanout *= 2
	}
	required := p.selectLinks(func(receiver *link) bool { return isRequired(receiver) && lacksCertificate(receiver) })
	sampled := p.sampleLinks(fanout, nearFanout, func(receiver *link) bool {
		return !p.isOwn(receiver.Origin) && !isRequired(receiver) && lacksCertificate(receiver)
	})
	p.sendFrame(append(sampled, required...), KindCertificate, current.certificate)

	delivery := DeliverCertificate{Certificate: verified.compressCertificate(&current.data), Committee: current.committee}
	if votes := current.listOwnVotes(); isFirst && len(votes) > 0 {
		delivery.Latency = p.getTime() - votes[0].receivedAt
	}
	p.options.Verifier.NoteCertificate(delivery.Certificate)
	p.actions = append(p.actions, delivery)

	if !current.data.IsFinalize() && p.options.Chain.GetView().HeadState.GetUpgrade().GetVersion(current.data.GetSlot()) >= types.Version2 {
		finalizeData := current.data.GetFinalizeData()
		p.startRequests(p.openRound(&finalizeData))
	}
}

// answerCertificateRequest answers a link once: now, or with the round's first certificate.
func (p *Pool) answerCertificateRequest(current *round, key types.EdKey) {
	exchanged := current.exchanges[key]
	if current.certificate != nil && !exchanged.hasRequested {
		p.sendFrame([]types.EdKey{key}, KindCertificate, current.certificate)
	}
	exchanged.hasRequested = true
	current.exchanges[key] = exchanged
}

func (p *Pool) startRequests(current *round) {
	if current.requests.startedAt == 0 && current.certificate == nil {
		current.requests.startedAt = p.getTime()
		current.deadline = min(current.deadline, p.getTime()+firstRequestTicks*p.tick)
		p.deadline = min(p.deadline, current.deadline)
	}
}

// requestCertificate sends the request that is due, and returns the time of the next.
func (p *Pool) requestCertificate(current *round) (deadline time.Duration) {
	requests, view := &current.requests, p.options.Chain.GetView()
	reached := view.Head.Header.JustifiedPosition
	if current.data.IsFinalize() {
		reached = view.Horizon
	}
	if requests.startedAt == 0 || current.certificate != nil || !reached.IsBefore(current.data.GetPosition()) {
		return clock.Never
	}
	for ; requests.count < maxRequestCount; requests.count++ {
		dueAt := requests.startedAt + firstRequestTicks*p.tick*(2<<requests.count-1)
		if dueAt > p.getTime() {
			return dueAt
		}
		asked := p.sampleLinks(requestFanout, 0, func(receiver *link) bool { return !current.exchanges[receiver.Key].wasAsked })
		for _, key := range asked {
			exchanged := current.exchanges[key]
			exchanged.wasAsked = true
			current.exchanges[key] = exchanged
		}
		p.sendFrame(asked, KindCertificateRequest, &current.data)
	}
	return clock.Never
}
