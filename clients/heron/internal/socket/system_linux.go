package socket

import (
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// writeAvailable writes as much of data as the kernel takes without waiting.
func writeAvailable(connection *net.TCPConn, data []byte) (writtenCount int, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	pollErr := raw.Write(func(descriptor uintptr) bool {
		writtenCount, err = unix.Write(int(descriptor), data)
		return true
	})
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		err = nil
	}
	return max(writtenCount, 0), errors.Join(pollErr, os.NewSyscallError("write", err))
}

// setUserTimeout makes the kernel end a connection whose data stays unacknowledged.
func setUserTimeout(connection *net.TCPConn, timeout time.Duration) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}
