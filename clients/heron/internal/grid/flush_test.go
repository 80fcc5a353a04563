package grid

import (
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// GRID-FLUSH-2. The node's member has the eight groups 0, 2, .. 14, and no time passes.
func TestFlushesThatWaitForNoTimer(t *testing.T) {
	g := &testGrid{Network: fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 16, Version: 3})}
	g.head = Head{Root: g.Genesis.Root, State: g.Genesis.State}
	g.Clock.Advance(g.Rules.Config.Slots(1))
	g.data = types.VoteData{BlockRoot: types.Root{1}, SetsRoot: g.Genesis.State.Committee.Root}
	p, own := NewPool(Options{Rules: g.Rules, Clock: g.Clock, Chain: g, Random: rand.New(rand.NewPCG(0, 0))}), Origin{Key: types.EdKey{1}}
	p.OpenLink(own, 1)
	p.OpenLink(Origin{Key: types.EdKey{2}, Member: 1}, 1)
	for _, test := range []struct {
		number, voteCount  uint64
		expectedVoteCounts []uint64
	}{
		{1, 7, nil},               // A verified sum waits a tick after three quarters.
		{2, 8, []uint64{6, 7, 8}}, // Three quarters, the last expected group, and all groups.
		{3, 8, []uint64{6, 8}},
		{4, 5, nil},
		{5, 7, []uint64{5}},
	} {
		g.data.Position = types.NewSegmentPosition(1, 0, test.number)
		var flushedVoteCounts []uint64
		for index := range test.voteCount {
			fixture.CheckError(t, p.HandleFrame(own.Key, wire.NewFrame(wire.KindVote, g.MakeVote(g.data, 2*index))))
			if len(p.TakeActions().Messages) > 0 {
				flushedVoteCounts = append(flushedVoteCounts, index+1)
			}
		}
		if !slices.Equal(flushedVoteCounts, test.expectedVoteCounts) {
			t.Errorf("segment %d was flushed at vote counts=%v, expected %v", test.number, flushedVoteCounts, test.expectedVoteCounts)
		}
	}
}
