package checker

import (
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestSignaturesOfOneSlotMustLieOnOneChain(t *testing.T) {
	newSegment := func(parent types.BlockHeader, view, number uint64) types.BlockHeader {
		return types.BlockHeader{Position: types.NewSegmentPosition(5, view, number), ParentRoot: parent.Root()}
	}
	first := newSegment(types.BlockHeader{}, 0, 1)
	second := newSegment(first, 0, 2)
	for name, test := range map[string]struct {
		later                  types.BlockHeader
		expectedViolationCount int
	}{
		"the same segment":          {second, 0},
		"the next segment":          {newSegment(second, 0, 3), 0},
		"a view change":             {newSegment(second, 1, 1), 0},
		"the next slot":             {types.BlockHeader{Position: types.NewSegmentPosition(6, 0, 1), ParentRoot: first.Root()}, 0},
		"a sibling in a later view": {newSegment(first, 1, 1), 1},
		"a child at one position":   {newSegment(second, 0, 2), 1},
	} {
		for kind, newSignature := range map[string]func(types.BlockHeader) *recording.Signature{
			"block": func(header types.BlockHeader) *recording.Signature { return &recording.Signature{Header: &header} },
			"vote": func(header types.BlockHeader) *recording.Signature {
				return &recording.Signature{Vote: &types.Vote{Data: types.VoteData{Position: header.Position, BlockRoot: header.Root()}}}
			},
		} {
			history := &recording.History{Manifest: recording.Manifest{Nodes: make([]recording.Node, 1)}}
			a := &audit{History: history, config: types.Config{SlotsPerEpoch: 8, SlotsPerCheckpoint: 8}, result: newResult(history)}
			a.signedHeaders = map[types.Root]types.BlockHeader{first.Root(): first, second.Root(): second, test.later.Root(): test.later}
			a.checkGroup(0, []*recording.Signature{newSignature(first), newSignature(second), newSignature(test.later)})
			if check := a.result.GetCheck(P3); check.ViolationCount != test.expectedViolationCount {
				t.Errorf("%s for %s: violations=%q, expected %d", kind, name, check.Violations, test.expectedViolationCount)
			}
		}
	}
}

func TestFinalityMeasuresCountSlotsAndNotSegments(t *testing.T) {
	a := &audit{config: types.Config{SlotDurationMs: 1000}, finalized: []finalizedBlock{{}}, finalityTimes: []int64{0}}
	// Slot 1 is timely, slot 2 has a late last segment, slot 3 a late first one, and slot 4 a late only one.
	for index, times := range [][]int64{{1200, 1600, 2499}, {2600, 3500}, {4000, 4100}, {5000}} {
		for number, timeMs := range times {
			header := types.BlockHeader{Position: types.NewSegmentPosition(uint64(index+1), 0, uint64(number+1))}
			a.finalized, a.finalityTimes = append(a.finalized, finalizedBlock{header: header}), append(a.finalityTimes, timeMs)
		}
	}
	w := window{fromSlot: 1, toSlot: 4, interval: interval{toMs: 5000}}
	if share, count := a.measureSameSlotFinality(w), a.countFinalizedBlocks(w); share != 0.25 || count != 3 {
		t.Errorf("same_slot_finality_share=%v and finalized_blocks=%v, expected 0.25 and 3", share, count)
	}
}
