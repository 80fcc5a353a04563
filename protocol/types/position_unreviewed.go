package types

// Unreviewed returns the encoded integer. It marks a use that still treats a position as a slot.
func (p Position) Unreviewed() uint64 { return p.encoded }

// UnreviewedPosition returns the position with this encoding. It marks a use that still treats a slot as a position.
func UnreviewedPosition(encoded uint64) Position { return Position{encoded} }
