package grid

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxVotesPerOrigin is how many different votes of one group and position an origin may add: enough for evidence.
const maxVotesPerOrigin = 2

// findCopies returns the votes of a group with this data.slot, in all rounds.
func (n *Node) findCopies(groupID uint64, position types.Position) (copies []*term) {
	for _, r := range n.rounds {
		for _, t := range r.terms {
			if r.data.Position == position && t.vote != nil && t.vote.GroupID == groupID {
				copies = append(copies, t)
			}
		}
	}
	return copies
}

func (n *Node) addVote(r *round, link int, vote types.PointVote) {
	copies := n.findCopies(vote.GroupID, r.data.Position)
	hasDifferentCopy := slices.ContainsFunc(copies, func(t *term) bool { return *t.vote != vote })
	copies = slices.DeleteFunc(copies, func(t *term) bool { return t.link != link })
	if len(copies) >= maxVotesPerOrigin || len(copies) == 1 && *copies[0].vote == vote {
		return
	}

	index, _ := consensus.FindEntry(r.committee, vote.GroupID)
	added := &term{MemberSum: types.MemberSum{Member: r.committee[index].Member, Votes: r.addTerms(nil)}, link: link, vote: &vote, arrivalMs: n.nowMs}
	aggregate := &added.Votes.Plain
	if vote.Vote.Commit {
		aggregate = &added.Votes.Commit
	}
	aggregate.Bits[index], aggregate.Signature = true, vote.Signature
	// Only a development network lets such a vote through (GRID-DEVELOPMENT-1).
	added.isClaim = added.Member != n.member || n.linkMembers[link] != n.member
	r.terms = append(r.terms, added)

	if hasDifferentCopy {
		n.resolveCopies(vote.GroupID, r.data.Position)
	}
	if added.isClaim {
		n.collectClaims(r)
	}
}

// resolveCopies finds out whether differing votes are a forgery or a double signature (GRID-VOTE-2).
func (n *Node) resolveCopies(groupID uint64, position types.Position) {
	for _, t := range n.findCopies(groupID, position) {
		data := t.Votes.Data
		n.verifySingly(n.openRound(data, n.knownSets[data.SetsRoot]), []*term{t})
	}
	valid := n.findCopies(groupID, position)
	if slices.ContainsFunc(valid, func(t *term) bool { return t.vote.Vote != valid[0].vote.Vote }) {
		n.isOffender[groupID] = true
	}
}

// sumOwnVotes returns the verified sum of the own votes. ok is false if none is left.
func (n *Node) sumOwnVotes(r *round) (sum types.MemberSum, ok bool) {
	for {
		votes := r.selectTerms(false)
		sum = types.MemberSum{Member: n.member, Votes: r.addTerms(votes)}
		if n.isValid(r, sum.Votes) {
			return sum, len(votes) > 0
		}
		n.verifySingly(r, votes)
	}
}

func (n *Node) answerSumRequest(r *round, link int) {
	key := linkAndSlot{link, n.getClockSlot()}
	if r.isAnswered[key] {
		return
	}
	sum, ok := n.sumOwnVotes(r)
	if ok {
		r.isAnswered[key] = true
		n.results.Sums = append(n.results.Sums, sum)
	}
}
