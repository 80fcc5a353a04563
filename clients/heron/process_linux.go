package main

import (
	"os"
	"runtime"
	"syscall"
	"time"
)

// timerSlack is how much later than requested the kernel may end a sleep. The Go runtime's monitor
// thread sleeps 20 µs at a time whenever the node works, and each sleep costs two context switches.
const timerSlack = time.Millisecond

// arenaVariable limits glibc's arenas. Pebble allocates with malloc from any thread, and memory
// that is free in one thread's arena does not serve another's.
const arenaVariable = "MALLOC_ARENA_MAX"

// applyProcessSettings executes the program again with settings that take effect only at the start
// of a process (journal/heron-runtime.md): the monitor thread inherits its slack before main runs.
// It returns if arenaVariable is set or exec fails; the node is correct without the settings.
func applyProcessSettings() {
	path, err := os.Executable()
	if _, isSet := os.LookupEnv(arenaVariable); isSet || err != nil {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	// With a fixed threshold, free returns each memtable to the kernel.
	_ = syscall.Exec(path, os.Args, append(os.Environ(), arenaVariable+"=1", "MALLOC_MMAP_THRESHOLD_=131072"))
}
