package sdk

import "puddlewick.example/puddlewick/protocol/types"

// firstPosition is the earliest position of a block with a body. The genesis block has none.
var firstPosition = types.NewPlainPosition(1)

// PositionRange is the positions from From to before End.
type PositionRange struct {
	From types.Position `json:"from"`
	End  types.Position `json:"end"`
}

// IsEmpty reports whether r has no position.
func (r PositionRange) IsEmpty() bool { return !r.From.IsBefore(r.End) }

// getLastSlot returns the slot of the last position of r, which is not empty.
func (r PositionRange) getLastSlot() uint64 {
	return types.DecodePosition(r.End.Encode() - 1).GetSlot()
}

// GetSlotEnd returns the last position that a block of slot can have. types.NewPlainPosition gives the first.
func GetSlotEnd(slot uint64) types.Position {
	return types.NewSegmentPosition(slot, types.ViewCount-1, types.MaxSegments)
}

// resolvePosition returns the position of a block in a JSON response. A node that lacks version 3 gives only its slot (API-JSON-2).
func resolvePosition(position types.Position, slot uint64) types.Position {
	if position == (types.Position{}) {
		return types.NewPlainPosition(slot)
	}
	return position
}

// isFirstPossible reports whether no chain can have a block from the position from to before position.
func isFirstPossible(position, from types.Position) bool {
	return position.Compare(from) == 0 || position.IsInitial() && position.GetSlot() == from.GetSlot()
}
