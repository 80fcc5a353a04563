package verify

import (
	"fmt"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// makeAggregate returns a committee of groupCount groups, and the aggregate of its first signerCount.
func makeAggregate(verifier *Verifier, vote *types.Vote, groupCount, signerCount int) (*state.Committee, types.Bits, *bls.Signature) {
	memberGroupCount := min(15, (groupCount+1)/2)
	var entries []types.SetEntry
	signers, signature, message := types.NewBits(groupCount), new(bls.Signature), verifier.loadMessage(verifier.GetVoteSigningRoot(vote))
	for index := range groupCount {
		secret := bls.NewSecretKey([]byte{1, byte(index >> 8), byte(index)})
		entries = append(entries, types.SetEntry{GroupID: uint64(index), Member: uint64(index / memberGroupCount),
			PublicKey: secret.GetPublicKey().Bytes(), Stake: 1})
		if index < signerCount {
			signers.Set(index)
			signature.Add(secret.Sign(message))
		}
	}
	entries[groupCount-1].PublicKey = types.BLSKey{} // It does not decode.
	return state.NewCommittee(types.Sets{Active: entries}), signers, signature
}

func TestAggregateVerifiesOnlyForItsSigners(t *testing.T) {
	const groupCount = 7
	verifier, vote := New(types.NewNetwork(types.Config{}, types.Root{})), &types.Vote{Commit: true}
	for signerCount := range groupCount {
		committee, signers, signature := makeAggregate(verifier, vote, groupCount, signerCount)
		if !verifier.VerifyAggregate(committee, vote, signers, signature) {
			t.Errorf("SET-4: signer_count=%d fails, expected it to verify", signerCount)
		}
		signers.Set(signerCount)
		if verifier.VerifyAggregate(committee, vote, signers, signature) {
			t.Errorf("SET-4: signer_count=%d verifies with a further bit, expected it to fail", signerCount)
		}
	}
}

// BenchmarkVerifyAggregate is the wait between the last vote or sum and the frames that it causes.
func BenchmarkVerifyAggregate(b *testing.B) {
	verifier, vote := New(types.NewNetwork(types.Config{}, types.Root{})), &types.Vote{Commit: true}
	for _, signerCount := range []int{15, 405} {
		committee, signers, signature := makeAggregate(verifier, vote, 600, signerCount)
		for _, isPrepared := range []bool{false, true} {
			b.Run(fmt.Sprintf("signers=%d/prepared=%t", signerCount, isPrepared), func(b *testing.B) {
				verifier.LoadKeys(committee)
				for b.Loop() {
					if !isPrepared {
						verifier.messages.Purge()
					}
					if !verifier.VerifyAggregate(committee, vote, signers, signature) {
						b.Fatal("the aggregate does not verify")
					}
				}
			})
		}
	}
}
