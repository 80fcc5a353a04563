package checker

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// segmentTree builds the signatures of one group for the segments that it has added.
type segmentTree map[types.Root]types.BlockHeader

// addSegment adds a child that has its parent's certificate.
func (t segmentTree) addSegment(parent types.BlockHeader, slot, view, number uint64) types.BlockHeader {
	header := types.BlockHeader{
		Position: types.NewSegmentPosition(slot, view, number), ParentRoot: parent.Root(), JustifiedPosition: parent.Position, Height: uint64(len(t)),
	}
	t[header.Root()] = header
	return header
}

func signBlock(header types.BlockHeader) *recording.Signature {
	return &recording.Signature{Header: &header}
}

func signVote(header types.BlockHeader) *recording.Signature {
	data := types.VoteData{Position: header.Position, BlockRoot: header.Root()}
	data.Source.Position, data.Source.Root = header.JustifiedPosition, header.ParentRoot
	return &recording.Signature{Vote: &types.Vote{Data: data}}
}

func signFinalizeVote(header types.BlockHeader) *recording.Signature {
	vote := types.NewFinalizeVote(header).Encode()
	return &recording.Signature{Vote: &vote}
}

func TestPlantedFaultsWithinASlot(t *testing.T) {
	tree := segmentTree{}
	base := tree.addSegment(types.BlockHeader{}, 4, 0, 1)
	first := tree.addSegment(base, 5, 0, 1)
	second, otherSecond := tree.addSegment(first, 5, 0, 2), tree.addSegment(first, 5, 0, 2)
	third, otherThird := tree.addSegment(second, 5, 0, 3), tree.addSegment(otherSecond, 5, 0, 3)
	viewChange, siblingViewChange, emptyViewChange := tree.addSegment(second, 5, 1, 1), tree.addSegment(first, 5, 1, 1), tree.addSegment(base, 5, 1, 1)
	nextSlot, nextSlotOnFirst := tree.addSegment(second, 6, 0, 1), tree.addSegment(first, 6, 0, 1)
	unsigned := types.BlockHeader{Position: second.Position, ParentRoot: first.Root(), JustifiedPosition: first.Position}
	committed, misplaced, lowSource := signVote(second), signVote(second), signVote(third)
	committed.Vote.Commit, misplaced.Vote.Data.Position, lowSource.Vote.Data.Source = true, third.Position, signVote(first).Vote.Data.Source

	const twoBlocks, twoVotes = "signed two blocks", "signed two votes"
	type log = []*recording.Signature
	for name, test := range map[string]struct {
		logged log
		// expectedText is in a violation. If it is empty, there is none.
		expectedText string
	}{
		"one chain": {log{
			signBlock(first), signVote(first), signFinalizeVote(first), signBlock(second), signVote(second), signVote(second),
			signVote(viewChange), signFinalizeVote(second), signFinalizeVote(viewChange),
		}, ""},
		"a backup votes for the segment that its own lost to": {log{signVote(first), signBlock(siblingViewChange), signVote(second)}, ""},
		"the next slot drops an uncertified segment":          {log{signVote(first), signVote(second), signVote(nextSlotOnFirst)}, ""},
		"the next slot keeps a finalized segment":             {log{signVote(second), signFinalizeVote(second), signVote(nextSlot)}, ""},

		"two blocks at one position":             {log{signBlock(second), signBlock(otherSecond)}, twoBlocks},
		"a block on a sibling":                   {log{signBlock(second), signBlock(otherThird)}, twoBlocks},
		"blocks on two branches, the last first": {log{signBlock(siblingViewChange), signBlock(first), signBlock(second)}, twoBlocks},
		"two votes at one position":              {log{signVote(second), signVote(otherSecond)}, twoVotes},
		"two commit bits":                        {log{signVote(second), committed}, twoVotes},
		"a vote for a sibling's child":           {log{signVote(second), signVote(otherThird)}, twoVotes},
		"a vote that skips a segment":            {log{signVote(first), signVote(third)}, twoVotes},
		"a view change below the last vote":      {log{signVote(first), signVote(second), signVote(siblingViewChange)}, twoVotes},
		"a view change without the slot's first": {log{signVote(first), signVote(emptyViewChange)}, twoVotes},
		"the old view after a view change":       {log{signVote(second), signVote(viewChange), signVote(third)}, twoVotes},
		"a vote for a segment nobody signed":     {log{signVote(first), signVote(unsigned)}, twoVotes},
		"a vote with another position":           {log{signVote(first), misplaced}, twoVotes},
		"a lower source":                         {log{signVote(second), lowSource}, "SIGNER-VOTE-1"},
		"a finalize vote for a sibling":          {log{signVote(second), signFinalizeVote(otherSecond)}, "without a block vote"},
		"the next slot drops a locked segment":   {log{signVote(second), signFinalizeVote(second), signVote(nextSlotOnFirst)}, "SIGNER-LOCK-1"},
		"a finalize vote for a dropped segment":  {log{signVote(second), signVote(nextSlotOnFirst), signFinalizeVote(second)}, "for another branch"},
	} {
		// Only the order of sources depends on the record, so a conflict within a slot is a violation even if that was lost.
		for _, faults := range [][]recording.Fault{nil, {{Action: recording.Wipe, Nodes: []int{0}, Process: recording.ProcessSigner}}} {
			if faults != nil && !strings.HasPrefix(test.expectedText, "signed two") {
				continue
			}
			history := &recording.History{Manifest: recording.Manifest{Nodes: make([]recording.Node, 1), Faults: faults}}
			a := &audit{History: history, config: types.Config{SlotDurationMs: 1000, SlotsPerEpoch: 8, SlotsPerCheckpoint: 8}, result: newResult(history)}
			a.signedHeaders, a.lastState = tree, &types.State{Core: types.StateCore{Shape: types.BaseShape + 1, UpgradeVersion: types.Version3}}
			a.checkGroupLog(0, test.logged)
			violations := strings.Join(a.result.GetCheck(P3).Violations, "\n")
			if (violations == "") != (test.expectedText == "") || !strings.Contains(violations, test.expectedText) {
				t.Errorf("%s, faults=%v: violations=%q, expected %q", name, faults, violations, test.expectedText)
			}
		}
	}
}
