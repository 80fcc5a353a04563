package verify

import (
	"crypto/sha256"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// GetSigners returns the union of a certificate's aggregates, or nil if STF-CERT-4 fails.
func GetSigners(committee *state.Committee, certificate *types.Certificate) types.Bits {
	commit, plain := &certificate.Commit, &certificate.Plain
	if !committee.IsWellFormed(commit) || !committee.IsWellFormed(plain) || commit.Bits.CountCommon(plain.Bits) > 0 {
		return nil
	}
	return commit.Bits.Union(plain.Bits)
}

// PrepareCertificate returns one item for each non-empty aggregate of a well-formed certificate, commit first.
// It returns false where SET-4 fails without a pairing.
func (v *Verifier) PrepareCertificate(committee *state.Committee, certificate *types.Certificate) (items []bls.Item, isValid bool) {
	for part, aggregate := range []*types.Aggregate{&certificate.Commit, &certificate.Plain} {
		var keys []types.BLSKey
		for index := range aggregate.Bits.All {
			keys = append(keys, committee.Entries[index].PublicKey)
		}
		if len(keys) == 0 && aggregate.Signature == types.EmptyAggregateSignature {
			continue
		}
		item, isValid := v.Prepare(keys, v.GetVoteSigningRoot(&types.Vote{Data: certificate.Data, Commit: part == 0}), aggregate.Signature)
		if !isValid {
			return nil, false
		}
		items = append(items, item)
	}
	return items, true
}

// NoteCertificate remembers a certificate that is the sum of verified aggregates, because a block often has the same one.
func (v *Verifier) NoteCertificate(certificate *types.Certificate) {
	for _, aggregate := range []*types.Aggregate{&certificate.Commit, &certificate.Plain} {
		if aggregate.Signature == types.EmptyAggregateSignature && aggregate.Bits.Count() > 0 {
			return // The keys sum to infinity (CRYPTO-BLS-1).
		}
	}
	v.certificates.Add(sha256.Sum256(types.Encode(certificate)), struct{}{})
}

// VerifyCertificate implements STF-CERT-4 to STF-CERT-6 for the committee that the certificate's sets_root names. Its error is a RuleError.
func (v *Verifier) VerifyCertificate(committee *state.Committee, certificate *types.Certificate) error {
	signers := GetSigners(committee, certificate)
	if signers == nil {
		return types.Reject("STF-CERT-4", "wrong_certificate_bits", "the aggregates have %d and %d bits, expected %d each and disjoint",
			certificate.Commit.Bits.Len(), certificate.Plain.Bits.Len(), len(committee.Entries))
	}
	if !committee.IsQuorum(signers) {
		return types.Reject("STF-CERT-5", "no_quorum", "%d signers of %d hold less than two thirds of the stake", signers.Count(), len(committee.Entries))
	}
	if v.certificates.Contains(sha256.Sum256(types.Encode(certificate))) {
		return nil
	}
	if items, isValid := v.PrepareCertificate(committee, certificate); !isValid || bls.FindInvalid(items) != nil {
		return types.Reject("STF-CERT-6", "bad_certificate_signature", "an aggregate for slot=%d does not verify", certificate.Data.Slot)
	}
	return nil
}
