package sdk

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// NodeAnswer is the result of one node in CallEach.
type NodeAnswer[T any] struct {
	Client *Client
	Value  T
	Err    error
}

// CallEach runs call on all nodes at once, and returns their answers in the pool's order.
// After the first success the others have one probe timeout left, so that a silent node delays little.
func CallEach[T any](ctx context.Context, p *Pool, call func(context.Context, *Client) (T, error)) []NodeAnswer[T] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTimeout := sync.OnceFunc(func() { time.AfterFunc(p.getProbeTimeout(), cancel) })
	answers := make([]NodeAnswer[T], len(p.nodes))
	var calls sync.WaitGroup
	for index, node := range p.nodes {
		calls.Go(func() {
			answer := NodeAnswer[T]{Client: node.client, Err: p.checkChain(ctx, node)}
			if answer.Err == nil {
				answer.Value, answer.Err = call(ctx, node.client)
			}
			if answer.Err == nil {
				startTimeout()
			}
			answers[index] = answer
		})
	}
	calls.Wait()
	return answers
}

// CallMostFinalized is Call in descending order of the nodes' finalized blocks, as they report them.
// A node that is cut off with a minority answers every request, so Call would never leave it.
func CallMostFinalized[T any](ctx context.Context, p *Pool, call func(*Client) (T, error)) (result T, err error) {
	answers := CallEach(ctx, p, func(ctx context.Context, client *Client) (Header, error) { return client.GetHeader(ctx, Finalized) })
	answers = slices.DeleteFunc(answers, func(answer NodeAnswer[Header]) bool { return answer.Err != nil })
	slices.SortStableFunc(answers, func(first, second NodeAnswer[Header]) int {
		return second.Value.Header.Position.Compare(first.Value.Header.Position)
	})
	for _, answer := range answers {
		if result, err = call(answer.Client); err == nil || errors.Is(err, ErrRateLimited) {
			return result, err
		}
	}
	return Call(ctx, p, call) // It reports the nodes' failures in the form that IsPermanent reads.
}
