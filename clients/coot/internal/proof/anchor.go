package proof

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// VerifyAnchorHeaders checks that an anchor's headers and manifest follow from its record (CHECKPOINT-1, CHECKPOINT-2).
func VerifyAnchorHeaders(config *types.Config, anchor *types.CheckpointAnchor) error {
	epochStart := config.GetEpochStart(anchor.Record.Proof.Data.Source.Position)
	current := &anchor.Record.SourceHeader
	for index := range anchor.Headers {
		if !current.Position.IsAfter(epochStart) || types.ComputeRoot(&anchor.Headers[index]) != current.ParentRoot {
			return types.Reject("CHECKPOINT-1", types.CodeWrongAnchorHeaders, "header %d is not the parent of a block after slot=%d", index, epochStart)
		}
		current = &anchor.Headers[index]
	}
	if current.Position.IsAfter(epochStart) {
		return types.Reject("CHECKPOINT-1", types.CodeWrongAnchorHeaders, "the last header has slot=%d, expected at most %d", current.Position, epochStart)
	}
	return state.VerifyManifest(&anchor.Manifest, current.StateRoot)
}

// VerifyAnchorBlock checks the downloaded block (CHECKPOINT-4) for a verified anchor.
func VerifyAnchorBlock(verifier *verify.Verifier, anchor *types.CheckpointAnchor, block *types.Block) error {
	if block.Header != *anchor.GetAnchorHeader() || block.Header.BodyRoot != block.ActualBodyRoot ||
		block.Root != verifier.GenesisRoot && !verifier.VerifyProposerSignature(anchor.Manifest.Core.Groups, &block.Header, block.Signature) {
		return types.Reject("CHECKPOINT-4", types.CodeWrongAnchorBlock, "block root=%s differs from the anchor in its header, body or signature", block.Root)
	}
	return nil
}

// Bundle is a verified CheckpointBundle. It is a state.Source.
type Bundle struct {
	*types.CheckpointBundle
	AnchorBlock *types.Block
	Sets        *SetHistory
}

// ErrNotABundle reports bytes that do not decode as a CheckpointBundle.
var ErrNotABundle = errors.New("not a checkpoint bundle")

// VerifyBundle decodes and verifies a bundle, starting from the genesis set of h.
func (h *SetHistory) VerifyBundle(verifier *verify.Verifier, encoded []byte) (*Bundle, error) {
	bundle, err := types.Decode[types.CheckpointBundle](encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotABundle, err)
	}
	if bundle.Version != 1 {
		return nil, types.Reject("SSZ-2", types.CodeMalformed, "bundle version=%d, expected 1", bundle.Version)
	}
	history, err := NewSetHistory(h.genesis).AppendHandoffs(verifier, bundle.Handoffs.Records)
	if err != nil {
		return nil, err
	}
	if _, err := history.VerifyRecord(verifier, &bundle.Anchor.Record); err != nil {
		return nil, err
	}
	if err := VerifyAnchorHeaders(&verifier.Config, &bundle.Anchor); err != nil {
		return nil, err
	}
	if expected := state.CountManifestChunks(&bundle.Anchor.Manifest); len(bundle.Chunks) != expected {
		return nil, types.Reject("CHECKPOINT-3", types.CodeWrongChunk, "chunk_count=%d, expected %d", len(bundle.Chunks), expected)
	}
	for index, chunk := range bundle.Chunks {
		if err := state.VerifyChunk(&bundle.Anchor.Manifest, index, chunk); err != nil {
			return nil, err
		}
	}
	block := types.NewBlock(&bundle.Block, nil)
	if err := VerifyAnchorBlock(verifier, &bundle.Anchor, block); err != nil {
		return nil, err
	}
	return &Bundle{bundle, block, history}, nil
}

// GetManifest implements state.Source.
func (b *Bundle) GetManifest() *types.StateManifest { return &b.Anchor.Manifest }

// AppendChunk implements state.Source.
func (b *Bundle) AppendChunk(output []byte, index int) ([]byte, error) {
	return append(output, b.Chunks[index]...), nil
}
