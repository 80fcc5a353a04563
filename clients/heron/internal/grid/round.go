package grid

import (
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxLeadSlots is how far ahead of the clock a frame is kept. A segment that is not initial is
	// voted on within its slot, so its frames have a shorter window (GRID-FRAME-2).
	maxLeadSlots        = 4
	maxSegmentLeadSlots = 1
	maxSegmentAgeSlots  = 2
	// namedDataPerSegment times the segment limit bounds what a foreign origin names in a block slot (GRID-FRAME-3).
	namedDataPerSegment = 4
)

// quota bounds what one origin, and one member with any number of keys, can make a pool hold.
type quota struct {
	// roundsPerOrigin and roundsPerMember apply to each data.slot. A member is charged only for rounds that it creates.
	roundsPerOrigin, roundsPerMember int
	deferredBytes                    int
}

func (p *Pool) isTrusted(origin Origin) bool { return p.isOwn(origin) || p.Rules.Config.IsDevelopment }

func (p *Pool) getQuota(origin Origin) quota {
	if p.isTrusted(origin) {
		return quota{roundsPerOrigin: 8, roundsPerMember: 32, deferredBytes: 4 << 20}
	}
	return quota{roundsPerOrigin: 2, roundsPerMember: 8, deferredBytes: 256 << 10}
}

// positionVotes is what the rounds with one data.slot share.
type positionVotes struct {
	rounds []*round
	// copies holds the different votes of each group, normally one (GRID-VOTE-2).
	copies map[uint64][]*term
	// named lists the rounds that each recent origin has named (GRID-FRAME-3).
	named []namedRound
}

type namedRound struct {
	origin Origin
	data   *types.VoteData
}

// round is everything that the pool has for one vote data.
type round struct {
	data      types.VoteData
	blockSlot uint64
	creator   uint64
	// expiresAt is never until a later block than a segment that is not initial is finalized (GRID-ROUND-1).
	expiresAt time.Duration
	// hasFrame is false while only a timer of this node refers to the round.
	hasFrame bool
	// committee is nil, and frames wait in deferred, until the sets are known and the slot has come.
	committee *state.Committee
	deferred  []deferredFrame
	deadline  time.Duration

	// votes holds the counted votes of own groups, in the order of arrival.
	votes []*term
	// hasKeptVote is set once positionVotes.copies may refer to this round.
	hasKeptVote bool
	// submitted holds the votes that came from an attached signer.
	submitted []submittedVote
	// ownSum is the sum of votes, or nil if they have changed since. flushed is the latest one sent to collectors.
	ownSum, flushed           *term
	isFlushUnverified         bool
	flushCount                int
	firstFlushAt, lastFlushAt time.Duration
	hasRepaired               bool
	// hasFlushedExpected is set if the latest flush had every expected group (GRID-FLUSH-2).
	hasFlushedExpected bool
	// relayedMembers lists the members whose repair sum this node has passed on.
	relayedMembers []uint64

	// claims is in the order of GRID-COLLECT-1.
	claims []*term
	// claimedSigners has the groups of every claim that the round has had, and claimedStake their stake in the active set.
	claimedSigners ssz.Bitlist
	claimedStake   uint64
	// combined, if set, is the verified sum of combinedClaims.
	combined         *term
	combinedClaims   []*term
	hasRequestedSums bool
	certificate      *term
	isComplete       bool

	// requestCount certificate requests were sent in the schedule that began at requestsStartAt.
	requestsStartAt time.Duration
	requestCount    int
	exchanges       map[*link]*exchange
}

// exchange is what a round has exchanged with one link.
type exchange struct {
	// hasCertificate and hasCompleteCertificate say what the link has sent or was sent.
	hasCertificate, hasCompleteCertificate bool
	wasAsked                               bool
	hasRequested, wasAnswered              bool
	// sumAnsweredSlot is the clock slot of the latest answer to a sum request, if wasSumAnswered.
	wasSumAnswered  bool
	sumAnsweredSlot int64
}

func (r *round) getExchange(l *link) *exchange {
	if r.exchanges[l] == nil {
		r.exchanges[l] = new(exchange)
	}
	return r.exchanges[l]
}

