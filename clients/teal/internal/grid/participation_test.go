package grid

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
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

func TestVotedSlotFollowsEachNewHeadThatMoreThanAThirdVotesFor(t *testing.T) {
	f := newFixture(t) // Each of the three own groups has a sixth of the stake.
	for index, test := range []struct{ voterCount, expectedSlot uint64 }{{2, 0}, {3, 2}, {3, 3}, {3, 4}, {2, 4}, {3, 6}} {
		changed := f.chain
		changed.Head = f.builder.SignVote(0, true).Vote.Data
		f.handleEvent(changed)
		for groupID := range test.voterCount {
			f.submitVote(groupID, changed.Head, true)
		}
		f.clock = time.UnixMilli(f.Verifier.GetSlotStartMs(int64(index + 2)))
		f.handleEvent(SlotStarted{})
		f.clock = f.clock.Add(f.Verifier.GetDuration(1) / 2)
		f.handleEvent(TimerExpired{})
		if slot := f.GetVotedSlot(); slot != test.expectedSlot {
			t.Errorf("head_slot=%d: voted_slot=%d, expected %d", changed.Head.Slot, slot, test.expectedSlot)
		}
		f.builder.Extend(1, state.Candidates{}, nil)
	}
	f.handleEvent(VotersObserved{BlockSlot: 1, GroupIDs: []uint64{0, 1, 2, 3}, Committee: f.chain.HeadSchedule.Committee})
	if slot := f.GetVotedSlot(); slot != 6 {
		t.Errorf("voted_slot=%d after an older certificate, expected 6", slot)
	}
}
