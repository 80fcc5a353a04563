package outbox

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// signal wakes one goroutine. Notifications that it has not seen yet count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns false when ctx has ended.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// broadcast wakes any number of goroutines. It is safe for concurrent use.
type broadcast struct {
	mutex sync.Mutex
	next  chan struct{}
}

// getNext returns a channel that the next call of notifyAll closes.
func (b *broadcast) getNext() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

func (b *broadcast) notifyAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// sharedTask runs a function for one caller at a time. The callers that have waited share the next run.
type sharedTask struct {
	function   func(context.Context) error
	semaphore  chan struct{}
	startCount atomic.Uint64
	// The number and the outcome of the last run that was not cancelled. The semaphore guards them.
	lastNumber uint64
	lastError  error
}

func newSharedTask(function func(context.Context) error) *sharedTask {
	return &sharedTask{function: function, semaphore: make(chan struct{}, 1)}
}

// runTask returns the outcome of a run that started after the call.
func (t *sharedTask) runTask(ctx context.Context) error {
	earlierCount := t.startCount.Load()
	select {
	case t.semaphore <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	defer func() { <-t.semaphore }()
	if t.lastNumber > earlierCount {
		return t.lastError
	}
	number := t.startCount.Add(1)
	err := t.function(ctx)
	if ctx.Err() == nil {
		t.lastNumber, t.lastError = number, err
	}
	return err
}

func (t *sharedTask) isRunning() bool { return len(t.semaphore) > 0 }

// warningInterval is the least time between two warnings with the same message.
const warningInterval = 30 * time.Second

// warningLog reports why deliveries are delayed. It is safe for concurrent use.
type warningLog struct {
	logger *slog.Logger

	mutex       sync.Mutex
	loggedAt    map[string]time.Time
	lastCause   error
	lastCauseAt time.Time
}

func (w *warningLog) addWarning(message string, cause error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastCause, w.lastCauseAt = cause, time.Now()
	if time.Since(w.loggedAt[message]) < warningInterval {
		return
	}
	if w.loggedAt == nil {
		w.loggedAt = map[string]time.Time{}
	}
	w.loggedAt[message] = time.Now()
	w.logger.Warn(message, "error", cause)
}

func (w *warningLog) addRetry(cause error) { w.addWarning("retrying after an error", cause) }

// getRecentCause returns nil if there has been no warning for warningInterval.
func (w *warningLog) getRecentCause() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.lastCauseAt) > warningInterval {
		return nil
	}
	return w.lastCause
}
