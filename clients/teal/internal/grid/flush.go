package grid

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Times in ticks.
const (
	maxFlushWaitTicks     = 30
	repairAfterFlushTicks = 10
	repairAfterVoteTicks  = 20
)

const (
	maxMissingRatio = 4
	// maxFlushDoublings is where a wait of one tick has passed maxFlushWaitTicks.
	maxFlushDoublings = 5
)

func sumWeights(claims []*claim) (weight uint64) {
	for _, current := range claims {
		weight += current.weight
	}
	return weight
}

// getSpread returns the time in which the middle third of the own votes arrived. The round may be nil.
func (r *round) getSpread() time.Duration {
	if r == nil || len(r.ownVotes) == 0 {
		return 0
	}
	count := len(r.ownVotes)
	return r.ownVotes[2*count/3].arrivedAt.Sub(r.ownVotes[count/3].arrivedAt)
}

func (r *round) getLastVoteTime() time.Time { return r.ownVotes[len(r.ownVotes)-1].arrivedAt }

// findBlockRound returns the round with own votes that a finalize round follows, or nil.
func (p *Pool) findBlockRound(finalize *round) *round {
	for _, other := range p.roundsBySlot[finalize.data.GetBlockSlot()] {
		if len(other.ownVotes) > 0 && other.data.Position == finalize.data.GetBlockPosition() && other.data.ToFinalize() == finalize.data {
			return other
		}
	}
	return nil
}

// listExpectedVotes returns the earlier votes whose groups are expected to vote in a round too.
func (p *Pool) listExpectedVotes(current *round) (expected []*claim) {
	if current.data.IsFinalize() {
		if blockRound := p.findBlockRound(current); blockRound != nil {
			return blockRound.ownVotes
		}
		return nil
	}
	expected = listLatestVotes(p.roundsBySlot[current.data.GetBlockSlot()], current.data.Position)
	if expected != nil {
		return expected
	}
	return listLatestVotes(p.rounds, current.data.Position)
}

// listLatestVotes returns the own votes of the block rounds at the latest position before end that has any.
func listLatestVotes(rounds []*round, end types.Position) (expected []*claim) {
	var latest types.Position
	for _, other := range rounds {
		switch position := other.data.Position; {
		case other.data.IsFinalize() || !position.IsBefore(end) || len(other.ownVotes) == 0:
		case position.IsAfter(latest):
			latest, expected = position, other.ownVotes
		case position == latest:
			expected = slices.Concat(expected, other.ownVotes)
		}
	}
	return expected
}

func (p *Pool) hasExpectedVotes(current *round) bool {
	expected := p.listExpectedVotes(current)
	return len(expected) > 0 && !slices.ContainsFunc(expected, func(earlier *claim) bool {
		if slices.ContainsFunc(current.ownVotes, func(counted *claim) bool { return counted.vote.GroupID == earlier.vote.GroupID }) {
			return false
		}
		_, canVote := current.voters.FindIndex(earlier.vote.GroupID)
		return canVote
	})
}

// getFlushTime returns when the round's next sums are due (GRID-FLUSH-2). It returns the zero time if there is nothing to flush.
func (p *Pool) getFlushTime(current *round) time.Time {
	if current.needsVerifiedFlush {
		return p.now.Monotonic
	}
	if !current.hasUnflushedVotes || len(current.ownVotes) == 0 || current.isComplete() && (current.flushCount > 0 || current.data.IsFinalize()) {
		return time.Time{}
	}
	present, total := sumWeights(current.ownVotes), current.voters.GetMemberWeight(p.Self.Member)
	if present == total || len(current.ownVotes) >= p.GetVoteLimit() || !current.hasFlushedExpected && p.hasExpectedVotes(current) {
		return p.now.Monotonic
	}
	ratio := min(float64(total-present)/float64(present), maxMissingRatio)
	delay := max(current.getSpread(), p.findBlockRound(current).getSpread()) + time.Duration(float64(p.tick)*(1+ratio*ratio))
	wait := min(delay<<min(current.flushCount, maxFlushDoublings), maxFlushWaitTicks*p.tick)
	if current.flushCount > 0 {
		return current.lastFlushAt.Add(wait)
	}
	flushTime := current.getLastVoteTime().Add(wait)
	var weight uint64
	for _, counted := range current.ownVotes {
		weight += counted.weight
		switch {
		case 4*weight < 3*total:
		case p.canFlushUnverified(current): // A further flush costs no pairing.
			return p.now.Monotonic
		default:
			return getEarlier(flushTime, counted.arrivedAt.Add(p.tick))
		}
	}
	return flushTime
}

