package outbox

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

const (
	// maxGroupedCommands bounds how long the loop holds the file's lock.
	maxGroupedCommands = 1024
	// syncPause follows each fsync, so that a fast disk does not cost one for every payment.
	syncPause = 2 * time.Millisecond
)

// loop is the one goroutine that uses the store and the state that derives from it. It runs the functions of executeCommand in transactions.
type loop struct {
	path  string
	store *storage.Store
	// ctx ends with ErrClosed, or with a failure of the file.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	commands   chan *command
	syncSignal signal
	// fileError is the first failure of the file. It is not the cause of ctx if Close came first.
	fileError  atomic.Pointer[error]
	fileStalls stallMonitor[fileOperation]

	// commandTime is when the loop started its present command, or began to read what other processes have written.
	commandTime time.Time
	// nextSync is closed when the fsync that has not started yet has ended. It is nil if none is needed.
	nextSync           chan struct{}
	syncedReplayOffset int64
}

func newLoop(path string) *loop {
	l := &loop{path: path, commands: make(chan *command), syncSignal: newSignal()}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	return l
}

type command struct {
	run  func() error
	done chan error
	// isClaimed is set by the loop when it starts the command, or by the caller when it withdraws it.
	isClaimed atomic.Bool
	// hasRun is set when run has returned, so that the caller may read what it shares with run.
	hasRun atomic.Bool
}

// executeCommand runs a function on the loop, and returns when its changes are written. The function
// returns only failures of the file, which stop the outbox. Once it has started, ctx has an effect only
// if the file is stalled. Its changes are then written when the stall ends. A function that reads the file
// may still be running, so after an error its caller must not use the variables that the two share.
func (l *loop) executeCommand(ctx context.Context, run func() error) error {
	return l.executeDetachable(ctx, run, func() {})
}

// executeDetachable is executeCommand, and calls detach, with the loop suspended in a read, if it returns before run has.
func (l *loop) executeDetachable(ctx context.Context, run func() error, detach func()) error {
	c := &command{run: run, done: make(chan error, 1)}
	select {
	case l.commands <- c:
	case <-ctx.Done():
		return l.describeCancellation(ctx)
	case <-l.ctx.Done():
		return context.Cause(l.ctx)
	}
	select {
	case err := <-c.done:
		return err
	case <-ctx.Done(): // The loop may be waiting for the file's lock.
	}
	if isWithdrawn := c.isClaimed.CompareAndSwap(false, true); isWithdrawn {
		return l.describeCancellation(ctx)
	}
	_, err := runAbandonable(func() (struct{}, error) { return struct{}{}, <-c.done }, func() error {
		if c.hasRun.Load() && l.checkFile() != nil || l.fileStalls.runIfStalled(readOperation, detach) {
			return l.describeCancellation(ctx)
		}
		return nil
	})
	return err
}

// updateState is executeCommand for a function that cannot fail.
func (l *loop) updateState(ctx context.Context, run func()) error {
	return l.executeCommand(ctx, func() error {
		run()
		return nil
	})
}

// runCommands calls afterChange after each command and each replay of the file, and afterTransaction
// before the callers of each transaction return. It returns when the loop has stopped.
func (l *loop) runCommands(afterChange func() error, afterTransaction func()) {
	for l.ctx.Err() == nil {
		select {
		case first := <-l.commands:
			l.runTransaction(first, afterChange, afterTransaction)
		case <-l.ctx.Done():
		}
	}
}

// runTransaction runs first and the commands that are waiting, with one lock and one write.
func (l *loop) runTransaction(first *command, afterChange func() error, afterTransaction func()) {
	group := []*command{first}
	err := l.lockFile()
	if err != nil && errors.Is(err, context.Cause(l.ctx)) {
		first.done <- err
		return
	}
	l.commandTime = time.Now()
	if err == nil {
		l.fileStalls.startCall(readOperation) // It starts with a stat.
		err = l.store.Begin()
		l.fileStalls.endCall(readOperation)
	}
	if err == nil {
		err = afterChange()
	}
	for index := 0; err == nil && index < len(group); index++ {
		l.commandTime = time.Now()
		if isStarted := group[index].isClaimed.CompareAndSwap(false, true); isStarted {
			err = errors.Join(group[index].run(), afterChange())
			group[index].hasRun.Store(true)
			l.store.FlushLargeBuffer()
		}
		if len(group) < maxGroupedCommands {
			select {
			case next := <-l.commands:
				group = append(group, next)
			default:
			}
		}
	}
	replayOffset := l.store.GetSyncPoint().ReplayOffset
	if err == nil {
		err = l.store.Commit()
	}
	if err != nil {
		err = l.failFile(errors.Join(err, l.store.Abort()))
	}
	if l.store.GetSyncPoint().ReplayOffset != replayOffset {
		l.requestSync()
	}
	afterTransaction()
	for _, c := range group {
		c.done <- err
	}
}

