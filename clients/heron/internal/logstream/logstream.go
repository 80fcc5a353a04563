// Package logstream keeps a closed or blocked log from stopping the node.
package logstream

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedBytes holds about 5,000 records. Further ones are dropped and counted.
	maxQueuedBytes = 1 << 20
	// flushTimeout bounds how long a blocked log delays the end of the process.
	flushTimeout = time.Second
)

// Writer queues whole records, and writes them from a goroutine that runs while there are any. It is safe for concurrent use.
type Writer struct {
	output io.Writer

	mutex  sync.Mutex
	queued []byte
	// drained is closed when the goroutine ends. It is nil while none runs.
	drained chan struct{}
	// unreportedCount records were dropped since the last call of onResume.
	unreportedCount int
	onResume        func(droppedCount int)
}

// New returns a writer to output, whose errors it ignores: there is nowhere to report them.
func New(output io.Writer) *Writer { return &Writer{output: output, onResume: func(int) {}} }

// ReportDropsTo makes the writer log, once it can again, how many records it has dropped.
func (w *Writer) ReportDropsTo(logger *slog.Logger) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.onResume = func(droppedCount int) {
		logger.Error("the log was blocked, and records were dropped", "count", droppedCount)
	}
}

// Write takes one record, and never blocks or fails.
func (w *Writer) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queued) >= maxQueuedBytes {
		w.unreportedCount++
		return len(record), nil
	}
	w.queued = append(w.queued, record...)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(record), nil
}

func (w *Writer) drainQueue() {
	for {
		w.mutex.Lock()
		records, droppedCount, onResume := w.queued, w.unreportedCount, w.onResume
		w.queued, w.unreportedCount = nil, 0
		if len(records) == 0 {
			close(w.drained)
			w.drained = nil
			w.mutex.Unlock()
			return
		}
		w.mutex.Unlock()
		if droppedCount > 0 {
			onResume(droppedCount)
		}
		_, _ = w.output.Write(records)
	}
}

// Flush waits until the queued records are written, or the log has proved to be blocked.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushTimeout):
	}
}
