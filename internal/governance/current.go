package governance

import (
	"context"
	"errors"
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
		answer, err := queryNode(ctx, pool, client, func(context.Context, *sdk.Client) (T, error) { return call(client) })
		return answer.value, answer.finalized.Position, err
	})
}

// nodeQuery is a request to one node.
type nodeQuery[T any] func(context.Context, *sdk.Client) (T, error)

// nodeAnswer is the unproved value of a node that has proved the block finalized.
type nodeAnswer[T any] struct {
	client    *sdk.Client
	finalized types.BlockHeader
	value     T
}

func queryNode[T any](ctx context.Context, pool *sdk.Pool, client *sdk.Client, query nodeQuery[T]) (answer nodeAnswer[T], err error) {
	answer.client = client
	if answer.finalized, err = pool.GetVerifier().GetFinalizedHeader(ctx, client); err == nil {
		answer.value, err = query(ctx, client)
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

// callMostFinalized returns the result of the node with the highest proof for which call succeeds. It passes that proof's header.
func callMostFinalized[T any](ctx context.Context, pool *sdk.Pool, call func(*sdk.Client, types.BlockHeader) (T, error)) (result T, err error) {
	answers, err := queryNodes(ctx, pool, func(context.Context, *sdk.Client) (struct{}, error) { return struct{}{}, nil })
	if err != nil {
		return result, err
	}
	for _, answer := range answers {
		if result, err = call(answer.client, answer.finalized); err == nil || errors.Is(err, sdk.ErrRateLimited) {
			return result, err
		}
	}
	return sdk.Call(ctx, pool, func(client *sdk.Client) (T, error) { return call(client, answers[len(answers)-1].finalized) })
}

// pollNodes returns the value whose key most nodes give, and whether those are more than half. It leaves out the nodes
// whose proof is before minPosition, or more than a slot behind another's. Of equally common values it takes the most finalized node's.
func pollNodes[T any, K comparable](
	ctx context.Context, pool *sdk.Pool, minPosition types.Position, query nodeQuery[T], getKey func(T) K,
) (value T, isMajority bool, err error) {
	answers, err := queryNodes(ctx, pool, query)
	if err != nil {
		return value, false, err
	}
	highest := answers[0].finalized.Position
	if highest.IsBefore(minPosition) {
		return value, false, fmt.Errorf("%w: the nodes that answer prove position=%d, expected at least %d", sdk.ErrInconclusive, highest, minPosition)
	}
	answers = slices.DeleteFunc(answers, func(answer nodeAnswer[T]) bool {
		return answer.finalized.Position.IsBefore(minPosition) || answer.finalized.Position.GetSlot()+1 < highest.GetSlot()
	})
	counts := map[K]int{}
	for _, answer := range answers {
		counts[getKey(answer.value)]++
	}
	value = slices.MaxFunc(answers, func(first, second nodeAnswer[T]) int {
		return counts[getKey(first.value)] - counts[getKey(second.value)]
	}).value
	return value, 2*counts[getKey(value)] > len(answers), nil
}
