//go:build !linux

package conformance

import "syscall"

// newProcessAttributes returns none: only Linux has a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
