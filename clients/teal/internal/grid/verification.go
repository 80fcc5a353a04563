package grid

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

var infinityPoint = wire.BLSPoint{0x40}

func compressPoint(encoded *wire.BLSPoint) (signature types.BLSSignature, isPoint bool) {
	point := bls.ParsePoint(encoded)
	if point == nil {
		return signature, false
	}
	return types.BLSSignature(point.Compress()), true
}

func compressCertificate(votes *wire.PointCertificate) (certificate *types.Certificate, hasPoints bool) {
	commit, isCommitPoint := compressPoint(&votes.Commit.Signature)
	plain, isPlainPoint := compressPoint(&votes.Plain.Signature)
	return &types.Certificate{
		Data: votes.Data, Commit: types.Aggregate{Bits: votes.Commit.Bits, Signature: commit}, Plain: types.Aggregate{Bits: votes.Plain.Bits, Signature: plain},
	}, isCommitPoint && isPlainPoint
}

// verifyVotes applies SET-4 to both aggregates, with the code that verifies a block's certificate.
func (p *Pool) verifyVotes(current *round, votes *wire.PointCertificate) bool {
	p.verificationCount += uint64(min(votes.Commit.Bits.Count(), 1) + min(votes.Plain.Bits.Count(), 1))
	certificate, hasPoints := compressCertificate(votes)
	if !hasPoints {
		return false
	}
	p.Verifier.CachePoint(&certificate.Commit.Signature, bls.ParsePoint(&votes.Commit.Signature))
	return p.Verifier.VerifyBothAggregates(current.voters, certificate)
}

// addAggregates sets one aggregate of sum. It reports false if a term is not a point of the curve.
func addAggregates(sum *claim, terms []*claim, getAggregate func(*claim) *wire.PointAggregate) bool {
	points := make([]bls.Signature, len(terms))
	for index, term := range terms {
		point := bls.ParsePoint(&getAggregate(term).Signature)
		if point == nil {
			return false
		}
		points[index] = *point
		getAggregate(sum).Bits.SetAll(getAggregate(term).Bits)
	}
	getAggregate(sum).Signature = wire.BLSPoint(bls.SumSignatures(points).Serialize())
	return true
}

// addClaims returns the unverified sum of one or more disjoint terms, or nil if one is not a point of the curve.
func (r *round) addClaims(terms []*claim) *claim {
	sum := &claim{MemberSum: r.newEmptySum(terms[0].Member), weight: sumWeights(terms)}
	for _, term := range terms {
		sum.commitWeight += term.commitWeight
	}
	if addAggregates(sum, terms, func(c *claim) *wire.PointAggregate { return &c.Votes.Commit }) &&
		addAggregates(sum, terms, func(c *claim) *wire.PointAggregate { return &c.Votes.Plain }) {
		return sum
	}
	return nil
}

// verifySum adds one or more disjoint terms and returns the sum if it verifies. Otherwise it bisects,
// drops at least one term, and returns nil. A valid sum says nothing about its terms,
// so none of them is marked as verified.
func (p *Pool) verifySum(current *round, terms []*claim) *claim {
	switch sum := current.addClaims(terms); {
	case sum != nil && p.verifyVotes(current, &sum.Votes):
		sum.isVerified = true
		return sum
	case len(terms) > 1:
		p.verifySum(current, terms[:len(terms)/2])
		p.verifySum(current, terms[len(terms)/2:])
	default:
		p.dropInvalid(current, terms[0])
	}
	return nil
}

func (p *Pool) dropInvalid(current *round, invalid *claim) {
	isInvalid := func(other *claim) bool { return other == invalid }
	current.claims, current.ownVotes = slices.DeleteFunc(current.claims, isInvalid), slices.DeleteFunc(current.ownVotes, isInvalid)
	switch {
	case invalid.vote != nil:
		p.dropInvalidVote(invalid.vote)
	case invalid.isSentUnverified:
		p.refuseMember(invalid.Member)
	case invalid.origin != nil:
		p.banOrigin(invalid.origin, types.Reject("GRID-VERIFY-1", types.CodeBadCertificateSignature, "the sum of member=%d for slot=%d does not verify",
			invalid.Member, current.data.GetBlockSlot()))
	default: // This node's own unverified sum.
		p.becomeCautious()
		p.claimOwnVotes(current)
	}
}
