package devnet

import (
	"errors"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func getAvailableMemory() (uint64, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	memory, err := filesystem.Meminfo()
	if err != nil {
		return 0, err
	}
	if memory.MemAvailableBytes == nil {
		return 0, errors.New("/proc/meminfo has no MemAvailable")
	}
	return *memory.MemAvailableBytes, nil
}

// newProcessAttributes gives a child its own process group, so that a terminal's signals reach only the
// parent. Unless it is detached, the kernel kills it when the thread that started it exits, and it stays in
// the parent's session: Linux's autogroup scheduling shares the cores among sessions, whatever their nice values.
func newProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	if isDetached {
		return &syscall.SysProcAttr{Setsid: true}
	}
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// getOwnNiceValue undoes the offset of Linux's getpriority.
func getOwnNiceValue() (int, error) {
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	return 20 - priority, err
}

// setThreadTimerSlack sets the timer slack of the calling thread, which its children inherit. 0 restores the default.
func setThreadTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // A failure only costs CPU time.
}
