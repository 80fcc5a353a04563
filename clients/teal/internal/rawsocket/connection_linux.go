package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// tcpSocket is implemented by *net.TCPConn and by libp2p's wrapper of it.
type tcpSocket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetWriteBuffer(bytes int) error
}

type connection struct {
	tcpSocket
	raw      syscall.RawConn
	noteWait func(isWaiting bool)
}

// WrapWithHook is Wrap for a connection that calls noteWait before and after a write waits for the socket, if reportsWaits is true.
func WrapWithHook(original net.Conn, noteWait func(isWaiting bool)) (wrapped net.Conn, reportsWaits bool) {
	socket, isTCP := original.(tcpSocket)
	if !isTCP {
		return original, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return original, false
	}
	return &connection{socket, raw, noteWait}, true
}

// transferBytes calls read(2) or write(2).
func transferBytes(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (c *connection) Read(buffer []byte) (count int, err error) {
	var errno syscall.Errno
	err = c.raw.Read(func(descriptor uintptr) bool {
		count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	err = c.convertError("read", err, errno)
	if err == nil && count == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *connection) Write(data []byte) (total int, err error) {
	var errno syscall.Errno
	hasWaited := false
	err = c.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && total < len(data); {
			var count int
			count, errno = transferBytes(syscall.SYS_WRITE, descriptor, data[total:])
			total += count
		}
		if errno == syscall.EAGAIN && !hasWaited {
			hasWaited = true
			c.noteWait(true)
		}
		return errno != syscall.EAGAIN
	})
	if hasWaited {
		c.noteWait(false)
	}
	return total, c.convertError("write", err, errno)
}

// convertError returns the error that package net would. pollErr is nil or a *net.OpError.
func (c *connection) convertError(operation string, pollErr error, errno syscall.Errno) error {
	if pollErr == nil && errno == 0 {
		return nil
	}
	cause := errors.Unwrap(pollErr)
	if pollErr == nil {
		cause = os.NewSyscallError(operation, errno)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
