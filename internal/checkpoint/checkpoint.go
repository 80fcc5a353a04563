// Package checkpoint downloads and verifies a CheckpointBundle (spec/finality-proofs.md), from
// which a node starts with --checkpoint-bundle.
package checkpoint

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const concurrentChunkRequests = 8

// Summary identifies a verified checkpoint.
type Summary struct {
	Epoch        uint64         `json:"epoch"`
	Slot         uint64         `json:"slot"`
	Position     types.Position `json:"position"`
	BlockRoot    types.Root     `json:"block_root"`
	StateRoot    types.Root     `json:"state_root"`
	AccountCount uint64         `json:"account_count"`
}

// Verifier checks bundles against one network's genesis.
type Verifier struct {
	config  types.Config
	proofs  *proofs.Verifier
	records *sdk.Verifier // Verifies handoffs while they are downloaded.
}

// NewVerifier checks the genesis of network against the pinned root.
func NewVerifier(network *networkdir.Network) (*Verifier, error) {
	records, err := sdk.NewVerifier(network)
	if err != nil {
		return nil, err
	}
	return &Verifier{network.Config, proofs.NewVerifier(network.GetChain(), records.GetGenesisState().Core.Sets.Active), records}, nil
}

// ReadFile verifies the bundle at path from the genesis of network, and returns its state.
func ReadFile(path string, network *networkdir.Network) (*types.State, Summary, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, Summary{}, err
	}
	var bundle types.CheckpointBundle
	if err := ssz.Unmarshal(content, &bundle); err != nil {
		return nil, Summary{}, fmt.Errorf("%s is not a checkpoint bundle: %w", path, err)
	}
	verifier, err := NewVerifier(network)
	if err != nil {
		return nil, Summary{}, err
	}
	state, summary, err := verifier.Verify(&bundle)
	if err != nil {
		return nil, Summary{}, fmt.Errorf("%s: %w", path, err)
	}
	return state, summary, nil
}

// Verify applies every PROOF and CHECKPOINT rule to bundle, and returns its state.
func (v *Verifier) Verify(bundle *types.CheckpointBundle) (*types.State, Summary, error) {
	snapshot, err := v.proofs.VerifyCheckpoint(bundle)
	if err != nil {
		return nil, Summary{}, err
	}
	header := bundle.Block.Header
	return snapshot.State, Summary{
		Epoch: v.config.Epoch(bundle.Anchor.Record.Proof.Data.Source.Position.GetSlot()), Slot: header.Position.GetSlot(), Position: header.Position,
		BlockRoot: header.Root(), StateRoot: header.StateRoot, AccountCount: bundle.Anchor.Manifest.AccountCount,
	}, nil
}

// Download returns the node's latest epoch checkpoint, which it has verified.
func (v *Verifier) Download(ctx context.Context, client *sdk.Client) (*types.CheckpointBundle, Summary, error) {
	bundle, err := v.fetchBundle(ctx, client)
	if err != nil {
		return nil, Summary{}, err
	}
	_, summary, err := v.Verify(bundle)
	if err != nil {
		return nil, Summary{}, fmt.Errorf("%s served an invalid checkpoint: %w", client.URL(), err)
	}
	return bundle, summary, nil
}

func (v *Verifier) fetchBundle(ctx context.Context, client *sdk.Client) (*types.CheckpointBundle, error) {
	anchor, err := client.GetAnchor(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the anchor, which exists once epoch 1 is finalized: %w", err)
	}
	header, err := proofs.CheckAnchor(v.config, anchor)
	if err != nil {
		return nil, fmt.Errorf("%s served an invalid anchor: %w", client.URL(), err)
	}
	bundle := &types.CheckpointBundle{
		Version: proofs.FormatVersion, Anchor: *anchor,
		Chunks: make([][]byte, anchor.Manifest.GetChunkCount()),
	}
	// The record proves the manifest, and thus bounds the download of the chunks.
	bundle.Handoffs, err = v.records.VerifyRecord(ctx, client, &anchor.Record)
	if err != nil {
		return nil, fmt.Errorf("verify the anchor of %s: %w", client.URL(), err)
	}
	block, err := client.GetBlockByRoot(ctx, header.Root())
	if err != nil {
		return nil, err
	}
	bundle.Block = *block
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentChunkRequests)
	for index := range bundle.Chunks {
		group.Go(func() (err error) {
			bundle.Chunks[index], err = client.GetChunk(groupContext, sdk.AtRoot(header.StateRoot), uint64(index))
			return err
		})
	}
	return bundle, group.Wait()
}
