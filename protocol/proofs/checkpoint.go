package proofs

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// chunkDepth is the depth of the tree of CHUNK_ELEMENTS elements.
const chunkDepth = 12

// chunk is a run of validators, accounts or reference entries. It encodes as the concatenation of its elements.
type chunk[Element any] []Element

func (chunk[Element]) Limit() uint64 { return types.ChunkElements }

// ComputeChunkRoot returns the root of a chunk of validators, accounts or reference entries (CHECKPOINT-CHUNK-1).
func ComputeChunkRoot[Element any](elements []Element) types.Root {
	return ssz.Merkleize(ssz.GetLeaves(chunk[Element](elements)), chunkDepth)
}

func appendChunks[Element any](chunks [][]byte, list []Element) ([][]byte, []types.Root) {
	var roots []types.Root
	for elements := range slices.Chunk(chunk[Element](list), types.ChunkElements) {
		chunks, roots = append(chunks, ssz.MarshalUnchecked(elements)), append(roots, ComputeChunkRoot(elements))
	}
	return chunks, roots
}

// SplitState returns the manifest and the chunks of state (CHECKPOINT-CHUNK-1).
func SplitState(state *types.State) (manifest types.StateManifest, chunks [][]byte) {
	manifest = types.StateManifest{Core: *ssz.Clone(&state.Core), ValidatorCount: uint64(len(state.Validators)), AccountCount: uint64(len(state.Accounts))}
	chunks, manifest.ValidatorChunkRoots = appendChunks(chunks, state.Validators)
	chunks, manifest.AccountChunkRoots = appendChunks(chunks, state.Accounts)
	chunks, manifest.ReferenceChunkRoots = appendChunks(chunks, state.References)
	return manifest, chunks
}

// BuildCheckpoint returns the bundle for record. getSnapshot returns an ancestor of the record's source by its root.
func BuildCheckpoint(config types.Config, handoffs types.Handoffs, record types.FinalizedRecord,
	getSnapshot func(types.Root) (consensus.Snapshot, error)) (*types.CheckpointBundle, error) {
	bundle := &types.CheckpointBundle{Version: FormatVersion, Handoffs: handoffs, Anchor: types.CheckpointAnchor{Record: record}}
	anchor, err := getSnapshot(record.SourceHeader.Root())
	for err == nil && anchor.Block.Header.Position.IsAfter(getEpochStart(config, &record)) {
		anchor, err = getSnapshot(anchor.Block.Header.ParentRoot)
		if err == nil {
			bundle.Anchor.Headers = append(bundle.Anchor.Headers, anchor.Block.Header)
		}
	}
	if err != nil {
		return nil, err
	}
	bundle.Block = *anchor.Block
	bundle.Anchor.Manifest, bundle.Chunks = SplitState(anchor.State)
	return bundle, nil
}

// getEpochStart returns a plain position, so in version 3 the anchor is the last segment before the epoch's first slot.
func getEpochStart(config types.Config, record *types.FinalizedRecord) types.Position {
	return types.NewPlainPosition(config.Epoch(record.Proof.Data.Source.Position.GetSlot()) * config.SlotsPerEpoch)
}

// VerifyCheckpoint verifies a complete bundle and returns the anchor block with its state.
func (v *Verifier) VerifyCheckpoint(bundle *types.CheckpointBundle) (consensus.Snapshot, error) {
	if bundle.Version != FormatVersion {
		return consensus.Snapshot{}, rule.Errorf("SSZ-2", rule.Malformed, "version=%d, expected %d", bundle.Version, FormatVersion)
	}
	if err := v.VerifyFromGenesis(bundle.Handoffs, &bundle.Anchor.Record); err != nil {
		return consensus.Snapshot{}, err
	}
	header, err := CheckAnchor(v.chain.Config, &bundle.Anchor)
	if err != nil {
		return consensus.Snapshot{}, err
	}
	state, err := assembleState(&bundle.Anchor.Manifest, bundle.Chunks)
	if err != nil {
		return consensus.Snapshot{}, err
	}
	if err := v.checkAnchorBlock(header, state.Core.Groups, &bundle.Block); err != nil {
		return consensus.Snapshot{}, err
	}
	return consensus.Snapshot{Block: &bundle.Block, State: state}, nil
}

// CheckAnchor applies CHECKPOINT-1 and CHECKPOINT-2 to an anchor whose record is verified, and returns the anchor header.
func CheckAnchor(config types.Config, anchor *types.CheckpointAnchor) (types.BlockHeader, error) {
	epochStart, header := getEpochStart(config, &anchor.Record), anchor.Record.SourceHeader
	for index, parent := range anchor.Headers {
		if !header.Position.IsAfter(epochStart) || parent.Root() != header.ParentRoot {
			return header, rule.Errorf("CHECKPOINT-1", rule.WrongAnchorHeaders, "headers[%d] has root=%s, expected the parent of a block after slot=%d",
				index, parent.Root(), epochStart)
		}
		header = parent
	}
	if header.Position.IsAfter(epochStart) {
		return header, rule.Errorf("CHECKPOINT-1", rule.WrongAnchorHeaders, "the last header has position=%d, expected none after %d", header.Position, epochStart)
	}

	stateRoot, err := ComputeStateRoot(&anchor.Manifest)
	if err != nil {
		return header, err
	}
	if stateRoot != header.StateRoot {
		return header, rule.Errorf("CHECKPOINT-2", rule.WrongManifest, "the manifest gives state_root=%s, expected %s", stateRoot, header.StateRoot)
	}
	return header, nil
}

