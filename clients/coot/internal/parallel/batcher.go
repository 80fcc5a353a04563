package parallel

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// After a batch of at least minBusyCallers, the next waits for efficientLength items. Otherwise a single core,
	// on which no caller arrives during a batch, would verify many short ones at several times the cost.
	minBusyCallers  = 3
	efficientLength = 1024
	// That wait is delayFactor times as long as the non-urgent part of the batch took, so it is short unless that uses a tenth of a core.
	delayFactor = 10
	maxDelay    = 40 * time.Millisecond
)

// Batcher verifies one batch at a time. The callers that arrive meanwhile form the next one,
// so a lone caller is not delayed and a burst shares the fixed cost of a batch.
type Batcher[T any] struct {
	// Verify returns the ascending indices of the invalid items.
	Verify func([]T) []int

	// runMutex is taken before mutex.
	runMutex sync.Mutex
	// collectUntil belongs to runMutex.
	collectUntil time.Time
	mutex        sync.Mutex
	collecting   *pendingBatch[T]
}

type pendingBatch[T any] struct {
	items                    []T
	callerCount, urgentCount int
	// full is closed at efficientLength items, or by an urgent caller.
	full, done chan struct{}
	invalid    []int
}

// FindInvalid is Verify. If isUrgent, the batch waits for no further caller.
func (b *Batcher[T]) FindInvalid(items []T, isUrgent bool) (invalid []int) {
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
	if first < efficientLength && batch.urgentCount == 0 && (isUrgent || len(batch.items) >= efficientLength) {
		close(batch.full)
	}
	if isUrgent {
		batch.urgentCount += len(items)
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
	start := time.Now()
	batch.invalid = b.Verify(batch.items)
	if batch.callerCount >= minBusyCallers {
		itemDuration := time.Since(start) / time.Duration(len(batch.items))
		b.collectUntil = start.Add(min(maxDelay, delayFactor*itemDuration*time.Duration(len(batch.items)-batch.urgentCount)))
	}
	close(batch.done)
}
