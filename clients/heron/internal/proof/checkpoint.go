package proof

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// VerifyAnchor implements CHECKPOINT-1 and CHECKPOINT-2 for an anchor whose record is verified.
// It returns the anchor block's header and the state's empty chunk set.
func VerifyAnchor(config *types.Config, anchor *types.CheckpointAnchor) (*types.BlockHeader, *state.Chunks, error) {
	boundary := config.GetEpochBoundary(anchor.Record.Proof.Data.Source.Position)
	headers := slices.Concat([]types.BlockHeader{anchor.Record.SourceHeader}, anchor.Headers)
	for i := range headers {
		if headers[i].Position.IsAtOrBefore(boundary) != (i == len(headers)-1) || i > 0 && headers[i].Root() != headers[i-1].ParentRoot {
			return nil, nil, rule.NewError("CHECKPOINT-1", rule.CodeWrongAnchorHeaders,
				"header %d of %d has position=%d, expected a chain that ends with the first at or below %d",
				i+1, len(headers), headers[i].Position, boundary)
		}
	}
	header := &headers[len(headers)-1]
	chunks, err := state.NewChunks(&anchor.Manifest, header)
	return header, chunks, err
}

// VerifyAnchorBlock implements CHECKPOINT-4; with a later state as registry, it implements the checks
// of SYNC-BACKFILL-1.
func VerifyAnchorBlock(rules *transition.Rules, block *types.Block, expectedRoot types.Root, registry *state.State) error {
	if block.Root != expectedRoot || block.GetBodyRoot() != block.Header.BodyRoot ||
		block.Root != rules.GenesisRoot && !rules.VerifyBlockSignature(registry, block) {
		return rule.NewError("CHECKPOINT-4", rule.CodeWrongAnchorBlock, "block has root=%s, expected %s with its body and a valid signature",
			block.Root, expectedRoot)
	}
	return nil
}

// VerifyBundle verifies the anchor, chunks and block of a bundle whose record is verified.
func VerifyBundle(rules *transition.Rules, bundle *types.CheckpointBundle) (*types.Block, *state.State, error) {
	header, chunks, err := VerifyAnchor(&rules.Config, &bundle.Anchor)
	if err != nil {
		return nil, nil, err
	}
	if len(bundle.Chunks) != chunks.Count() {
		return nil, nil, rule.NewError("CHECKPOINT-3", rule.CodeWrongChunk, "chunk count=%d, expected %d", len(bundle.Chunks), chunks.Count())
	}
	for index, data := range bundle.Chunks {
		if err := chunks.Add(index, data); err != nil {
			return nil, nil, err
		}
	}
	block, anchorState := types.NewBlock(&bundle.Block, nil), chunks.BuildState()
	return block, anchorState, VerifyAnchorBlock(rules, block, header.Root(), anchorState)
}
