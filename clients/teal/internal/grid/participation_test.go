package grid

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestAbsenceCoversThePendingSetAndReportsTheWeakerSet(t *testing.T) {
	f := newFixture(t)
	oldVoters := f.chain.HeadSchedule.Committee
	active := oldVoters.Sets.Active // The stakes are 1, 1, 1 and 3.
	voters := committee.New(types.Sets{Active: active, Pending: append(slices.Clone(active[:3]), types.SetEntry{GroupID: 4, Stake: 2})})
	f.chain.HeadSchedule = &committee.Schedule{Committee: voters}
	for index, test := range []struct {
		voters                  *committee.Committee
		signerIDs, absentIDs    []uint64
		absentStake, totalStake uint64
	}{
		{oldVoters, []uint64{0, 1, 2, 3}, nil, 0, 6},
		{voters, []uint64{0, 1, 2, 3}, nil, 0, 6},
		{voters, []uint64{0, 1, 2}, []uint64{4}, 2, 5},
		{voters, []uint64{0, 1, 2}, []uint64{3, 4}, 3, 6},
	} {
		f.handleEvent(VotersObserved{GroupIDs: test.signerIDs, Committee: test.voters})
		f.expectAbsent(test.absentIDs...)
		if _, absentStake, totalStake := f.ListAbsent(); absentStake != test.absentStake || totalStake != test.totalStake {
			t.Errorf("observation=%d: absent_stake=%d of %d, expected %d of %d", index, absentStake, totalStake, test.absentStake, test.totalStake)
		}
	}
}
