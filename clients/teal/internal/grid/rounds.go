package grid

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxAgeSlots  = 32
	maxLeadSlots = 4
	// A segment that is not initial is voted on only within its slot, so its frames are taken for less time (GRID-FRAME-2).
	maxSegmentAgeSlots  = 2
	maxSegmentLeadSlots = 1
	// An origin may name this many vote data with one data.slot (GRID-FRAME-3).
	maxForeignRounds = 2
	maxTrustedRounds = 8
	// A foreign origin may name this many vote data with one block slot, for each segment that the slot can have.
	maxForeignRoundsPerSegment = 4
	// maxDeferredMessages bounds what a trusted member keeps in a round that has not started.
	maxDeferredMessages = 2048
	maxFramesPerSlot    = 1024
)

// round is everything that the node has for one vote data (GRID-ROUND-1).
type round struct {
	data types.VoteData
	// voters is nil until the sets are known and the slot is not in the future. Messages wait in deferred.
	voters   *committee.Committee
	deferred []message
	peers    map[*Origin]*roundPeer
	// deadline is when advanceRound has work to do, or zero.
	deadline time.Time
	isTimed  bool // In Pool.timedRounds.
	// dropTime is zero unless the round is of a segment that is not initial, and a later block is finalized.
	dropTime time.Time

	// ownVotes are the counted votes in the order of arrival. ownSum is their verified sum, or nil if stale.
	ownVotes []*claim
	ownSum   *claim
	relays   []relay

	flushCount                            int
	hasUnflushedVotes, isRepaired         bool
	hasSentUnverified, needsVerifiedFlush bool
	firstFlushAt, lastFlushAt             time.Time
	// hasFlushedExpected is true if the last flush had every expected group.
	hasFlushedExpected bool

	claims                []*claim // In the order of arrival.
	hasNewClaim, isPolled bool
	repairedMembers       []uint64
	// claimedSigners has the bits of every claim so far, dropped ones included. Without a quorum in it, no claims are sorted.
	claimedSigners ssz.Bitlist

	certificate *wire.PointCertificate
	level       certificateLevel
	// requestsFrom starts the schedule of GRID-CERT-2, of which requestCount steps are done.
	requestsFrom time.Time
	requestCount int
}

// roundPeer is what one origin and this node have exchanged in a round.
type roundPeer struct {
	hasNamedRound, hasOpenRequest, wasAnswered, wasAsked bool
	receivedLevel                                        certificateLevel
	// nextSumSlot is the first clock slot in which a sum request is answered again.
	nextSumSlot int64
}

type (
	certificateRequest types.VoteData
	sumRequest         types.VoteData
)

// message is a decoded frame or a signer's vote.
type message struct {
	origin *Origin
	body   any
}

func (r *round) ensurePeer(origin *Origin) *roundPeer {
	if r.peers[origin] == nil {
		r.peers[origin] = new(roundPeer)
	}
	return r.peers[origin]
}

// readPeer is ensurePeer without an allocation for the many links that a round never involves.
func (r *round) readPeer(origin *Origin) roundPeer {
	if peer := r.peers[origin]; peer != nil {
		return *peer
	}
	return roundPeer{}
}

func (r *round) isComplete() bool { return r.level == levelComplete }

func (p *Pool) isExpired(data types.VoteData) bool {
	return p.Verifier.IsOlderThan(data.GetBlockSlot(), maxAgeSlots, p.now.UnixMs)
}

// isTooOld reports whether frames with data are no longer taken (GRID-FRAME-2).
func (p *Pool) isTooOld(data types.VoteData) bool {
	return p.isExpired(data) || !data.GetBlockPosition().IsInitial() && p.Verifier.IsOlderThan(data.GetBlockSlot(), maxSegmentAgeSlots, p.now.UnixMs)
}

// isTooEarly reports whether frames with data are not taken yet (GRID-FRAME-2).
func (p *Pool) isTooEarly(data types.VoteData) bool {
	lastSlot := p.getClockSlot() + maxSegmentLeadSlots
	if data.GetBlockPosition().IsInitial() {
		lastSlot = p.getClockSlot() + maxLeadSlots
	}
	return lastSlot < 0 || data.GetBlockSlot() > uint64(lastSlot)
}

func (p *Pool) openRound(data types.VoteData) *round {
	current := p.roundsByData[data]
	if current == nil {
		current = &round{data: data, peers: map[*Origin]*roundPeer{}}
		p.roundsByData[data] = current
		p.rounds = append(p.rounds, current)
		p.roundsBySlot[data.GetBlockSlot()] = append(p.roundsBySlot[data.GetBlockSlot()], current)
	}
	p.touchRound(current)
	return current
}

// touchRound makes Handle advance a round before it returns.
func (p *Pool) touchRound(current *round) {
	current.deadline = p.now.Monotonic
	if !current.isTimed {
		current.isTimed, p.timedRounds = true, append(p.timedRounds, current)
	}
}

