package governance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// CallCurrentNode is sdk.Call among the nodes that have every block that is finalized now. Any other
// node serves an old state, which can lack a revocation or a set change. pool needs a verifier.
func CallCurrentNode[T any](ctx context.Context, pool *sdk.Pool, call func(*sdk.Client) (T, error)) (result T, err error) {
	finalizedSlot, err := pool.ConfirmFinalizedSlot(ctx, time.Now())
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
		if finalized.Header.Position.Unreviewed() < finalizedSlot {
			return result, fmt.Errorf("%s is behind: finalized slot=%d, expected at least %d", client.URL(), finalized.Header.Position.Unreviewed(), finalizedSlot)
		}
		return call(client)
	})
}
