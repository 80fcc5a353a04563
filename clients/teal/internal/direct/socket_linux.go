package direct

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// setUserTimeout makes the kernel close a socket whose data is unacknowledged for timeout.
func setUserTimeout(socket *net.TCPConn, timeout time.Duration) error {
	return setOption(socket, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func setUnsentLimit(socket *net.TCPConn, byteCount int) error {
	return setOption(socket, unix.TCP_NOTSENT_LOWAT, byteCount)
}

func setOption(socket *net.TCPConn, option, value int) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
	})
	return errors.Join(err, optionErr)
}

func readRoundTrip(socket *net.TCPConn) (roundTrip time.Duration) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTrip = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return roundTrip
}
