package load

import (
	"context"
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// followLedger replays each finalized block, while the verifier still has it from the banks' download.
func (r *runState) followLedger(ctx context.Context) {
	// Any bank's pool would do. A failure needs no retry, because the next event reads the same blocks.
	nodes, events := r.banks[0].nodes, newQueue[sdk.Event]()
	stop := nodes.Watch(func(event sdk.Event) {
		if event.Topic != sdk.TopicHead {
			events.addValue(event)
		}
	})
	defer stop()
	for range events.takeBatches(ctx) {
		_ = r.replayFinalizedChain(ctx)
	}
}

func (r *runState) replayFinalizedChain(ctx context.Context) error {
	_, err := sdk.Call(ctx, r.banks[0].nodes, func(client *sdk.Client) (struct{}, error) {
		finalized, err := r.Verifier.GetFinalizedHeader(ctx, client)
		if err == nil {
			err = r.replayThrough(ctx, client, finalized, finalized.Position)
		}
		return struct{}{}, err
	})
	return err
}

// replayThrough applies the ancestors of finalized up to last. Its error is for blocks that could not be read.
func (r *runState) replayThrough(ctx context.Context, client *sdk.Client, finalized types.BlockHeader, last types.Position) error {
	for r.ledger.position.IsBefore(types.MinPosition(finalized.Position, last)) {
		ids, err := r.Verifier.ListFinalizedBlocks(ctx, client, finalized, r.ledger.position.GetSuccessor())
		if err != nil {
			return err
		}
		for block, err := range r.Verifier.ReadBlocks(ctx, client, ids) {
			if err != nil || block.Position.IsAfter(last) {
				return err
			}
			if err := r.ledger.applyBlock(block); err != nil {
				r.addProblem(err)
			}
		}
	}
	return nil
}

// checkResultBlocks requires that all banks have seen the finalized chain that was replayed.
func (r *runState) checkResultBlocks() {
	for block := range r.statistics.resultBlocks {
		if root := r.ledger.rootByPosition[block.Position]; !block.Position.IsAfter(r.ledger.position) && root != block.Root {
			r.addProblem(fmt.Errorf("P1: a bank has a proof for block=%s at position=%d, expected block=%s", block.Root, block.Position, root))
		}
	}
}
