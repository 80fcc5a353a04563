package sdk

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// ChainID is the first 8 bytes of a genesis root.
type ChainID [8]byte

// NewChainID returns the id of the chain that genesisRoot names.
func NewChainID(genesisRoot types.Root) ChainID { return ChainID(genesisRoot[:len(ChainID{})]) }

func (id ChainID) String() string { return hex.EncodeToString(id[:]) }

// Cursor names a transfer on the finalized chain by its block's position and its index there. It is the same on every
// node, and its text form is POSITION-INDEX-CHAIN. The zero value is the start of any chain (API-FEED-1).
type Cursor struct {
	Position types.Position
	Index    uint64
	// ChainID is zero in a cursor of the form POSITION-INDEX, which is accepted only if this chain can have issued it.
	ChainID ChainID
}

// NewCursor returns the cursor that starts the feed with the first block at or after position.
func (v *Verifier) NewCursor(position types.Position) Cursor {
	return Cursor{Position: position, ChainID: NewChainID(v.chain.GenesisRoot)}
}

func (c Cursor) String() string {
	if c.ChainID == (ChainID{}) {
		return fmt.Sprintf("%d-%d", c.Position, c.Index)
	}
	return fmt.Sprintf("%d-%d-%s", c.Position, c.Index, c.ChainID)
}

// Compare orders the cursors of one chain.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(c.Position.Compare(other.Position), cmp.Compare(c.Index, other.Index))
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	positionText, rest, _ := strings.Cut(string(text), "-")
	indexText, chainText, isBound := strings.Cut(rest, "-")
	position, positionError := strconv.ParseUint(positionText, 10, 64)
	index, indexError := strconv.ParseUint(indexText, 10, 64)
	chainID, chainError := hex.DecodeString(chainText)
	if cmp.Or(positionError, indexError, chainError) != nil || isBound && len(chainID) != len(c.ChainID) {
		return fmt.Errorf("cursor=%.70q, expected POSITION-INDEX-CHAIN as the feed prints it, or 0-0", text)
	}
	*c = Cursor{Position: types.DecodePosition(position), Index: index}
	copy(c.ChainID[:], chainID)
	return nil
}

func (v *Verifier) newForeignCursorError(cursor Cursor, reason string) error {
	return fmt.Errorf("%w: cursor=%s %s; it is probably from another network. Start from 0-0, or from a slot with SLOT-0-%s",
		ErrForeignCursor, cursor, reason, NewChainID(v.chain.GenesisRoot))
}

// checkCursorForm refuses the cursors that need no request to be refused.
func (v *Verifier) checkCursorForm(cursor Cursor) error {
	if expected := NewChainID(v.chain.GenesisRoot); cursor.ChainID != (ChainID{}) && cursor.ChainID != expected {
		return v.newForeignCursorError(cursor, fmt.Sprintf("has chain=%s, expected %s", cursor.ChainID, expected))
	}
	if cursor.Position.Encode() >= 2*types.SegmentBase { // Its order would overflow.
		return v.newForeignCursorError(cursor, "has no valid position")
	}
	return nil
}

// checkCursor refuses a cursor that this chain cannot have issued, from which the feed would skip payments (API-FEED-1.5).
// finalized comes from GetFinalizedHeader, and following from ListFinalizedBlocks with the cursor's position.
func (v *Verifier) checkCursor(ctx context.Context, client *Client, cursor Cursor, finalized types.BlockHeader, following []BlockID) error {
	isBound := cursor.ChainID != (ChainID{})
	end := Cursor{Position: finalized.Position.GetSuccessor()}
	switch {
	case cursor.Compare(end) > 0:
		return v.checkCursorAfterEnd(cursor, finalized)
	case len(following) > 0 && following[0].Position == cursor.Position:
		block, err := v.GetFinalizedBlock(ctx, client, following[0])
		if err == nil && cursor.Index > uint64(len(block.Body.Transfers)) {
			return v.newForeignCursorError(cursor, fmt.Sprintf("names a block that has only %d transfers", len(block.Body.Transfers)))
		}
		return err
	case cursor.Index > 0:
		return v.newForeignCursorError(cursor, "names a transfer at a position without a block")
	case isBound || !cursor.Position.IsAfter(firstPosition):
		return nil
	case len(following) == 0:
		return v.checkCursorPredecessor(cursor, finalized.Position)
	case !cursor.Position.IsSegment() && !following[0].Position.IsSegment():
		return nil // The predecessor is plain too.
	}
	block, err := v.GetFinalizedBlock(ctx, client, following[0])
	if err != nil {
		return err
	}
	predecessor, err := client.getAncestorHeader(ctx, block.ParentRoot, block.Position)
	if err != nil {
		return err
	}
	return v.checkCursorPredecessor(cursor, predecessor.Position)
}

// checkCursorAfterEnd distinguishes a node that is behind from a cursor that no node can have reached.
func (v *Verifier) checkCursorAfterEnd(cursor Cursor, finalized types.BlockHeader) error {
	clockSlot := v.freshness.getSlotAt(time.Now().Add(types.ClockToleranceMs * time.Millisecond))
	isBound, isInFuture := cursor.ChainID != (ChainID{}), int64(cursor.Position.GetSlot())-1 > clockSlot
	clockText := fmt.Sprintf("has slot=%d, but this machine's clock is in slot=%d", cursor.Position.GetSlot(), clockSlot)
	switch {
	case isBound && isInFuture: // It names this chain, so the clock may be what is wrong.
		return fmt.Errorf("%w: cursor=%s %s; correct one of them, or %w", ErrInconclusive, cursor, clockText, errLacksBlock)
	case isBound:
		return nil
	case isInFuture:
		return v.newForeignCursorError(cursor, clockText)
	}
	if finalized.Position.IsSegment() && !cursor.Position.IsSegment() {
		return v.checkCursorPredecessor(cursor, finalized.Position)
	}
	return fmt.Errorf("%w: cursor=%s is after the finalized position=%d, so it cannot be checked; %w",
		ErrInconclusive, cursor, finalized.Position, errLacksBlock)
}

// checkCursorPredecessor checks an unbound cursor between two blocks against the position of the earlier one.
func (v *Verifier) checkCursorPredecessor(cursor Cursor, predecessor types.Position) error {
	isBeforeVersion3 := !cursor.Position.IsSegment() && !predecessor.IsSegment()
	if isBeforeVersion3 || cursor.Position == predecessor.GetSuccessor() {
		return nil
	}
	return v.newForeignCursorError(cursor, fmt.Sprintf("does not continue from the preceding block, at position=%d", predecessor))
}
