package grid

import (
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxFlushDelayTicks = 30
	maxMissingRatio    = 4
	// A repair is due this long after the first flush and after the last vote (GRID-REPAIR-1).
	repairFlushTicks = 10
	repairVoteTicks  = 20
)

// flushState is a round's sums of own votes.
type flushState struct {
	// verified is the latest verified sum, and sent the latest that was flushed. Either may be nil.
	verified, sent  *term
	count           int
	firstAt, lastAt time.Duration
	hasRepaired     bool
	// isUnverified says that sent went out as frame 29.
	isUnverified bool
}

func (r *round) listOwnTerms() (terms []*term) {
	for _, counted := range r.listOwnVotes() {
		terms = append(terms, &counted.term)
	}
	return terms
}

// hasBlock reports whether a round of either kind is that of an imported block.
func (p *Pool) hasBlock(current *round) bool {
	return slices.ContainsFunc(p.listRounds(current.data.GetPosition().Encoded), func(blockRound *round) bool {
		return blockRound.isImported && (blockRound == current || blockRound.data.GetFinalizeData() == current.data)
	})
}

// isSumUnverified reports whether a round's flush sends frame 29.
// Collectors verify the total, so a later segment's sum needs a check only to assign blame (SEGMENT-SUM-1).
func (p *Pool) isSumUnverified(current *round) bool {
	return !current.data.GetPosition().IsInitial() && !p.isCautious() && p.hasBlock(current)
}

// sumForFlush returns the sum of the counted own votes, or nil, and the kind of its frame.
func (p *Pool) sumForFlush(current *round) (sum *term, kind uint8) {
	if terms := current.listOwnTerms(); len(terms) > 0 && p.isSumUnverified(current) {
		if sum := addTerms(terms); !sum.isOffCurve {
			return sum, KindUnverifiedSum
		}
	}
	return p.sumOwnVotes(current), KindSum
}

// sumOwnVotes returns the verified sum of the counted own votes, or nil if there is none.
func (p *Pool) sumOwnVotes(current *round) *term {
	for {
		terms := current.listOwnTerms()
		if len(terms) == 0 {
			return nil
		}
		if current.flush.verified == nil || !addTerms(terms).hasSameVotes(current.flush.verified) {
			current.flush.verified = p.verifySum(current, terms)
		}
		if current.flush.verified != nil {
			return current.flush.verified
		}
	}
}

func (p *Pool) sendSum(links []types.EdKey, current *round, member uint64, sum *term) {
	p.sendFrame(links, KindSum, &types.MemberSum{Member: member, Votes: *sum.toPointCertificate(&current.data)})
}

// sendOwnSum sends the verified sum of the own votes, if any is valid.
func (p *Pool) sendOwnSum(links []types.EdKey, current *round) {
	if sum := p.sumOwnVotes(current); sum != nil {
		p.sendSum(links, current, p.options.Member, sum)
	}
}

// flushVotes sends the own sum to the foreign collectors if that is due (GRID-FLUSH-1), and returns the time of the next flush.
func (p *Pool) flushVotes(current *round) (deadline time.Duration) {
	now, flush := p.getTime(), &current.flush
	if dueAt := p.computeFlushTime(current); dueAt > now {
		return dueAt
	}
	sum, kind := p.sumForFlush(current)
	flush.sent, flush.isUnverified = sum, kind == KindUnverifiedSum
	if sum == nil {
		return clock.Never
	}
	if flush.count == 0 {
		flush.firstAt = now
		current.requests = requestState{startedAt: now}
	}
	flush.count++
	flush.lastAt = now
	collectors := p.selectLinks(func(receiver *link) bool { return !p.isOwn(receiver.Origin) && receiver.isCollector(current) })
	p.sendFrame(collectors, kind, &types.MemberSum{Member: p.options.Member, Votes: *sum.toPointCertificate(&current.data)})
	current.addClaim(sum, p.options.Member, claimSource{})
	p.collectClaims(current)
	return p.computeFlushTime(current) // The collection may have found this sum invalid.
}

