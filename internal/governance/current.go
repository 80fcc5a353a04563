package governance

import (
	"context"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Every pool of this package needs a verifier. What a command signs or reports as final comes from a proved state or block.
// Nothing proves a head, so whatever is read from one is the answer of most nodes.

// CallAtFinality is sdk.CallCurrent for an answer that has no proof of its own, such as a head state. It asks a node that proves the
// required block, and so keeps out a node that is behind, but not one that lies.
func CallAtFinality[T any](ctx context.Context, pool *sdk.Pool, call func(*sdk.Client) (T, error)) (T, sdk.Freshness, error) {
	return sdk.CallCurrent(ctx, pool, func(client *sdk.Client) (T, types.Position, error) {
		answer, err := queryNode(ctx, pool, client, func(context.Context, *sdk.Client, types.BlockHeader) (T, error) { return call(client) })
		return answer.value, answer.finalized.Position, err
	})
}

// nodeQuery is a request to a node that has proved the block finalized.
type nodeQuery[T any] func(ctx context.Context, client *sdk.Client, finalized types.BlockHeader) (T, error)

type nodeAnswer[T any] struct {
	client    *sdk.Client
	finalized types.BlockHeader
	value     T
}

func queryNode[T any](ctx context.Context, pool *sdk.Pool, client *sdk.Client, query nodeQuery[T]) (answer nodeAnswer[T], err error) {
	answer.client = client
	if answer.finalized, err = pool.GetVerifier().GetFinalizedHeader(ctx, client); err == nil {
		answer.value, err = query(ctx, client, answer.finalized)
	}
	return answer, err
}

// queryNodes returns at least one answer, in descending order of the nodes' proofs. A node that is cut off with a
// minority answers every request, so sdk.Call would never leave it.
func queryNodes[T any](ctx context.Context, pool *sdk.Pool, query nodeQuery[T]) (answers []nodeAnswer[T], err error) {
	call := func(ctx context.Context, client *sdk.Client) (nodeAnswer[T], error) {
		return queryNode(ctx, pool, client, query)
	}
	for _, answer := range sdk.CallEach(ctx, pool, call) {
		if answer.Err == nil {
			answers = append(answers, answer.Value)
		}
	}
	if len(answers) == 0 { // sdk.Call reports the nodes' failures in the form that sdk.IsPermanent reads.
		answer, err := sdk.Call(ctx, pool, func(client *sdk.Client) (nodeAnswer[T], error) { return call(ctx, client) })
		return []nodeAnswer[T]{answer}, err
	}
	slices.SortStableFunc(answers, func(first, second nodeAnswer[T]) int {
		return second.finalized.Position.Compare(first.finalized.Position)
	})
	return answers, nil
}

// pollNodes returns the values whose key most nodes give, and whether those are more than half. Of equally common keys it takes
// the most finalized node's. Some node must prove minPosition, and only the nodes whose chain has the highest proved block count.
func pollNodes[T any, K comparable](
	ctx context.Context, pool *sdk.Pool, minPosition types.Position, query nodeQuery[T], getKey func(T) K,
) (values []T, isMajority bool, err error) {
	answers, err := queryNodes(ctx, pool, query)
	if err != nil {
		return nil, false, err
	}
	highest := answers[0].finalized
	if highest.Position.IsBefore(minPosition) {
		return nil, false, fmt.Errorf("%w: the nodes that answer prove position=%d, expected at least %d", sdk.ErrInconclusive, highest.Position, minPosition)
	}
	// A lower proof does not show that a node is cut off: it may just have answered first.
	if answers[len(answers)-1].finalized != highest {
		headers := sdk.CallEach(ctx, pool, func(ctx context.Context, client *sdk.Client) (sdk.Header, error) {
			return client.GetHeader(ctx, sdk.AtPosition(highest.Position))
		})
		answers = slices.DeleteFunc(answers, func(answer nodeAnswer[T]) bool {
			return answer.finalized != highest && !slices.ContainsFunc(headers, func(header sdk.NodeAnswer[sdk.Header]) bool {
				return header.Client == answer.client && header.Value.Header == highest
			})
		})
	}
	valuesByKey := map[K][]T{}
	for _, answer := range answers {
		key := getKey(answer.value)
		valuesByKey[key] = append(valuesByKey[key], answer.value)
	}
	for _, answer := range answers {
		if equal := valuesByKey[getKey(answer.value)]; len(equal) > len(values) {
			values = equal
		}
	}
	return values, 2*len(values) > len(answers), nil
}

// getMedian returns the lower median of values, which one false value of three cannot move beyond the others.
func getMedian[T any](values []T, compare func(first, second T) int) T {
	return slices.SortedFunc(slices.Values(values), compare)[(len(values)-1)/2]
}
