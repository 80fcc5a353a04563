// Package socket adapts TCP connections to a node that has hundreds of mostly idle ones.
package socket

import (
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// minChunkBytes lets the small writes of a backlog share a system call.
const minChunkBytes = 8 << 10

// QueuedConn is a connection whose writes, after EnableQueue, never block. The caller's goroutine
// writes what the kernel takes at once, which is nearly always everything; a goroutine exists only
// while there is a backlog. So a link needs no writer of its own, and sending wakes nobody.
type QueuedConn struct {
	net.Conn
	tcp      *net.TCPConn
	isQueued atomic.Bool

	mutex sync.Mutex
	// backlog has backlogBytes in all. One growing slice would copy a pushed segment five times for each link.
	backlog      [][]byte
	backlogBytes int
	isFlushing   bool
}

// NewQueuedConn returns a connection whose writes still block.
func NewQueuedConn(tcp *net.TCPConn) *QueuedConn {
	return &QueuedConn{Conn: UseRawCalls(tcp), tcp: tcp}
}

// EnableQueue makes later writes return at once. The caller bounds the backlog with HasBacklog.
func (c *QueuedConn) EnableQueue() { c.isQueued.Store(true) }

// HasBacklog reports whether written bytes are waiting for the kernel.
func (c *QueuedConn) HasBacklog() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isFlushing
}

// CountWaitingBytes returns the part of the backlog whose write has not begun.
func (c *QueuedConn) CountWaitingBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.backlogBytes
}

func (c *QueuedConn) Write(data []byte) (writtenCount int, err error) {
	if !c.isQueued.Load() {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isFlushing {
		writtenCount, err = writeAvailable(c.Conn, data)
		if err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
		c.isFlushing = true
		go c.flushBacklog()
	}
	if last := len(c.backlog) - 1; last >= 0 && len(c.backlog[last]) < minChunkBytes {
		c.backlog[last] = append(c.backlog[last], data[writtenCount:]...)
	} else {
		c.backlog = append(c.backlog, slices.Clone(data[writtenCount:]))
	}
	c.backlogBytes += len(data) - writtenCount
	return len(data), nil
}

func (c *QueuedConn) flushBacklog() {
	for {
		c.mutex.Lock()
		chunks := c.backlog
		c.backlog, c.backlogBytes, c.isFlushing = nil, 0, len(chunks) > 0
		c.mutex.Unlock()
		if len(chunks) == 0 {
			return
		}
		if _, err := (*net.Buffers)(&chunks).WriteTo(c.Conn); err != nil {
			_ = c.Close() // The reader then ends the connection.
		}
	}
}

// DetectDeadPeer makes the connection fail when data or a keepalive stays unacknowledged for timeout.
func (c *QueuedConn) DetectDeadPeer(timeout time.Duration) error {
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: timeout / 2, Interval: timeout / 6, Count: 3}
	return errors.Join(c.tcp.SetKeepAliveConfig(keepAlive), setUserTimeout(c.tcp, timeout))
}