// decodeFrame returns the body of a frame of kind 18 to 22 or 29, its vote data, and whether it has a vote
// without commit.
func decodeFrame(kind uint8, payload []byte) (body any, data types.VoteData, hasPlain bool, err error) {
	switch kind {
	case wire.KindPointVote:
		var decoded wire.PointVote
		err = ssz.Decode(payload, &decoded)
		return &decoded, decoded.Vote.Data, !decoded.Vote.Commit, err
	case wire.KindMemberSum:
		var decoded wire.MemberSum
		err = ssz.Decode(payload, &decoded)
		return &decoded, decoded.Votes.Data, decoded.Votes.Plain.Bits.Count() > 0, err
	case wire.KindUnverifiedSum:
		var decoded unverifiedSum
		err = ssz.Decode(payload, &decoded)
		return &decoded, decoded.Votes.Data, decoded.Votes.Plain.Bits.Count() > 0, err
	case wire.KindCertificate:
		var decoded wire.PointCertificate
		err = ssz.Decode(payload, &decoded)
		return &decoded, decoded.Data, decoded.Plain.Bits.Count() > 0, err
	}
	err = ssz.Decode(payload, &data)
	if kind == wire.KindCertificateRequest {
		return certificateRequest(data), data, false, err
	}
	return sumRequest(data), data, false, err
}

func (e FrameReceived) applyTo(p *Pool) {
	if e.Origin.isClosed {
		return
	}
	if err := p.receiveFrame(e); err != nil {
		p.banOrigin(e.Origin, err)
	}
}

func (p *Pool) receiveFrame(frame FrameReceived) error {
	origin := frame.Origin
	origin.frameCount++
	if limit := maxFramesPerSlot * p.chain.HeadSchedule.SegmentLimit; origin.frameCount > limit && !p.isTrusted(origin) {
		return types.Reject("GRID-BAN-1", types.CodeRateLimited, "more than %d frames in one slot", limit)
	}
	if frame.Kind == wire.KindLinkState {
		linkState, err := wire.DecodeLinkState(frame.Payload)
		if err == nil {
			origin.Period = linkState.CollectorPeriod
		}
		return err
	}
	if frame.Kind == wire.KindAttendance {
		return p.receiveAttendance(origin, frame.Payload)
	}
	if frame.Kind == wire.KindSumRefusal {
		_, err := types.Decode[struct{}](frame.Payload)
		if err == nil && p.isForeign(origin) {
			p.becomeCautious()
		}
		return err
	}
	body, data, hasPlain, err := decodeFrame(frame.Kind, frame.Payload)
	if err != nil {
		return types.Reject("GRID-FRAME-1", types.CodeMalformed, "%v", err)
	}
	if frame.Kind == wire.KindUnverifiedSum && (p.isOwn(origin) || data.GetBlockPosition().IsInitial()) {
		return nil
	}
	origin.hasSentSum = origin.hasSentSum || frame.Kind == wire.KindMemberSum || frame.Kind == wire.KindUnverifiedSum
	return p.receiveMessage(message{origin, body}, data, hasPlain)
}

func (e VoteSubmitted) applyTo(p *Pool) {
	if e.Origin.isClosed {
		return
	}
	submitted := &e.Vote.Vote.Vote
	if err := p.receiveMessage(message{e.Origin, e.Vote}, submitted.Data, !submitted.Commit); err != nil {
		p.banOrigin(e.Origin, err)
	}
}

// receiveMessage applies the checks that need no sets. Its error is a violation.
func (p *Pool) receiveMessage(received message, data types.VoteData, hasPlain bool) error {
	position := data.GetBlockPosition()
	if data.IsFinalize() && (hasPlain || data.Source != types.Justified{Position: position, Root: data.BlockRoot}) {
		return types.Reject("GRID-FRAME-1", types.CodeMalformed, "finalize data for position=%d has another source than its block, or a vote without commit",
			position)
	}
	if p.isTooOld(data) || p.isTooEarly(data) {
		p.actions = append(p.actions, Drop{types.CodeWrongSlot})
		return nil
	}
	// Another member decides what an own node relays, so that must not use up the own node's quota.
	sum, isSum := received.body.(*wire.MemberSum)
	isRelayed := isSum && p.isOwn(received.origin) && sum.Member != p.Self.Member
	if isRelayed && !p.roundsByData[data].hasMessages() || !isRelayed && !p.mayNameRound(received.origin, data) {
		p.actions = append(p.actions, Drop{types.CodeTooManyRounds})
		return nil
	}
	current := p.openRound(data)
	if !isRelayed {
		current.ensurePeer(received.origin).hasNamedRound = true
	}
	if current.voters == nil {
		p.deferMessage(current, received)
		return nil
	}
	return p.dispatchMessage(current, received)
}

