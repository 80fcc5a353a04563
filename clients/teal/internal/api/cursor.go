package api

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// cursorSuffixBytes is the part of the genesis root that binds a cursor to its chain.
const cursorSuffixBytes = 8

// cursor is the start of a page of the feed: a block's position and the index of a transfer in it.
type cursor struct {
	position types.Position
	index    uint64
}

func (c *call) getCursorSuffix() string {
	return hex.EncodeToString(c.node.Network.GenesisRoot[:cursorSuffixBytes])
}

// parseCursor refuses a cursor of another chain, which would silently skip payments (API-FEED-1, step 5).
func (c *call) parseCursor(text string) (cursor, error) {
	positionText, rest, _ := strings.Cut(text, "-")
	indexText, suffix, hasSuffix := strings.Cut(rest, "-")
	encoded, positionErr := parseUint("cursor's position", positionText)
	index, indexErr := parseUint("cursor's index", indexText)
	parsed := cursor{types.Position{Encoded: encoded}, index}
	switch slot := parsed.position.GetSlot(); {
	case positionErr != nil || indexErr != nil:
		return parsed, cmp.Or(positionErr, indexErr)
	case hasSuffix && suffix != c.getCursorSuffix():
		return parsed, failMalformed("cursor has suffix=%.40q, expected %q: it is of another chain", suffix, c.getCursorSuffix())
	case !hasSuffix && slot > 1 && c.node.Network.IsFuture(slot-1, c.node.GetTimeMs()):
		return parsed, failMalformed("cursor has slot=%d, expected at most one after clock_slot=%d: it is of another chain", slot, c.node.GetClockSlot())
	}
	return parsed, nil
}

// formatCursor adds the suffix only from version 3 on, when every program that reads the chain knows it.
func (c *call) formatCursor(next cursor) string {
	text := fmt.Sprintf("%d-%d", next.position, next.index)
	if c.snapshot.GetFinalized().Version.HasSegments() {
		return text + "-" + c.getCursorSuffix()
	}
	return text
}

func failForeignIndex(start cursor) error {
	return failMalformed("cursor has index=%d, but this chain has no block with that many transfers at position=%d", start.index, start.position)
}
