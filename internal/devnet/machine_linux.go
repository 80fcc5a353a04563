package devnet

import (
	"errors"
	"syscall"

	"github.com/prometheus/procfs"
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

// newProcessAttributes gives a child its own session, so that a terminal's signals reach only the
// parent. Unless it is detached, the kernel kills it when the thread that started it exits.
func newProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	if isDetached {
		return &syscall.SysProcAttr{Setsid: true}
	}
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}
