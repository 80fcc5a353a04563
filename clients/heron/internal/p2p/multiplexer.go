package p2p

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"reflect"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/sec"
	libp2pyamux "github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-yamux/v5"

	"puddlewick.example/puddlewick/clients/heron/internal/socket"
)

// A yamux header is a version, a type, 2 bytes of flags, a stream id and a length, in big-endian order.
const (
	yamuxHeaderBytes      = 12
	yamuxTypeData         = 0
	yamuxTypeWindowUpdate = 1
	yamuxFlagSYN          = 1
)

// meteredMultiplexer is yamux with its streams and their unread bytes charged to a transportBudget.
// The library's own accounting reserves whole windows, which would allow a member only a few streams.
type meteredMultiplexer struct {
	transport *libp2pyamux.Transport
	budget    *transportBudget
}

func (m meteredMultiplexer) NewConn(connection net.Conn, isServer bool, scope network.PeerScope) (network.MuxedConn, error) {
	key, _ := toNodeKey(connection.(sec.SecureConn).RemotePeer())
	usage := m.budget.addConnection(key, socket.ParseSource(connection.RemoteAddr().String()), connection)
	multiplexed, err := m.transport.NewConn(&frameMeter{Conn: connection, usage: usage}, isServer, scope)
	if err != nil {
		usage.releaseConnection()
		return nil, err
	}
	return &meteredConnection{multiplexed, usage}, nil
}

// frameMeter charges each frame before yamux, which allocates from the header, gets that header.
type frameMeter struct {
	net.Conn
	usage        *connectionUsage
	header       [yamuxHeaderBytes]byte
	headerLength int
	bodyLength   int64
}

func (m *frameMeter) Read(output []byte) (int, error) {
	if m.bodyLength > 0 {
		count, err := m.Conn.Read(output[:min(int64(len(output)), m.bodyLength)])
		m.bodyLength -= int64(count)
		return count, err
	}
	count, err := m.Conn.Read(output[:min(len(output), yamuxHeaderBytes-m.headerLength)])
	m.headerLength += copy(m.header[m.headerLength:], output[:count])
	if m.headerLength < yamuxHeaderBytes {
		return count, err
	}
	m.headerLength = 0
	frameType, isSYN := m.header[1], m.header[3]&yamuxFlagSYN != 0
	if frameType == yamuxTypeData {
		m.bodyLength = int64(binary.BigEndian.Uint32(m.header[8:]))
	} else if frameType != yamuxTypeWindowUpdate {
		return count, err
	}
	if !m.usage.chargeFrame(binary.BigEndian.Uint32(m.header[4:]), isSYN, m.bodyLength) {
		return 0, errors.New("NET-TRANSPORT-3: the connection has reused a stream id, or is the largest of an account over its limit")
	}
	return count, err
}

// Close is called by yamux whenever its session ends.
func (m *frameMeter) Close() error {
	m.usage.releaseConnection()
	return m.Conn.Close()
}

type meteredConnection struct {
	network.MuxedConn
	usage *connectionUsage
}

// getStreamID converts the adapter's stream, whose type is defined as yamux.Stream but hides its methods.
func getStreamID(stream network.MuxedStream) uint32 {
	return reflect.ValueOf(stream).Convert(reflect.TypeFor[*yamux.Stream]()).Interface().(*yamux.Stream).StreamID()
}

func (c *meteredConnection) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	stream, err := c.MuxedConn.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	entry, isAdmitted := c.usage.adoptStream(getStreamID(stream), stream, false)
	if !isAdmitted {
		return nil, net.ErrClosed
	}
	return streamHandle{c.usage, entry}, nil
}

// AcceptStream applies maxStreamsPerConnection. If yamux did, the streams that it refuses would stay charged.
func (c *meteredConnection) AcceptStream() (network.MuxedStream, error) {
	for {
		stream, err := c.MuxedConn.AcceptStream()
		if err != nil {
			return nil, err
		}
		switch entry, isAdmitted := c.usage.adoptStream(getStreamID(stream), stream, true); {
		case isAdmitted:
			return streamHandle{c.usage, entry}, nil
		case entry == nil:
			return nil, net.ErrClosed
		default:
			_ = streamHandle{c.usage, entry}.Reset()
		}
	}
}
