package proof

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

var chunkDepth = merkle.GetDepth(types.ChunkElements)

// VerifyAnchor verifies the anchor's record, then CHECKPOINT-1 and CHECKPOINT-2.
func (h *SetHistory) VerifyAnchor(anchor *types.CheckpointAnchor) error {
	if err := h.VerifyRecord(&anchor.Record); err != nil {
		return err
	}
	return VerifyAnchorState(&h.verifier.Config, anchor)
}

// VerifyAnchorState is VerifyAnchor without the record.
func VerifyAnchorState(config *types.Config, anchor *types.CheckpointAnchor) error {
	epochStart := config.GetEpochStart(anchor.Record.GetSource().Position)
	current := &anchor.Record.SourceHeader
	for index := range anchor.Headers {
		if !current.Position.IsAfter(epochStart) || anchor.Headers[index].ComputeRoot() != current.ParentRoot {
			return types.Reject("CHECKPOINT-1", types.CodeWrongAnchorHeaders, "headers[%d] is not the parent of a header above slot=%d", index, epochStart)
		}
		current = &anchor.Headers[index]
	}
	if current.Position.IsAfter(epochStart) {
		return types.Reject("CHECKPOINT-1", types.CodeWrongAnchorHeaders, "the last header has position=%d, expected at most %d", current.Position, epochStart)
	}
	return VerifyManifest(&anchor.Manifest, current.StateRoot)
}

// VerifyManifest checks that manifest describes the state with stateRoot (CHECKPOINT-2).
func VerifyManifest(manifest *types.StateManifest, stateRoot types.Root) error {
	fieldRoots := []types.Root{ssz.ComputeRoot(&manifest.Core)}
	for _, list := range manifest.GetLists() {
		if list.Count > list.Limit || uint64(len(list.ChunkRoots)) != (list.Count+types.ChunkElements-1)/types.ChunkElements {
			return types.Reject("CHECKPOINT-2", types.CodeWrongManifest, "count=%d with %d chunk roots, expected at most %d and one root for each chunk",
				list.Count, len(list.ChunkRoots), list.Limit)
		}
		root := merkle.ComputeUpperRoot(slices.Clone(list.ChunkRoots), chunkDepth, merkle.GetDepth(list.Limit))
		fieldRoots = append(fieldRoots, merkle.MixLength(root, int(list.Count)))
	}
	if root := ssz.CombineFieldRoots(fieldRoots); root != stateRoot {
		return types.Reject("CHECKPOINT-2", types.CodeWrongManifest, "the manifest gives state_root=%#x, expected %#x", root, stateRoot)
	}
	return nil
}

// VerifyChunk compares chunk with its root in manifest, for an index below the verified manifest's chunk count (CHECKPOINT-3).
func VerifyChunk(manifest *types.StateManifest, index int, chunk []byte) error {
	expected := manifest.GetChunk(index)
	if len(chunk) != expected.Size {
		return types.Reject("CHECKPOINT-3", types.CodeWrongChunk, "chunk=%d has size=%d, expected %d", index, len(chunk), expected.Size)
	}
	if root := merkle.ComputeRoot(expected.Hash.HashAll(chunk, expected.RecordSize), chunkDepth); root != expected.Root {
		return types.Reject("CHECKPOINT-3", types.CodeWrongChunk, "chunk=%d has root=%#x, expected %#x", index, root, expected.Root)
	}
	return nil
}

// VerifyAnchorBlock checks that block is the expected one for a verified anchor (CHECKPOINT-4).
func VerifyAnchorBlock(verifier *committee.Verifier, anchor *types.CheckpointAnchor, block *types.SignedBlock) error {
	if block.Header != *anchor.GetAnchorHeader() || block.Body.GetRoot() != block.Header.BodyRoot ||
		!HasValidSignature(verifier, anchor.Manifest.Core.Groups, block) {
		return types.Reject("CHECKPOINT-4", types.CodeWrongAnchorBlock,
			"the block at position=%d lacks the header, body or signature of the anchor at position=%d",
			block.Header.Position, anchor.GetAnchorHeader().Position)
	}
	return nil
}

// HasValidSignature reports whether block is the genesis block or its header's signature verifies
// under the key that groups has for its proposer.
func HasValidSignature(verifier *committee.Verifier, groups []types.Group, block *types.SignedBlock) bool {
	header := &block.Header
	return header.ComputeRoot() == verifier.GenesisRoot ||
		header.Proposer < uint64(len(groups)) && verifier.VerifyHeader(&groups[header.Proposer].PublicKey, new(block.GetSignedHeader()))
}

// VerifyBundle verifies a whole checkpoint, adds its handoffs to a history that has none, and
// returns its concatenated chunks.
func (h *SetHistory) VerifyBundle(bundle *types.CheckpointBundle) ([]byte, error) {
	if bundle.Version != 1 {
		return nil, types.Reject("SSZ-2", types.CodeMalformed, "bundle version=%d, expected 1", bundle.Version)
	}
	if err := h.AddHandoffs(bundle.Handoffs.Records...); err != nil {
		return nil, err
	}
	if err := h.VerifyAnchor(&bundle.Anchor); err != nil {
		return nil, err
	}
	if expected := bundle.Anchor.Manifest.GetChunkCount(); len(bundle.Chunks) != expected {
		return nil, types.Reject("CHECKPOINT-3", types.CodeWrongChunk, "chunks=%d, expected %d", len(bundle.Chunks), expected)
	}
	for index, chunk := range bundle.Chunks {
		if err := VerifyChunk(&bundle.Anchor.Manifest, index, chunk); err != nil {
			return nil, err
		}
	}
	return slices.Concat(bundle.Chunks...), VerifyAnchorBlock(h.verifier, &bundle.Anchor, &bundle.Block)
}
