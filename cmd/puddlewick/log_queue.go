package main

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLogLines take about 20 MB.
	maxQueuedLogLines = 1 << 16
	logFlushTimeout   = time.Second
)

// logQueue is a writer that never blocks, so that a stalled reader of a service's log does not stop its payments.
type logQueue struct {
	lines        chan []byte // Nil ends the queue.
	droppedCount atomic.Uint64
	done         chan struct{}
}

// startLogQueue drops and counts the lines beyond maxLineCount. The caller ends with flushLines.
func startLogQueue(output io.Writer, maxLineCount int) *logQueue {
	q := &logQueue{lines: make(chan []byte, maxLineCount), done: make(chan struct{})}
	go func() {
		defer close(q.done)
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = output.Write(line) // A failure of the log cannot be logged.
			if count := q.droppedCount.Swap(0); count > 0 {
				slog.New(slog.NewTextHandler(output, nil)).Warn("log lines were dropped while standard error was blocked", "count", count)
			}
		}
	}()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// flushLines waits at most logFlushTimeout.
func (q *logQueue) flushLines() {
	go func() { q.lines <- nil }()
	select {
	case <-q.done:
	case <-time.After(logFlushTimeout):
	}
}
