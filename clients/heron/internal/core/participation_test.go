package core

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// GRID-ABSENT-1: groups 0 to 3 are active with stake 1, and the pending set adds group 4 with stake 6.
func TestParticipationReportsTheWeakerSet(t *testing.T) {
	n := newTestNode(t, fixture.NewNetwork(t, fixture.NewConfig(), 1), chain.Options{}, nil)
	head := n.Chain.GetView().HeadState
	checkAfterObservation := func(signerIndices []int, expectedAbsentStake, expectedTotalStake uint64, expectedGroupIDs ...uint64) {
		t.Helper()
		signers := ssz.NewBitlist(len(head.Committee.Entries))
		for _, index := range signerIndices {
			signers.Set(index)
		}
		n.Votes.AccessPool(func(pool *grid.Pool) { pool.ObserveSigners(head.Committee, signers, 1) })
		actual := n.Votes.GetParticipation()
		isListed := slices.EqualFunc(actual.AbsentGroups, expectedGroupIDs, func(entry types.SetEntry, groupID uint64) bool { return entry.GroupID == groupID })
		if !isListed || actual.AbsentStake != expectedAbsentStake || actual.TotalStake != expectedTotalStake {
			t.Fatalf("%d absent groups with stake %d of %d, expected %v with %d of %d",
				len(actual.AbsentGroups), actual.AbsentStake, actual.TotalStake, expectedGroupIDs, expectedAbsentStake, expectedTotalStake)
		}
	}
	checkAfterObservation([]int{0, 1, 2, 3}, 0, 4)
	sets := &head.Core.Sets
	sets.Pending = append(slices.Clone(sets.Active), types.SetEntry{GroupID: 4, Member: 1, Stake: 6})
	head.Committee = state.NewCommittee(*sets)
	checkAfterObservation([]int{0, 1, 2}, 0, 4) // Only one observation's committee has group 4.
	checkAfterObservation([]int{0, 1, 2}, 7, 10, 3, 4)
	checkAfterObservation([]int{0, 1, 2, 4}, 1, 4, 3)
}
