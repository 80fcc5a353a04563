package parallel

import (
	"slices"
	"sync"
)

// Batcher verifies one batch at a time. The callers that arrive meanwhile form the next one,
// so a lone caller is not delayed and a burst shares the fixed cost of a batch.
type Batcher[T any] struct {
	// Verify returns the ascending indices of the invalid items.
	Verify func([]T) []int

	// runMutex is taken before mutex.
	runMutex   sync.Mutex
	mutex      sync.Mutex
	collecting *pendingBatch[T]
}

type pendingBatch[T any] struct {
	items   []T
	done    chan struct{}
	invalid []int
}

// FindInvalid is Verify.
func (b *Batcher[T]) FindInvalid(items []T) (invalid []int) {
	if len(items) == 0 {
		return nil
	}
	b.mutex.Lock()
	batch, first := b.collecting, 0
	if batch == nil {
		batch = &pendingBatch[T]{items: slices.Clip(items), done: make(chan struct{})}
		b.collecting = batch
	} else {
		first = len(batch.items)
		batch.items = append(batch.items, items...)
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
	b.mutex.Lock()
	b.collecting = nil
	b.mutex.Unlock()
	batch.invalid = b.Verify(batch.items)
	close(batch.done)
}
