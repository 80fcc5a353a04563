package sdk

import (
	"bytes"
	"cmp"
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
	genesis  *genesisState
}

// GetGenesisState returns the genesis, whose accounts need no client.
func (v *Verifier) GetGenesisState() *CheckpointState {
	return &CheckpointState{AccountCount: v.genesis.manifest.AccountCount, Core: &v.genesis.manifest.Core, genesis: v.genesis}
}

// GetCheckpointState returns the node's latest checkpoint, or the genesis if it has none.
func (v *Verifier) GetCheckpointState(ctx context.Context, client *Client) (*CheckpointState, error) {
	anchor, err := client.GetAnchor(ctx)
	if errors.Is(err, ErrNotFound) {
		return v.GetGenesisState(), nil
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
		Position: header.Position, Height: header.Height, AccountCount: manifest.AccountCount, Core: &manifest.Core,
		root: header.StateRoot, manifest: manifest, genesis: v.genesis,
	}, nil
}

// VisitAccounts passes the accounts that exist from fromIndex to before endIndex to visit, in consecutive runs.
func (s *CheckpointState) VisitAccounts(ctx context.Context, client *Client, fromIndex,
	endIndex uint64, visit func(firstIndex uint64, accounts []types.Account)) error {
	endIndex = min(endIndex, s.AccountCount)
	if fromIndex >= endIndex {
		return nil
	}
	var chunkIndices []uint64
	for chunkIndex := fromIndex / types.ChunkElements; chunkIndex*types.ChunkElements < endIndex; chunkIndex++ {
		chunkIndices = append(chunkIndices, chunkIndex)
	}
	return s.visitChunks(ctx, client, chunkIndices, func(chunkStart uint64, accounts []types.Account) {
		firstIndex := max(fromIndex, chunkStart)
		visit(firstIndex, accounts[firstIndex-chunkStart:min(endIndex-chunkStart, types.ChunkElements)])
	})
}

// VisitChangedAccounts is VisitAccounts for every account, but may omit those that are as in the genesis.
func (s *CheckpointState) VisitChangedAccounts(ctx context.Context, client *Client, visit func(firstIndex uint64, accounts []types.Account)) error {
	if s.manifest == nil {
		return nil
	}
	var chunkIndices []uint64
	genesisRoots := s.genesis.manifest.AccountChunkRoots
	for chunkIndex, root := range s.manifest.AccountChunkRoots {
		if chunkIndex >= len(genesisRoots) || root != genesisRoots[chunkIndex] {
			chunkIndices = append(chunkIndices, uint64(chunkIndex))
		}
	}
	return s.visitChunks(ctx, client, chunkIndices, visit)
}

// VisitMemberAccounts is VisitAccounts for every account, but omits the chunks that have only other members' accounts of the genesis.
func (s *CheckpointState) VisitMemberAccounts(ctx context.Context, client *Client,
	members []uint64, visit func(firstIndex uint64, accounts []types.Account)) error {
	return s.visitChunks(ctx, client, listMemberChunks(s.genesis.accountMembers, s.AccountCount, members), visit)
}

// listMemberChunks returns the chunks of accountCount accounts that may have one of members. knownMembers has the first accounts' members.
func listMemberChunks(knownMembers []uint8, accountCount uint64, members []uint64) (chunkIndices []uint64) {
	for start := uint64(0); start < accountCount; start += types.ChunkElements {
		end := min(start+types.ChunkElements, accountCount)
		hasMember := func(member uint64) bool { return bytes.IndexByte(knownMembers[start:end], uint8(member)) >= 0 }
		if end > uint64(len(knownMembers)) || slices.ContainsFunc(members, hasMember) {
			chunkIndices = append(chunkIndices, start/types.ChunkElements)
		}
	}
	return chunkIndices
}

func (s *CheckpointState) visitChunks(ctx context.Context, client *Client, chunkIndices []uint64,
	visit func(firstIndex uint64, accounts []types.Account)) error {
	type download struct {
		firstIndex uint64
		accounts   []types.Account
		err        error
	}
	downloadChunk := func(chunkIndex uint64) (chunk download) {
		chunk.firstIndex = chunkIndex * types.ChunkElements
		if s.manifest == nil {
			chunk.accounts, chunk.err = s.genesis.accounts.ReadAccountChunk(chunkIndex)
		} else {
			chunk.accounts, chunk.err = client.GetAccountChunk(ctx, AtRoot(s.root), s.manifest, chunkIndex)
		}
		return chunk
	}
	for chunk := range parallel.Map(slices.Values(chunkIndices), downloadConcurrency, downloadChunk) {
		if err := cmp.Or(chunk.err, context.Cause(ctx)); err != nil {
			return err
		}
		visit(chunk.firstIndex, chunk.accounts)
	}
	return nil
}
