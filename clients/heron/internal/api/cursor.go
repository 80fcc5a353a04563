package api

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// cursor names a transfer of the finalized chain, or the gap before the next one (API-FEED-1).
type cursor struct {
	position types.Position
	index    uint64
}

func (c cursor) String() string { return fmt.Sprintf("%d-%d", c.position, c.index) }

// parseCursor returns the suffix with its hyphen, or "".
func parseCursor(text string) (parsed cursor, suffix string, err error) {
	positionText, rest, _ := strings.Cut(text, "-")
	indexText, _, _ := strings.Cut(rest, "-")
	encoding, positionErr := strconv.ParseUint(positionText, 10, 64)
	index, indexErr := strconv.ParseUint(indexText, 10, 64)
	if positionErr != nil || indexErr != nil {
		return parsed, "", newError(rule.CodeMalformedRequest, "cursor=%.80q, expected <position>-<index>, optionally with -<chain>", text)
	}
	return cursor{types.DecodePosition(encoding), index}, rest[len(indexText):], nil
}

// getCursorSuffix binds a cursor to its chain.
func (s *Server) getCursorSuffix() string {
	return "-" + hex.EncodeToString(s.Core.Chain.Rules.GenesisRoot[:8])
}

// formatCursor omits the suffix before version 3, while the reader may continue at a node of an earlier release.
func (s *Server) formatCursor(view *chain.View, c cursor) string {
	if view.FinalizedState.HasLedgers() {
		return c.String() + s.getCursorSuffix()
	}
	return c.String()
}

// resolveCursor refuses a cursor that this chain cannot have issued. One of another network would skip payments.
func (s *Server) resolveCursor(view *chain.View, text string) (cursor, error) {
	parsed, suffix, err := parseCursor(text)
	switch slot, index := parsed.position.GetSlot(), parsed.index; {
	case err != nil:
		return parsed, err
	case suffix != "" && suffix != s.getCursorSuffix():
		return parsed, newError(rule.CodeMalformedRequest, "cursor=%.80q is of another chain, expected the suffix %s", text, s.getCursorSuffix())
	case suffix == "" && slot > 0 && s.Core.Config.IsFuture(slot-1, s.Core.Chain.Clock.NowMs()) &&
		parsed.position.IsAfter(view.Finalized.Header.Position.GetSuccessor()):
		return parsed, newError(rule.CodeMalformedRequest, "cursor=%s has slot=%d, which is in this chain's future", text, slot)
	case index > 0 && parsed.position.IsAtOrBefore(view.Finalized.Header.Position):
		entry := s.Core.Chain.FindBlockAtOrBefore(parsed.position)
		if entry != nil && (entry.Header.Position != parsed.position || entry.TransferCount < index) {
			return parsed, newError(rule.CodeMalformedRequest,
				"cursor=%s is of another chain: this one has no block with %d transfers at that position", text, index)
		}
	}
	return parsed, nil
}
