package sdk

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// getLatestFinalizedHeader returns the source of the node's latest record, or a header with slot 0 if it has none.
func (v *Verifier) getLatestFinalizedHeader(ctx context.Context, client *Client) (types.BlockHeader, error) {
	record, err := client.GetLatestFinalityProof(ctx)
	if errors.Is(err, ErrNotFound) {
		return types.BlockHeader{}, nil
	}
	if err != nil {
		return types.BlockHeader{}, err
	}
	_, err = v.VerifyRecord(ctx, client, record)
	return record.SourceHeader, err
}

// visitAncestors passes the node's headers from fromSlot to finalized to visit, oldest
// first. They are proved to be finalized only if it returns nil.
func visitAncestors(ctx context.Context, client *Client, finalized types.BlockHeader, fromSlot uint64, visit func(types.BlockHeader)) error {
	for header, err := range client.ReadHeaders(ctx, fromSlot, finalized.Slot) {
		if err != nil {
			return err
		}
		if visit(header); header == finalized {
			return nil
		}
	}
	return fmt.Errorf("the headers of %s from slot=%d do not lead to the finalized block with root=%s", client.URL(), fromSlot, finalized.Root())
}

// readAncestorRoots returns the root of every block from fromSlot to finalized, oldest first.
func readAncestorRoots(ctx context.Context, client *Client, finalized types.BlockHeader, fromSlot uint64) (roots []types.Root, err error) {
	if fromSlot > finalized.Slot {
		return nil, nil
	}
	var first types.BlockHeader
	err = visitAncestors(ctx, client, finalized, fromSlot, func(header types.BlockHeader) {
		if roots = append(roots, header.Root()); len(roots) == 1 {
			first = header
		}
	})
	if err != nil || first.Slot == fromSlot {
		return roots, err
	}
	// Only the parent's slot distinguishes empty slots from omitted blocks.
	parent, err := client.GetHeader(ctx, AtRoot(first.ParentRoot))
	if err == nil && (parent.Header.Root() != first.ParentRoot || parent.Header.Slot >= fromSlot) {
		err = fmt.Errorf("%s: the first header from slot=%d has a parent with slot=%d and root=%s, expected an earlier slot and %s",
			client.URL(), fromSlot, parent.Header.Slot, parent.Header.Root(), first.ParentRoot)
	}
	return roots, err
}

// getVerifiedBlock is Client.GetBlockByRoot, and checks the body against the header.
func getVerifiedBlock(ctx context.Context, client *Client, root types.Root) (*types.SignedBlock, error) {
	block, err := client.GetBlockByRoot(ctx, root)
	if err != nil {
		return nil, err
	}
	if bodyRoot := ssz.HashTreeRoot(&block.Body); bodyRoot != block.Header.BodyRoot {
		return nil, fmt.Errorf("%s: the block at slot=%d has root(body)=%s, expected %s", client.URL(), block.Header.Slot, bodyRoot, block.Header.BodyRoot)
	}
	return block, nil
}
