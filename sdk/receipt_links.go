package sdk

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

var errMissingLink = fmt.Errorf("%w: a receipt needs the roots of up to %d slots before the transfer's block; add a node that keeps them", ErrHistoryUnavailable, types.RecentRootCount)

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
	lastSlot := target.Position.Unreviewed() + types.RecentRootCount
	if state.Core.Position.Unreviewed() <= lastSlot {
		link := types.AncestorLink{Header: target, Index: target.Position.Unreviewed() % types.RecentRootCount}
		copy(link.Branch[:], ssz.BuildBranch(state.Core.RecentRoots[:], link.Index, len(link.Branch)))
		record, err := c.GetFinalityProof(ctx, state.Core.Position.Unreviewed())
		return record, []types.AncestorLink{link}, err
	}
	// The last descendant whose recent_roots have target needs the fewest earlier roots.
	descendant := target
	for header, err := range c.ReadHeaders(ctx, target.Position.Unreviewed()+1, lastSlot) {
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

func (c *Client) linkToNearestRecord(ctx context.Context, target types.BlockHeader) (*types.FinalizedRecord, []types.AncestorLink, error) {
	record, err := c.GetFinalityProof(ctx, target.Position.Unreviewed())
	if err != nil {
		return nil, nil, err
	}
	links, err := c.buildLinks(ctx, record.SourceHeader, target)
	return record, links, err
}

func (c *Client) buildLinks(ctx context.Context, source, target types.BlockHeader) ([]types.AncestorLink, error) {
	return proofs.BuildLinks(source, target, func(root types.Root) (types.BlockHeader, error) {
		header, err := c.GetHeader(ctx, AtRoot(root))
		if isMissingData(err) {
			err = fmt.Errorf("%s: %w", c.URL(), errMissingLink)
		}
		return header.Header, err
	})
}