// sumOwnVotes returns the verified sum of the counted votes, or nil if none is valid.
func (p *Pool) sumOwnVotes(current *round) *claim {
	for current.ownSum == nil && len(current.ownVotes) > 0 {
		current.ownSum = p.verifySum(current, slices.Clone(current.ownVotes))
	}
	return current.ownSum
}

// claimOwnVotes makes the sum of the counted votes this node's claim, and returns it or nil.
func (p *Pool) claimOwnVotes(current *round) *claim {
	sum := p.sumOwnVotes(current)
	if sum != nil {
		current.replaceOwnClaim(sum)
	}
	return sum
}

func (p *Pool) flushRound(current *round) {
	collectors := p.selectLinks(func(link *Origin) bool { return p.isForeign(link) && link.isCollector(current) })
	if len(current.ownVotes) > 0 && !p.flushUnverified(current, collectors) {
		p.sendSum(p.claimOwnVotes(current), collectors...)
	}
	current.hasUnflushedVotes, current.needsVerifiedFlush = false, false
	if len(current.ownVotes) == 0 {
		return
	}
	if current.flushCount == 0 {
		current.firstFlushAt, current.requestsFrom, current.requestCount = p.now.Monotonic, p.now.Monotonic, 0
	}
	current.flushCount++
	current.lastFlushAt, current.hasFlushedExpected = p.now.Monotonic, p.hasExpectedVotes(current)
}

// sendSum sends a verified claim, unless it is nil.
func (p *Pool) sendSum(sum *claim, targets ...*Origin) {
	if sum != nil {
		p.sendFrame(wire.KindMemberSum, &sum.MemberSum, targets...)
	}
}

// getRepairTime returns when a member with few votes sends its sum to every foreign link (GRID-REPAIR-1).
func (p *Pool) getRepairTime(current *round) time.Time {
	if current.certificate != nil || current.isRepaired || current.flushCount == 0 || len(current.ownVotes) == 0 ||
		2*sumWeights(current.ownVotes) >= current.voters.GetMemberWeight(p.Self.Member) {
		return time.Time{}
	}
	afterFlush, afterVote := current.firstFlushAt.Add(repairAfterFlushTicks*p.tick), current.getLastVoteTime().Add(repairAfterVoteTicks*p.tick)
	if afterFlush.After(afterVote) {
		return afterFlush
	}
	return afterVote
}

func (p *Pool) answerSumRequest(current *round, origin *Origin) {
	peer, clockSlot := current.ensurePeer(origin), p.getClockSlot()
	if clockSlot < peer.nextSumSlot {
		return
	}
	ownSum := p.sumOwnVotes(current) // Its verification may add a ban, which is not an answer.
	actionCount := len(p.actions)
	p.sendSum(ownSum, origin)
	for _, other := range current.claims { // The votes of foreign signers are in no sum (GRID-DEVELOPMENT-1).
		if other.vote != nil && slices.ContainsFunc(other.vote.origins, func(source *Origin) bool { return source.IsSigner }) {
			p.sendFrame(wire.KindPointVote, &other.vote.PointVote, origin)
		}
	}
	if len(p.actions) > actionCount {
		peer.nextSumSlot = clockSlot + 1
	}
}