// computeFlushTime applies GRID-FLUSH-2. The waits stretch with the votes' spread, so that a slow network causes no more flushes than a fast one.
func (p *Pool) computeFlushTime(current *round) time.Duration {
	// A slow member still flushes a complete block round once, or its links would seem silent.
	if current.completeness == complete && (current.data.IsFinalize() || current.flush.count > 0) {
		return clock.Never
	}
	votes, flush := current.listOwnVotes(), &current.flush
	if flush.isUnverified && p.isCautious() {
		return 0
	}
	isUnsent := func(counted *vote) bool {
		return flush.sent == nil || !flush.sent.commit.bits.Contains(counted.commit.bits) || !flush.sent.plain.bits.Contains(counted.plain.bits)
	}
	if !slices.ContainsFunc(votes, isUnsent) {
		return clock.Never
	}
	present, total := p.weighOwnVotes(current, votes)
	if present == total || flush.count == 0 && 4*present >= 3*total && p.isSumUnverified(current) {
		return 0
	}
	if p.hasExpectedGroups(current, votes) && (flush.count == 0 || !p.hasExpectedGroups(current, slices.DeleteFunc(slices.Clone(votes), isUnsent))) {
		return 0
	}

	spread := computeSpread(votes)
	if current.data.IsFinalize() {
		spread = max(spread, computeSpread(p.listPreviousVotes(current)))
	}
	ratio := min(float64(total-present)/float64(present), maxMissingRatio)
	delay := float64(spread) + float64(p.tick)*(1+ratio*ratio)
	wait := time.Duration(min(math.Ldexp(delay, flush.count), float64(maxFlushDelayTicks*p.tick)))
	if flush.count > 0 {
		return flush.lastAt + wait
	}
	var weight uint64
	for _, counted := range votes {
		weight += counted.entry.Stake
		if 4*weight >= 3*total {
			return counted.receivedAt + p.tick
		}
	}
	return votes[len(votes)-1].receivedAt + wait
}

func computeSpread(votes []*vote) time.Duration {
	if len(votes) == 0 {
		return 0
	}
	return votes[2*len(votes)/3].receivedAt - votes[len(votes)/3].receivedAt
}

func (p *Pool) weighOwnVotes(current *round, votes []*vote) (present, total uint64) {
	for _, counted := range votes {
		present += counted.entry.Stake
	}
	for _, index := range current.committee.ListMemberEntries(p.options.Member) {
		total += current.committee.Entries[index].Stake
	}
	return present, total
}

// listPreviousVotes returns the own votes of a finalize round's block round, or of the latest position with any before a block round.
func (p *Pool) listPreviousVotes(current *round) (votes []*vote) {
	if current.data.IsFinalize() {
		for _, blockRound := range p.listRounds(current.data.GetPosition().Encoded) {
			if blockRound.data.GetFinalizeData() == current.data && len(blockRound.votes) > len(votes) {
				votes = blockRound.listOwnVotes()
			}
		}
		return votes
	}
	for index, _ := p.searchSlot(current.data.Round); index > 0 && len(votes) == 0; index-- {
		for _, earlier := range p.slots[index-1].rounds {
			votes = append(votes, earlier.listOwnVotes()...)
		}
	}
	return votes
}

// hasExpectedGroups reports whether there was a previous round, and each of its own groups that may still vote has voted.
func (p *Pool) hasExpectedGroups(current *round, votes []*vote) bool {
	previous := p.listPreviousVotes(current)
	return len(previous) > 0 && !slices.ContainsFunc(previous, func(expected *vote) bool {
		if slices.ContainsFunc(votes, func(counted *vote) bool { return counted.entry.GroupID == expected.entry.GroupID }) {
			return false
		}
		_, mayVote := state.FindEntry(current.committee.Entries, expected.entry.GroupID)
		return mayVote
	})
}

// repairRound sends the sum of a member with few nodes left to all foreign links, because it may reach too few collectors.
// It returns the time at which that is due.
func (p *Pool) repairRound(current *round) (deadline time.Duration) {
	flush := &current.flush
	if flush.sent == nil || flush.hasRepaired || current.certificate != nil {
		return clock.Never
	}
	votes := current.listOwnVotes()
	if present, total := p.weighOwnVotes(current, votes); present == 0 || 2*present >= total {
		return clock.Never
	}
	dueAt := max(flush.firstAt+repairFlushTicks*p.tick, votes[len(votes)-1].receivedAt+repairVoteTicks*p.tick)
	if dueAt > p.getTime() {
		return dueAt
	}
	flush.hasRepaired = true
	p.sendOwnSum(p.selectLinks(func(receiver *link) bool { return !p.isOwn(receiver.Origin) }), current)
	return clock.Never
}

// answerSumRequest answers a link at most once for each round and clock slot (GRID-SUM-1).
func (p *Pool) answerSumRequest(current *round, key types.EdKey) {
	exchanged, clockSlot := current.exchanges[key], p.getClockSlot()
	if exchanged.hasSumAnswer && exchanged.sumAnswerSlot == clockSlot {
		return
	}
	sum, requester := p.sumOwnVotes(current), []types.EdKey{key}
	actionCount := len(p.actions)
	if sum != nil {
		p.actions = append(p.actions, SendFrame{requester, KindSum, &types.MemberSum{Member: p.options.Member, Votes: *sum.toPointCertificate(&current.data)}, true})
	}
	for _, kept := range current.votes {
		if !kept.isOwn && slices.ContainsFunc(kept.origins, Origin.IsSigner) {
			p.sendFrame(requester, KindVote, kept.signed)
		}
	}
	exchanged.hasSumAnswer, exchanged.sumAnswerSlot = len(p.actions) > actionCount, clockSlot
	current.exchanges[key] = exchanged
}
