package grid

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Limits of GRID-FLUSH-2 and GRID-REPAIR-1.
const (
	maxFlushWaitTicks     = 30
	maxMissingRatio       = 4
	repairAfterFlushTicks = 10
	repairAfterVoteTicks  = 20
	maxRelayedSums        = 4
)

// sumOwnVotes is addOwnVotes with a verified result.
func (p *Pool) sumOwnVotes(r *round) *term {
	for {
		sum := p.addOwnVotes(r)
		if sum == nil || p.verifyTerm(r, sum) {
			return sum
		}
		p.dropTerm(r, sum)
		p.rejectInvalidTerms(r, r.votes)
	}
}

// addOwnVotes returns the sum of the counted own votes, or nil if there are none, and makes it the own member's claim.
func (p *Pool) addOwnVotes(r *round) *term {
	for r.ownSum == nil && len(r.votes) > 0 {
		if p.parseOrRejectTerms(r, r.votes) {
			r.ownSum = addTerms(r, r.votes)
			r.replaceClaim(p.Self, r.ownSum)
		}
	}
	return r.ownSum
}

// getOwnWeights returns the weight of the counted own votes, and that of all own groups.
func (p *Pool) getOwnWeights(r *round) (present, total uint64) {
	for _, vote := range r.votes {
		present += vote.weight
	}
	for _, index := range r.committee.ListMemberIndices(p.Self.Member) {
		total += r.committee.Entries[index].Stake
	}
	return present, total
}

// findBlockRound returns the block round, with own votes, that precedes a finalize round, or nil.
func (p *Pool) findBlockRound(finalize *round) *round {
	if shared := p.positions[finalize.data.GetBlockPosition()]; shared != nil && finalize.data.IsFinalize() {
		for _, r := range shared.rounds {
			if r.data.BlockRoot == finalize.data.BlockRoot && len(r.votes) > 0 {
				return r
			}
		}
	}
	return nil
}

// listPreviousVotes returns the votes whose groups are expected in r, or nil if all own groups are.
func (p *Pool) listPreviousVotes(r *round) (votes []*term) {
	if blockRound := p.findBlockRound(r); blockRound != nil {
		return blockRound.votes
	}
	if r.data.IsFinalize() {
		return nil
	}
	var latest types.Position
	for _, other := range p.rounds {
		if position := other.data.Position; len(other.votes) > 0 && !other.data.IsFinalize() && position.IsBefore(r.data.Position) {
			latest = types.MaxPosition(latest, position)
		}
	}
	if shared := p.positions[latest]; shared != nil {
		for _, other := range shared.rounds {
			votes = append(votes, other.votes...)
		}
	}
	return votes
}

// hasExpectedVotes keeps a group that has stopped voting from delaying every flush.
func (p *Pool) hasExpectedVotes(r *round) bool {
	previous := p.listPreviousVotes(r)
	return len(previous) > 0 && !slices.ContainsFunc(previous, func(expected *term) bool {
		return r.committee.HasGroup(expected.vote.GroupID) && !hasGroupVote(r.votes, expected.vote.GroupID)
	})
}

// getSpread returns the time in which the middle third of a round's own votes arrived.
func getSpread(r *round) time.Duration {
	if r == nil {
		return 0
	}
	return r.votes[2*len(r.votes)/3].arrivedAt - r.votes[len(r.votes)/3].arrivedAt
}

