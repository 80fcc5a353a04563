package grid

import "testing"

// GRID-ABSENT-3: no block gets a certificate. 6 of the 18 groups are exactly a third.
func TestVotedSlotFollowsEachHeadThatOverAThirdVotesFor(t *testing.T) {
	g := newTestGrid(t)
	observer, block := g.nodes[0], g.Genesis
	for index, step := range []struct {
		voterCount   int
		expectedSlot uint64
	}{{7, 0}, {7, 1}, {7, 2}, {7, 3}, {6, 4}, {7, 4}, {0, 6}, {0, 6}} {
		observer.Update()
		if step.voterCount > 0 {
			block = g.Extend(block, 1, false)[0]
			g.head, g.data = Head{Root: block.Root, State: block.State}, block.State.GetVoteData(block.Root)
		}
		for voterIndex := range step.voterCount {
			g.submitVote(t, voterIndex)
		}
		g.runFor(g.Rules.Config.Slots(1) / 2)
		observer.Update()
		if slot := observer.GetVotedSlot(); slot != step.expectedSlot {
			t.Fatalf("voted_slot=%d in slot=%d, expected %d", slot, index+1, step.expectedSlot)
		}
		g.runFor(g.Rules.Config.Slots(1) / 2)
	}
}
