package archiver

import (
	"bufio"
	"context"
	"fmt"
	"iter"
	"slices"

	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
)

// blockConcurrency is the number of blocks that are read and verified at once.
const blockConcurrency = 8

// filePlan is the proved content of a file.
type filePlan struct {
	archive.Range
	ids []sdk.BlockID
	// record is nil if the node has none for the last block of a gap. The next file then proves that block.
	record   *types.FinalizedRecord
	handoffs types.Handoffs
	// groups have the key of each proposer.
	groups []types.Group
}

// planFile has the parameters of exportFile.
func (e *Exporter) planFile(ctx context.Context, client *sdk.Client, r archive.Range, target types.Position, coversRange bool) (plan filePlan, err error) {
	plan.record, err = client.GetFinalityProof(ctx, target)
	if err != nil {
		return plan, err
	}
	plan.handoffs, err = e.verifier.VerifyRecord(ctx, client, plan.record)
	if err != nil {
		return plan, err
	}
	finalized, err := e.verifier.GetFinalizedHeader(ctx, client)
	if err != nil {
		return plan, err
	}
	source := plan.record.SourceHeader
	plan.Range = archive.Range{From: r.From, End: source.Position.GetSuccessor()}
	if coversRange || !plan.End.IsBefore(r.End) {
		plan.End = r.End
	}
	if source.Position.IsBefore(target) || plan.End.IsAfter(finalized.Position.GetSuccessor()) {
		return plan, fmt.Errorf("%s proves position=%d and finalized position=%d, expected both at or after %d",
			client.URL(), source.Position, finalized.Position, target)
	}
	for from := plan.From; from.IsBefore(plan.End); {
		ids, err := e.verifier.ListFinalizedBlocks(ctx, client, finalized, from)
		if err != nil {
			return plan, err
		}
		from = ids[len(ids)-1].Position.GetSuccessor()
		plan.ids = append(plan.ids, slices.DeleteFunc(ids, func(id sdk.BlockID) bool { return !id.Position.IsBefore(plan.End) })...)
	}
	// The source is missing from the list if it is after the range, or if a retired set has forged it.
	if len(plan.ids) == 0 || plan.ids[len(plan.ids)-1].Root != source.Root() {
		plan.record = nil
		if plan.End != r.End {
			return plan, fmt.Errorf("%s: %w with position=%d and root=%s", client.URL(), sdk.ErrConflictingBlock, source.Position, source.Root())
		}
	}
	plan.groups, err = e.getGroups(ctx, client, plan.End)
	return plan, err
}

// getGroups returns the groups of a finalized state that follows every block before end.
func (e *Exporter) getGroups(ctx context.Context, client *sdk.Client, end types.Position) ([]types.Group, error) {
	if core := e.finalizedCore.Load(); core != nil && !core.Position.GetSuccessor().IsBefore(end) {
		return core.Groups, nil
	}
	state, err := e.verifier.GetFinalizedManifest(ctx, client)
	if err != nil {
		return nil, err
	}
	e.finalizedCore.Store(&state.Core)
	return state.Core.Groups, nil
}

// writeBlockFile tells the failures of the node from those of the disk.
func (e *Exporter) writeBlockFile(ctx context.Context, client *sdk.Client, plan filePlan) (nodeError, diskError error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checker := blockChecker{genesisRoot: e.options.Chain.GenesisRoot, proposerKeys: map[uint64]types.BLSKey{}}
	for groupID, group := range plan.groups {
		checker.proposerKeys[uint64(groupID)] = group.PublicKey
	}
	blocks := readBlocks(len(plan.ids), func(index int) (*types.SignedBlock, error) {
		return sdk.TrySources(ctx, client, func(ctx context.Context) (*types.SignedBlock, error) {
			return checker.checkBlock(client.GetFinalizedBlock(ctx, plan.ids[index]))
		})
	})
	err := e.directory.addFile(plan.Range, plan.handoffs, func(output *bufio.Writer) (err error) {
		writer := archive.NewFileWriter(output, e.options.Chain.GenesisRoot)
		for block, err := range blocks {
			if err != nil {
				nodeError = fmt.Errorf("%s: %w", client.URL(), err)
			} else {
				err = writer.AddBlock(block)
			}
			if err != nil {
				cancel()
				return err
			}
		}
		_, err = writer.Finish(plan.Range, plan.record)
		return err
	})
	if nodeError != nil {
		return nodeError, nil
	}
	return nil, err
}

// readBlocks yields the blocks that readBlock returns for the indices below count, in order. It calls readBlock concurrently.
func readBlocks(count int, readBlock func(index int) (*types.SignedBlock, error)) iter.Seq2[*types.SignedBlock, error] {
	type result struct {
		block *types.SignedBlock
		err   error
	}
	listIndices := func(yield func(int) bool) {
		for index := 0; index < count && yield(index); index++ {
		}
	}
	return func(yield func(*types.SignedBlock, error) bool) {
		for next := range parallel.Map(listIndices, blockConcurrency, func(index int) result {
			block, err := readBlock(index)
			return result{block, err}
		}) {
			if !yield(next.block, next.err) {
				return
			}
		}
	}
}
