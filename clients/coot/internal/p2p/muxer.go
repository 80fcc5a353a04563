package p2p

import (
	"fmt"
	"net"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/network"
)

// maxUnauthenticatedBytes is what an inbound connection may send before its peer has authenticated.
const maxUnauthenticatedBytes = 512 << 10

// guardedMuxer keeps unauthenticated peers out of the resource manager's memory budget: once that is exhausted, yamux closes
// any connection that opens a stream. Their memory is bounded by the bytes that they may send instead (NET-TRANSPORT-1).
type guardedMuxer struct {
	network.Multiplexer
	peers *Network
}

func (m guardedMuxer) NewConn(connection net.Conn, isServer bool, scope network.PeerScope) (network.MuxedConn, error) {
	if !isServer {
		return m.Multiplexer.NewConn(connection, isServer, scope)
	}
	guarded := &inboundConnection{Conn: connection, PeerScope: scope, peers: m.peers}
	return m.Multiplexer.NewConn(guarded, isServer, guarded)
}

type inboundConnection struct {
	net.Conn
	network.PeerScope
	peers *Network
	// readBytes belongs to the reading goroutine, and stops counting past maxUnauthenticatedBytes.
	readBytes int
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
	span, err := c.PeerScope.BeginSpan()
	if err != nil || c.peers.isAuthenticated(c.Peer()) {
		return span, err
	}
	return &earlyStreamSpan{ResourceScopeSpan: span}, nil
}

// earlyStreamSpan reserves only the growth of a stream's window, not the initial window.
type earlyStreamSpan struct {
	network.ResourceScopeSpan
	hasWindow atomic.Bool
}

func (s *earlyStreamSpan) ReserveMemory(byteCount int, priority uint8) error {
	if !s.hasWindow.Swap(true) {
		return nil
	}
	return s.ResourceScopeSpan.ReserveMemory(byteCount, priority)
}
