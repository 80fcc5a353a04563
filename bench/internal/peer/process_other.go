//go:build !linux

package peer

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }
