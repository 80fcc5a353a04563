package p2p

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/network"
)

// maxUnauthenticatedBytes is what an inbound connection may send before its peer has authenticated.
const maxUnauthenticatedBytes = 512 << 10

// maxEarlyStreams that were opened before authentication may be open on a connection. Their windows are never reserved.
const maxEarlyStreams = 24

// guardedMuxer keeps unauthenticated peers out of the resource manager's memory budget: once that is exhausted, yamux closes
// any connection that opens a stream. Their memory is bounded by the bytes that they may send instead (NET-TRANSPORT-1).
type guardedMuxer struct {
	network.Multiplexer
	peers *Network
}

func (m guardedMuxer) NewConn(connection net.Conn, isServer bool, scope network.PeerScope) (network.MuxedConn, error) {
	scope = windowScope{scope}
	if isServer {
		guarded := &inboundConnection{Conn: connection, PeerScope: scope, peers: m.peers}
		connection, scope = guarded, guarded
	}
	metered := m.peers.buffers.meterConnection(connection, scope.Peer(), isServer)
	session, err := m.Multiplexer.NewConn(metered, isServer, scope)
	if err != nil {
		return nil, errors.Join(err, metered.Close())
	}
	return meteredSession{session, metered}, nil
}

type inboundConnection struct {
	net.Conn
	network.PeerScope
	peers *Network
	// readBytes belongs to the reading goroutine, and stops counting past maxUnauthenticatedBytes.
	readBytes        int
	earlyStreamCount atomic.Int32
}

func (c *inboundConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.readBytes > maxUnauthenticatedBytes {
		return count, err
	}
	if c.readBytes+count > maxUnauthenticatedBytes && !c.peers.hasAuthenticated(c.Peer()) {
		return 0, fmt.Errorf("more than %d bytes before authentication", maxUnauthenticatedBytes)
	}
	c.readBytes += count
	return count, err
}

// BeginSpan is called for each stream.
func (c *inboundConnection) BeginSpan() (network.ResourceScopeSpan, error) {
	if c.peers.isAuthenticated(c.Peer()) {
		return c.PeerScope.BeginSpan()
	}
	span, err := c.PeerScope.BeginSpan()
	if err != nil {
		return nil, err
	}
	if c.earlyStreamCount.Add(1) > maxEarlyStreams {
		c.earlyStreamCount.Add(-1)
		span.Done()
		return nil, fmt.Errorf("more than %d streams before authentication", maxEarlyStreams)
	}
	early := span.(*streamSpan)
	early.windowBytes, early.finish = 0, sync.OnceFunc(func() { c.earlyStreamCount.Add(-1) })
	return early, nil
}

// windowScope reserves initialWindowBytes for a new stream. yamux itself reserves 256 KiB, whatever window it grants.
type windowScope struct{ network.PeerScope }

func (s windowScope) BeginSpan() (network.ResourceScopeSpan, error) {
	span, err := s.PeerScope.BeginSpan()
	if err != nil {
		return nil, err
	}
	return &streamSpan{ResourceScopeSpan: span, windowBytes: initialWindowBytes, finish: func() {}}, nil
}

// streamSpan replaces its first reservation by windowBytes. Later ones are the growth of the window.
type streamSpan struct {
	network.ResourceScopeSpan
	windowBytes int
	finish      func()
	hasWindow   atomic.Bool
}

func (s *streamSpan) ReserveMemory(byteCount int, priority uint8) error {
	if !s.hasWindow.Swap(true) {
		byteCount = s.windowBytes
	}
	return s.ResourceScopeSpan.ReserveMemory(byteCount, priority)
}

func (s *streamSpan) Done() {
	s.finish()
	s.ResourceScopeSpan.Done()
}
