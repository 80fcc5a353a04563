package api

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// resolveWholeBlock refuses a slot with several segments, so that no caller takes a part of the slot's block for the whole (API-ID-2).
func (c *call) resolveWholeBlock() (*resolved, error) {
	block, err := c.resolveBlockID()
	if err != nil || !block.isSlot {
		return block, err
	}
	first, slot := c.Chain.Tree.FindFirstSegment(block.Entry), block.Header.GetSlot()
	if first == nil && block.Header.Position.IsViewChange() {
		return nil, fmt.Errorf("the start of slot=%d: %w", slot, chain.ErrHistoryUnavailable)
	}
	if first == nil || first.Root != block.Root {
		return nil, newError(http.StatusConflict, types.CodeMultipleSegments, "slot=%d has several segments; request blocks/%d/segments", slot, slot)
	}
	return block, nil
}

// listSegments returns the blocks of a slot on one chain, in order, given the last.
func (c *call) listSegments(last *chain.Entry) ([]*chain.Entry, error) {
	first, entries := c.Chain.Tree.FindFirstSegment(last), []*chain.Entry{last}
	for first != nil && entries[0] != nil && entries[0].Root != first.Root {
		entries = slices.Insert(entries, 0, c.Chain.Tree.GetEntry(entries[0].Header.ParentRoot))
	}
	if first == nil || entries[0] == nil {
		return nil, fmt.Errorf("the start of slot=%d: %w", last.Header.GetSlot(), chain.ErrHistoryUnavailable)
	}
	return entries, nil
}

// getSegments streams the Segments container, whose offsets come from the stored blocks' sizes.
func (c *call) getSegments() error {
	const offsetBytes = 4
	slot, err := parseNumber("slot", c.PathValue("id"))
	if err != nil || (types.Position{Encoded: slot}).IsSegment() {
		return newMalformedError("id=%.80q, expected a slot", c.PathValue("id"))
	}
	last, err := c.resolveBlockID()
	if err != nil {
		return err
	}
	entries, err := c.listSegments(last.Entry)
	if err != nil {
		return err
	}
	prefix, listBytes := binary.LittleEndian.AppendUint32(nil, offsetBytes), int64(offsetBytes*len(entries))
	for _, entry := range entries {
		prefix = binary.LittleEndian.AppendUint32(prefix, uint32(listBytes))
		err := c.Chain.Tree.UseEncodedBlock(entry, func(encoded *io.SectionReader) error {
			listBytes += encoded.Size()
			return nil
		})
		if err != nil {
			return err
		}
	}
	c.setSSZHeaders(last.isFinalized)
	c.writer.Header().Set("Content-Length", strconv.FormatInt(offsetBytes+listBytes, 10))
	_, err = c.Write(prefix)
	for index := 0; index < len(entries) && err == nil; index++ {
		err = c.Chain.Tree.UseEncodedBlock(entries[index], func(encoded *io.SectionReader) error {
			_, err := io.Copy(c, encoded)
			return err
		})
	}
	return err
}

func (c *call) getBlock() error {
	block, err := c.resolveWholeBlock()
	if err != nil {
		return err
	}
	return c.Chain.Tree.UseEncodedBlock(block.Entry, func(encoded *io.SectionReader) error {
		c.setSSZHeaders(block.isFinalized)
		c.writer.Header().Set("Content-Length", strconv.FormatInt(encoded.Size(), 10))
		_, err := io.Copy(c, encoded)
		return err
	})
}

func (c *call) getBlockManifest() error {
	block, err := c.resolveWholeBlock()
	if err != nil {
		return err
	}
	manifest, err := c.Chain.Tree.ReadManifest(block.Entry)
	if err != nil {
		return err
	}
	return c.writeSSZ(types.Encode(manifest), block.isFinalized)
}

func (c *call) getBlockPart() error {
	index, indexErr := parseNumber("index", c.PathValue("index"))
	block, blockErr := c.resolveWholeBlock()
	if err := cmp.Or(indexErr, blockErr); err != nil {
		return err
	}
	transfers, err := c.Chain.Tree.ReadPart(block.Entry, index)
	if err != nil {
		return err
	}
	if transfers == nil {
		return newNotFoundError("the block at slot=%d has no part with index=%d", block.Header.Position, index)
	}
	part := &types.EncodedPart{BlockRoot: block.Root, Index: index}
	return c.writeSSZ(append(part.EncodePrefix(), transfers...), block.isFinalized)
}
