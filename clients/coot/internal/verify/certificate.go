package verify

import (
	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// GetSigners returns the union of a certificate's aggregates, or nil if STF-CERT-4 fails.
func GetSigners(committee *state.Committee, commit, plain types.Bits) types.Bits {
	if commit.Len() != len(committee.Entries) || plain.Len() != len(committee.Entries) || commit.CountCommon(plain) > 0 {
		return nil
	}
	return commit.Union(plain)
}

// VerifyAggregate verifies the sum of some groups' signatures of a vote (SET-4). signers must be well formed.
func (v *Verifier) VerifyAggregate(committee *state.Committee, vote *types.Vote, signers types.Bits, signature *bls.Signature) bool {
	key := v.loadCommitteeKeys(committee).sumKeys(signers)
	return key != nil && bls.VerifyAggregate(key, func() *bls.Message { return v.loadMessage(v.GetVoteSigningRoot(vote)) }, signature)
}

// PrepareVote hashes a commit vote to the curve before the votes arrive, which takes that time off the round's critical path.
func (v *Verifier) PrepareVote(data types.VoteData) {
	v.loadMessage(v.GetVoteSigningRoot(&types.Vote{Data: data, Commit: true}))
}

// NoteCertificate remembers a certificate of which both aggregates have passed VerifyAggregate, because a block often has the same one.
func (v *Verifier) NoteCertificate(certificate *types.Certificate) {
	v.certificates.Add(merkle.HashBytes(types.Encode(certificate)), struct{}{})
}

func (v *Verifier) isCertificateNoted(certificate *types.Certificate) bool {
	return v.certificates.Contains(merkle.HashBytes(types.Encode(certificate)))
}

// VerifyCertificate checks the bits, the quorum and the signatures (STF-CERT-4 to STF-CERT-6) for the committee that the
// certificate's sets_root names. Its error is a RuleError.
func (v *Verifier) VerifyCertificate(committee *state.Committee, certificate *types.Certificate) error {
	signers := GetSigners(committee, certificate.Commit.Bits, certificate.Plain.Bits)
	if signers == nil {
		return types.Reject("STF-CERT-4", types.CodeWrongCertificateBits, "the aggregates have %d and %d bits, expected %d each and disjoint",
			certificate.Commit.Bits.Len(), certificate.Plain.Bits.Len(), len(committee.Entries))
	}
	if !committee.IsQuorum(signers) {
		return types.Reject("STF-CERT-5", types.CodeNoQuorum, "%d signers of %d hold less than two thirds of the stake", signers.Count(), len(committee.Entries))
	}
	if v.isCertificateNoted(certificate) {
		return nil
	}
	for _, aggregate := range []*types.Aggregate{&certificate.Commit, &certificate.Plain} {
		vote := &types.Vote{Data: certificate.Data, Commit: aggregate == &certificate.Commit}
		signature, err := bls.ParseSignature(aggregate.Signature)
		if err != nil || !v.VerifyAggregate(committee, vote, aggregate.Bits, &signature) {
			return types.Reject("STF-CERT-6", types.CodeBadCertificateSignature, "the aggregate with commit=%t for slot=%d does not verify",
				vote.Commit, vote.Data.GetPosition())
		}
	}
	v.NoteCertificate(certificate)
	return nil
}
