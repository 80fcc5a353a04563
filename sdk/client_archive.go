package sdk

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
)

// GetArchive returns Options.Archive, which may be nil.
func (c *Client) GetArchive() *archive.Archive { return c.archive }

// GetFinalizedBlock is GetBlockByRoot for a block that may be only in Options.Archive.
func (c *Client) GetFinalizedBlock(ctx context.Context, id BlockID) (*types.SignedBlock, error) {
	readNode := func() (*types.SignedBlock, error) {
		block, err := c.GetBlockByRoot(ctx, id.Root)
		// The archive has named a root that the node has forgotten with its block.
		if c.archive != nil && (errors.Is(err, ErrNotFound) || errors.Is(err, ErrSyncing)) {
			err = fmt.Errorf("%w: %s", ErrHistoryUnavailable, err.Error())
		}
		return block, err
	}
	return readHistory(ctx, c, id.Position, readNode, func() (*types.SignedBlock, error) { return c.archive.GetBlock(ctx, id.Position, id.Root) })
}

// GetParentHeader returns the header of a finalized block's parent, which may be only in Options.Archive.
func (c *Client) GetParentHeader(ctx context.Context, child types.BlockHeader) (types.BlockHeader, error) {
	return c.getAncestorHeader(ctx, child.ParentRoot, child.Position)
}

// getAncestorHeader returns the header with root, which a finalized block names as the last one before the position end.
// So a node without it lacks history.
func (c *Client) getAncestorHeader(ctx context.Context, root types.Root, end types.Position) (types.BlockHeader, error) {
	getHeader := func(id ID) (types.BlockHeader, error) {
		ancestor, err := c.GetHeader(ctx, id)
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrSyncing) { // A node that is not ready refuses each root that it lacks (API-READY-1).
			return types.BlockHeader{}, fmt.Errorf("%s: %w: it lacks the finalized block with root=%s", c.URL(), ErrHistoryUnavailable, root)
		}
		if err == nil && ancestor.Header.Root() != root {
			err = fmt.Errorf("%s: a header has root=%s, expected %s", c.URL(), ancestor.Header.Root(), root)
		}
		return ancestor.Header, err
	}
	if c.archive != nil && root == c.archive.GetGenesisRoot() { // No archive has that block, and every node has.
		return getHeader(Genesis)
	}
	return readHistory(ctx, c, types.DecodePosition(max(end.Encode(), 1)-1),
		func() (types.BlockHeader, error) { return getHeader(AtRoot(root)) },
		func() (types.BlockHeader, error) { return c.archive.GetAncestorHeader(ctx, root, end) })
}

// blockExcerpt is what a receipt needs of a block.
type blockExcerpt struct {
	manifest *types.BlockManifest
	part     *types.BlockPart
}

// getBlockExcerpt returns the excerpt with the transfer at index.
func (c *Client) getBlockExcerpt(ctx context.Context, id BlockID, index uint64) (blockExcerpt, error) {
	checkIndex := func(manifest *types.BlockManifest) error {
		if index >= min(manifest.TransferCount, types.MaxTransfers) {
			return fmt.Errorf("%s: index=%d, but the block has %d transfers", c.URL(), index, manifest.TransferCount)
		}
		return nil
	}
	readNode := func() (excerpt blockExcerpt, err error) {
		excerpt.manifest, err = c.GetBlockManifest(ctx, AtRoot(id.Root))
		if err == nil {
			err = checkIndex(excerpt.manifest)
		}
		if err == nil {
			excerpt.part, err = c.GetBlockPart(ctx, AtRoot(id.Root), index/types.TransfersPerPart)
		}
		return excerpt, err
	}
	return readHistory(ctx, c, id.Position, readNode, func() (blockExcerpt, error) {
		block, err := c.archive.GetBlock(ctx, id.Position, id.Root)
		if err != nil {
			return blockExcerpt{}, err
		}
		manifest, parts := types.SplitBlock(block)
		if err := checkIndex(manifest); err != nil {
			return blockExcerpt{}, err
		}
		return blockExcerpt{manifest, &parts[index/types.TransfersPerPart]}, nil
	})
}

// findArchivedStatus applies STATUS-1 to an id whose block the node lacks, as nodeError says.
func (c *Client) findArchivedStatus(ctx context.Context, id types.TransferID, nodeError error) (TransferStatus, error) {
	included, err := c.archive.FindTransfer(ctx, id.Sender(), id.Nonce())
	if err != nil {
		return TransferStatus{}, addArchiveError(nodeError, err)
	}
	body, index := &included.Block.Body, included.Index
	if body.Transfers[index].Transfer.ID() != id {
		return TransferStatus{ID: id, Status: StatusRejected, Reason: ReasonSuperseded, Finalized: true}, nil
	}
	if index >= len(body.Results) {
		return TransferStatus{}, addArchiveError(nodeError, archive.ErrDamaged)
	}
	return NewFeedItem(body.Transfers[index].Transfer, included.Block.Header, uint64(index), body.Results[index]).TransferStatus, nil
}

// CheckArchived returns nil if Options.Archive lists a block at or after position, without a gap before that block.
// Otherwise it returns nodeError, which says that the node lacks that history.
func (c *Client) CheckArchived(ctx context.Context, position types.Position, nodeError error) error {
	if c.archive == nil {
		return nodeError
	}
	if _, err := c.archive.GetHeaders(ctx, position, 1); err != nil {
		return addArchiveError(nodeError, err)
	}
	return nil
}
