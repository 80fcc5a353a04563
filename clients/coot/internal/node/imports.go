package node

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// importTracker knows the blocks that gossip has accepted and that are not imported yet. The zero value is empty.
type importTracker struct {
	mutex   sync.Mutex
	running map[types.Root]bool
	// changed is closed and replaced when an import ends.
	changed chan struct{}
}

func (t *importTracker) start(root types.Root) (finish func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.running == nil {
		t.running = map[types.Root]bool{}
	}
	t.running[root] = true
	return func() { t.finish(root) }
}

// finish wakes the waiters. It may also be called for a block that start was not called for.
func (t *importTracker) finish(root types.Root) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.running, root); t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

func (t *importTracker) isRunning(root types.Root) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.running[root]
}

func (t *importTracker) count() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.running)
}

// waitUntil tests condition now and after each import, until it holds or deadline delivers.
func (t *importTracker) waitUntil(condition func() bool, deadline <-chan time.Time) {
	for {
		t.mutex.Lock()
		if t.changed == nil {
			t.changed = make(chan struct{})
		}
		changed := t.changed
		t.mutex.Unlock()
		if condition() {
			return
		}
		select {
		case <-changed:
		case <-deadline:
			return
		}
	}
}
