package sdk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/protocol/types"
)

// maxListedBlocks is the largest number of blocks that ListFinalizedBlocks returns. It looks for a proof that many slots ahead.
const maxListedBlocks = 256

// ListFinalizedBlocks returns up to 256 consecutive ancestors of finalized, itself included, starting with the first at or after from.
// It proves that none is omitted. finalized comes from GetFinalizedHeader. Continue from the last one's Position.GetSuccessor.
func (v *Verifier) ListFinalizedBlocks(ctx context.Context, client *Client, finalized types.BlockHeader, from types.Position) ([]BlockID, error) {
	from = types.MaxPosition(from, firstPosition)
	if from.IsAfter(finalized.Position) {
		return nil, nil
	}
	end := newBlockID(finalized)
	if v.isKnownFirst(finalized, from) {
		return []BlockID{end}, nil
	}
	nearer, exists := v.findWaypoint(from)
	if lastSlot := from.GetSlot() + maxListedBlocks - 1; !exists && lastSlot < end.Position.GetSlot() {
		var err error
		nearer, err = v.findProvedBlock(ctx, client, types.NewPlainPosition(lastSlot))
		if errors.Is(err, ErrHistoryUnavailable) {
			return v.listBlocksBeforeGap(ctx, client, finalized, from, end.Position, err)
		}
		if err != nil {
			return nil, err
		}
		exists = true
	}
	if exists && nearer.Position.IsBefore(end.Position) {
		end = nearer
	}
	ids, err := v.listAncestors(ctx, client, from, end)
	if errors.Is(err, ErrHistoryUnavailable) {
		return v.listBlocksBeforeGap(ctx, client, finalized, from, end.Position, err)
	}
	return ids, err
}

// listBlocksBeforeGap halves the range from..gapEnd, which gave gapError, until its last block has a proof before the gap.
func (v *Verifier) listBlocksBeforeGap(
	ctx context.Context, client *Client, finalized types.BlockHeader, from, gapEnd types.Position, gapError error,
) ([]BlockID, error) {
	if _, err := client.GetHeaders(ctx, from, 1); err != nil {
		return v.listBlocksAfterSlot(ctx, client, finalized, from, err)
	}
	for distance := min(gapEnd.GetSlot()-from.GetSlot(), maxListedBlocks); distance > 0; distance /= 2 {
		end, err := v.findProvedBlock(ctx, client, types.MaxPosition(from, types.NewPlainPosition(from.GetSlot()+distance/2)))
		if err != nil && !errors.Is(err, ErrHistoryUnavailable) {
			return nil, err
		}
		if err != nil || !end.Position.IsBefore(gapEnd) {
			continue
		}
		ids, err := v.listAncestors(ctx, client, from, end)
		if !errors.Is(err, ErrHistoryUnavailable) {
			return ids, err
		}
		gapEnd = end.Position
	}
	return nil, fmt.Errorf("%w; the node cannot link slot=%d to a block that the latest validator set has finalized, so add a node that has the missing blocks",
		gapError, from.GetSlot())
}

// listBlocksAfterSlot returns gapError unless the next slot's first block shows that from's slot has no further one.
// No source lists those positions if one ends with a slot's last segment, and another starts with the next slot.
func (v *Verifier) listBlocksAfterSlot(
	ctx context.Context, client *Client, finalized types.BlockHeader, from types.Position, gapError error,
) ([]BlockID, error) {
	if !from.IsSegment() || !errors.Is(gapError, ErrHistoryUnavailable) {
		return nil, gapError
	}
	nextSlot := types.NewPlainPosition(from.GetSlot() + 1)
	headers, _ := client.GetHeaders(ctx, nextSlot, 1) // After each failure here, gapError stands.
	if len(headers) == 0 {
		return nil, gapError
	}
	ids, _ := v.ListFinalizedBlocks(ctx, client, finalized, nextSlot)
	if len(ids) == 0 || ids[0] != newBlockID(headers[0].Header) {
		return nil, gapError
	}
	if parentPosition, err := v.findParentPosition(ctx, client, headers[0].Header); err != nil || !parentPosition.IsBefore(from) {
		return nil, gapError
	}
	return ids, nil
}

// CheckAncestry proves that the latest validator set has finalized block or a descendant of it.
// It returns ErrConflictingBlock if the node proves the opposite.
func (v *Verifier) CheckAncestry(ctx context.Context, client *Client, block BlockID) error {
	if block.Root == v.chain.GenesisRoot {
		return nil
	}
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return err
	}
	ids, err := v.ListFinalizedBlocks(ctx, client, finalized, block.Position)
	switch {
	case err != nil:
		return err
	case len(ids) == 0:
		return fmt.Errorf("%s proves finalized position=%d, expected at least %d", client.URL(), finalized.Position, block.Position)
	case ids[0] != block:
		return fmt.Errorf("%s: %w: %w with position=%d and root=%s", client.URL(), ErrRetiredSet, ErrConflictingBlock, block.Position, block.Root)
	}
	return nil
}

