package sdk

import (
	"context"
	"fmt"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
)

// GetFinalizedManifest returns the node's finalized state without its long lists, proved to be that of the block at
// Core.Position. It may be old: see CallCurrent.
func (v *Verifier) GetFinalizedManifest(ctx context.Context, client *Client) (*types.StateManifest, error) {
	manifest, err := client.GetManifest(ctx, Finalized)
	if err != nil {
		return nil, err
	}
	root, err := proofs.ComputeStateRoot(manifest)
	if err == nil {
		err = v.checkStateRoot(ctx, client, manifest.Core.Position, root)
	}
	if err != nil {
		return nil, err
	}
	return manifest, nil
}

// checkStateRoot asks for the header after the state, because finality may advance between two requests.
func (v *Verifier) checkStateRoot(ctx context.Context, client *Client, position types.Position, stateRoot types.Root) error {
	signed, err := client.GetHeader(ctx, AtPosition(position))
	if err != nil {
		return err
	}
	if header := signed.Header; header.StateRoot != stateRoot {
		return fmt.Errorf("%s: its finalized state at position=%d has root=%s, expected %s", client.URL(), position, stateRoot, header.StateRoot)
	}
	return v.CheckAncestry(ctx, client, newBlockID(signed.Header))
}
