// Package rawsocket reads and writes TCP connections without telling Go's scheduler of each system call.
// The calls cannot block, and each would otherwise wake the runtime's monitor thread, which costs more than the call.
package rawsocket

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"
)

// Conn is a TCP connection.
type Conn struct {
	net.Conn
	raw syscall.RawConn
	// handshakeBytes is what RunHandshake may still read, or nil.
	handshakeBytes *int
}

// maxHandshakeBytes is several times a correct TLS handshake. crypto/tls itself buffers a certificate of 256 KiB.
const maxHandshakeBytes = 16 << 10

var errLongHandshake = fmt.Errorf("the TLS handshake exceeds %d bytes", maxHandshakeBytes)

// RunHandshake calls handshake, whose reads fail past maxHandshakeBytes (NET-TRANSPORT-3). No other goroutine may read meanwhile.
func (c *Conn) RunHandshake(handshake func() error) error {
	c.handshakeBytes = new(maxHandshakeBytes)
	defer func() { c.handshakeBytes = nil }()
	return handshake()
}

// Wrap takes ownership of a TCP connection, and closes it on failure.
func Wrap(connection net.Conn) (*Conn, error) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &Conn{Conn: connection, raw: raw}, nil
}

func (c *Conn) Read(buffer []byte) (count int, err error) {
	if remaining := c.handshakeBytes; remaining != nil {
		if *remaining == 0 {
			return 0, errLongHandshake
		}
		buffer = buffer[:min(len(buffer), *remaining)]
		defer func() { *remaining -= count }()
	}
	waitErr := c.raw.Read(func(descriptor uintptr) bool {
		count, err = readNonBlocking(descriptor, buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if count <= 0 && len(buffer) > 0 {
		return 0, cmp.Or(waitErr, err, io.EOF)
	}
	return count, nil
}

func (c *Conn) Write(data []byte) (count int, err error) {
	waitErr := c.raw.Write(func(descriptor uintptr) bool {
		for err = nil; err == nil && count < len(data); {
			var writtenCount int
			writtenCount, err = writeNonBlocking(descriptor, data[count:])
			count += max(writtenCount, 0)
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	return count, cmp.Or(waitErr, err)
}

// TryWrite writes what the kernel takes at once. It fails only on a closed connection; Write reports any other error.
func (c *Conn) TryWrite(data []byte) (count int, err error) {
	err = c.raw.Control(func(descriptor uintptr) { count, _ = writeNonBlocking(descriptor, data) })
	return max(count, 0), err
}

// SetAcknowledgementTimeout makes the kernel close the connection when data or a keepalive stays unacknowledged.
func (c *Conn) SetAcknowledgementTimeout(timeout time.Duration) {
	_ = c.raw.Control(func(descriptor uintptr) { setAcknowledgementTimeout(descriptor, timeout) })
}

// LimitUnsentBytes sets TCP_NOTSENT_LOWAT.
func (c *Conn) LimitUnsentBytes(byteCount int) {
	_ = c.raw.Control(func(descriptor uintptr) { limitUnsentBytes(descriptor, byteCount) })
}

// WaitUntilWritable returns once the kernel would take data. It replaces the write deadline.
func (c *Conn) WaitUntilWritable(timeout time.Duration) error {
	return errors.Join(c.SetWriteDeadline(time.Now().Add(timeout)), c.raw.Write(isWritable))
}

// ReadRoundTrip returns TCP's shortest recent round trip, or 0 if the kernel reports none.
func (c *Conn) ReadRoundTrip() (roundTrip time.Duration) {
	_ = c.raw.Control(func(descriptor uintptr) { roundTrip = readRoundTrip(descriptor) })
	return roundTrip
}

// SetWriteBuffer replaces the kernel's automatic size of the send buffer.
func (c *Conn) SetWriteBuffer(byteCount int) error {
	return c.Conn.(*net.TCPConn).SetWriteBuffer(byteCount)
}

// CloseWrite lets net/http deliver an error response before it closes a connection with an unread body.
func (c *Conn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// Listener wraps the connections that a TCP listener accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(connection)
}
