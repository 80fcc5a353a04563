package conformance

import "syscall"

// newProcessAttributes makes the kernel kill a node when the harness panics or is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
