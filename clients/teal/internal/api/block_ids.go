package api

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// resolvedBlock is the block that an id names.
type resolvedBlock struct {
	*types.SignedBlockHeader
	root                     types.Root
	isCanonical, isFinalized bool
	// isWholeSlot is true if the id is a slot, of which this is the last block.
	isWholeSlot bool
}

// resolveID finds the block, and checks readiness where required, for the path's block id or, with isState, state id (API-ID-1 and API-READY-1).
func (c *call) resolveID(isState bool) (*resolvedBlock, error) {
	root, err := c.findRoot(c.request.PathValue("id"), isState)
	if err != nil {
		return nil, err
	}
	block := &resolvedBlock{root: root}
	block.SignedBlockHeader, err = c.snapshot.Store.GetHeader(root)
	if err == nil {
		block.isCanonical, err = c.snapshot.IsCanonical(&block.Header)
		block.isFinalized = block.isCanonical && c.snapshot.IsFinalized(block.Header.Position)
	}
	if slot, isSlot := parseSlotID(c.request.PathValue("id")); isSlot {
		block.isWholeSlot, block.isFinalized = true, block.isFinalized && c.snapshot.IsSlotFinalized(slot)
	}
	if block.isCanonical {
		c.canonicalRoot, c.canonicalPosition = root, block.Header.Position
	}
	switch {
	case !block.isFinalized:
		return block, cmp.Or(c.requireReady(), err)
	case root != c.node.Network.GenesisRoot:
		return block, c.requirePin()
	}
	return block, nil
}

func (c *call) findRoot(id string, isState bool) (root types.Root, err error) {
	switch {
	case id == "genesis" || id == "finalized" && !c.snapshot.IsPinned:
		return c.node.Network.GenesisRoot, nil
	case id == "finalized":
		c.canonicalRoot, c.canonicalPosition = c.snapshot.GetFinalized().Root, c.snapshot.GetFinalized().Header.Position
		return c.canonicalRoot, nil
	case id == "head":
		return c.snapshot.GetHead().Root, c.requireReady()
	case id == "justified" && isState:
		return cmp.Or(c.snapshot.HeadCore.Justified.Root, c.node.Network.GenesisRoot), c.requireReady()
	case strings.HasPrefix(id, "0x"):
		if err := jsontext.ParseFixed(id, root[:]); err != nil {
			return root, failMalformed("id=%q: %v", id, err)
		}
		if isState {
			return c.findStateRoot(root)
		}
		return root, nil
	}
	encoded, err := parseUint("id", id)
	if err != nil {
		return root, err
	}
	return c.findRootAt(types.Position{Encoded: encoded})
}

// parseSlotID reports whether id is a plain slot, and returns it (API-ID-2).
func parseSlotID(id string) (slot uint64, isSlot bool) {
	slot, err := strconv.ParseUint(id, 10, 64)
	return slot, err == nil && slot < types.SegmentBase
}

// findRootAt returns the root of the segment at position or, for a plain position, of that slot's last block.
func (c *call) findRootAt(position types.Position) (root types.Root, err error) {
	isFinalized := c.snapshot.IsFinalized(position) && (position.IsSegment() || c.snapshot.IsSlotFinalized(position.GetSlot()))
	if !isFinalized {
		err = c.requireReady()
	} else if !position.IsZero() {
		err = c.requirePin()
	}
	if err != nil {
		return root, err
	}
	if position.IsSegment() {
		root, err = c.snapshot.GetRootAt(position)
	} else {
		root, position, err = c.snapshot.FindLastInSlot(position.GetSlot())
	}
	c.canonicalRoot, c.canonicalPosition = root, position
	return root, err
}

// resolveBlock is resolveID for a block's contents, of which a slot's are never given in part (API-ID-2).
func (c *call) resolveBlock() (*resolvedBlock, error) {
	block, err := c.resolveID(false)
	if err == nil && block.isWholeSlot && !block.Header.IsFirstInSlot() {
		return nil, newHTTPError(http.StatusConflict, types.CodeMultipleSegments,
			"slot=%d has several segments, which /puddlewick/v1/blocks/%[1]d/segments gives", block.Header.GetSlot())
	}
	return block, err
}

// findStateRoot returns the root of the block with a post-state root.
func (c *call) findStateRoot(stateRoot types.Root) (types.Root, error) {
	for _, entry := range c.snapshot.Entries {
		if entry.Header.StateRoot == stateRoot {
			return entry.Root, nil
		}
	}
	for _, header := range append(c.snapshot.Store.ListCheckpointStates(), c.snapshot.Store.GetIdentity().Header) {
		if header.StateRoot == stateRoot {
			return header.ComputeRoot(), nil
		}
	}
	return types.Root{}, cmp.Or(c.requireReady(), chain.ErrNotFound)
}
