//go:build !linux

package socket

import (
	"net"
	"time"
)

// Wrap returns connection: only Linux has the cheaper system calls.
func Wrap(connection net.Conn) net.Conn { return connection }

// writeAvailable leaves all writing to QueuedConn's goroutine.
func writeAvailable(net.Conn, []byte) (int, error) { return 0, nil }

// setUserTimeout leaves unacknowledged data to the system's own timeout.
func setUserTimeout(*net.TCPConn, time.Duration) error { return nil }
