package main

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const timerSlackNanoseconds = 1_000_000

// raiseTimerSlack lets the kernel delay this process's timers by a millisecond, which removes most
// wake-ups of the runtime's monitor thread (journal/teal-overload.md). That thread exists before
// main, and without privileges a thread sets only its own slack, so the program executes itself again
// and every new thread inherits the value. On failure the node runs with the default slack.
func raiseTimerSlack() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	isRaised := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && slack >= timerSlackNanoseconds
	}
	// The kernel ignores the new value for a real-time thread, so it is read back.
	if isRaised() || unix.Prctl(unix.PR_SET_TIMERSLACK, timerSlackNanoseconds, 0, 0, 0) != nil || !isRaised() {
		return
	}
	if path, err := os.Executable(); err == nil {
		_ = unix.Exec(path, os.Args, os.Environ())
	}
}
