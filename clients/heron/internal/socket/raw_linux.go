package socket

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// rawConn reads and writes a non-blocking socket without telling the scheduler. An ordinary system
// call in an idle process wakes the runtime's monitor thread, which costs more than the call
// (journal/heron-cpu.md).
type rawConn struct {
	net.Conn
	raw         syscall.RawConn
	read, write rawCall
}

// rawCall holds the arguments and results of one direction's call. A closure for each call would cost three allocations.
type rawCall struct {
	// mutex serializes the calls, as the descriptor's own lock does.
	mutex      sync.Mutex
	data       []byte
	shouldWait bool
	byteCount  int
	errno      syscall.Errno
	// try is the callback for syscall.RawConn.
	try func(descriptor uintptr) (isDone bool)
}

func (c *rawCall) tryRead(descriptor uintptr) bool {
	c.byteCount, c.errno = callRaw(syscall.SYS_READ, descriptor, c.data)
	return c.errno != syscall.EAGAIN
}

func (c *rawCall) tryWrite(descriptor uintptr) bool {
	c.errno = 0
	for c.errno == 0 && c.byteCount < len(c.data) {
		var count int
		count, c.errno = callRaw(syscall.SYS_WRITE, descriptor, c.data[c.byteCount:])
		c.byteCount += count
	}
	return c.errno != syscall.EAGAIN || !c.shouldWait
}

// UseRawCalls returns an equivalent connection whose reads and writes cost less CPU time.
func UseRawCalls(connection net.Conn) net.Conn {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			c := &rawConn{Conn: connection, raw: raw}
			c.read.try, c.write.try = c.read.tryRead, c.write.tryWrite
			return c
		}
	}
	return connection
}

// callRaw makes the system call read or write on data.
func callRaw(number, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// newError returns the error of package net for errno, or nil if the call succeeded or would block.
func (c *rawConn) newError(operation string, errno syscall.Errno) error {
	if errno == 0 || errno == syscall.EAGAIN {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}

func (c *rawConn) Read(buffer []byte) (readCount int, err error) {
	call := &c.read
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.data, call.byteCount, call.errno = buffer, 0, 0
	err = c.raw.Read(call.try)
	call.data, readCount, err = nil, call.byteCount, cmp.Or(err, c.newError("read", call.errno))
	if err == nil && readCount == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return readCount, err
}

func (c *rawConn) Write(data []byte) (int, error) { return c.writeData(data, true) }

// writeAvailable writes as much of data as the kernel takes without waiting.
func writeAvailable(connection net.Conn, data []byte) (int, error) {
	if c, isRaw := connection.(*rawConn); isRaw {
		return c.writeData(data, false)
	}
	return 0, nil
}

func (c *rawConn) writeData(data []byte, shouldWait bool) (writtenCount int, err error) {
	call := &c.write
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.data, call.shouldWait, call.byteCount, call.errno = data, shouldWait, 0, 0
	err = c.raw.Write(call.try)
	call.data = nil
	return call.byteCount, cmp.Or(err, c.newError("write", call.errno))
}