// mayNameRound applies the quotas of GRID-FRAME-3.
func (p *Pool) mayNameRound(origin *Origin, data types.VoteData) bool {
	rounds := p.roundsBySlot[data.GetBlockSlot()]
	countNamed := func(isCounted func(*round) bool) (count int) {
		for _, other := range rounds {
			if isCounted(other) && other.data != data && other.readPeer(origin).hasNamedRound {
				count++
			}
		}
		return count
	}
	positionCount := countNamed(func(other *round) bool { return other.data.Position == data.Position })
	if p.isTrusted(origin) {
		return positionCount < maxTrustedRounds
	}
	slotLimit := maxForeignRoundsPerSegment * p.chain.HeadSchedule.SegmentLimit
	return positionCount < maxForeignRounds && (len(rounds) < slotLimit || countNamed(func(*round) bool { return true }) < slotLimit)
}

// hasMessages reports whether an origin has contributed to a round, which may be nil.
func (r *round) hasMessages() bool {
	return r != nil && (len(r.deferred)+len(r.ownVotes)+len(r.claims) > 0 || r.certificate != nil ||
		slices.ContainsFunc(slices.Collect(maps.Values(r.peers)), func(peer *roundPeer) bool { return peer.hasNamedRound }))
}

func (r *round) isEmpty() bool { return !r.hasMessages() && r.requestsFrom.IsZero() && !r.isPolled }

func (p *Pool) dropRounds(isObsolete func(*round) bool) {
	p.rounds, p.timedRounds = slices.DeleteFunc(p.rounds, isObsolete), slices.DeleteFunc(p.timedRounds, isObsolete)
	clear(p.roundsBySlot)
	for _, current := range p.rounds {
		p.roundsBySlot[current.data.GetBlockSlot()] = append(p.roundsBySlot[current.data.GetBlockSlot()], current)
	}
	maps.DeleteFunc(p.roundsByData, func(_ types.VoteData, current *round) bool { return isObsolete(current) })
}

// deferMessage keeps a message until its round starts. A correct foreign link's later message of a
// kind supersedes its earlier one.
func (p *Pool) deferMessage(current *round, received message) {
	if !p.isTrusted(received.origin) {
		current.deferred = slices.DeleteFunc(current.deferred, func(other message) bool {
			return other.origin.Entry.PublicKey == received.origin.Entry.PublicKey && reflect.TypeOf(other.body) == reflect.TypeOf(received.body)
		})
	}
	count, limit := 0, maxClaimsPerMember
	if p.isTrusted(received.origin) {
		limit = maxDeferredMessages
	}
	for _, other := range current.deferred {
		if other.origin.Entry.Member == received.origin.Entry.Member {
			count++
		}
	}
	if count < limit {
		current.deferred = append(current.deferred, received)
	}
}

// dispatchMessage handles a message in a round that has started. Its error is a violation.
func (p *Pool) dispatchMessage(current *round, received message) error {
	switch body := received.body.(type) {
	case *wire.SubmittedVote:
		return p.receiveVote(current, received.origin, &body.Vote, body.IsCarrier)
	case *wire.PointVote:
		return p.receiveVote(current, received.origin, body, false)
	case *wire.MemberSum:
		return p.receiveSum(current, received.origin, body, true)
	case *unverifiedSum:
		return p.receiveUnverifiedSum(current, received.origin, (*wire.MemberSum)(body))
	case *wire.PointCertificate:
		return p.receiveCertificate(current, received.origin, body)
	case certificateRequest:
		p.receiveCertificateRequest(current, received.origin)
	case sumRequest:
		p.answerSumRequest(current, received.origin)
	}
	return nil
}

// startRound looks up the round's sets, and handles the deferred messages if it finds them.
func (p *Pool) startRound(current *round) {
	if slot := current.data.GetBlockSlot(); p.Verifier.IsFuture(slot, p.now.UnixMs) {
		waitMs := p.Verifier.GetSlotStartMs(int64(slot)) - types.ClockToleranceMs - p.now.UnixMs
		current.deadline = p.now.Monotonic.Add(time.Duration(waitMs) * time.Millisecond)
		return
	}
	current.voters, current.deadline = p.chain.FindCommittee(&current.data), time.Time{}
	if current.voters == nil {
		return
	}
	messages := current.deferred
	current.deferred = nil
	for _, deferred := range messages {
		if deferred.origin.isWithdrawn {
			continue
		}
		if err := p.dispatchMessage(current, deferred); err != nil {
			p.banOrigin(deferred.origin, err)
		}
	}
}

// advanceRound does what is due in a round and sets its next deadline.
func (p *Pool) advanceRound(current *round) {
	if current.voters == nil {
		p.startRound(current)
	}
	if current.voters == nil {
		return
	}
	if p.isDue(p.getFlushTime(current)) {
		p.flushRound(current)
	}
	if current.hasNewClaim {
		p.collectCertificate(current)
	}
	if p.isDue(p.getRepairTime(current)) {
		current.isRepaired = true
		p.sendSum(p.sumOwnVotes(current), p.selectLinks(p.isForeign)...)
	}
	for p.isDue(p.getRequestTime(current)) {
		p.requestCertificate(current)
	}
	current.deadline = getEarlier(p.getFlushTime(current), getEarlier(p.getRepairTime(current), p.getRequestTime(current)))
}
