package sdk

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

var errMissingLink = fmt.Errorf("%w: a receipt needs the roots of up to %d slots before the transfer's block; add a node that keeps them",
	ErrHistoryUnavailable, types.RecentRootCount)

// linkToRecord returns a record, and the links from its source to target. It verifies neither.
// A link needs all recent_roots of a descendant, and the node may lack the headers before target.
func (c *Client) linkToRecord(ctx context.Context, target types.BlockHeader) (*types.FinalizedRecord, []types.AncestorLink, error) {
	record, links, err := c.linkToNearestRecord(ctx, target)
	if !errors.Is(err, errMissingLink) {
		return record, links, err
	}
	state, err := c.GetManifest(ctx, Finalized)
	if err != nil {
		return nil, nil, err
	}
	targetSlot := target.Position.GetSlot()
	lastSlot := targetSlot + types.RecentRootCount
	if state.Core.Position.GetSlot() <= lastSlot {
		return c.linkFromState(ctx, &state.Core, target)
	}
	// The last descendant whose recent_roots have target needs the fewest earlier roots.
	descendant := target
	for header, err := range c.ReadHeaders(ctx, target.Position.GetSuccessor(), GetSlotEnd(lastSlot)) {
		if err != nil {
			return nil, nil, err
		}
		descendant = header
	}
	lastLinks, err := c.buildLinks(ctx, descendant, target)
	if err != nil {
		return nil, nil, err
	}
	record, links, err = c.linkToNearestRecord(ctx, descendant)
	return record, append(links, lastLinks...), err
}

// linkFromState takes the recent roots from a finalized state. They show only the last segment of target's slot, whose parents lead to target.
func (c *Client) linkFromState(ctx context.Context, core *types.StateCore, target types.BlockHeader) (*types.FinalizedRecord, []types.AncestorLink, error) {
	link := types.AncestorLink{Header: target, Index: target.Position.GetSlot() % types.RecentRootCount}
	copy(link.Branch[:], ssz.BuildBranch(core.RecentRoots[:], link.Index, len(link.Branch)))
	if lastRoot := core.RecentRoots[link.Index]; lastRoot != target.Root() {
		var err error
		link.Header, err = c.getAncestorHeader(ctx, lastRoot, types.NewPlainPosition(target.Position.GetSlot()+1))
		if err != nil {
			return nil, nil, err
		}
	}
	parentLinks, err := c.buildLinks(ctx, link.Header, target)
	if err != nil {
		return nil, nil, err
	}
	record, err := c.GetFinalityProof(ctx, core.Position)
	return record, append([]types.AncestorLink{link}, parentLinks...), err
}

func (c *Client) linkToNearestRecord(ctx context.Context, target types.BlockHeader) (*types.FinalizedRecord, []types.AncestorLink, error) {
	record, err := c.GetFinalityProof(ctx, target.Position)
	if err != nil {
		return nil, nil, err
	}
	links, err := c.buildLinks(ctx, record.SourceHeader, target)
	return record, links, err
}

func (c *Client) buildLinks(ctx context.Context, source, target types.BlockHeader) ([]types.AncestorLink, error) {
	childPositions := map[types.Root]types.Position{source.ParentRoot: source.Position}
	return proofs.BuildLinks(source, target, func(root types.Root) (types.BlockHeader, error) {
		header, err := c.getAncestorHeader(ctx, root, childPositions[root])
		if errors.Is(err, ErrHistoryUnavailable) {
			err = fmt.Errorf("%w: %w", errMissingLink, err)
		}
		childPositions[header.ParentRoot] = header.Position
		return header, err
	})
}