func (p *Pool) findRound(data *types.VoteData) *round {
	if shared := p.positions[data.Position]; shared != nil {
		for _, r := range shared.rounds {
			if r.data == *data {
				return r
			}
		}
	}
	return nil
}

func (p *Pool) isInWindow(block types.Position) bool { return isInWindowAt(block, p.getClockSlot()) }

func isInWindowAt(block types.Position, clockSlot int64) bool {
	ageSlots, leadSlots := int64(types.MaxCertificateAge), int64(maxLeadSlots)
	if !block.IsInitial() {
		ageSlots, leadSlots = maxSegmentAgeSlots, maxSegmentLeadSlots
	}
	return !types.IsOlder(block.GetSlot(), clockSlot, ageSlots) && block.Encode() < types.MaxSlot && int64(block.GetSlot()) <= clockSlot+leadSlots
}

// admitData returns the round for a frame of origin, unless GRID-FRAME-2 or GRID-FRAME-3 drops the frame.
func (p *Pool) admitData(origin Origin, data *types.VoteData, isRelayed bool) (*round, error) {
	if !p.isInWindow(data.GetBlockPosition()) {
		return nil, rule.NewError("GRID-FRAME-2", rule.CodeWrongSlot, "block position=%d has slot=%d, expected one near clock_slot=%d",
			data.GetBlockPosition(), data.GetBlockSlot(), p.getClockSlot())
	}
	shared, r, limit := p.getPositionVotes(data.Position), p.findRound(data), p.getQuota(origin)
	if isRelayed && (r == nil || !r.hasFrame) {
		return nil, rule.NewError("GRID-FRAME-3", rule.CodeTooManyRounds, "a relayed sum cannot start a round with position=%d", data.Position)
	} else if isRelayed {
		return r, nil
	}
	namedCount, createdCount := 0, 0
	for index := range shared.named {
		named := &shared.named[index]
		if named.origin.Member != origin.Member || named.origin != origin { // The first comparison needs no call.
			continue
		}
		if *named.data == *data {
			return p.getRound(data, origin.Member), nil
		}
		namedCount++
	}
	for _, other := range shared.rounds {
		if other.creator == origin.Member {
			createdCount++
		}
	}
	if namedCount >= limit.roundsPerOrigin || r == nil && createdCount >= limit.roundsPerMember {
		return nil, rule.NewError("GRID-FRAME-3", rule.CodeTooManyRounds,
			"the origin has named %d other vote data with position=%d, and member=%d has created %d",
			namedCount, data.Position, origin.Member, createdCount)
	}
	if err := p.countNamedData(origin, data.GetBlockSlot()); err != nil {
		return nil, err
	}
	r = p.getRound(data, origin.Member)
	shared.named = append(shared.named[max(0, len(shared.named)+1-maxNamedRounds):], namedRound{origin, &r.data})
	return r, nil
}

// maxNamedRounds bounds what is remembered of origins for one position or slot. Only a member that keeps
// changing its keys reaches it, and its own quota still applies.
const maxNamedRounds = 1024

// countNamedData keeps a foreign origin from opening rounds at all of a slot's 124 positions.
func (p *Pool) countNamedData(origin Origin, blockSlot uint64) error {
	if p.isTrusted(origin) {
		return nil
	}
	if p.namedCounts[blockSlot] == nil || len(p.namedCounts[blockSlot]) > maxNamedRounds {
		p.namedCounts[blockSlot] = map[Origin]int{}
	}
	if count := p.namedCounts[blockSlot][origin]; count >= namedDataPerSegment*p.getSegmentLimit() {
		return rule.NewError("GRID-FRAME-3", rule.CodeTooManyRounds, "the origin has named %d other vote data with block slot=%d", count, blockSlot)
	}
	p.namedCounts[blockSlot][origin]++
	return nil
}

func (p *Pool) getPositionVotes(position types.Position) *positionVotes {
	if p.positions[position] == nil {
		p.positions[position] = &positionVotes{copies: map[uint64][]*term{}}
	}
	return p.positions[position]
}

