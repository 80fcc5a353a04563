package governance

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// CallAtFinality is sdk.CallCurrent for an answer that has no proof of its own, such as a head state. It asks a node that proves the
// required block, and so keeps out a node that is behind, but not one that lies. pool needs a verifier.
func CallAtFinality[T any](ctx context.Context, pool *sdk.Pool, call func(*sdk.Client) (T, error)) (T, sdk.Freshness, error) {
	return sdk.CallCurrent(ctx, pool, addProvedPosition(ctx, pool, call))
}

func addProvedPosition[T any](ctx context.Context, pool *sdk.Pool, call func(*sdk.Client) (T, error)) func(*sdk.Client) (T, types.Position, error) {
	return func(client *sdk.Client) (result T, position types.Position, err error) {
		finalized, err := pool.GetVerifier().GetFinalizedHeader(ctx, client)
		if err == nil {
			result, err = call(client)
		}
		return result, finalized.Position, err
	}
}

// CallCurrentNode is CallAtFinality by sdk.CallCurrent, for a caller that cannot use an answer that may be outdated.
func CallCurrentNode[T any](ctx context.Context, pool *sdk.Pool, call func(*sdk.Client) (T, error)) (T, error) {
	result, _, err := sdk.CallCurrent(ctx, pool, addProvedPosition(ctx, pool, call))
	if errors.Is(err, sdk.ErrInconclusive) {
		return *new(T), fmt.Errorf("name a ready node that reaches the other members as --node, because %w", err)
	}
	return result, err
}
