package api

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// cursor names a transfer of the feed, or the end of a block.
type cursor struct {
	position types.Position
	index    uint64
}

// getChainSuffix returns what binds a cursor to this chain, where another chain's would skip payments.
func (c *call) getChainSuffix() string {
	return "-" + hex.EncodeToString(c.Chain.Network.GenesisRoot[:8])
}

// formatCursor omits the suffix until version 3, while the nodes of earlier releases may get the cursor.
func (c *call) formatCursor(next cursor, view *chain.View) string {
	text := fmt.Sprintf("%d-%d", next.position.Encoded, next.index)
	if view.HasFinalizedVersion3() {
		text += c.getChainSuffix()
	}
	return text
}

// parseCursor takes a cursor with chainSuffix or without any.
func parseCursor(text, chainSuffix string) (parsed cursor, err error) {
	position, rest, _ := strings.Cut(text, "-")
	index, suffix, hasSuffix := strings.Cut(rest, "-")
	if errors.Join((*decimal)(&parsed.position.Encoded).UnmarshalText([]byte(position)), (*decimal)(&parsed.index).UnmarshalText([]byte(index))) != nil {
		return parsed, newMalformedError("cursor=%.80q, expected <position>-<index>, optionally followed by %s", text, chainSuffix)
	}
	if hasSuffix && "-"+suffix != chainSuffix {
		return parsed, newMalformedError("cursor=%.80q is of another chain, expected the suffix %s", text, chainSuffix)
	}
	return parsed, nil
}

// checkCursor refuses a cursor that this chain cannot have issued (API-FEED-1).
func (c *call) checkCursor(start cursor, view *chain.View) error {
	// The suffix proves the chain, whereas this node's clock may be slow.
	isBound := strings.HasSuffix(c.query.Get("cursor"), c.getChainSuffix())
	if slot := start.position.GetSlot(); !isBound && slot > 1 && c.Chain.Network.IsFuture(slot-1, c.Identity.Clock.Now()) {
		return newMalformedError("the cursor has slot=%d, which is in the future, so it is of another chain", slot)
	}
	if start.index == 0 || start.position.IsAfter(view.Finalized.Header.Position) {
		return nil
	}
	entry, err := c.Chain.Tree.GetAncestorAt(start.position)
	var transferCount uint64
	if err == nil && entry.Header.Position == start.position {
		err = c.Chain.Tree.UseEncodedBlock(entry, func(block *io.SectionReader) error {
			_, results, err := types.OpenTransfers(block)
			if err == nil {
				transferCount = uint64(results.Size())
			}
			return err
		})
	}
	if err == nil && start.index > transferCount {
		return newMalformedError("the cursor has index=%d, but this chain has %d transfers at position=%d, so it is of another chain",
			start.index, transferCount, start.position)
	}
	return err
}
