package load

import (
	"context"
	"iter"
	"sync"
)

// queue passes values to one consumer without a bound, so that a producer never waits.
type queue[Value any] struct {
	signal chan struct{}
	mutex  sync.Mutex
	values []Value
}

func newQueue[Value any]() *queue[Value] { return &queue[Value]{signal: make(chan struct{}, 1)} }

func (q *queue[Value]) addValue(value Value) {
	q.mutex.Lock()
	q.values = append(q.values, value)
	q.mutex.Unlock()
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

// takeBatches yields everything that was added since the last batch, until ctx ends. It reuses the memory of a batch.
func (q *queue[Value]) takeBatches(ctx context.Context) iter.Seq[[]Value] {
	return func(yield func([]Value) bool) {
		var batch []Value
		for {
			select {
			case <-q.signal:
			case <-ctx.Done():
				return
			}
			q.mutex.Lock()
			batch, q.values = q.values, batch[:0]
			q.mutex.Unlock()
			if len(batch) > 0 && !yield(batch) {
				return
			}
		}
	}
}
