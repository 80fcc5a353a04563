//go:build !linux

package direct

import (
	"net"
	"time"
)

// setUserTimeout does nothing: without Linux's option, keepalives and the kernel's retransmission limit apply.
func setUserTimeout(*net.TCPConn, time.Duration) error { return nil }
