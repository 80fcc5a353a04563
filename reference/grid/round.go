package grid

import (
	"cmp"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// ownFlush is the link index of the node's own claim.
const ownFlush = -1

// term is one vote or one sum, with the link that answers for it.
type term struct {
	types.MemberSum
	link int
	// vote is nil for a sum.
	vote      *types.PointVote
	arrivalMs int64
	// isClaim is false for an own vote, which counts only through a flush.
	isClaim    bool
	isVerified bool
}

type round struct {
	data      types.VoteData
	sets      types.Sets
	committee []types.SetEntry
	// terms is in order of arrival.
	terms                      []*term
	hasCertificate, isComplete bool
	isAnswered                 map[linkAndSlot]bool
	flushHistory
}

func (n *Node) openRound(data types.VoteData, sets types.Sets) *round {
	for _, r := range n.rounds {
		if r.data == data {
			return r
		}
	}
	r := &round{data: data, sets: sets, committee: consensus.GetCommittee(sets), isAnswered: map[linkAndSlot]bool{}}
	n.rounds = append(n.rounds, r)
	return r
}

// selectTerms returns the claims or the own votes, with only the first vote of each group.
func (r *round) selectTerms(isClaim bool) (terms []*term) {
	isCounted := map[uint64]bool{}
	for _, t := range r.terms {
		if t.isClaim != isClaim || t.vote != nil && isCounted[t.vote.GroupID] {
			continue
		}
		if t.vote != nil {
			isCounted[t.vote.GroupID] = true
		}
		terms = append(terms, t)
	}
	return terms
}

func (r *round) getSigners(aggregates ...types.PointAggregate) consensus.Signers {
	var bits []types.Aggregate
	for _, aggregate := range aggregates {
		bits = append(bits, types.Aggregate{Bits: aggregate.Bits})
	}
	return consensus.GetSigners(r.committee, bits...)
}

func (r *round) getWeight(groups consensus.Signers) (weight uint64) {
	for _, entry := range r.committee {
		if groups[entry.GroupID] {
			weight += entry.Stake
		}
	}
	return weight
}

// addTerms adds disjoint terms.
func (r *round) addTerms(terms []*term) types.PointCertificate {
	var commits, plains []types.PointAggregate
	for _, t := range terms {
		commits, plains = append(commits, t.Votes.Commit), append(plains, t.Votes.Plain)
	}
	return types.PointCertificate{Data: r.data, Commit: r.addAggregates(commits), Plain: r.addAggregates(plains)}
}

func (r *round) addAggregates(aggregates []types.PointAggregate) types.PointAggregate {
	sum := types.PointAggregate{Bits: make([]ssz.Bit, len(r.committee))}
	var points []bls.Point
	for _, aggregate := range aggregates {
		points = append(points, aggregate.Signature)
		for index, bit := range aggregate.Bits {
			sum.Bits[index] = sum.Bits[index] || bit
		}
	}
	sum.Signature, _ = bls.AddPoints(points) // After an error the point is zero, which never verifies.
	return sum
}

func (n *Node) isValid(r *round, votes types.PointCertificate) bool {
	return transition.CheckCertificateSignatures(n.Chain, r.sets, compressVotes(votes)) == nil
}

// verifySingly drops each invalid term and bans its origin (GRID-VERIFY-1), except
// for a vote from an own link, whose node forwarded it unverified.
func (n *Node) verifySingly(r *round, terms []*term) {
	for _, t := range terms {
		t.isVerified = n.isValid(r, t.Votes)
	}
	for _, t := range terms {
		if t.isVerified {
			continue
		}
		r.terms = slices.DeleteFunc(r.terms, func(other *term) bool { return other == t })
		if t.vote == nil || n.linkMembers[t.link] != n.member {
			n.banLink(t.link)
		}
	}
}

// addClaim replaces the origin's earlier sum for the same member.
func (n *Node) addClaim(r *round, claim *term) {
	r.terms = slices.DeleteFunc(r.terms, func(t *term) bool { return t.vote == nil && t.link == claim.link && t.Member == claim.Member })
	r.terms = append(r.terms, claim)
	n.collectClaims(r)
}

// chooseClaims is step 1 of GRID-COLLECT-1. Claims of different members are disjoint, so one order serves all.
func (r *round) chooseClaims() (chosen []*term) {
	claims := r.selectTerms(true)
	slices.SortStableFunc(claims, func(a, b *term) int {
		return cmp.Or(
			cmp.Compare(r.getWeight(r.getSigners(b.Votes.Commit, b.Votes.Plain)), r.getWeight(r.getSigners(a.Votes.Commit, a.Votes.Plain))),
			cmp.Compare(r.getWeight(r.getSigners(b.Votes.Commit)), r.getWeight(r.getSigners(a.Votes.Commit))))
	})
	taken := consensus.Signers{}
	for _, claim := range claims {
		signers := r.getSigners(claim.Votes.Commit, claim.Votes.Plain)
		isShared := func(entry types.SetEntry) bool { return signers[entry.GroupID] && taken[entry.GroupID] }
		if !slices.ContainsFunc(r.committee, isShared) {
			maps.Copy(taken, signers)
			chosen = append(chosen, claim)
		}
	}
	return chosen
}

// isImprovedBy reports whether votes would be the round's first certificate, or would complete it.
func (r *round) isImprovedBy(votes types.PointCertificate) bool {
	if r.hasCertificate {
		return !r.isComplete && r.getSigners(votes.Commit).AreQuorum(r.sets)
	}
	return r.getSigners(votes.Commit, votes.Plain).AreQuorum(r.sets)
}

func (n *Node) collectClaims(r *round) {
	for {
		claims := r.chooseClaims()
		sum := r.addTerms(claims)
		if !r.isImprovedBy(sum) {
			return
		}
		if n.isValid(r, sum) {
			n.acceptCertificate(r, sum)
			return
		}
		n.verifySingly(r, claims)
	}
}

func (n *Node) addCertificate(r *round, link int, votes types.PointCertificate) {
	if !r.isImprovedBy(votes) {
		return
	}
	if n.isValid(r, votes) {
		n.acceptCertificate(r, votes)
	} else {
		n.banLink(link)
	}
}

func (n *Node) acceptCertificate(r *round, votes types.PointCertificate) {
	r.hasCertificate, r.isComplete = true, r.getSigners(votes.Commit).AreQuorum(r.sets)
	n.results.Certificates = append(n.results.Certificates, compressVotes(votes))
}
