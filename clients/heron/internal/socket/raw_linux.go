package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes a non-blocking socket without notifying the Go scheduler. An
// ordinary system call in an idle process wakes the runtime's monitor thread, which costs more
// than the small message that caused it (journal/heron-network.md).
type rawSocket struct {
	net.Conn
	raw syscall.RawConn
}

// Wrap returns a rawSocket if connection exposes its file descriptor, and otherwise connection.
func Wrap(connection net.Conn) net.Conn {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			return &rawSocket{connection, raw}
		}
	}
	return connection
}

// transferBytes makes the read or write system call number, with waits in poll until it does not return EAGAIN.
func transferBytes(poll func(func(uintptr) bool) error, number uintptr, name string, data []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	if err := poll(func(descriptor uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			count, _, errno = syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		}
		return errno != syscall.EAGAIN
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, os.NewSyscallError(name, errno)
	}
	return int(count), nil
}

func (s *rawSocket) Read(output []byte) (int, error) {
	count, err := transferBytes(s.raw.Read, syscall.SYS_READ, "read", output)
	if count == 0 && err == nil && len(output) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (s *rawSocket) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var count int
		count, err = transferBytes(s.raw.Write, syscall.SYS_WRITE, "write", data[writtenCount:])
		writtenCount += count
	}
	return writtenCount, err
}

// writeAvailable writes as much of data as the kernel takes without waiting.
func writeAvailable(connection net.Conn, data []byte) (int, error) {
	s, isRaw := connection.(*rawSocket)
	if !isRaw {
		return 0, nil
	}
	pollOnce := func(attempt func(uintptr) bool) error {
		return s.raw.Write(func(descriptor uintptr) bool {
			attempt(descriptor)
			return true
		})
	}
	count, err := transferBytes(pollOnce, syscall.SYS_WRITE, "write", data)
	if errors.Is(err, syscall.EAGAIN) {
		return 0, nil
	}
	return count, err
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
