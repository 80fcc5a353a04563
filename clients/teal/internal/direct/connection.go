package direct

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	goodbyeTimeout = time.Second
	// A connection is closed past this many unsent frames: a signer's, for each segment of a slot, by SERVE-8. A link may get one
	// vote of each own group at once.
	maxQueuedSignerFrames = 64
	maxQueuedLinkFrames   = 2048
	keepAliveProbeCount   = 3
	// maxSharedFrameBytes is the largest frame for the sharedWriter. Copies of a larger one are encrypted in parallel.
	maxSharedFrameBytes = 32 << 10
)

// ReceivedGoodbye is the error of a read that found the other side's Goodbye.
type ReceivedGoodbye struct{ wire.Goodbye }

// Connection is an authenticated connection. One goroutine reads it and finally calls CloseWithError.
// SendFrame, SendGoodbye and Abort never block and are safe for concurrent use.
type Connection struct {
	*tls.Conn
	Key       types.EdKey
	Hello     *wire.Hello
	IsInbound bool

	port         *Port
	socket       *net.TCPConn
	limited      *connlimit.LimitedConnection // The socket below TLS.
	isLink       atomic.Bool
	lastActivity atomic.Int64 // In Unix nanoseconds.

	// waitingWriteCount is the number of writes that wait for the socket, which is never 0 where that is unknown.
	waitingWriteCount int

	mutex                sync.Mutex // Guards the fields below.
	queued               [][]byte
	isWriting, isClosing bool
}

// IsSigner reports whether the other side dialled with a signer's credential.
func (c *Connection) IsSigner() bool {
	return c.IsInbound && c.Hello.Credential.Credential.Role == wire.RoleSigner
}

// GetPeerEntry describes the other side.
func (c *Connection) GetPeerEntry() wire.PeerEntry { return c.Hello.ToPeerEntry(c.Key) }

func (c *Connection) noteActivity() { c.lastActivity.Store(time.Now().UnixNano()) }

// MakeLink checks the other side's credential from now on, exempts the connection from DIRECT-2, and
// calls SetAcknowledgeTimeout.
func (c *Connection) MakeLink(timeout time.Duration) error {
	c.isLink.Store(true)
	if !c.IsInbound {
		if goodbye := c.port.checkCredential(c); goodbye != nil {
			return goodbye
		}
	}
	return c.SetAcknowledgeTimeout(timeout)
}

// SetAcknowledgeTimeout lets the kernel close the connection when data or a keepalive is unacknowledged for timeout.
func (c *Connection) SetAcknowledgeTimeout(timeout time.Duration) error {
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: timeout, Interval: timeout / keepAliveProbeCount, Count: keepAliveProbeCount}
	return errors.Join(c.socket.SetKeepAliveConfig(keepAlive), setUserTimeout(c.socket, timeout))
}

// SetMaxUnsentBytes makes a write wait while the socket has byteCount bytes that it has not sent.
func (c *Connection) SetMaxUnsentBytes(byteCount int) error {
	return setUnsentLimit(c.socket, byteCount)
}

// GetRoundTrip returns the kernel's smoothed round-trip time, or 0 if it reports none.
func (c *Connection) GetRoundTrip() time.Duration { return readRoundTrip(c.socket) }

// ReadFrame reads one frame and turns a Goodbye into a *ReceivedGoodbye error.
func (c *Connection) ReadFrame() (kind uint8, payload []byte, err error) {
	kind, size, err := c.ReadFrameHeader()
	if err == nil {
		payload, err = c.ReadPayload(kind, size)
	}
	return kind, payload, err
}

// ReadFrameHeader is ReadFrame up to the payload.
func (c *Connection) ReadFrameHeader() (kind uint8, payloadSize int, err error) {
	defer c.noteActivity()
	return wire.ReadFrameHeader(c.Conn, wire.GetDirectLimit)
}

// ReadPayload is the rest of ReadFrame after ReadFrameHeader.
func (c *Connection) ReadPayload(kind uint8, size int) ([]byte, error) {
	payload, err := wire.ReadNewPayload(c.Conn, size)
	if err != nil || kind != wire.KindGoodbye {
		return payload, err
	}
	goodbye, err := types.Decode[wire.Goodbye](payload)
	if err != nil {
		return nil, err
	}
	return nil, &ReceivedGoodbye{*goodbye}
}

// SendFrame queues an encoded frame, which must not change afterwards. Frames that are queued together share one write.
func (c *Connection) SendFrame(frame []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueFrame(frame)
}

func (c *Connection) queueFrame(frame []byte) {
	limit := maxQueuedSignerFrames * c.port.handler.GetSegmentLimit()
	if c.isLink.Load() {
		limit = maxQueuedLinkFrames
	}
	switch {
	case c.isClosing:
		return
	case len(c.queued) >= limit:
		c.Abort()
		return
	}
	c.queued = append(c.queued, frame)
	if !c.isWriting {
		c.scheduleWrite()
	}
}

// scheduleWrite requires the mutex, and that no write of queued frames is scheduled or running.
func (c *Connection) scheduleWrite() {
	c.isWriting = len(c.queued) > 0
	if slices.ContainsFunc(c.queued, func(frame []byte) bool { return len(frame) > maxSharedFrameBytes }) {
		go c.writeSeparately()
	} else if c.isWriting {
		c.port.writer.addConnection(c)
	}
}

func (c *Connection) writeSeparately() {
	c.writeQueued()
	c.finishWrite()
}

func (c *Connection) writeQueued() {
	c.mutex.Lock()
	frames, isClosing := c.queued, c.isClosing
	c.queued = nil
	c.mutex.Unlock()
	data := frames[0] // A pushed segment is shared by all links, and is not copied for each.
	if len(frames) > 1 {
		data = slices.Concat(frames...)
	}
	if _, err := c.Write(data); err != nil {
		go c.Abort() // It waits for the reader.
	} else if isClosing {
		_ = c.CloseWrite()
	}
}

func (c *Connection) finishWrite() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scheduleWrite()
}

// SendGoodbye queues the last frame. The other side has a second to close first, because closing with
// unread data would discard the frame.
func (c *Connection) SendGoodbye(goodbye *wire.Goodbye) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosing {
		c.queueFrame(wire.EncodeFrame(wire.KindGoodbye, goodbye))
		c.isClosing = true
		time.AfterFunc(goodbyeTimeout, c.Abort)
	}
}

// Abort makes the connection's reads and writes fail.
func (c *Connection) Abort() { _ = c.socket.Close() }

// CloseWithError releases the connection. If cause is a *wire.Goodbye or a rejection, it first tells
// the other side, which may take a second.
func (c *Connection) CloseWithError(cause error) {
	goodbye, _ := errors.AsType[*wire.Goodbye](cause)
	if types.IsRejection(cause) {
		goodbye = wire.NewGoodbye(wire.ReasonProtocolViolation, cause.Error())
	}
	if goodbye != nil {
		c.SendGoodbye(goodbye)
		if _, err := io.Copy(io.Discard, c.Conn); errors.Is(err, connlimit.ErrReadLimit) {
			_, _ = io.Copy(io.Discard, c.socket)
		}
	}
	c.Abort()
	c.port.logger.Debug("direct connection ended", "key", fmt.Sprintf("%#x", c.Key), "error", cause)
	c.port.mutex.Lock()
	defer c.port.mutex.Unlock()
	delete(c.port.connections, c)
}
