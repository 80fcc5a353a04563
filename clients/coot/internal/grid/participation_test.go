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
	opened := network.Open(new(memstore.Store), chain.Options{})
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

func TestVotedSlotFollowsEachHeadWithOverAThirdOfTheStake(t *testing.T) {
	network := testchain.New(t, 1, 1)
	opened, tip := network.Open(new(memstore.Store), chain.Options{}), network.Genesis
	pool := New(Options{Chain: testChain{opened.Tree, opened.States}, Verifier: network.Verifier, Clock: network.Clock, Random: rand.New(rand.NewPCG(1, 2))})
	expectAfterPoll := func(voterCount int, expected uint64) {
		t.Helper()
		network.Clock.Set(network.GetSlotStart(pool.getClockSlot() + 1))
		pool.HandleSlot(true)
		voters := types.NewBits(testchain.MemberCount)
		for index := range voterCount {
			voters.Set(index)
		}
		pool.openRound(new(tip.State.GetVoteData(tip.Root))).claims = []claim{{signers: voters}}
		network.Clock.Set(network.Clock.Now().Add(network.GetDuration(0.5)))
		pool.HandleTimer()
		if actual := pool.GetVotedSlot(); actual != expected {
			t.Fatalf("GRID-ABSENT-3: head_slot=%d voted_slot=%d, expected %d", tip.Header.Slot, actual, expected)
		}
	}
	const lastVotedSlot = 6
	for slot := uint64(1); slot <= lastVotedSlot; slot++ {
		tip = network.Extend(tip, slot, types.BlockBody{})
		network.Import(opened, tip)
		expectAfterPoll(2, slot)
	}
	for range pollIntervalSlots {
		expectAfterPoll(2, lastVotedSlot)
	}
	pool.HandleSlot(false)
	tip = network.Extend(tip, uint64(pool.getClockSlot()), types.BlockBody{})
	network.Import(opened, tip)
	expectAfterPoll(1, lastVotedSlot)
}
