package committee_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestSumOfKeysEqualsThatOfTheSingleKeys(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8, testchain.UseGroups(12, 4))
	verifier, entries := builder.Verifier, slices.Clone(builder.State.Core.Sets.Active)
	const negatedIndex, invalidIndex, signFlag = 8, 11, 0x20
	entries[4].Member = 1 // Member 0 keeps two groups, whose keys cancel.
	entries[negatedIndex].PublicKey = entries[0].PublicKey
	entries[negatedIndex].PublicKey[0] ^= signFlag
	entries[invalidIndex].PublicKey = types.BLSKey{}
	voters, random := committee.New(types.Sets{Active: entries}), rand.New(rand.NewPCG(1, 2))
	for range 300 {
		bits := ssz.NewBitlist(len(entries))
		var keys []bls.PublicKey
		for index := range entries {
			if random.IntN(3) == 0 {
				continue
			}
			bits.Set(index)
			if index != invalidIndex {
				keys = append(keys, *verifier.ParseKey(&entries[index].PublicKey))
			}
		}
		actual := verifier.SumKeys(voters, bits)
		if (actual == nil) != bits.Get(invalidIndex) || actual != nil && !actual.Equals(bls.SumPublicKeys(keys)) {
			t.Fatalf("bits=%08b: the sum is %v, expected that of the %d keys, or nil with the invalid one", bits, actual, len(keys))
		}
	}
}
