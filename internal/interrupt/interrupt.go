// Package interrupt converts termination signals to a context's cancellation.
package interrupt

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// NewContext returns a context that SIGINT, SIGTERM and SIGHUP cancel.
func NewContext() (context.Context, context.CancelFunc) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it
		signals = append(signals, syscall.SIGHUP)
	}
	return signal.NotifyContext(context.Background(), signals...)
}
