package verify_test

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

func TestPossessionsAreVerifiedInEveryBatchAndOnlyOnce(t *testing.T) {
	const validatorCount = 70
	keys, validators := make([]bls.PublicKey, validatorCount), make([]types.NewValidator, validatorCount)
	for index := range validators {
		secret := bls.NewSecretKey([]byte{2, byte(index)})
		keys[index] = *secret.GetPublicKey()
		validators[index].PublicKey = keys[index].Bytes()
		validators[index].PossessionProof = secret.Sign(bls.HashPossession(keys[index].Bytes())).Bytes()
	}
	verifier := verify.New(testchain.New(t, 1, 1).Network)
	if !verifier.VerifyPossessions(keys, validators) {
		t.Fatal("valid proofs are refused")
	}
	// Without keys, any verification would fail.
	if !verifier.VerifyPossessions(make([]bls.PublicKey, validatorCount), validators) {
		t.Error("the same proofs were verified again")
	}
	for _, index := range []int{0, 31, 32, validatorCount - 2} {
		swapped := slices.Clone(validators)
		swapped[index].PossessionProof, swapped[index+1].PossessionProof = validators[index+1].PossessionProof, validators[index].PossessionProof
		for range 2 {
			if verifier.VerifyPossessions(keys, swapped) {
				t.Errorf("GOV-SET-6: the proofs pass with index=%d and the next swapped", index)
			}
		}
	}
}
