package health

import (
	"context"
	"errors"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// GetFinalizedBlockID returns a node's finalized block. Root is zero if the node served only the position,
// as one with TLS does while it is not ready (API-AUTH-2).
func GetFinalizedBlockID(node sdk.Position) sdk.BlockID {
	if node.Finalized.Root == (types.Root{}) {
		return sdk.BlockID{Position: node.FinalizedPosition}
	}
	return sdk.BlockID{Position: node.Finalized.Header.Position, Root: node.Finalized.Root}
}

// DetectConflict reports whether the finalized chain of client's node, which must have reached block.Position, lacks block.
// With a zero block.Root, only a position without a block is a conflict.
func DetectConflict(ctx context.Context, client *sdk.Client, block sdk.BlockID) (bool, error) {
	header, err := client.GetHeader(ctx, sdk.AtPosition(block.Position))
	switch {
	case errors.Is(err, sdk.ErrNotFound): // API-ID-1.
		return true, nil
	case err != nil:
		return false, err
	}
	return header.Header.Position != block.Position || block.Root != (types.Root{}) && header.Root != block.Root, nil
}
