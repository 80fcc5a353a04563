package grid

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// part is the votes of a term that have one value of commit.
type part struct {
	bits ssz.Bitlist
	// signature is nil in a received term until parseSignatures.
	signature *bls.Signature
}

// term is one or more votes for a round's data: a vote, a member's sum or a certificate.
type term struct {
	commit, plain part
	// signers is the union of both parts' bits.
	signers              ssz.Bitlist
	weight, commitWeight uint64
	// isVerified is set only for a term that was verified by itself: errors can cancel in a sum.
	isVerified bool
	// isUnvouched is set for a claim that came in frame 29.
	isUnvouched bool

	member uint64
	// origins lists those who sent exactly this term, and are banned if it is invalid.
	origins   []Origin
	arrivedAt time.Duration
	// vote is set for a single vote.
	vote *wire.PointVote
	// received is set for a link's sum or certificate.
	received *wire.PointCertificate
}

func newTerm(r *round, commit, plain part) *term {
	t := &term{commit: commit, plain: plain, signers: commit.bits.Union(plain.bits)}
	for index := range t.signers.Indices() {
		entry := &r.committee.Entries[index]
		t.member = entry.Member
		t.weight += entry.Stake
		if commit.bits.Has(index) {
			t.commitWeight += entry.Stake
		}
	}
	return t
}

func newSignatureViolation(r *round) error {
	return newViolation("GRID-VERIFY-1", rule.CodeBadVoteSignature, "a signature for block %s at slot=%d does not verify", r.data.BlockRoot, r.blockSlot)
}

// checkBits implements the part of GRID-FRAME-4 that sums and certificates share.
func checkBits(r *round, votes *wire.PointCertificate) error {
	commit, plain := votes.Commit.Bits, votes.Plain.Bits
	if !r.committee.IsWellFormed(commit) || !r.committee.IsWellFormed(plain) || commit.CountCommon(plain) > 0 || commit.Count()+plain.Count() == 0 {
		return newViolation("GRID-FRAME-4", rule.CodeWrongCertificateBits, "aggregates have %d and %d bits, expected %d each, one set and none set in both",
			commit.Len(), plain.Len(), len(r.committee.Entries))
	}
	return nil
}

// newReceivedTerm takes votes that have passed checkBits.
func newReceivedTerm(r *round, votes *wire.PointCertificate) *term {
	t := newTerm(r, part{bits: votes.Commit.Bits}, part{bits: votes.Plain.Bits})
	t.received = votes
	return t
}

// parseSignatures reports whether both signatures are points of the curve. Most claims are never added, and a
// call of C for each arriving vote would wake the runtime's monitor thread, so points are parsed only on demand.
func (t *term) parseSignatures() bool {
	switch {
	case t.commit.signature != nil:
	case t.vote == nil:
		t.commit.signature, t.plain.signature = bls.ParsePoint(&t.received.Commit.Signature), bls.ParsePoint(&t.received.Plain.Signature)
	case t.vote.Vote.Commit:
		t.commit.signature, t.plain.signature = bls.ParsePoint(&t.vote.Signature), new(bls.Signature)
	default:
		t.commit.signature, t.plain.signature = new(bls.Signature), bls.ParsePoint(&t.vote.Signature)
	}
	return t.commit.signature != nil && t.plain.signature != nil
}

// parseOrRejectTerms reports whether all of terms are parsed. Otherwise it has dropped one, and penalized its origins.
func (p *Pool) parseOrRejectTerms(r *round, terms []*term) bool {
	index := slices.IndexFunc(terms, func(t *term) bool { return !t.parseSignatures() })
	if index >= 0 {
		p.rejectTerm(r, terms[index])
	}
	return index < 0
}

func newVoteTerm(r *round, vote *wire.PointVote, committeeIndex int) *term {
	bitCount := len(r.committee.Entries)
	commit, plain := part{bits: ssz.NewBitlist(bitCount)}, part{bits: ssz.NewBitlist(bitCount)}
	commit.bits.Set(committeeIndex)
	if !vote.Vote.Commit {
		commit, plain = plain, commit
	}
	t := newTerm(r, commit, plain)
	t.vote = vote
	return t
}

// addTerms returns the sum of at least one term. Their signatures are parsed, and their signers are disjoint.
func addTerms(r *round, terms []*term) *term {
	addParts := func(getPart func(*term) part) part {
		bits, signatures := ssz.NewBitlist(len(r.committee.Entries)), make([]*bls.Signature, len(terms))
		for index, t := range terms {
			bits.Merge(getPart(t).bits)
			signatures[index] = getPart(t).signature
		}
		return part{bits, bls.AddSignatures(signatures)}
	}
	sum := newTerm(r, addParts(func(t *term) part { return t.commit }), addParts(func(t *term) part { return t.plain }))
	sum.isVerified = !slices.ContainsFunc(terms, func(t *term) bool { return !t.isVerified })
	return sum
}

