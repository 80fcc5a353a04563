package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// rateLimitRetryTimeout bounds retryRateLimited in a command without --timeout.
const rateLimitRetryTimeout = time.Minute

// retryRateLimited repeats attempt while a node answers 429. The end of ctx aborts no attempt, but prevents the next.
func retryRateLimited[T any](ctx context.Context, attempt func() (T, error)) (T, error) {
	for {
		result, err := attempt()
		if !errors.Is(err, sdk.ErrRateLimited) {
			return result, err
		}
		if cause := sdk.Sleep(ctx, max(sdk.PollInterval, sdk.GetRetryAfter(err))); cause != nil {
			return result, fmt.Errorf("%w; last error: %w", cause, err)
		}
	}
}
