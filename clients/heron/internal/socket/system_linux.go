package socket

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// setUserTimeout makes the kernel end a connection whose data stays unacknowledged.
func setUserTimeout(connection *net.TCPConn, timeout time.Duration) error {
	return setTCPOption(connection, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// LimitUnsentBytes makes a write wait while the socket holds byteCount bytes that it has not sent.
func (c *QueuedConn) LimitUnsentBytes(byteCount int) error {
	return setTCPOption(c.tcp, unix.TCP_NOTSENT_LOWAT, byteCount)
}

func setTCPOption(connection *net.TCPConn, option, value int) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
	})
	return errors.Join(controlErr, err)
}

// ReadRoundTrip returns the least round trip that the kernel has seen recently, or 0 if it has none. The
// smoothed one would include the other side's delayed acknowledgements.
func (c *QueuedConn) ReadRoundTrip() (roundTrip time.Duration) {
	raw, err := c.tcp.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed connection.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}
