package grid

import (
	"maps"
	"math"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	ticksPerSlot    = 120
	maxWaitTicks    = 30
	maxMissingRatio = 4
)

type flushHistory struct {
	flushCount    int
	lastFlushMs   int64
	flushedGroups consensus.Signers
}

func getGroups(votes []*term) consensus.Signers {
	groups := consensus.Signers{}
	for _, t := range votes {
		groups[t.vote.GroupID] = true
	}
	return groups
}

func containsAll(groups, subset consensus.Signers) bool {
	for groupID := range subset {
		if !groups[groupID] {
			return false
		}
	}
	return true
}

// getSpreadMs returns the time in which the middle third of votes arrived.
func getSpreadMs(votes []*term) int64 {
	if len(votes) == 0 {
		return 0
	}
	return votes[2*len(votes)/3].arrivalMs - votes[len(votes)/3].arrivalMs
}

func (n *Node) flushDueRounds() {
	for _, r := range n.rounds {
		isFinished := r.isComplete && (r.flushCount > 0 || r.data.IsFinalize())
		if isFinished || !n.isFlushDue(r) {
			continue
		}
		sum, ok := n.sumOwnVotes(r)
		if ok {
			r.flushHistory = flushHistory{r.flushCount + 1, n.nowMs, r.getSigners(sum.Votes.Commit, sum.Votes.Plain)}
			n.addClaim(r, &term{MemberSum: sum, link: ownFlush, isClaim: true, isVerified: true})
		}
	}
}

func (n *Node) getOwnGroups(r *round) consensus.Signers {
	groups := consensus.Signers{}
	for _, entry := range r.committee {
		if entry.Member == n.member {
			groups[entry.GroupID] = true
		}
	}
	return groups
}

// getBlockVotes returns the own votes in the block round of r's block.
func (n *Node) getBlockVotes(r *round) []*term {
	for _, other := range n.rounds {
		if other.data.Position == r.data.GetBlockPosition() && other.data.BlockRoot == r.data.BlockRoot {
			return other.selectTerms(false)
		}
	}
	return nil
}

// getExpectedGroups returns the groups that voted last time, so that an absent one delays only one round.
func (n *Node) getExpectedGroups(r *round) consensus.Signers {
	expected, latest := consensus.Signers{}, types.Position{}
	for _, other := range n.rounds {
		votes := other.selectTerms(false)
		if len(votes) == 0 || other.data.IsFinalize() || !other.data.Position.IsBefore(r.data.Position) || other.data.Position.IsBefore(latest) {
			continue
		}
		if other.data.Position.IsAfter(latest) {
			expected, latest = consensus.Signers{}, other.data.Position
		}
		maps.Copy(expected, getGroups(votes))
	}
	if r.data.IsFinalize() {
		expected = getGroups(n.getBlockVotes(r))
	}
	if len(expected) == 0 {
		return n.getOwnGroups(r)
	}
	return expected
}

// isFlushDue reports whether a time of GRID-FLUSH-2 has come for votes that no flush has covered.
func (n *Node) isFlushDue(r *round) bool {
	votes, own := r.selectTerms(false), n.getOwnGroups(r)
	present := getGroups(votes)
	if containsAll(r.flushedGroups, present) {
		return false
	}
	tickMs := float64(n.Config.SlotDurationMs) / ticksPerSlot
	hasWaited := func(startMs int64, waitMs float64) bool {
		return float64(n.nowMs-startMs) >= min(waitMs, maxWaitTicks*tickMs)
	}
	ratio := min(float64(r.getWeight(own)-r.getWeight(present))/float64(r.getWeight(present)), maxMissingRatio)
	delayMs := float64(max(getSpreadMs(votes), getSpreadMs(n.getBlockVotes(r)))) + tickMs*(1+ratio*ratio)
	if r.flushCount > 0 {
		expected := n.getExpectedGroups(r)
		hasLastExpectedGroup := containsAll(present, expected) && !containsAll(r.flushedGroups, expected)
		return containsAll(present, own) || hasLastExpectedGroup || hasWaited(r.lastFlushMs, math.Ldexp(delayMs, r.flushCount))
	}
	for index, vote := range votes {
		if 4*r.getWeight(getGroups(votes[:index+1])) >= 3*r.getWeight(own) && hasWaited(vote.arrivalMs, tickMs) {
			return true
		}
	}
	return containsAll(present, n.getExpectedGroups(r)) || hasWaited(votes[len(votes)-1].arrivalMs, delayMs)
}
