// Package servicelog keeps a long-running program working whatever happens to its log stream.
package servicelog

import (
	"bytes"
	"io"
	"log/slog"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const flushTimeout = time.Second

// IgnoreStreamSignals keeps the process running when its terminal or its log's reader goes away. Go ends a program
// on EPIPE from standard error unless SIGPIPE is ignored, and systemd's Restart=on-failure restarts after neither signal.
func IgnoreStreamSignals() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }

// Queue is a writer that never blocks, so that a stalled reader of a service's log does not stop the service.
type Queue struct {
	lines        chan []byte // Nil ends the queue.
	droppedCount atomic.Uint64
	done         chan struct{}
}

// StartQueue drops the lines beyond maxLineCount, and reports their number to dropHandler, which writes
// to output in the log's format. The caller ends with FlushLines.
func StartQueue(output io.Writer, maxLineCount int, dropHandler slog.Handler) *Queue {
	q := &Queue{lines: make(chan []byte, maxLineCount), done: make(chan struct{})}
	go func() {
		defer close(q.done)
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = output.Write(line) // A failure of the log cannot be logged.
			if count := q.droppedCount.Swap(0); count > 0 {
				slog.New(dropHandler).Warn("log lines were dropped while standard error was blocked", "count", count)
			}
		}
	}()
	return q
}

// Write queues or drops one line, and never fails.
func (q *Queue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// FlushLines ends the queue, and waits at most a second for its lines to be written.
func (q *Queue) FlushLines() {
	go func() { q.lines <- nil }()
	select {
	case <-q.done:
	case <-time.After(flushTimeout):
	}
}
