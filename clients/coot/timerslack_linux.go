package main

import (
	"os"

	"golang.org/x/sys/unix"
)

const (
	defaultTimerSlackNanoseconds = 50_000
	timerSlackNanoseconds        = 1_000_000
)

// After each wake-up of the process, the Go runtime's monitor thread polls in sleeps of 20 µs. A larger timer slack lets
// the kernel merge them (journal/coot-state-and-import.md). That thread inherits its slack before any Go code runs,
// so the process sets the slack and executes itself again. An operator's own slack is kept, and a failure is harmless.
// init runs on the main thread, whose parent-death signal therefore survives the exec.
func init() {
	if getTimerSlack() != defaultTimerSlackNanoseconds {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, timerSlackNanoseconds, 0, 0, 0)
	if path, err := os.Executable(); err == nil && getTimerSlack() == timerSlackNanoseconds {
		_ = unix.Exec(path, os.Args, os.Environ())
	}
}

// getTimerSlack returns the calling thread's timer slack in nanoseconds, or 0 on failure.
func getTimerSlack() int {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return slack
}
