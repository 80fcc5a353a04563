package types

import (
	"cmp"
	"fmt"
	"log/slog"
)

const (
	// firstSegmentEncoding starts the encodings of segments. Plain slots are below it.
	firstSegmentEncoding = 1 << 39
	numbersPerView       = 32
	// ViewCount is the number of views in a slot: its proposer's and one for each backup.
	ViewCount     = 4
	ordersPerSlot = ViewCount * numbersPerView
	// MaxSegmentsPerSlot is the highest segment number, and the highest segment limit.
	MaxSegmentsPerSlot = numbersPerView - 1
)

// Position orders the blocks of a chain. It is a plain slot before protocol version 3, and from then on
// a segment's slot, view and number. Its SSZ type is uint64, but the order of that integer is wrong: every
// segment would outrank every plain slot, also on a branch that has postponed the upgrade.
type Position struct{ encoding uint64 }

// DecodePosition is the inverse of Encode.
func DecodePosition(encoding uint64) Position { return Position{encoding} }

// NewPlainPosition returns the position of slot itself, which precedes the slot's segments.
func NewPlainPosition(slot uint64) Position { return Position{slot} }

// NewSegmentPosition takes a view below ViewCount and a number up to MaxSegmentsPerSlot.
func NewSegmentPosition(slot, view, number uint64) Position {
	return Position{firstSegmentEncoding + ordersPerSlot*slot + numbersPerView*view + number}
}

// NewInitialPosition returns the position of the block with which a slot's proposer starts.
func NewInitialPosition(version Version, slot uint64) Position {
	if version.HasSegments() {
		return NewSegmentPosition(slot, 0, 1)
	}
	return NewPlainPosition(slot)
}

// NewSlotEnd returns the highest position of slot, as a bound for searches.
func NewSlotEnd(slot uint64) Position {
	return NewSegmentPosition(slot, ViewCount-1, MaxSegmentsPerSlot)
}

// Encode returns the integer of the wire, the API and the store.
func (p Position) Encode() uint64 { return p.encoding }

// IsSegment reports whether p is not a plain slot.
func (p Position) IsSegment() bool { return p.encoding >= firstSegmentEncoding }

// IsZero reports whether p is the genesis block's.
func (p Position) IsZero() bool { return p.encoding == 0 }

func (p Position) getOrder() uint64 {
	if p.IsSegment() {
		return p.encoding - firstSegmentEncoding
	}
	return ordersPerSlot * p.encoding
}

// GetSlot implements get_slot.
func (p Position) GetSlot() uint64 { return p.getOrder() / ordersPerSlot }

// GetSlotOffset orders the positions of one slot. It is 0 for a plain slot.
func (p Position) GetSlotOffset() uint8 { return uint8(p.getOrder() % ordersPerSlot) }

// GetView returns 0 for a plain slot.
func (p Position) GetView() uint64 { return uint64(p.GetSlotOffset()) / numbersPerView }

// GetNumber returns 0 for a plain slot.
func (p Position) GetNumber() uint64 { return uint64(p.GetSlotOffset()) % numbersPerView }

// IsInitial reports whether p is a plain slot, or has view 0 and number 1.
func (p Position) IsInitial() bool { return !p.IsSegment() || p.GetSlotOffset() == 1 }

// ContinuesView reports whether p is a segment with the slot and the view of parent.
func (p Position) ContinuesView(parent Position) bool {
	return p.IsSegment() && parent.IsSegment() && p.GetSlot() == parent.GetSlot() && p.GetView() == parent.GetView()
}

// IsViewChange reports whether p starts a backup's view.
func (p Position) IsViewChange() bool { return p.GetView() > 0 && p.GetNumber() == 1 }

// IsFirstInSlot reports whether a block at p is the first of its slot, given its parent's position.
func (p Position) IsFirstInSlot(parent Position) bool { return p.GetSlot() > parent.GetSlot() }

// GetSuccessor returns the lowest position that a descendant of the block at p can have.
func (p Position) GetSuccessor() Position { return Position{p.encoding + 1} }

// Compare returns -1, 0 or 1, by get_order.
func (p Position) Compare(other Position) int { return cmp.Compare(p.getOrder(), other.getOrder()) }

// IsBefore reports whether p < other, by get_order.
func (p Position) IsBefore(other Position) bool { return p.getOrder() < other.getOrder() }

// IsAfter reports whether p > other, by get_order.
func (p Position) IsAfter(other Position) bool { return other.IsBefore(p) }

// IsAtOrBefore reports whether p <= other, by get_order.
func (p Position) IsAtOrBefore(other Position) bool { return !other.IsBefore(p) }

// IsAtOrAfter reports whether p >= other, by get_order.
func (p Position) IsAtOrAfter(other Position) bool { return !p.IsBefore(other) }

// MaxPosition returns the later of two positions.
func MaxPosition(a, b Position) Position {
	if b.IsAfter(a) {
		return b
	}
	return a
}

// MinPosition returns the earlier of two positions.
func MinPosition(a, b Position) Position {
	if b.IsBefore(a) {
		return b
	}
	return a
}

// Format implements fmt.Formatter. It prints the encoding, which the API takes as an id.
func (p Position) Format(state fmt.State, verb rune) {
	fmt.Fprintf(state, fmt.FormatString(state, verb), p.encoding)
}

// LogValue implements slog.LogValuer.
func (p Position) LogValue() slog.Value { return slog.Uint64Value(p.encoding) }
