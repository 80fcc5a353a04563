package outbox

import (
	"context"
	"fmt"
	"sync"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

const (
	// stallTimeout without progress, the file, its lock or an account's key counts as stalled.
	stallTimeout      = 5 * time.Second
	stallPollInterval = 100 * time.Millisecond
)

// stallMonitor times the calls that cannot be interrupted. It is safe for concurrent use.
type stallMonitor[Resource comparable] struct {
	mutex sync.Mutex
	calls map[Resource]activeCalls
	// runningTime was last advanced at readTime. A timer does so each stallPollInterval while a call has not stalled.
	runningTime time.Duration
	readTime    time.Time
	hasTimer    bool
}

type activeCalls struct {
	count      int
	progressAt time.Duration // The runningTime at which the first started, or the latest ended.
}

// advanceClock leaves out the time in which the process was suspended or had no CPU, which no disk or device is to blame for.
func (m *stallMonitor[Resource]) advanceClock() time.Duration {
	now := time.Now()
	m.runningTime, m.readTime = m.runningTime+min(now.Sub(m.readTime), 2*stallPollInterval), now
	return m.runningTime
}

func (m *stallMonitor[Resource]) startTimer() {
	if !m.hasTimer {
		m.hasTimer = true
		time.AfterFunc(stallPollInterval, m.handleTimer)
	}
}

func (m *stallMonitor[Resource]) handleTimer() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasTimer = false
	for _, calls := range m.calls {
		if m.advanceClock()-calls.progressAt < stallTimeout {
			m.startTimer()
		}
	}
}

func (m *stallMonitor[Resource]) startCall(resource Resource) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.calls == nil {
		m.calls = map[Resource]activeCalls{}
	}
	calls := m.calls[resource]
	if calls.count == 0 {
		calls.progressAt = m.advanceClock()
	}
	calls.count++
	m.calls[resource] = calls
	m.startTimer()
}

func (m *stallMonitor[Resource]) endCall(resource Resource) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if count := m.calls[resource].count - 1; count > 0 {
		m.calls[resource] = activeCalls{count, m.advanceClock()}
		m.startTimer()
	} else {
		delete(m.calls, resource)
	}
}

func (m *stallMonitor[Resource]) isStalled(resource Resource) bool {
	return m.runIfStalled(resource, func() {})
}

// runIfStalled keeps the stalled calls from ending while run runs.
func (m *stallMonitor[Resource]) runIfStalled(resource Resource, run func()) (isStalled bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	calls := m.calls[resource]
	isStalled = calls.count > 0 && m.advanceClock()-calls.progressAt >= stallTimeout
	if isStalled {
		run()
	}
	return isStalled
}

type fileOperation uint8

const (
	lockOperation fileOperation = iota
	readOperation
	writeOperation
	syncOperation
)

// monitoredFile reports its reads, writes and fsyncs to stalls. Only the loop reads through it.
type monitoredFile struct {
	storage.File
	stalls *stallMonitor[fileOperation]
}

func (f monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.stalls.startCall(readOperation)
	defer f.stalls.endCall(readOperation)
	return f.File.ReadAt(buffer, offset)
}

func (f monitoredFile) WriteAt(content []byte, offset int64) (int, error) {
	f.stalls.startCall(writeOperation)
	defer f.stalls.endCall(writeOperation)
	return f.File.WriteAt(content, offset)
}

func (f monitoredFile) Sync() error {
	f.stalls.startCall(syncOperation)
	defer f.stalls.endCall(syncOperation)
	return f.File.Sync()
}

// checkFile fails while the loop has waited for 5 s for its file's lock or its disk. It does not block.
func (l *loop) checkFile() error {
	switch {
	case l.fileStalls.isStalled(lockOperation):
		return l.wrapFileError(fmt.Errorf("%w for %s; resume or end that process", storage.ErrLocked, stallTimeout))
	case l.fileStalls.isStalled(readOperation):
		return l.wrapFileError(fmt.Errorf("a read has not returned for %s; check its disk", stallTimeout))
	case l.fileStalls.isStalled(writeOperation) || l.fileStalls.isStalled(syncOperation):
		return l.wrapFileError(fmt.Errorf("a write or an fsync has not returned for %s; check its disk", stallTimeout))
	}
	return nil
}

func (l *loop) describeCancellation(ctx context.Context) error {
	cause, stall := context.Cause(ctx), l.checkFile()
	if stall == nil || stall.Error() == cause.Error() {
		return cause
	}
	return fmt.Errorf("%w; %w", cause, stall)
}

// deferCancellation returns a context that ends once ctx has ended and the file is stalled.
// With a working file, a caller whose ctx has ended still learns the outcome of its call.
func (l *loop) deferCancellation(ctx context.Context) (_ context.Context, release func()) {
	deferred, cancel := context.WithCancelCause(context.Background())
	unregister := context.AfterFunc(ctx, func() {
		for sdk.Sleep(deferred, stallPollInterval) == nil {
			if l.checkFile() != nil {
				cancel(l.describeCancellation(ctx))
			}
		}
	})
	return deferred, func() {
		unregister()
		cancel(nil)
	}
}

// runAbandonable returns the result of call, or the first error of checkProgress. call then goes on in the background.
func runAbandonable[T any](call func() (T, error), checkProgress func() error) (T, error) {
	var result T
	callError := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		callError <- err
	}()
	for {
		select {
		case err := <-callError:
			return result, err
		case <-time.After(stallPollInterval):
			if err := checkProgress(); err != nil {
				return *new(T), err
			}
		}
	}
}
