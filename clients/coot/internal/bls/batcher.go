package bls

import (
	"sync"
	"time"
)

// Batcher verifies the items of concurrent callers together. It starts at most one batch in each
// interval, so a lone signature is not delayed and a burst shares its pairings.
type Batcher struct {
	Interval time.Duration

	mutex       sync.Mutex
	collecting  *pendingBatch
	nextStartAt time.Time
}

type pendingBatch struct {
	items   []Item
	done    chan struct{}
	invalid []int
}

// Verify reports whether all items are valid.
func (b *Batcher) Verify(items []Item) bool {
	b.mutex.Lock()
	isLeader, wait := b.collecting == nil, time.Until(b.nextStartAt)
	if isLeader {
		b.collecting = &pendingBatch{done: make(chan struct{})}
	}
	batch, first := b.collecting, len(b.collecting.items)
	batch.items = append(batch.items, items...)
	b.mutex.Unlock()
	if isLeader {
		time.Sleep(wait)
		b.mutex.Lock()
		b.collecting, b.nextStartAt = nil, time.Now().Add(b.Interval)
		b.mutex.Unlock()
		batch.invalid = FindInvalid(batch.items)
		close(batch.done)
	}
	<-batch.done
	for _, index := range batch.invalid {
		if index >= first && index < first+len(items) {
			return false
		}
	}
	return true
}
