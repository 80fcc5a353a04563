package sdk

import (
	"context"
	"errors"
	"slices"

	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
)

// CheckpointState is the proved state of a finalized epoch checkpoint. Its accounts are downloaded on demand.
type CheckpointState struct {
	Position             types.Position
	Height, AccountCount uint64
	Core                 *types.StateCore

	root     types.Root
	manifest *types.StateManifest // Nil for the genesis.
	genesis  *types.State
}

// GetCheckpointState returns the node's latest checkpoint, or the genesis if it has none.
func (v *Verifier) GetCheckpointState(ctx context.Context, client *Client) (*CheckpointState, error) {
	anchor, err := client.GetAnchor(ctx)
	if errors.Is(err, ErrNotFound) {
		genesis, err := v.getGenesis(ctx)
		if err != nil {
			return nil, err
		}
		return &CheckpointState{AccountCount: uint64(len(genesis.Accounts)), Core: &genesis.Core, genesis: genesis}, nil
	}
	if err != nil {
		return nil, err
	}
	isLatestSet, err := v.verifySource(ctx, client, &anchor.Record)
	if err == nil && !isLatestSet {
		err = v.CheckAncestry(ctx, client, newBlockID(anchor.Record.SourceHeader))
	}
	if err != nil {
		return nil, err
	}
	header, err := proofs.CheckAnchor(v.chain.Config, anchor)
	if err != nil {
		return nil, err
	}
	manifest := &anchor.Manifest
	return &CheckpointState{
		Position: header.Position, Height: header.Height, AccountCount: manifest.AccountCount, Core: &manifest.Core, root: header.StateRoot, manifest: manifest,
	}, nil
}

// VisitAccounts passes the accounts that exist from fromIndex to before endIndex to visit, in consecutive runs.
func (s *CheckpointState) VisitAccounts(ctx context.Context, client *Client, fromIndex, endIndex uint64, visit func(firstIndex uint64, accounts []types.Account)) error {
	endIndex = min(endIndex, s.AccountCount)
	if fromIndex >= endIndex {
		return nil
	}
	if s.manifest == nil {
		visit(fromIndex, s.genesis.Accounts[fromIndex:endIndex])
		return nil
	}
	type download struct {
		firstIndex uint64
		accounts   []types.Account
		err        error
	}
	var chunkIndices []uint64
	for chunkIndex := fromIndex / types.ChunkElements; chunkIndex*types.ChunkElements < endIndex; chunkIndex++ {
		chunkIndices = append(chunkIndices, chunkIndex)
	}
	downloadChunk := func(chunkIndex uint64) download {
		accounts, err := client.GetAccountChunk(ctx, AtRoot(s.root), s.manifest, chunkIndex)
		return download{chunkIndex * types.ChunkElements, accounts, err}
	}
	for chunk := range parallel.Map(slices.Values(chunkIndices), downloadConcurrency, downloadChunk) {
		if chunk.err != nil {
			return chunk.err
		}
		firstIndex := max(fromIndex, chunk.firstIndex)
		visit(firstIndex, chunk.accounts[firstIndex-chunk.firstIndex:min(endIndex-chunk.firstIndex, types.ChunkElements)])
	}
	return nil
}
