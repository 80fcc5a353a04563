package types

import (
	"cmp"
	"fmt"
	"math"
)

const (
	// SegmentBase is the lowest encoding of a segment's position.
	SegmentBase = 1 << 39
	// MaxSegments is the highest segment limit.
	MaxSegments = 31
	// MaxView is the view of a slot's last backup.
	MaxView = 3

	ordersPerView = 32
	ordersPerSlot = 4 * ordersPerView
)

// Position locates a block: a plain slot before version 3, and a slot, a view and a number from then on (POSITION-1).
// It is a struct because encodings must not be compared as integers: a postponed upgrade can leave segments beside
// later plain slots. SSZ encodes and hashes it as its one field.
type Position struct{ Encoded uint64 }

// NewPlainPosition returns the position that precedes all segments of slot, which must be below SegmentBase.
func NewPlainPosition(slot uint64) Position { return Position{slot} }

// NewSegmentPosition returns the position of a segment.
func NewSegmentPosition(slot, view, number uint64) Position {
	return Position{SegmentBase + ordersPerSlot*slot + ordersPerView*view + number}
}

// GetLastPosition returns the highest position within slot.
func GetLastPosition(slot uint64) Position { return NewSegmentPosition(slot, MaxView, MaxSegments) }

// GetMaxPosition returns a position that follows every block.
func GetMaxPosition() Position { return Position{math.MaxInt64} }

// IsSegment reports whether p is a segment's position rather than a plain slot.
func (p Position) IsSegment() bool { return p.Encoded >= SegmentBase }

// IsZero reports whether p is the position of the genesis block.
func (p Position) IsZero() bool { return p.Encoded == 0 }

// GetOrder returns the integer by which positions are sorted.
func (p Position) GetOrder() uint64 {
	if p.IsSegment() {
		return p.Encoded - SegmentBase
	}
	return ordersPerSlot * p.Encoded
}

// GetSlot returns the slot that contains p.
func (p Position) GetSlot() uint64 { return p.GetOrder() / ordersPerSlot }

// GetView returns 0 for the slot's proposer, and 1 to 3 for a backup.
func (p Position) GetView() uint64 { return p.GetOrder() % ordersPerSlot / ordersPerView }

// GetNumber returns the number of a segment within its view, from 1.
func (p Position) GetNumber() uint64 { return p.GetOrder() % ordersPerView }

// IsInitial reports whether p is a plain slot, or has view 0 and number 1 (POSITION-4).
func (p Position) IsInitial() bool { return !p.IsSegment() || p.GetOrder()%ordersPerSlot == 1 }

// IsViewChange reports whether p begins a view above 0.
func (p Position) IsViewChange() bool { return p.GetView() > 0 && p.GetNumber() == 1 }

// GetSuccessor returns the position from which a reader continues after the block at p.
func (p Position) GetSuccessor() Position { return Position{p.Encoded + 1} }

// Compare orders positions ascending.
func (p Position) Compare(other Position) int { return cmp.Compare(p.GetOrder(), other.GetOrder()) }

// IsBefore reports whether p has a lower order than other.
func (p Position) IsBefore(other Position) bool { return p.GetOrder() < other.GetOrder() }

// IsAfter reports whether p has a higher order than other.
func (p Position) IsAfter(other Position) bool { return p.GetOrder() > other.GetOrder() }

// Format prints the encoding, which is what the API takes.
func (p Position) Format(output fmt.State, _ rune) { _, _ = fmt.Fprint(output, p.Encoded) }

// GetLater returns the later of two positions.
func GetLater(a, b Position) Position {
	if b.IsAfter(a) {
		return b
	}
	return a
}

// GetEarlier returns the earlier of two positions.
func GetEarlier(a, b Position) Position {
	if b.IsBefore(a) {
		return b
	}
	return a
}
