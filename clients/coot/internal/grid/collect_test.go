package grid

import (
	"errors"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// BenchmarkCollectBelowAQuorum times a collector's work for its own votes and for the sums of 25 members, from four links each.
func BenchmarkCollectBelowAQuorum(b *testing.B) {
	const memberCount, groupsPerMember, sendingCount, linksPerMember = 40, 15, 25, 4
	network := testchain.New(b, 1, 1, testchain.UseVersion3, func(genesis *types.Genesis) {
		genesis.Members, genesis.Groups, genesis.Validators = nil, nil, nil
		for groupID := range uint64(memberCount * groupsPerMember) {
			if groupID < memberCount {
				genesis.Members = append(genesis.Members, types.GenesisMember{PublicKey: testchain.GetPublicKey(1<<32 + groupID)})
			}
			key := bls.NewSecretKey([]byte{2, byte(groupID >> 8), byte(groupID)}).GetPublicKey().Bytes()
			genesis.Groups = append(genesis.Groups, types.GenesisGroup{Member: groupID % memberCount, PublicKey: key, ValidatorCount: 1})
			genesis.Validators = append(genesis.Validators, types.GenesisValidator{PublicKey: key, Stake: 1})
		}
	})
	opened, committee := network.OpenChain(new(memstore.Store), chain.Options{}), network.Genesis.State.Committee
	data := types.VoteData{Round: types.NewSegmentPosition(1, 0, 2).Encoded, SetsRoot: committee.Root}
	network.Clock.Set(network.GetSlotStart(1))
	var votes, sums [][]byte
	for _, index := range committee.ListMemberEntries(0) {
		votes = append(votes, types.Encode(&types.PointVote{
			Vote: types.Vote{Data: data, Commit: true}, GroupID: uint64(index), Signature: new(bls.Signature).EncodePoint(),
		}))
	}
	for member := range uint64(sendingCount) {
		certificate := network.SignCertificate(data, 0)
		certificate.Commit.Bits = types.NewBits(len(committee.Entries))
		for _, index := range committee.ListMemberEntries(1 + member) {
			certificate.Commit.Bits.Set(index)
		}
		sums = append(sums, types.Encode(&types.MemberSum{Member: 1 + member, Votes: *encodeCertificatePoints(certificate)}))
	}
	for b.Loop() {
		pool := New(Options{Chain: testChain{opened.Tree, opened.States}, Verifier: network.Verifier, Clock: network.Clock, Random: rand.New(rand.NewPCG(1, 2))})
		pool.HandleImport(&data)
		pool.HandleLinkState(Origin{Key: types.EdKey{'o'}}, 1)
		for index := range byte(sendingCount * linksPerMember) {
			pool.HandleLinkState(Origin{Key: types.EdKey{'f', index}, Member: 1 + uint64(index%sendingCount)}, 16)
		}
		var err error
		for _, vote := range votes[1:] {
			err = errors.Join(err, pool.HandleFrame(types.EdKey{'o'}, KindVote, vote))
		}
		for index := range byte(sendingCount * linksPerMember) {
			err = errors.Join(err, pool.HandleFrame(types.EdKey{'f', index}, KindUnverifiedSum, sums[index%sendingCount]))
		}
		if err != nil || pool.CountVerifications() > 0 {
			b.Fatalf("error=%v verification_count=%d, expected neither", err, pool.CountVerifications())
		}
	}
}
