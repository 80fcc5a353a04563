package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
)

// RunArchive is Run for the history of source, up to its last finality proof. It contacts no node, and so cannot tell whether that proof is the latest.
func RunArchive(ctx context.Context, network *sdk.Network, source *archive.Archive, onBlock func(count, total uint64)) (Summary, error) {
	summary := Summary{Archive: source.String()}
	genesis, origin, err := network.BuildGenesis()
	if err != nil {
		return summary, err
	}
	manifests, manifestError := source.GetManifests(ctx)
	manifests = slices.DeleteFunc(manifests, func(manifest *archive.Manifest) bool { return len(manifest.Files) == 0 })
	target := origin.Block.Header
	if len(manifests) > 0 {
		target, err = findLastProvedHeader(ctx, source, manifests, proofs.NewVerifier(network.GetChain(), origin.State.Core.Sets.Active))
	}
	if err != nil || len(manifests) == 0 && manifestError != nil {
		return summary, errors.Join(err, manifestError)
	}
	if earliest := archive.ExtendHistory(manifests, target.Position.GetSuccessor()); earliest.IsAfter(archive.FirstPosition) {
		return summary, errors.Join(manifestError, fmt.Errorf("%s: %w: it has a gap before slot=%d, expected every block since the genesis",
			source, sdk.ErrHistoryUnavailable, earliest.GetSlot()))
	}
	return tryLocations(ctx, source, func(ctx context.Context) (Summary, error) {
		return replayHistory(ctx, genesis, archivedHistory{source}, target, summary, onBlock)
	})
}

// findLastProvedHeader returns the latest end of a manifest that some location's record and some manifest's handoffs prove.
// Each manifest has a file. The error concerns the latest end.
func findLastProvedHeader(ctx context.Context, source *archive.Archive, manifests []*archive.Manifest,
	verifier *proofs.Verifier) (_ types.BlockHeader, failure error) {
	slices.SortStableFunc(manifests, func(a, b *archive.Manifest) int { return b.GetEnd().Compare(a.GetEnd()) })
	for _, manifest := range manifests {
		for orderContext := range source.ListSourceOrders(ctx) {
			record, err := source.GetFinalityProof(orderContext, manifest.Files[len(manifest.Files)-1].Range.GetLast())
			for index := 0; record != nil && index < len(manifests); index++ {
				if err = verifier.VerifyFromGenesis(manifests[index].Handoffs, record); err == nil {
					return record.SourceHeader, nil
				}
			}
			failure = cmp.Or(failure, err)
		}
	}
	return types.BlockHeader{}, fmt.Errorf("the last finality proof: %w", failure)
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