// ComputeStateRoot returns the root of the state that has manifest (CHECKPOINT-2).
func ComputeStateRoot(manifest *types.StateManifest) (types.Root, error) {
	validatorsRoot, err := computeListRoot("validator", manifest.ValidatorChunkRoots, manifest.ValidatorCount, types.ValidatorListDepth)
	if err != nil {
		return types.Root{}, err
	}
	accountsRoot, err := computeListRoot("account", manifest.AccountChunkRoots, manifest.AccountCount, types.AccountListDepth)
	if err != nil {
		return types.Root{}, err
	}
	var referencesRoot types.Root // A state without references has a zero leaf in their place.
	if manifest.Core.Shape >= types.LedgerShape {
		referencesRoot, err = computeListRoot("reference", manifest.ReferenceChunkRoots, countReferences(&manifest.Core), types.ReferenceListDepth)
	}
	return ssz.HashTreeRoot([4]types.Root{ssz.HashTreeRoot(&manifest.Core), validatorsRoot, accountsRoot, referencesRoot}), err
}

func countReferences(core *types.StateCore) uint64 {
	return uint64(len(core.Members)) * types.ReferenceWindow
}

func computeListRoot(name string, chunkRoots []types.Root, count uint64, depth int) (types.Root, error) {
	if count > 1<<depth || uint64(len(chunkRoots)) != (count+types.ChunkElements-1)/types.ChunkElements {
		return types.Root{}, rule.Errorf("CHECKPOINT-2", rule.WrongManifest, "%s_count=%d with %d chunk roots, expected at most 2^%d and one root for each chunk",
			name, count, len(chunkRoots), depth)
	}
	return ssz.MixInLength(ssz.MerkleizeSubtrees(chunkRoots, chunkDepth, depth), count), nil
}

// assembleState implements CHECKPOINT-3 for a manifest that passed CHECKPOINT-2.
func assembleState(manifest *types.StateManifest, chunks [][]byte) (state *types.State, err error) {
	validatorChunkCount := len(manifest.ValidatorChunkRoots)
	firstReferenceChunk := validatorChunkCount + len(manifest.AccountChunkRoots)
	if expected := manifest.GetChunkCount(); len(chunks) != expected {
		return nil, rule.Errorf("CHECKPOINT-3", rule.WrongChunk, "chunk count=%d, expected %d", len(chunks), expected)
	}
	state = &types.State{Core: manifest.Core}
	state.Validators, err = joinChunks[types.Validator](chunks[:validatorChunkCount], manifest.ValidatorChunkRoots, manifest.ValidatorCount)
	if err != nil {
		return nil, fmt.Errorf("validators: %w", err)
	}
	state.Accounts, err = joinChunks[types.Account](chunks[validatorChunkCount:firstReferenceChunk], manifest.AccountChunkRoots, manifest.AccountCount)
	if err != nil {
		return nil, fmt.Errorf("accounts: %w", err)
	}
	state.References, err = joinChunks[types.ReferenceEntry](chunks[firstReferenceChunk:], manifest.ReferenceChunkRoots, countReferences(&manifest.Core))
	if err != nil {
		return nil, fmt.Errorf("references: %w", err)
	}
	return state, nil
}

func joinChunks[Element any](chunks [][]byte, roots []types.Root, count uint64) (list []Element, err error) {
	for index, data := range chunks {
		var elements chunk[Element]
		expectedCount := min(int(count)-len(list), types.ChunkElements)
		if ssz.Unmarshal(data, &elements) != nil || len(elements) != expectedCount || ComputeChunkRoot(elements) != roots[index] {
			return nil, rule.Errorf("CHECKPOINT-3", rule.WrongChunk, "chunk %d has %d bytes, expected %d elements with root=%s",
				index, len(data), expectedCount, roots[index])
		}
		list = append(list, elements...)
	}
	return list, nil
}

func (v *Verifier) checkAnchorBlock(header types.BlockHeader, groups []types.Group, block *types.SignedBlock) error {
	if block.Header != header || ssz.HashTreeRoot(&block.Body) != header.BodyRoot {
		return rule.Errorf("CHECKPOINT-4", rule.WrongAnchorBlock, "block has root=%s, expected %s and a body with body_root=%s",
			block.Root(), header.Root(), header.BodyRoot)
	}
	if header.Root() == v.chain.GenesisRoot {
		return nil
	}
	if header.Proposer >= uint64(len(groups)) || !types.VerifyBLS(groups[header.Proposer].PublicKey, header, v.chain.GenesisRoot, block.Signature) {
		return rule.Errorf("CHECKPOINT-4", rule.WrongAnchorBlock, "the signature does not verify under the key of group=%d", header.Proposer)
	}
	return nil
}