// getFlushTime implements GRID-FLUSH-2 for a round with own votes. The waits stretch with the votes'
// own spread: with fixed timers, a starved network would flush more often and starve itself further.
func (p *Pool) getFlushTime(r *round) time.Duration {
	present, total := p.getOwnWeights(r)
	if present == total || !r.hasFlushedExpected && p.hasExpectedVotes(r) {
		return p.getNow()
	}
	ratio := min(float64(total-present)/float64(present), maxMissingRatio)
	maxWait := p.getTicks(maxFlushWaitTicks)
	delay := min(max(getSpread(r), getSpread(p.findBlockRound(r)))+time.Duration(float64(p.getTicks(1))*(1+ratio*ratio)), maxWait)
	if r.flushCount > 0 {
		const maxDoublings = 5 // The delay is at least a tick, so this many reach maxWait.
		return r.lastFlushAt + min(delay<<min(r.flushCount, maxDoublings), maxWait)
	}
	flushAt, weight := r.votes[len(r.votes)-1].arrivedAt+delay, uint64(0)
	for _, vote := range r.votes {
		weight += vote.weight
		if 4*weight >= 3*total && !p.isFlushVerified(r) { // A further flush costs no pairing.
			return vote.arrivedAt
		} else if 4*weight >= 3*total {
			return min(flushAt, vote.arrivedAt+p.getTicks(1))
		}
	}
	return flushAt
}

func (p *Pool) flushIfDue(r *round) {
	hasNewVotes := len(r.votes) > 0 && (r.ownSum == nil || r.ownSum != r.flushed)
	// Without its first flush, a slow member's links would seem silent (GRID-FLUSH-1).
	isNeeded := !r.isComplete || r.flushCount == 0 && !r.data.IsFinalize()
	if !p.needsVerifiedFlush(r) && (!isNeeded || !hasNewVotes || !p.checkOrSetDeadline(r, p.getFlushTime(r))) {
		return
	}
	getSum := p.addOwnVotes
	if p.isFlushVerified(r) {
		getSum = p.sumOwnVotes
	}
	sum := getSum(r)
	r.isFlushUnverified = sum != nil && !sum.isVerified
	if sum == nil {
		return
	}
	now := p.getNow()
	if r.flushCount == 0 {
		r.firstFlushAt, r.requestsStartAt, r.requestCount = now, now, 0
	}
	r.flushed, r.lastFlushAt = sum, now
	r.flushCount++
	present, total := p.getOwnWeights(r)
	r.hasFlushedExpected = present == total || p.hasExpectedVotes(r)
	frame := sum.toSumFrame(r)
	for _, collector := range p.ListForeignCollectors(r.blockSlot) {
		p.sendFrame(collector, frame)
	}
	p.collectClaims(r)
}

// repairIfDue helps a member with few nodes left, whose links may include no collector (GRID-REPAIR-1).
func (p *Pool) repairIfDue(r *round) {
	if r.certificate != nil || r.flushed == nil || r.hasRepaired || len(r.votes) == 0 {
		return
	}
	present, total := p.getOwnWeights(r)
	repairAt := max(r.firstFlushAt+p.getTicks(repairAfterFlushTicks), r.votes[len(r.votes)-1].arrivedAt+p.getTicks(repairAfterVoteTicks))
	if 2*present >= total || !p.checkOrSetDeadline(r, repairAt) {
		return
	}
	r.hasRepaired = true
	if sum := p.sumOwnVotes(r); sum != nil {
		p.sendToLinks(p.listLinks(func(l *link) bool { return !p.isOwn(l.Origin) }), sum.toSumFrame(r))
	}
}

// relayRepairSum passes a sum that was not meant for a collector to the own member's collectors.
func (p *Pool) relayRepairSum(r *round, claim *term) {
	if r.certificate != nil || len(r.votes) == 0 || r.hasRequestedSums || p.isCollector(r.blockSlot) ||
		len(r.relayedMembers) == maxRelayedSums || slices.Contains(r.relayedMembers, claim.member) {
		return
	}
	collectors := p.listLinks(func(l *link) bool { return p.isOwn(l.Origin) && l.isCollector(r.blockSlot) })
	if len(collectors) == 0 {
		return
	}
	if !p.verifyTerm(r, claim) {
		p.rejectTerm(r, claim)
		return
	}
	r.relayedMembers = append(r.relayedMembers, claim.member)
	p.sendToLinks(collectors, claim.toSumFrame(r))
}
