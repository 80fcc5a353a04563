package main

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/logstream"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
)

// flushTimeout is how long an exit waits for a log reader that has stalled.
const flushTimeout = time.Second

// ignoreStreamSignals keeps the node running when its terminal or its log reader goes away. Go ends a process
// that gets EPIPE on standard error unless SIGPIPE is ignored.
func ignoreStreamSignals() { signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP) }

// newLogger returns the node's logger and its stream, which must be flushed before the process exits.
func newLogger(settings *options.Options) (*slog.Logger, *logstream.Writer) {
	stream := logstream.NewWriter(os.Stderr, func(lineCount int) []byte {
		var line bytes.Buffer
		slog.New(newLogHandler(settings, &line)).Error("log lines were dropped, because standard error was not being read", "line_count", lineCount)
		return line.Bytes()
	})
	return slog.New(newLogHandler(settings, stream)), stream
}

func newLogHandler(settings *options.Options, output io.Writer) slog.Handler {
	var level slog.Level
	_ = level.UnmarshalText([]byte(settings.DebugLevel)) // Options.Complete has checked it.
	if settings.LogFormat == "json" {
		return slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level})
	}
	return slog.NewTextHandler(output, &slog.HandlerOptions{Level: level})
}
