package audit

import (
	"context"
	"fmt"
	"iter"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
)

// RunArchive is Run for the history of source, up to its last finality proof. It contacts no node, and so cannot tell whether that proof is the latest.
func RunArchive(ctx context.Context, network *sdk.Network, source *archive.Archive, onBlock func(count, total uint64)) (Summary, error) {
	summary := Summary{Archive: source.String()}
	manifests, err := source.GetManifests(ctx)
	if err != nil {
		return summary, err
	}
	latest := manifests[0]
	for _, manifest := range manifests {
		if manifest.GetEnd().IsAfter(latest.GetEnd()) {
			latest = manifest
		}
	}
	if earliest := archive.ExtendHistory(manifests, latest.GetEnd()); earliest.IsAfter(archive.FirstPosition) {
		return summary, fmt.Errorf("%s: %w: it has a gap before slot=%d, expected every block since the genesis",
			source, sdk.ErrHistoryUnavailable, earliest.GetSlot())
	}
	genesis, origin, err := network.BuildGenesis()
	if err != nil {
		return summary, err
	}
	return tryLocations(ctx, source, func(ctx context.Context) (Summary, error) {
		target := origin.Block.Header
		if len(latest.Files) > 0 {
			record, err := source.GetFinalityProof(ctx, latest.Files[len(latest.Files)-1].Range.GetLast())
			if err == nil {
				err = proofs.NewVerifier(network.GetChain(), origin.State.Core.Sets.Active).VerifyFromGenesis(latest.Handoffs, record)
			}
			if err != nil {
				return summary, fmt.Errorf("the last finality proof: %w", err)
			}
			target = record.SourceHeader
		}
		return replayHistory(ctx, genesis, archivedHistory{source}, target, summary, onBlock)
	})
}

// archivedHistory implements history.
type archivedHistory struct{ source *archive.Archive }

func (h archivedHistory) ReadHeaders(ctx context.Context, from, to types.Position) iter.Seq2[types.BlockHeader, error] {
	return func(yield func(types.BlockHeader, error) bool) {
		for !from.IsAfter(to) {
			headers, err := h.source.GetHeaders(ctx, from, sdk.MaxHeaderCount)
			if err != nil {
				yield(types.BlockHeader{}, err)
				return
			}
			for _, signed := range headers {
				if signed.Header.Position.IsAfter(to) || !yield(signed.Header, nil) {
					return
				}
				from = signed.Header.Position.GetSuccessor()
			}
		}
	}
}

func (h archivedHistory) GetFinalizedBlock(ctx context.Context, id sdk.BlockID) (*types.SignedBlock, error) {
	return h.source.GetBlock(ctx, id.Position, id.Root)
}
