package devnet

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getAvailableMemory returns the installed memory, because macOS reports no available amount.
func getAvailableMemory() (uint64, error) { return unix.SysctlUint64("hw.memsize") }

// newProcessAttributes gives a child its own session. macOS has no parent-death signal.
func newProcessAttributes(bool) *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

func getOwnNiceValue() (int, error) { return syscall.Getpriority(syscall.PRIO_PROCESS, 0) }

// setThreadTimerSlack does nothing, because only Linux has a timer slack.
func setThreadTimerSlack(time.Duration) {}
