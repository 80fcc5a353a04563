package sdk

import "context"

// CallSample runs call on a sample of the nodes at once, and returns the answers of those that respond within the probe timeout.
// It is for values that have no proof, so that the caller need not rely on one node.
func CallSample[T any](ctx context.Context, p *Pool, call func(context.Context, *Client) (T, error)) []*T {
	return querySample(ctx, p, nil, func(ctx context.Context, client *Client) (*T, error) {
		answer, err := call(ctx, client)
		return &answer, err
	})
}
