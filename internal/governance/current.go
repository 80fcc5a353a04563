package governance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// CallCurrentNode is sdk.Call among the nodes that have every block that is finalized now. Any other
// node serves an old state, which can lack a revocation or a set change. pool needs a verifier.
func CallCurrentNode[T any](ctx context.Context, pool *sdk.Pool, call func(*sdk.Client) (T, error)) (result T, err error) {
	finalizedSlot, err := confirmFinalizedSlot(ctx, pool)
	if errors.Is(err, sdk.ErrInconclusive) {
		return result, fmt.Errorf("the nodes' state may be outdated; name a ready node that reaches the other members as --node: %w", err)
	}
	if err != nil {
		return result, err
	}
	return sdk.Call(ctx, pool, func(client *sdk.Client) (result T, err error) {
		finalized, err := client.GetHeader(ctx, sdk.Finalized)
		if err != nil {
			return result, err
		}
		if finalized.Header.Slot < finalizedSlot {
			return result, fmt.Errorf("%s is behind: finalized slot=%d, expected at least %d", client.URL(), finalized.Header.Slot, finalizedSlot)
		}
		return call(client)
	})
}

// confirmFinalizedSlot returns a proved slot after which no block was finalized when it was called.
func confirmFinalizedSlot(ctx context.Context, pool *sdk.Pool) (uint64, error) {
	coverage := sdk.Coverage{RequestTime: time.Now()}
	// A sample ignores failures, so this call is what reports a refused token or an invalid proof.
	header, err := sdk.Call(ctx, pool, func(client *sdk.Client) (types.BlockHeader, error) {
		return pool.GetVerifier().GetFinalizedHeader(ctx, client)
	})
	if err != nil {
		return 0, err
	}
	coverage.FinalizedSlot = header.Slot
	err = pool.RetryInconclusive(ctx, func() error {
		sample, err := pool.SampleFinality(ctx)
		if err != nil {
			return err
		}
		coverage.FinalizedSlot = max(coverage.FinalizedSlot, sample.HighestSlot)
		return pool.CheckAbsence(ctx, coverage)
	})
	return coverage.FinalizedSlot, err
}
