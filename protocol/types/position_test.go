package types

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
)

func TestPositionsAreOrderedAcrossBothForms(t *testing.T) {
	ascending := []Position{
		{}, NewPlainPosition(7), NewSegmentPosition(7, 0, 1), NewSegmentPosition(7, 0, 31), NewSegmentPosition(7, 3, 1),
		NewPlainPosition(8), NewSegmentPosition(1<<32-1, 3, 31), NewPlainPosition(SegmentBase - 1),
	}
	for index, first := range ascending {
		for otherIndex, second := range ascending {
			if first.IsBefore(second) != (index < otherIndex) || first.IsAfter(second) != (index > otherIndex) {
				t.Errorf("%d.Compare(%d)=%d, expected the order of indices %d and %d", first, second, first.Compare(second), index, otherIndex)
			}
			if MaxPosition(first, second) != ascending[max(index, otherIndex)] || MinPosition(first, second) != ascending[min(index, otherIndex)] {
				t.Errorf("maximum=%d and minimum=%d of %d and %d", MaxPosition(first, second), MinPosition(first, second), first, second)
			}
		}
	}
}

func TestPositionIsEncodedAsItsInteger(t *testing.T) {
	const encoded = uint64(1<<39 + 128*5 + 32*2 + 3)
	position := NewSegmentPosition(5, 2, 3)
	if actual := []uint64{position.GetSlot(), position.GetView(), position.GetNumber(), position.Encode()}; !slices.Equal(actual, []uint64{5, 2, 3, encoded}) {
		t.Errorf("(slot, view, number, encoded)=%v, expected 5, 2, 3 and %d", actual, encoded)
	}
	if !slices.Equal(ssz.MarshalUnchecked(position), ssz.MarshalUnchecked(encoded)) || ssz.HashTreeRoot(position) != ssz.HashTreeRoot(encoded) {
		t.Errorf("SSZ=%x, expected that of uint64 %d", ssz.MarshalUnchecked(position), encoded)
	}
	var decoded Position
	text := ssz.MarshalJSON(position)
	if err := json.Unmarshal(text, &decoded); err != nil || decoded != position || string(text) != fmt.Sprintf(`"%d"`, position) {
		t.Errorf("JSON=%s decodes as %d (error=%v), expected the decimal string of %d", text, decoded, err, encoded)
	}
}

func TestLastClosedSlotDependsOnTheFormOfTheSource(t *testing.T) {
	newBlockProof := func(position Position) FinalityProof {
		return FinalityProof{Data: FinalizeVote{Position: position}.Encode().Data}
	}
	newEpochProof := func(source Position) FinalityProof {
		return FinalityProof{Data: VoteData{Source: Justified{Position: source}}}
	}
	for _, c := range []struct {
		proof    FinalityProof
		expected uint64
	}{
		{newBlockProof(NewPlainPosition(9)), 9}, {newBlockProof(NewSegmentPosition(9, 3, 31)), 8},
		{newEpochProof(NewPlainPosition(9)), 8}, {newEpochProof(NewSegmentPosition(9, 0, 1)), 7}, {newEpochProof(NewSegmentPosition(3, 0, 1)), 0},
	} {
		if actual := c.proof.GetLastClosedSlot(Config{SlotsPerCheckpoint: 4}); actual != c.expected {
			t.Errorf("%s proof of source=%d closes slot=%d, expected %d", c.proof.GetKind(), c.proof.Data.Source.Position, actual, c.expected)
		}
	}
}
