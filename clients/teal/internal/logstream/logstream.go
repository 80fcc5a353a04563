// Package logstream decouples logging from its destination, so that a reader that stalls or exits stops no node.
package logstream

import (
	"io"
	"sync"
	"time"
)

// maxPendingBytes holds several thousand lines.
const maxPendingBytes = 1 << 20

// Writer passes lines to a destination on its own goroutine. Write never blocks and never fails: it drops a line that
// would exceed maxPendingBytes, and the count of those follows the lines that were kept. It is safe for concurrent use.
type Writer struct {
	destination io.Writer
	// formatDropped returns the line that reports a number of dropped lines.
	formatDropped func(lineCount int) []byte

	mutex        sync.Mutex
	pending      []byte
	droppedCount int
	// drained is nil while nothing is being written, and is closed when that is so again.
	drained chan struct{}
}

// NewWriter returns a writer to destination. formatDropped encodes the report of dropped lines in the log's format.
func NewWriter(destination io.Writer, formatDropped func(lineCount int) []byte) *Writer {
	return &Writer{destination: destination, formatDropped: formatDropped}
}

// Write queues one line.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pending)+len(line) > maxPendingBytes {
		w.droppedCount++
	} else {
		w.pending = append(w.pending, line...)
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writePending()
	}
	return len(line), nil
}

func (w *Writer) writePending() {
	for lines := w.takePending(); len(lines) > 0; lines = w.takePending() {
		_, _ = w.destination.Write(lines) // There is nowhere to report a closed stream.
	}
}

func (w *Writer) takePending() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines := w.pending
	if w.droppedCount > 0 {
		lines = append(lines, w.formatDropped(w.droppedCount)...)
	}
	w.pending, w.droppedCount = nil, 0
	if len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return lines
}

// Flush waits until the queued lines are written, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}
