// Package limits has what bounded collections share: their usage report (NODE-MEMORY-1), a cache, a semaphore and a wake-up signal.
package limits

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"
)

// Usage is the estimated size of one collection and its limit.
type Usage struct {
	Name              string
	Bytes, LimitBytes int
}

// CountUsage returns the usage of a collection whose entries have one size.
func CountUsage(name string, entryCount, maxEntryCount, entryBytes int) Usage {
	return Usage{name, entryCount * entryBytes, maxEntryCount * entryBytes}
}

// NewCache returns a least-recently-used cache with a positive capacity. It is safe for concurrent use.
func NewCache[Key comparable, Value any](capacity int) *lru.Cache[Key, Value] {
	cache, err := lru.New[Key, Value](capacity)
	if err != nil {
		panic(err)
	}
	return cache
}

// Signal wakes one goroutine. Notifications that it has not yet received merge into one.
type Signal chan struct{}

// NewSignal returns a signal that has not been notified.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Acquire takes one unit of a semaphore. Go serves a channel's waiting senders in order.
func Acquire(ctx context.Context, semaphore chan struct{}) (release func(), err error) {
	select {
	case semaphore <- struct{}{}:
		return func() { <-semaphore }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
