package api

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
)

// getSegments streams a slot's blocks as wire.Segments, so that none of them is in memory.
func (c *call) getSegments() error {
	if _, isSlot := parseSlotID(c.request.PathValue("id")); !isSlot {
		return failMalformed("id=%q, expected a slot below 2^39", c.request.PathValue("id"))
	}
	last, err := c.resolveID(false)
	if err != nil {
		return err
	}
	roots, err := c.snapshot.ListSlotRoots(&last.Header)
	if err != nil {
		return err
	}
	offsets, listSize := binary.LittleEndian.AppendUint32(nil, offsetBytes), offsetBytes*len(roots)
	var blocks []io.Reader
	for _, root := range roots {
		reader, err := c.snapshot.Store.OpenBlock(root)
		if errors.Is(err, chain.ErrNotFound) && c.snapshot.IsFinalized(last.Header.Position) { // Retention has deleted it meanwhile.
			return history.ErrUnavailable
		} else if err != nil {
			return err
		}
		offsets, blocks = binary.LittleEndian.AppendUint32(offsets, uint32(listSize)), append(blocks, reader)
		listSize += reader.Size
	}
	return c.copySSZ(io.MultiReader(bytes.NewReader(offsets), io.MultiReader(blocks...)), offsetBytes+listSize, last.isFinalized)
}
