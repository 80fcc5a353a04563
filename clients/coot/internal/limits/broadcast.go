package limits

import "sync"

// Broadcast wakes any number of waiters. The zero value is ready for use.
type Broadcast struct {
	mutex   sync.Mutex
	changed chan struct{}
}

// SubscribeOnce returns a channel that the next Notify closes. Call it before testing the awaited condition.
func (b *Broadcast) SubscribeOnce() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.changed
}

// Notify never blocks.
func (b *Broadcast) Notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}
