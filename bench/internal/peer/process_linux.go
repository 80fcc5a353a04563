package peer

import "syscall"

// newProcessAttributes makes the kernel kill a validator if the benchmark dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
