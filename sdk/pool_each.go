package sdk

import (
	"context"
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