// verifyTerm checks both parts separately (SET-4), at most once.
func (p *Pool) verifyTerm(r *round, t *term) bool {
	verifyPart := func(votes part, isCommit bool) bool {
		if votes.bits.Count() == 0 {
			return *votes.signature == bls.Signature{}
		}
		p.actions.PairingCount++
		return p.Rules.BLS.VerifySum(p.Rules.ComputeVoteMessage(&r.data, isCommit), r.committee.SumKeys(votes.bits), votes.signature)
	}
	t.isVerified = t.isVerified || t.parseSignatures() && verifyPart(t.commit, true) && verifyPart(t.plain, false)
	return t.isVerified
}

// addAndVerify returns the verified sum of terms. If the sum fails, it drops at least one invalid
// term, bans its origins and returns nil (GRID-VERIFY-1).
func (p *Pool) addAndVerify(r *round, terms []*term) *term {
	if !p.parseOrRejectTerms(r, terms) {
		return nil
	}
	sum := addTerms(r, terms)
	if p.verifyTerm(r, sum) {
		return sum
	}
	p.rejectInvalidTerms(r, terms)
	return nil
}

// rejectInvalidTerms takes terms whose sum is known to be invalid.
func (p *Pool) rejectInvalidTerms(r *round, terms []*term) {
	unverified := slices.DeleteFunc(slices.Clone(terms), func(t *term) bool { return t.isVerified })
	for _, invalid := range p.findInvalidTerms(r, unverified) {
		p.rejectTerm(r, invalid)
	}
}

// findInvalidTerms bisects terms whose sum is known to be invalid. A sum of valid terms is valid,
// so if the left half verifies, the right half needs no check.
func (p *Pool) findInvalidTerms(r *round, terms []*term) []*term {
	if len(terms) == 1 {
		return terms
	}
	left, right := terms[:len(terms)/2], terms[len(terms)/2:]
	if p.verifyTerm(r, addTerms(r, left)) {
		return p.findInvalidTerms(r, right)
	}
	if p.verifyTerm(r, addTerms(r, right)) {
		return p.findInvalidTerms(r, left)
	}
	return slices.Concat(p.findInvalidTerms(r, left), p.findInvalidTerms(r, right))
}

func (p *Pool) rejectTerm(r *round, invalid *term) {
	p.dropTerm(r, invalid)
	switch {
	case invalid.isUnvouched:
		p.refuseMember(invalid.member)
	case invalid.vote == nil && slices.Contains(invalid.origins, p.Self):
		p.sumOwnVotes(r) // This finds the invalid votes in the node's own claim.
	default:
		for _, origin := range invalid.origins {
			p.penalizeInvalid(r, origin, invalid.vote)
		}
	}
}

// penalizeInvalid bans the origin of an invalid signature, except an own link for a vote: it has
// forwarded that unverified (GRID-BAN-1). vote is nil for a sum.
func (p *Pool) penalizeInvalid(r *round, origin Origin, vote *wire.PointVote) {
	if vote != nil && p.isOwn(origin) {
		p.becomeCautious()
	}
	if vote != nil && p.isOwn(origin) && !origin.IsSigner() {
		p.actions.InvalidVotes = append(p.actions.InvalidVotes, vote)
	} else {
		p.banOrigin(origin, newSignatureViolation(r))
	}
}

func (t *term) toPointCertificate(r *round) *wire.PointCertificate {
	encode := func(votes part) wire.PointAggregate {
		return wire.PointAggregate{Bits: votes.bits, Signature: types.BLSPoint(votes.signature.Serialize())}
	}
	return &wire.PointCertificate{Data: r.data, Commit: encode(t.commit), Plain: encode(t.plain)}
}

func (t *term) toSumFrame(r *round) wire.Frame {
	kind := wire.KindSum
	if !t.isVerified {
		kind = wire.KindUnverifiedSum
	}
	return wire.NewFrame(kind, &wire.MemberSum{Member: t.member, Votes: *t.toPointCertificate(r)})
}

func (t *term) toCertificate(r *round) *types.Certificate {
	compress := func(votes part) types.Aggregate {
		return types.Aggregate{Bits: votes.bits, Signature: types.BLSSignature(votes.signature.Compress())}
	}
	return &types.Certificate{Data: r.data, Commit: compress(t.commit), Plain: compress(t.plain)}
}

func (t *term) toSignedVote() types.SignedVote {
	return types.SignedVote{Vote: t.vote.Vote, GroupID: t.vote.GroupID, Signature: types.BLSSignature(bls.ParsePoint(&t.vote.Signature).Compress())}
}
