package direct

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// socket is a TCP connection whose writes never block: what the kernel does not take at once waits in a queue, which a
// goroutine drains only while it is not empty. So an idle link has no writer and no buffer, and a frame costs no wake-up.
type socket struct {
	net.Conn
	raw syscall.RawConn

	mutex  sync.Mutex
	queued []byte
	// drained is nil unless the goroutine runs, and is closed when it ends.
	drained chan struct{}
}

// newSocket takes ownership of a TCP connection.
func newSocket(connection net.Conn) (*socket, error) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &socket{Conn: connection, raw: raw}, nil
}

func (s *socket) Read(buffer []byte) (count int, err error) {
	waitErr := s.raw.Read(func(descriptor uintptr) bool {
		count, err = readNonBlocking(descriptor, buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if count <= 0 && len(buffer) > 0 {
		return 0, cmp.Or(waitErr, err, io.EOF)
	}
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	if s.drained == nil {
		// The blocking write of the rest reports an error of this one again.
		err := s.raw.Control(func(descriptor uintptr) { count, _ = writeNonBlocking(descriptor, data) })
		if err != nil || count == len(data) {
			return count, err
		}
		s.drained = make(chan struct{})
		go s.drainQueue()
	}
	s.queued = append(s.queued, data[max(count, 0):]...)
	return len(data), nil
}

func (s *socket) drainQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queued) > 0 {
		data := s.queued
		s.queued = nil
		s.mutex.Unlock()
		_ = s.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := s.Conn.Write(data); err != nil {
			_ = s.Close()
		}
		s.mutex.Lock()
	}
	close(s.drained)
	s.drained = nil
}

// getBacklog returns the queued bytes and a channel that is closed once the kernel has them. The channel is nil without a backlog.
func (s *socket) getBacklog() (byteCount int, drained <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queued), s.drained
}
