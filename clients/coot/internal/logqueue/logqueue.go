// Package logqueue keeps the node running whatever happens to its log stream.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
)

// maxQueuedBytes of lines wait for a stream that is not being read.
const maxQueuedBytes = 1 << 20

// Writer passes lines to a stream from its own goroutine, so that a full pipe or a stalled disk blocks no caller.
// It drops the lines that do not fit its queue, and those that the stream refuses.
type Writer struct {
	stream io.Writer
	signal limits.Signal

	mutex  sync.Mutex
	queued []byte
	// droppedCount lines are yet to be reported through reportDrops, which may be nil.
	droppedCount int
	reportDrops  func(lineCount int)
	// drained is closed when nothing is queued or being written. It is nil if nobody waits for that.
	drained chan struct{}
}

// New starts a writer, which runs until the process ends.
func New(stream io.Writer) *Writer {
	w := &Writer{stream: stream, signal: limits.NewSignal()}
	go w.writeQueued()
	return w
}

// SetDropReporter sets the function that logs a gap, once the stream takes lines again.
func (w *Writer) SetDropReporter(report func(lineCount int)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reportDrops = report
}

// Write queues one line, and neither blocks nor fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queued)+len(line) > maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.queued = append(w.queued, line...)
	w.signal.Notify()
	return len(line), nil
}

// Finish queues a last line, which may be empty, even if the queue is full. It waits at most timeout for the stream to take all lines.
func (w *Writer) Finish(lastLine string, timeout time.Duration) {
	w.mutex.Lock()
	w.queued = append(w.queued, lastLine...)
	if w.drained == nil {
		w.drained = make(chan struct{})
	}
	drained := w.drained
	w.mutex.Unlock()
	w.signal.Notify()
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}

func (w *Writer) writeQueued() {
	for range w.signal {
		for lines := w.takeQueued(); len(lines) > 0; lines = w.takeQueued() {
			if _, err := w.stream.Write(lines); err != nil {
				w.countDropped(bytes.Count(lines, []byte("\n")))
			} else if lineCount, report := w.takeDropped(); lineCount > 0 && report != nil {
				report(lineCount)
			}
		}
	}
}

// takeQueued ends the wait of Finish if nothing is left.
func (w *Writer) takeQueued() (lines []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines, w.queued = w.queued, nil
	if len(lines) == 0 && w.drained != nil {
		close(w.drained)
		w.drained = nil
	}
	return lines
}

func (w *Writer) countDropped(lineCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.droppedCount += lineCount
}

func (w *Writer) takeDropped() (lineCount int, report func(int)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lineCount, w.droppedCount = w.droppedCount, 0
	return lineCount, w.reportDrops
}
