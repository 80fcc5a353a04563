package balances

import (
	"context"
	"sync/atomic"
)

// sharedTask lets concurrent callers share one run that begins after their calls. With singleflight, a
// caller could join a run that began before its payment settled, and would get the balance before it.
type sharedTask struct {
	requests chan struct{}
	next     atomic.Pointer[taskRun] // It has not begun.
}

type taskRun struct {
	done chan struct{}
	err  error // It is set before done is closed.
}

func newSharedTask() *sharedTask {
	task := &sharedTask{requests: make(chan struct{}, 1)}
	task.next.Store(&taskRun{done: make(chan struct{})})
	return task
}

// serveRequests calls run for the waiting callers, until ctx ends.
func (t *sharedTask) serveRequests(ctx context.Context, run func() error) {
	for {
		select {
		case <-t.requests:
		case <-ctx.Done():
			return
		}
		current := t.next.Swap(&taskRun{done: make(chan struct{})})
		current.err = run()
		close(current.done)
	}
}

func (t *sharedTask) waitForRun(ctx context.Context) error {
	next := t.next.Load()
	select {
	case t.requests <- struct{}{}:
	default:
	}
	select {
	case <-next.done:
		return next.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
