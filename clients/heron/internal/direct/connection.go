package direct

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	writeTimeout   = 10 * time.Second
	goodbyeTimeout = time.Second
)

// connection is one TLS connection of the direct port. One goroutine reads it; any may write.
type connection struct {
	server     *Server
	socket     *socket.QueuedConn
	stream     *socket.TLSConn
	isOutbound bool
	// sentPeriod is the collector period in a dialler's first LinkState, and otherwise 0.
	sentPeriod uint64

	// The handshake sets key and hello, and checkCredential sets member and credential.
	key        types.EdKey
	hello      *wire.Hello
	member     uint64
	credential *wire.CredentialChecker

	// idleTimeout, unless 0, limits the wait for each frame. activeAt is the monotonic time of the latest.
	idleTimeout time.Duration
	activeAt    atomic.Int64
	// isClosing is set once this node has sent a Goodbye.
	isClosing atomic.Bool

	// writeMutex keeps the parts of a frame together, and guards the counts of frames behind the socket's backlog.
	writeMutex       sync.Mutex
	queuedFrameCount int
	// getQueueLimit is nil until the queue is enabled.
	getQueueLimit func() int
}

// goodbyeError is a Goodbye from the other side.
type goodbyeError wire.Goodbye

func (e *goodbyeError) Error() string {
	return fmt.Sprintf("Goodbye with reason=%d: %q", e.Reason, e.Message)
}

type frameHeader struct {
	kind   byte
	length int
}

func (s *Server) newConnection(tcp net.Conn, newStream func(net.Conn, *tls.Config) *tls.Conn) *connection {
	c := &connection{server: s, socket: socket.NewQueuedConn(tcp.(*net.TCPConn))}
	c.stream = socket.NewTLSConn(c.socket, s.tlsConfig, newStream)
	return c
}

// runWrite calls writeFrames, which may block for writeTimeout unless the queue is enabled.
func (c *connection) runWrite(writeFrames func() error) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.getQueueLimit == nil {
		if err := c.stream.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return err
		}
	}
	return writeFrames()
}

// enableQueue makes Send return at once, and close the connection when more frames than getLimit gives are waiting.
func (c *connection) enableQueue(getLimit func() int) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.getQueueLimit, c.idleTimeout = getLimit, 0
	c.socket.EnableQueue()
	return c.stream.SetDeadline(time.Time{})
}

// Send writes frames in one call. A failure closes the connection, which its reader then reports.
func (c *connection) Send(frames ...wire.Frame) {
	err := c.runWrite(func() error {
		var err error
		if len(frames) == 1 && len(frames[0].Payload) > wire.DefaultFrameLimit { // Many links share a pushed payload.
			err = wire.WriteFrame(c.stream, frames[0].Kind, frames[0].Payload)
		} else {
			_, err = c.stream.Write(wire.EncodeFrames(frames...))
		}
		c.queuedFrameCount += len(frames)
		if !c.socket.HasBacklog() {
			c.queuedFrameCount = 0
		}
		if c.queuedFrameCount > 0 && c.queuedFrameCount > c.getQueueLimit() {
			return errors.New("the other side is not reading")
		}
		return err
	})
	if err != nil {
		c.close()
	}
}

// Refuse ends the connection for a wrong network or a bad credential.
func (c *connection) Refuse(cause error) {
	if !c.isClosing.Load() {
		c.server.Logger.Warn("refusing a direct connection", "key", types.FormatHex(c.key[:]), "error", cause)
	}
	c.sendGoodbye(wire.NewGoodbye(cause))
}

// sendGoodbye does not block. The connection stays open for goodbyeTimeout, because closing it with
// unread data could discard the Goodbye.
func (c *connection) sendGoodbye(goodbye *wire.Goodbye) {
	wasClosing := c.isClosing.Swap(true)
	if wasClosing {
		return
	}
	time.AfterFunc(goodbyeTimeout, c.close)
	go func() {
		c.Send(wire.NewFrame(wire.KindGoodbye, goodbye))
		_ = c.stream.CloseWrite() // The timer closes the connection either way.
	}()
}

// close never blocks, unlike tls.Conn.Close, which first writes an alert.
func (c *connection) close() { _ = c.socket.Close() }

// finishReading is the reader's last call.
func (c *connection) finishReading() {
	if c.isClosing.Load() {
		_, _ = io.Copy(io.Discard, c.stream)
	}
	c.close()
}

// frameLimits has the limit of every kind that the direct port knows, and 0 for the others.
var frameLimits = func() *[256]int {
	limits := &[256]int{
		wire.KindLinkState: wire.PeerListFrameLimit, wire.KindTransferBatch: wire.BatchFrameLimit, wire.KindBuilderPart: wire.PartFrameLimit,
		wire.KindBuildResponse: wire.ProposalFrameLimit, wire.KindConfirmRequest: wire.ProposalFrameLimit, wire.KindPublishBlock: wire.ProposalFrameLimit,
		wire.KindBuilderPartRequest: wire.DefaultFrameLimit, wire.KindPush: wire.PushFrameLimit,
	}
	for _, kinds := range [][2]byte{
		{wire.KindHello, wire.KindGoodbye}, {wire.KindVote, wire.KindAttendance}, {wire.KindPing, wire.KindGroupClocks},
		{wire.KindAttach, wire.KindTally},
	} {
		for kind := kinds[0]; kind <= kinds[1]; kind++ {
			limits[kind] = max(limits[kind], wire.DefaultFrameLimit)
		}
	}
	return limits
}()

// readHeader returns the header of the next frame of a known kind. A Goodbye is an error (DIRECT-2).
func (c *connection) readHeader() (header frameHeader, err error) {
	for {
		if c.idleTimeout > 0 {
			_ = c.stream.SetReadDeadline(time.Now().Add(c.idleTimeout)) // The read reports a closed connection.
		}
		header.kind, header.length, err = wire.ReadFrameHeader(c.stream, func(kind byte) int { return max(frameLimits[kind], wire.DefaultFrameLimit) })
		if err != nil {
			return header, err
		}
		if c.isClosing.Load() {
			return header, net.ErrClosed
		}
		c.activeAt.Store(int64(c.server.Core.Chain.Clock.Monotonic()))
		if frameLimits[header.kind] > 0 && header.kind != wire.KindGoodbye {
			return header, nil
		}
		payload, err := wire.ReadNewPayload(c.stream, header.length)
		if err == nil && header.kind == wire.KindGoodbye {
			err = ssz.DecodeThen(payload, func(goodbye *wire.Goodbye) error { return (*goodbyeError)(goodbye) })
		}
		if err != nil {
			return header, err
		}
	}
}

// readFrames passes each frame to handle, until an error.
func (c *connection) readFrames(handle func(wire.Frame) error) error {
	for {
		header, err := c.readHeader()
		if err != nil {
			return err
		}
		payload, err := wire.ReadNewPayload(c.stream, header.length)
		if err == nil {
			err = handle(wire.Frame{Kind: header.kind, Payload: payload})
		}
		if err != nil {
			return err
		}
	}
}

// readMessage reads the payload of a frame that has to be of expectedKind.
func readMessage[T any](c *connection, header frameHeader, expectedKind byte) (*T, error) {
	if header.kind != expectedKind {
		return nil, wire.NewWrongKindError(header.kind)
	}
	payload, err := wire.ReadNewPayload(c.stream, header.length)
	if err != nil {
		return nil, err
	}
	return ssz.Decode[T](payload)
}
