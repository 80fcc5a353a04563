package grid

import (
	"bytes"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// aggregate is an aggregate with its signature decoded.
type aggregate struct {
	bits      types.Bits
	signature bls.Signature
}

// term is a vote, a sum or a certificate, in the form in which it is added.
type term struct {
	commit, plain aggregate
	// isOffCurve marks a signature that does not decode, and so fails in any sum.
	isOffCurve bool
	// isVerified says that the term has verified by itself. A valid sum says nothing about its terms, because errors can cancel.
	isVerified bool
	// isUnvouched says that its sender does not claim to have verified it (SEGMENT-SUM-1).
	isUnvouched bool
	origins     []Origin
}

func decodeTerm(votes *types.PointCertificate, origin Origin) *term {
	commit, isCommitOnCurve := bls.ParsePoint((*[192]byte)(&votes.Commit.Signature))
	plain, isPlainOnCurve := bls.ParsePoint((*[192]byte)(&votes.Plain.Signature))
	return &term{
		commit: aggregate{votes.Commit.Bits, commit}, plain: aggregate{votes.Plain.Bits, plain},
		isOffCurve: !isCommitOnCurve || !isPlainOnCurve, origins: []Origin{origin},
	}
}

func (t *term) toPointCertificate(data *types.VoteData) *types.PointCertificate {
	return &types.PointCertificate{
		Data:   *data,
		Commit: types.PointAggregate{Bits: t.commit.bits, Signature: t.commit.signature.EncodePoint()},
		Plain:  types.PointAggregate{Bits: t.plain.bits, Signature: t.plain.signature.EncodePoint()},
	}
}

func (t *term) compressCertificate(data *types.VoteData) *types.Certificate {
	return &types.Certificate{
		Data:   *data,
		Commit: types.Aggregate{Bits: t.commit.bits, Signature: t.commit.signature.Bytes()},
		Plain:  types.Aggregate{Bits: t.plain.bits, Signature: t.plain.signature.Bytes()},
	}
}

func (t *term) getSigners() types.Bits { return t.commit.bits.Union(t.plain.bits) }

// hasSameVotes accepts a nil other.
func (t *term) hasSameVotes(other *term) bool {
	return other != nil && bytes.Equal(t.commit.bits, other.commit.bits) && bytes.Equal(t.plain.bits, other.plain.bits)
}

// removeOrigin reports whether nothing vouches for the term any more.
func (t *term) removeOrigin(origin Origin) bool {
	t.origins = slices.DeleteFunc(t.origins, func(other Origin) bool { return other == origin })
	return len(t.origins) == 0 && !t.isVerified
}

// addTerms returns the sum of one or more disjoint terms.
func addTerms(terms []*term) *term {
	if len(terms) == 1 {
		return terms[0]
	}
	var commit, plain bls.SignatureSum
	sum := &term{commit: aggregate{bits: slices.Clone(terms[0].commit.bits)}, plain: aggregate{bits: slices.Clone(terms[0].plain.bits)}}
	for _, added := range terms {
		sum.commit.bits.SetAll(added.commit.bits)
		sum.plain.bits.SetAll(added.plain.bits)
		commit.Add(&added.commit.signature)
		plain.Add(&added.plain.signature)
		sum.isOffCurve = sum.isOffCurve || added.isOffCurve
	}
	sum.commit.signature, sum.plain.signature = commit.GetSignature(), plain.GetSignature()
	return sum
}

func (p *Pool) verifyTerm(current *round, checked *term) bool {
	if !checked.isVerified && !checked.isOffCurve {
		checked.isVerified = p.verifyAggregate(current, &checked.commit, true) && p.verifyAggregate(current, &checked.plain, false)
	}
	return checked.isVerified
}

func (p *Pool) verifyAggregate(current *round, checked *aggregate, isCommit bool) bool {
	if checked.bits.Count() > 0 {
		p.verificationCount++
	}
	return p.options.Verifier.VerifyAggregate(current.committee, &types.Vote{Data: current.data, Commit: isCommit}, checked.bits, &checked.signature)
}

// verifySum returns the sum of terms if it is valid. Otherwise it bisects, removes at least one invalid term
// from the round, and returns nil (GRID-VERIFY-1).
func (p *Pool) verifySum(current *round, terms []*term) *term {
	sum := addTerms(terms)
	if p.verifyTerm(current, sum) {
		return sum
	}
	if len(terms) > 1 {
		p.verifySum(current, terms[:len(terms)/2])
		p.verifySum(current, terms[len(terms)/2:])
		return nil
	}
	p.dropInvalidTerm(current, sum)
	return nil
}

// dropInvalidTerm bans a term's origins, except those that were allowed to send it unverified (GRID-BAN-1, SEGMENT-SUM-2).
func (p *Pool) dropInvalidTerm(current *round, invalid *term) {
	cause := fmt.Errorf("GRID-VERIFY-1: a signature for slot=%d does not verify", current.data.GetSlot())
	voteIndex := slices.IndexFunc(current.votes, func(kept *vote) bool { return &kept.term == invalid })
	isOwnVote := voteIndex >= 0 && current.votes[voteIndex].isOwn
	if voteIndex >= 0 {
		current.removeVote(current.votes[voteIndex])
	}
	if isOwnVote || slices.ContainsFunc(current.claims, func(kept claim) bool { return kept.term == invalid && kept.isOwnFlush() }) {
		p.becomeCautious()
	}
	current.claims = slices.DeleteFunc(current.claims, func(kept claim) bool { return kept.term == invalid })
	for _, origin := range slices.Clone(invalid.origins) {
		switch {
		case invalid.isUnvouched:
			p.refuseMember(origin.Member)
		case voteIndex >= 0 && p.isOwn(origin) && !origin.IsSigner():
			p.actions = append(p.actions, ReportInvalidVote{origin.Key, cause})
		default:
			p.banOrigin(origin, cause)
		}
	}
}
