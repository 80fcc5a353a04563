package parallel

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// After a batch of at least minBusyCallers, the next waits up to Batcher.GetDelay for efficientLength items.
	// Otherwise a single core, on which no caller arrives during a batch, would verify many short ones at several times the cost.
	minBusyCallers  = 3
	efficientLength = 1024
)

// Batcher verifies one batch at a time. The callers that arrive meanwhile form the next one,
// so a lone caller is not delayed and a burst shares the fixed cost of a batch.
type Batcher[T any] struct {
	// Verify returns the ascending indices of the invalid items.
	Verify func([]T) []int
	// GetDelay returns the longest wait for further callers.
	GetDelay func() time.Duration

	// runMutex is taken before mutex.
	runMutex sync.Mutex
	// collectUntil belongs to runMutex.
	collectUntil time.Time
	mutex        sync.Mutex
	collecting   *pendingBatch[T]
}

type pendingBatch[T any] struct {
	items       []T
	callerCount int
	// full is closed at efficientLength items.
	full, done chan struct{}
	invalid    []int
}

// FindInvalid is Verify.
func (b *Batcher[T]) FindInvalid(items []T) (invalid []int) {
	if len(items) == 0 {
		return nil
	}
	b.mutex.Lock()
	batch, first := b.collecting, 0
	if batch == nil {
		batch = &pendingBatch[T]{items: slices.Clip(items), full: make(chan struct{}), done: make(chan struct{})}
		b.collecting = batch
	} else {
		first = len(batch.items)
		batch.items = append(batch.items, items...)
	}
	batch.callerCount++
	if first < efficientLength && len(batch.items) >= efficientLength {
		close(batch.full)
	}
	b.mutex.Unlock()
	if first == 0 {
		b.runBatch(batch)
	}
	<-batch.done
	for _, index := range batch.invalid {
		if index >= first && index < first+len(items) {
			invalid = append(invalid, index-first)
		}
	}
	return invalid
}

func (b *Batcher[T]) runBatch(batch *pendingBatch[T]) {
	b.runMutex.Lock()
	defer b.runMutex.Unlock()
	runtime.Gosched() // The callers that are already runnable join.
	if wait := time.Until(b.collectUntil); wait > 0 {
		select {
		case <-batch.full:
		case <-time.After(wait):
		}
	}
	b.mutex.Lock()
	b.collecting = nil
	b.mutex.Unlock()
	if batch.callerCount >= minBusyCallers {
		b.collectUntil = time.Now().Add(b.GetDelay())
	}
	batch.invalid = b.Verify(batch.items)
	close(batch.done)
}
