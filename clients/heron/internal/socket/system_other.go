//go:build !linux

package socket

import (
	"net"
	"time"
)

// writeAvailable leaves all writing to QueuedConn's goroutine.
func writeAvailable(*net.TCPConn, []byte) (int, error) { return 0, nil }

// setUserTimeout leaves unacknowledged data to the system's own timeout.
func setUserTimeout(*net.TCPConn, time.Duration) error { return nil }