func (p *Pool) getRound(data *types.VoteData, creator uint64) *round {
	r := p.findRound(data)
	if r == nil {
		r = &round{data: *data, blockSlot: data.GetBlockSlot(), creator: creator, expiresAt: never,
			deadline: never, requestsStartAt: never, exchanges: map[*link]*exchange{}}
		shared := p.getPositionVotes(data.Position)
		shared.rounds, p.rounds = append(shared.rounds, r), append(p.rounds, r)
	}
	return r
}

// deferredFrame is a frame that arrived before its sets or its slot. Nobody sends it again (GRID-ROUND-1).
type deferredFrame struct {
	origin    Origin
	byteCount int
	apply     func(*round) error
}

// activateRound applies a round's deferred frames once it can.
func (p *Pool) activateRound(r *round) {
	if r.committee != nil || p.Rules.Config.IsFuture(r.blockSlot, p.Clock.NowMs()) {
		return
	}
	r.committee = p.Chain.FindCommittee(&r.data)
	if r.committee == nil {
		return
	}
	deferred := slices.Clone(r.deferred)
	p.dropDeferred(r, func(deferredFrame) bool { return true })
	for _, frame := range deferred {
		if !p.isBanPending(frame.origin) {
			p.BanIfViolation(frame.origin, frame.apply(r))
		}
	}
	p.advanceRound(r)
}

func (p *Pool) dropDeferred(r *round, isDropped func(deferredFrame) bool) {
	for _, frame := range r.deferred {
		if isDropped(frame) {
			p.deferredBytes[frame.origin.Member] -= frame.byteCount
		}
	}
	r.deferred = slices.DeleteFunc(r.deferred, isDropped)
}

func (r *round) isEmpty() bool {
	return len(r.deferred)+len(r.claims)+len(r.exchanges) == 0 && !r.hasKeptVote && !r.hasRequestedSums && r.certificate == nil && r.requestsStartAt == never
}

// dropExpiredRounds also drops empty rounds, and those that a backward clock step has put far ahead.
func (p *Pool) dropExpiredRounds() {
	var kept []*round
	clockSlot, now, finalized := p.getClockSlot(), p.getNow(), p.Chain.GetHead().Finalized
	for _, r := range p.rounds {
		block := r.data.GetBlockPosition()
		if !block.IsInitial() && finalized.IsAfter(block) {
			r.expiresAt = min(r.expiresAt, now+p.Rules.Config.Slots(1))
		}
		if isInWindowAt(block, clockSlot) && now < r.expiresAt && (r.creator == p.Self.Member || !r.isEmpty()) {
			kept = append(kept, r)
		} else {
			p.dropRound(r)
		}
	}
	p.rounds = kept
	maps.DeleteFunc(p.positions, func(position types.Position, _ *positionVotes) bool {
		return !isInWindowAt((&types.VoteData{Position: position}).GetBlockPosition(), clockSlot)
	})
	maps.DeleteFunc(p.namedCounts, func(slot uint64, _ map[Origin]int) bool {
		return !isInWindowAt(types.NewPlainPosition(slot), clockSlot)
	})
}

// dropRound removes every reference to r, except that in p.rounds.
func (p *Pool) dropRound(r *round) {
	r.deadline = never
	p.dropDeferred(r, func(deferredFrame) bool { return true })
	shared := p.positions[r.data.Position]
	shared.rounds = slices.DeleteFunc(shared.rounds, func(other *round) bool { return other == r })
	if !r.hasKeptVote {
		return
	}
	for groupID, copies := range shared.copies {
		shared.copies[groupID] = slices.DeleteFunc(copies, func(t *term) bool { return t.vote.Vote.Data == r.data })
	}
}

// dropTerm removes an invalid or unsupported vote or claim.
func (p *Pool) dropTerm(r *round, t *term) {
	isSame := func(other *term) bool { return other == t }
	if slices.Contains(r.votes, t) {
		r.votes, r.ownSum = slices.DeleteFunc(r.votes, isSame), nil
	}
	r.claims = slices.DeleteFunc(r.claims, isSame)
	r.submitted = slices.DeleteFunc(r.submitted, func(vote submittedVote) bool { return vote.term == t })
	if t.vote != nil {
		copies := p.positions[r.data.Position].copies
		copies[t.vote.GroupID] = slices.DeleteFunc(copies[t.vote.GroupID], isSame)
	}
}
