package state

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func newTestCommittee(groupCount, memberCount uint64) *Committee {
	var sets types.Sets
	for groupID := range groupCount {
		key := new(bls.PublicKey).From(blst.KeyGen(binary.AppendUvarint(make([]byte, 32), groupID)))
		sets.Active = append(sets.Active, types.SetEntry{GroupID: groupID, Member: groupID % memberCount, Stake: 1, PublicKey: types.BLSKey(key.Compress())})
	}
	return NewCommittee(sets)
}

func TestKeySumsByMemberEqualThoseOfSingleKeys(t *testing.T) {
	committee, random := newTestCommittee(12, 4), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		signers, share := ssz.NewBitlist(12), random.Float64()
		var keys []*bls.PublicKey
		for index := range 12 {
			if random.Float64() < share {
				signers.Set(index)
				keys = append(keys, committee.GetKey(index))
			}
		}
		if *committee.SumKeys(signers) != *bls.AddKeys(keys) {
			t.Fatalf("signers=%x: the sum differs from that of the single keys", signers)
		}
	}
}

// BenchmarkQuorumKey adds the keys of 27 of 40 members.
func BenchmarkQuorumKey(b *testing.B) {
	committee, signers := newTestCommittee(600, 40), ssz.NewBitlist(600)
	for index := range 600 {
		if index%40 < 27 {
			signers.Set(index)
		}
	}
	committee.SumKeys(signers)
	for b.Loop() {
		committee.SumKeys(signers)
	}
}
