package types

import (
	"cmp"
	"fmt"
	"strconv"
)

// The layout of a segment's position: SegmentBase + 128 * slot + 32 * view + number.
const (
	// SegmentBase is the lowest encoded value that is not a plain slot.
	SegmentBase = 1 << 39
	// ViewCount is the number of proposers that a slot can have.
	ViewCount = 4
	// MaxSegments is the highest segment number, and the most segments in one slot.
	MaxSegments = positionsPerView - 1

	positionsPerView = 32
	positionsPerSlot = ViewCount * positionsPerView
)

// Position locates a block on the chain. Before version 3 it is the block's slot (a plain position); from version 3
// it is a segment's slot, view and number. It is a struct because the order of the encoded integers is not the order
// of the positions: use Compare, IsBefore and IsAfter. == is valid. The zero value is the position of the genesis block.
//
// SSZ and JSON encode it as a uint64, and fmt prints that integer.
type Position struct{ encoded uint64 }

// NewPlainPosition returns the position of a version 1 or 2 block in slot, which precedes every segment of that slot.
// slot is below SegmentBase.
func NewPlainPosition(slot uint64) Position { return Position{slot} }

// NewSegmentPosition returns the position of a segment. slot is below 2^32, view below ViewCount and number at most MaxSegments.
func NewSegmentPosition(slot, view, number uint64) Position {
	return Position{SegmentBase + positionsPerSlot*slot + positionsPerView*view + number}
}

// NewInitialPosition returns the position of the block that the slot's scheduled proposer signs first in a protocol version.
func NewInitialPosition(version, slot uint64) Position {
	if version < Version3 {
		return NewPlainPosition(slot)
	}
	return NewSegmentPosition(slot, 0, 1)
}

// DecodePosition is the inverse of Position.Encode.
func DecodePosition(encoded uint64) Position { return Position{encoded} }

// Encode returns the integer that stands for p on the wire and in files. Do not compare such integers.
func (p Position) Encode() uint64 { return p.encoded }

// IsSegment reports whether p has the form of version 3.
func (p Position) IsSegment() bool { return p.encoded >= SegmentBase }

// GetOrder returns an integer that ascends along every chain. It suits sorted database keys.
func (p Position) GetOrder() uint64 {
	if p.IsSegment() {
		return p.encoded - SegmentBase
	}
	return positionsPerSlot * p.encoded
}

// GetSlot returns the slot of p, for the clock, ages, epochs, expiry and draws.
func (p Position) GetSlot() uint64 { return p.GetOrder() / positionsPerSlot }

// GetView returns the view of p, which is 0 for a plain position.
func (p Position) GetView() uint64 { return p.GetOrder() % positionsPerSlot / positionsPerView }

// GetNumber returns the number of p within its view, which is 0 for a plain position.
func (p Position) GetNumber() uint64 { return p.GetOrder() % positionsPerView }

// IsInitial reports whether p is plain or has view 0 and number 1: a block that needs no certificate of its parent.
func (p Position) IsInitial() bool { return !p.IsSegment() || p.GetView() == 0 && p.GetNumber() == 1 }

// GetSuccessor returns the position from which a reader continues after the block at p: no later block of that chain is before it.
// For a segment that is not its view's last, it is also the position of the next segment in the same view.
func (p Position) GetSuccessor() Position { return Position{p.encoded + 1} }

// GetBoundary returns the latest checkpoint boundary at or before p, as a plain position.
func (p Position) GetBoundary(config Config) Position {
	return NewPlainPosition(config.Boundary(p.GetSlot()))
}

// Compare returns -1, 0 or 1 if p is before, at or after other. It fits slices.SortFunc as Position.Compare.
func (p Position) Compare(other Position) int { return cmp.Compare(p.GetOrder(), other.GetOrder()) }

// IsBefore reports whether p is strictly before other.
func (p Position) IsBefore(other Position) bool { return p.Compare(other) < 0 }

// IsAfter reports whether p is strictly after other.
func (p Position) IsAfter(other Position) bool { return p.Compare(other) > 0 }

// MaxPosition returns the later of two positions.
func MaxPosition(first, second Position) Position {
	if second.IsAfter(first) {
		return second
	}
	return first
}

// MinPosition returns the earlier of two positions.
func MinPosition(first, second Position) Position {
	if second.IsBefore(first) {
		return second
	}
	return first
}

// String returns the encoded integer in decimal, as the API accepts it.
func (p Position) String() string { return strconv.FormatUint(p.encoded, 10) }

// Format implements fmt.Formatter, so that %d, %s and %v all print the encoded integer.
func (p Position) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, fmt.FormatString(state, 'd'), p.encoded)
}

// MarshalText implements encoding.TextMarshaler, so that encoding/json writes a decimal string.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) error {
	encoded, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("position=%.40q, expected a decimal uint64", text)
	}
	p.encoded = encoded
	return nil
}
