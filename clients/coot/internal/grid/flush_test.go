package grid

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func (f *sumFixture) receiveOwnVotes(data types.VoteData, groupIDs ...uint64) {
	for _, groupID := range groupIDs {
		vote := &types.PointVote{Vote: types.Vote{Data: data, Commit: true}, GroupID: groupID, Signature: f.signVotes(data, groupID, groupID).Commit.Signature}
		if err := f.pool.HandleFrame(f.links[0].Key, KindVote, types.Encode(vote)); err != nil {
			f.t.Fatal(err)
		}
	}
}

func TestUnverifiedSumIsFlushedAtThreeQuartersAndWithTheLastExpectedGroup(t *testing.T) {
	f := newSumFixture(t, testchain.AddGroups(11), func(genesis *types.Genesis) { genesis.Validators[1].Stake = 100 })
	verified, unverified := slices.Repeat([]uint8{KindSum}, 4), slices.Repeat([]uint8{KindUnverifiedSum}, 4)
	threeQuarters := []uint64{0, 4, 5, 6, 7, 8, 9, 10, 11}
	initial, second := f.startSlot(1)
	f.receiveOwnVotes(initial, slices.Concat(threeQuarters, []uint64{12, 13})...)
	f.expectActions("GRID-FLUSH-2: verified sum within a tick")
	f.Clock.Set(f.Clock.Now().Add(f.pool.tick))
	f.expectActions("GRID-FLUSH-2: verified sum after a tick", verified...)

	f.receiveOwnVotes(second, threeQuarters[1:]...)
	f.expectActions("GRID-FLUSH-2: below three quarters")
	f.receiveOwnVotes(second, threeQuarters[0])
	f.expectActions("GRID-FLUSH-2: three quarters", unverified...)
	f.receiveOwnVotes(second, 12)
	f.expectActions("GRID-FLUSH-2: one expected group is missing")
	f.receiveOwnVotes(second, 13)
	f.expectActions("GRID-FLUSH-2: last expected group", unverified...)
}

func TestUnexpectedVoteAfterAFlushWaits(t *testing.T) {
	f := newSumFixture(t, testchain.AddGroups(3))
	_, second := f.startSlot(1)
	unverified := slices.Repeat([]uint8{KindUnverifiedSum}, 4)
	f.receiveOwnVotes(second, 0)
	f.pool.TakeActions()
	f.receiveOwnVotes(second.GetFinalizeData(), 0)
	f.expectActions("GRID-FLUSH-2: expected group", unverified...)
	f.receiveOwnVotes(second.GetFinalizeData(), 4, 5)
	f.expectActions("GRID-FLUSH-2: unexpected groups")
	f.receiveOwnVotes(second.GetFinalizeData(), 6)
	f.expectActions("GRID-FLUSH-2: all groups", unverified...)
}
