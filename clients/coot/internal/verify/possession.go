package verify

import (
	"crypto/sha256"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// possessionBatchLength proofs share one multi-pairing.
const possessionBatchLength = 32

// VerifyPossessions reports whether every validator's proof of possession verifies. keys has their decoded keys.
// It remembers recent successes, because one operation is checked in gossip, in each build and confirmation, and at import.
func (v *Verifier) VerifyPossessions(keys []bls.PublicKey, validators []types.NewValidator) bool {
	hasher := sha256.New()
	for index := range validators {
		hasher.Write(validators[index].PublicKey[:])
		hasher.Write(validators[index].PossessionProof[:])
	}
	digest := [sha256.Size]byte(hasher.Sum(nil))
	if v.possessions.Contains(digest) {
		return true
	}
	var hasFailed atomic.Bool
	parallel.RunRanges(len(validators), possessionBatchLength, 1, func(start, end int) {
		if !hasFailed.Load() && !verifyPossessionBatch(keys[start:end], validators[start:end]) {
			hasFailed.Store(true)
		}
	})
	if !hasFailed.Load() {
		v.possessions.Add(digest, struct{}{})
	}
	return !hasFailed.Load()
}

func verifyPossessionBatch(keys []bls.PublicKey, validators []types.NewValidator) bool {
	checks := make([]bls.Check, len(validators))
	for index := range validators {
		signature, err := bls.ParseSignature(validators[index].PossessionProof)
		if err != nil {
			return false
		}
		checks[index] = bls.Check{Key: &keys[index], Message: bls.HashPossession(validators[index].PublicKey), Signature: &signature}
	}
	return bls.VerifyBatch(checks)
}