// isKnownFirst reports, without a request, whether header's parent is before from. An equal slot does not show that: it can have earlier segments.
func (v *Verifier) isKnownFirst(header types.BlockHeader, from types.Position) bool {
	if isFirstPossible(header.Position, from) || header.ParentRoot == v.chain.GenesisRoot {
		return true
	}
	parent, isCached := v.blocks.findBlock(header.ParentRoot)
	return isCached && parent.Position.IsBefore(from)
}

// findWaypoint returns a finalized block that is at most maxListedBlocks blocks after from, if listAncestors has left one.
func (v *Verifier) findWaypoint(from types.Position) (waypoint BlockID, exists bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(v.waypoints, from, func(id BlockID, position types.Position) int { return id.Position.Compare(position) })
	if index == 0 || index == len(v.waypoints) {
		return BlockID{}, false
	}
	return v.waypoints[index], true
}

// findProvedBlock returns a finalized block at or soon after position. A retired set could sign any
// past, so a block from before the latest set counts only as an ancestor of a later one.
func (v *Verifier) findProvedBlock(ctx context.Context, client *Client, position types.Position) (BlockID, error) {
	return TrySources(ctx, client, func(ctx context.Context) (BlockID, error) { return v.readProvedBlock(ctx, client, position) })
}

func (v *Verifier) readProvedBlock(ctx context.Context, client *Client, position types.Position) (BlockID, error) {
	pin, slot := v.GetPin(), position.GetSlot()
	getCandidate := func(slotOffset int) types.Position {
		return types.MaxPosition(position, types.NewPlainPosition(slot+uint64(slotOffset)))
	}
	// The pin's set may be much older than the pin's position. The search needs no proof, because its result is verified.
	// It continues before a position that has no record, because no header could link a block after it.
	if position.IsBefore(pin.Position) {
		slotOffset := sort.Search(int(pin.Position.GetSlot()-slot)+1, func(slotOffset int) bool {
			record, err := client.GetFinalityProof(ctx, getCandidate(slotOffset))
			return err != nil || record.SetNumber >= pin.SetNumber
		})
		position = types.MinPosition(getCandidate(slotOffset), pin.Position)
	}
	record, err := client.GetFinalityProof(ctx, position)
	if err != nil {
		return BlockID{}, err
	}
	isLatestSet, err := v.verifySource(ctx, client, record)
	if err == nil && (!isLatestSet || record.SourceHeader.Position.IsBefore(position)) {
		err = fmt.Errorf("%s: the finality proof has position=%d and set_number=%d, expected at least %d and %d",
			client.URL(), record.SourceHeader.Position, record.SetNumber, position, pin.SetNumber)
	}
	return newBlockID(record.SourceHeader), err
}

// listAncestors reads every header in from..end, which is finalized. Of a long range it keeps
// waypoints, so that listing the next blocks does not read the range again.
func (v *Verifier) listAncestors(ctx context.Context, client *Client, from types.Position, end BlockID) ([]BlockID, error) {
	return TrySources(ctx, client, func(ctx context.Context) ([]BlockID, error) { return v.readAncestors(ctx, client, from, end) })
}

func (v *Verifier) readAncestors(ctx context.Context, client *Client, from types.Position, end BlockID) ([]BlockID, error) {
	var ids, waypoints []BlockID
	var first types.BlockHeader
	var last BlockID
	count := 0
	for header, err := range client.ReadHeaders(ctx, from, end.Position) {
		if err != nil {
			return nil, err
		}
		last = newBlockID(header)
		count++
		if count == 1 {
			first = header
		}
		if count <= maxListedBlocks {
			ids = append(ids, last)
		}
		if count == 1 || count%maxListedBlocks == 0 {
			waypoints = append(waypoints, last)
		}
	}
	if last != end {
		return nil, fmt.Errorf("the headers of %s from position=%d do not lead to the finalized block with root=%s", client.URL(), from, end.Root)
	}
	if len(waypoints) > 2 {
		v.mutex.Lock()
		v.waypoints = waypoints
		v.mutex.Unlock()
	}
	if v.isKnownFirst(first, from) {
		return ids, nil
	}
	// Only the parent's position distinguishes empty positions from omitted blocks.
	parentPosition, err := v.findParentPosition(ctx, client, first)
	if err != nil {
		return nil, err
	}
	if !parentPosition.IsBefore(from) {
		return nil, fmt.Errorf("%s: the first header from position=%d has a parent with position=%d, expected an earlier one",
			client.URL(), from, parentPosition)
	}
	return ids, nil
}

// findParentPosition needs no pruned parent if the finalized block child certifies it, as nearly every block does (STF-CERT-2, STF-SEGMENT-1).
func (v *Verifier) findParentPosition(ctx context.Context, client *Client, child types.BlockHeader) (types.Position, error) {
	parent, err := client.GetParentHeader(ctx, child)
	if !errors.Is(err, ErrHistoryUnavailable) {
		return parent.Position, err
	}
	block, blockError := v.GetFinalizedBlock(ctx, client, newBlockID(child))
	if blockError == nil && len(block.Body.Certificates) > 0 && block.Body.Certificates[0].Data.BlockRoot == child.ParentRoot {
		return child.JustifiedPosition, nil
	}
	return types.Position{}, cmp.Or(blockError, err)
}