// lockFile has a timeout only during Open. Later the outbox outlasts a suspended process that holds the lock.
func (l *loop) lockFile() error {
	l.fileStalls.startCall(lockOperation)
	defer l.fileStalls.endCall(lockOperation)
	if !l.store.IsLoaded() {
		return l.store.Lock()
	}
	return l.store.WaitForLock(l.ctx)
}

// failFile stops the outbox after a failure of its file, and returns the cause.
func (l *loop) failFile(err error) error {
	err = l.wrapFileError(err)
	l.fileError.CompareAndSwap(nil, &err)
	l.cancel(err)
	return err
}

// requestSync returns a channel that is closed when everything in the file so far is durable.
func (l *loop) requestSync() <-chan struct{} {
	if l.nextSync == nil {
		l.nextSync = make(chan struct{})
		l.syncSignal.notify()
	}
	return l.nextSync
}

// waitForSync waits for a channel of requestSync. It fails if the outbox has stopped, or as in deferCancellation.
func (l *loop) waitForSync(ctx context.Context, synced <-chan struct{}) error {
	ctx, release := l.deferCancellation(ctx)
	defer release()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-synced:
		return nil
	case <-l.ctx.Done():
		return context.Cause(l.ctx)
	}
}

// syncFile serves all the callers that arrive during one fsync with the next. The loop does not wait for it.
func (l *loop) syncFile() {
	for l.syncSignal.wait(l.ctx) {
		var done chan struct{}
		var point storage.SyncPoint
		err := l.updateState(l.ctx, func() {
			done, l.nextSync = l.nextSync, nil
			point = l.store.GetSyncPoint()
		})
		if err != nil {
			return
		}
		if err := l.store.GetFile().Sync(); err != nil {
			_ = l.failFile(err) // The kernel reports a failed write only once.
			return
		}
		err = l.executeCommand(l.ctx, func() error {
			l.syncedReplayOffset = point.ReplayOffset
			return l.store.PublishSync(point)
		})
		if err != nil {
			return
		}
		// Until the header is durable too, damage to the new frames would pass for an interrupted write.
		if err := l.store.GetFile().Sync(); err != nil {
			_ = l.failFile(err)
			return
		}
		close(done)
		_ = sdk.Sleep(l.ctx, syncPause) // The loop tests the context.
	}
}

// bindContext returns a context that also ends when the outbox stops.
func (l *loop) bindContext(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	unregister := context.AfterFunc(l.ctx, func() { cancel(context.Cause(l.ctx)) })
	return ctx, func() {
		unregister()
		cancel(nil)
	}
}

func (l *loop) wrapFileError(err error) error { return fmt.Errorf("outbox %s: %w", l.path, err) }

// closeFile follows the end of every goroutine.
func (l *loop) closeFile() error {
	file, point := l.store.GetFile(), l.store.GetSyncPoint()
	var err error
	switch failure := l.fileError.Load(); {
	case !errors.Is(context.Cause(l.ctx), ErrClosed): // Callers have got the failure.
	case failure != nil:
		err = *failure
	case point.ReplayOffset > l.syncedReplayOffset: // The next process would replay everything since the previous snapshot.
		err = file.Sync()
		l.fileStalls.startCall(lockOperation)
		err = errors.Join(err, l.store.Lock())
		l.fileStalls.endCall(lockOperation)
		if err == nil {
			err = l.store.PublishSync(point)
		}
	}
	return errors.Join(err, file.Close())
}
