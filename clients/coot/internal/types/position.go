package types

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
)

const (
	// segmentBase is the lowest encoded position of a segment. Lower values are plain slots.
	segmentBase      = 1 << 39
	positionsPerView = 32
	// MaxView is the highest view. Each view above 0 has a backup proposer.
	MaxView          = 3
	positionsPerSlot = positionsPerView * (MaxView + 1)
	// MaxSegmentsPerSlot is also the highest number of a segment within its view.
	MaxSegmentsPerSlot = positionsPerView - 1
)

// Position says where a block is in time: a plain slot before version 3, and then a segment's slot, view and number.
// It is a struct because the encoded values must not be compared: a plain slot follows the segments of all earlier slots.
// As a container of one integer it has that integer's SSZ encoding and root.
type Position struct{ Encoded uint64 }

// LastPosition follows every other position.
var LastPosition = Position{math.MaxUint64}

// NewSlotPosition returns a plain slot, which precedes that slot's segments.
func NewSlotPosition(slot uint64) Position { return Position{slot} }

// NewSegmentPosition returns the position of a version 3 block.
func NewSegmentPosition(slot, view, number uint64) Position {
	return Position{segmentBase + positionsPerSlot*slot + positionsPerView*view + number}
}

// IsSegment reports whether p is not a plain slot.
func (p Position) IsSegment() bool { return p.Encoded >= segmentBase }

// IsZero reports whether p is the position of the genesis block.
func (p Position) IsZero() bool { return p.Encoded == 0 }

func (p Position) getOrder() uint64 {
	if p.IsSegment() {
		return p.Encoded - segmentBase
	}
	return p.Encoded * positionsPerSlot
}

// GetSlot returns the slot that contains p.
func (p Position) GetSlot() uint64 { return p.getOrder() / positionsPerSlot }

// GetOffset returns the order of p within its slot, which is 0 for a plain slot and below 128.
func (p Position) GetOffset() uint64 { return p.getOrder() % positionsPerSlot }

// GetView returns 0 for a plain slot.
func (p Position) GetView() uint64 { return p.GetOffset() / positionsPerView }

// GetNumber returns a segment's number within its view, or 0 for a plain slot.
func (p Position) GetNumber() uint64 { return p.GetOffset() % positionsPerView }

// IsInitial reports whether p is a plain slot or its slot's initial segment: no block of that slot can precede it on a chain.
func (p Position) IsInitial() bool { return !p.IsSegment() || p.GetOffset() == 1 }

// IsViewChange reports whether p is the first segment of a backup proposer.
func (p Position) IsViewChange() bool { return p.GetView() > 0 && p.GetNumber() == 1 }

// GetSuccessor returns a position after p that is not after any child of a block at p.
func (p Position) GetSuccessor() Position { return Position{p.Encoded + 1} }

// Compare orders positions by time.
func (p Position) Compare(other Position) int { return cmp.Compare(p.getOrder(), other.getOrder()) }

// IsBefore reports whether p is strictly earlier than other.
func (p Position) IsBefore(other Position) bool { return p.getOrder() < other.getOrder() }

// IsAfter reports whether p is strictly later than other.
func (p Position) IsAfter(other Position) bool { return p.getOrder() > other.getOrder() }

// SelectEarlier returns the earlier of two positions.
func SelectEarlier(left, right Position) Position {
	if right.IsBefore(left) {
		return right
	}
	return left
}

// SelectLater returns the later of two positions.
func SelectLater(left, right Position) Position {
	if right.IsAfter(left) {
		return right
	}
	return left
}

// Format prints a plain slot as its number, and a segment as slot/view/number, for every verb.
func (p Position) Format(output fmt.State, _ rune) {
	if p.IsSegment() {
		_, _ = fmt.Fprintf(output, "%d/%d/%d", p.GetSlot(), p.GetView(), p.GetNumber())
	} else {
		_, _ = fmt.Fprint(output, p.Encoded)
	}
}

// MarshalText returns the encoded value in decimal, as the API and the vectors have it.
func (p Position) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, p.Encoded, 10), nil }

// IsInSameView reports whether two positions have one slot and view.
func (p Position) IsInSameView(other Position) bool {
	return p.getOrder()/positionsPerView == other.getOrder()/positionsPerView
}
