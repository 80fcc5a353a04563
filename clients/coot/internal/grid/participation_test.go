package grid

import (
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestPendingGroupIsAbsentAfterTwoObservationsOfItsCommittee(t *testing.T) {
	network := testchain.New(t, 1, 1)
	opened := network.OpenChain(new(memstore.Store), chain.Options{})
	pool := New(Options{Chain: testChain{opened.Tree, opened.States}, Verifier: network.Verifier, Clock: network.Clock})
	head, added := opened.GetView().HeadState, types.SetEntry{GroupID: 4, Member: 1, Stake: 3}
	earlier := head.Committee
	head.Committee = state.NewCommittee(types.Sets{Active: earlier.Active, Pending: append(slices.Clone(earlier.Active), added)})
	for index, committee := range []*state.Committee{earlier, head.Committee, head.Committee} {
		if absent := pool.ListAbsentGroups(); slices.Contains(absent, added) {
			t.Fatalf("GRID-ABSENT-1: absent=%v after %d observations, expected no group 4", absent, index)
		}
		signers := types.NewBits(len(committee.Entries))
		for signerIndex := range 3 {
			signers.Set(signerIndex)
		}
		pool.participation.addObservation(uint64(index), committee, signers)
	}
	absent := pool.ListAbsentGroups()
	if share := head.Committee.ComputeAbsentShare(absent); share.AbsentStake != 4 || share.TotalStake != 7 || !share.PreventsQuorum() {
		t.Fatalf("GRID-ABSENT-1: absent=%v share=%+v, expected 4 of the pending set's 7", absent, share)
	}
	if share := head.Committee.ComputeAbsentShare(absent[:1]); share.AbsentStake != 1 || share.TotalStake != 4 || share.PreventsQuorum() {
		t.Fatalf("GRID-ABSENT-1: share=%+v without group 4, expected 1 of the active set's 4", share)
	}
}

func TestNewHeadsInAStallCauseNoFurtherPolls(t *testing.T) {
	network := testchain.New(t, 1, 1)
	opened, tip := network.OpenChain(new(memstore.Store), chain.Options{}), network.Genesis
	pool := New(Options{Chain: testChain{opened.Tree, opened.States}, Verifier: network.Verifier, Clock: network.Clock, Random: rand.New(rand.NewPCG(1, 2))})
	var pollSlots []int64
	for slot := range uint64(10) {
		tip = network.ExtendChain(tip, slot+1, types.BlockBody{})
		network.ImportBlocks(opened, tip)
		network.Clock.Set(network.GetSlotStart(int64(slot + 2)))
		pool.HandleSlot(true)
		pollSlots = append(pollSlots, pool.participation.pollSlot)
	}
	if actual, expected := slices.Compact(pollSlots), []int64{2, 3, 7, 11}; !slices.Equal(actual, expected) {
		t.Fatalf("GRID-ABSENT-1: poll_slots=%v, expected %v", actual, expected)
	}
}
