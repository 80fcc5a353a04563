//go:build !linux

package socket

import (
	"net"
	"time"
)

// UseRawCalls changes a connection only on Linux.
func UseRawCalls(connection net.Conn) net.Conn { return connection }

// writeAvailable leaves all writing to QueuedConn's goroutine.
func writeAvailable(net.Conn, []byte) (int, error) { return 0, nil }

// setUserTimeout leaves unacknowledged data to the system's own timeout.
func setUserTimeout(*net.TCPConn, time.Duration) error { return nil }

// ReadRoundTrip has a result only on Linux.
func (*QueuedConn) ReadRoundTrip() time.Duration { return 0 }

// LimitUnsentBytes has an effect only on Linux.
func (*QueuedConn) LimitUnsentBytes(int) error { return nil }
