package parallel

import (
	"sync"
	"time"
)

// rateWindowIntervals is the length of the window in which a Batcher counts items.
const rateWindowIntervals = 4

// Batcher verifies the items of concurrent callers together, one batch at a time. While it is busy it starts at most
// one batch in each interval, so a lone item is not delayed and a burst shares the fixed cost of a batch.
type Batcher[T any] struct {
	// Verify returns the ascending indices of the invalid items.
	Verify   func([]T) []int
	Interval time.Duration
	// BusyItems is the number of items in a window of four intervals from which the batcher is busy.
	// A caller with that many items, if it is not zero, waits for no others.
	BusyItems int

	runMutex                 sync.Mutex
	mutex                    sync.Mutex
	collecting               *pendingBatch[T]
	nextStartAt, windowEndAt time.Time
	// windowCounts has the items of the previous and of the current window.
	windowCounts [2]int
}

type pendingBatch[T any] struct {
	items []T
	// start ends the leader's delay.
	start   chan struct{}
	done    chan struct{}
	invalid []int
}

// FindInvalid is Verify.
func (b *Batcher[T]) FindInvalid(items []T) (invalid []int) {
	if len(items) == 0 {
		return nil
	}
	b.mutex.Lock()
	isLeader, delay := b.collecting == nil, b.computeDelay(len(items))
	if isLeader {
		b.collecting = &pendingBatch[T]{start: make(chan struct{}, 1), done: make(chan struct{})}
	}
	batch, first := b.collecting, len(b.collecting.items)
	batch.items = append(batch.items, items...)
	if b.isLarge(len(items)) && len(batch.start) == 0 {
		batch.start <- struct{}{}
	}
	b.mutex.Unlock()
	if isLeader {
		if delay > 0 {
			select {
			case <-time.After(delay):
			case <-batch.start:
			}
		}
		b.run(batch)
	}
	<-batch.done
	for _, index := range batch.invalid {
		if index >= first && index < first+len(items) {
			invalid = append(invalid, index-first)
		}
	}
	return invalid
}

func (b *Batcher[T]) isLarge(itemCount int) bool { return b.BusyItems > 0 && itemCount >= b.BusyItems }

func (b *Batcher[T]) computeDelay(itemCount int) time.Duration {
	now, window := time.Now(), rateWindowIntervals*b.Interval
	if now.After(b.windowEndAt.Add(window)) {
		b.windowCounts[1] = 0
	}
	if now.After(b.windowEndAt) {
		b.windowCounts, b.windowEndAt = [2]int{b.windowCounts[1], 0}, now.Add(window)
	}
	b.windowCounts[1] += itemCount
	if max(b.windowCounts[0], b.windowCounts[1]) < b.BusyItems || b.isLarge(itemCount) {
		return 0
	}
	return b.nextStartAt.Sub(now)
}

func (b *Batcher[T]) run(batch *pendingBatch[T]) {
	b.runMutex.Lock()
	defer b.runMutex.Unlock()
	b.mutex.Lock()
	b.collecting, b.nextStartAt = nil, time.Now().Add(b.Interval)
	b.mutex.Unlock()
	batch.invalid = b.Verify(batch.items)
	close(batch.done)
}
