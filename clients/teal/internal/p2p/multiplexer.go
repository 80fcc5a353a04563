package p2p

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/sec"
	libp2pyamux "github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-yamux/v5"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
)

const (
	// A stream's window must be a power of two:
	// yamux loses credit each time that it grows one, and the stream stalls unless each step doubles it.
	// It returns credit only once half of a window is used, and the other half takes the 8 outstanding parts of
	// PART-REQUEST-1 in one round trip.
	initialStreamWindowBytes = 2 << 20
	maxStreamWindowBytes     = 4 << 20
	// The round trip only tunes window growth, and each measurement wakes both peers.
	roundTripInterval = 10 * time.Minute
	maxStreamsPerPeer = 64

	// A yamux header has a version, a type, 2 bytes of flags, and 4 bytes each of stream id and length.
	yamuxHeaderSize = 12
	yamuxTypeData   = 0
	yamuxTypeWindow = 1
	yamuxFlagSYN    = 1
)

var errBufferLimit = errors.New("the connection is closed, or has exceeded the limit of streams and unread bytes")

// multiplexer is yamux within bufferLimits.
type multiplexer struct {
	transport libp2pyamux.Transport
	limits    *bufferLimits
}

func newMultiplexer(limits *bufferLimits) *multiplexer {
	transport := *libp2pyamux.DefaultTransport
	transport.MeasureRTTInterval = roundTripInterval
	transport.InitialStreamWindowSize, transport.MaxStreamWindowSize = initialStreamWindowBytes, maxStreamWindowBytes
	transport.MaxIncomingStreams = maxStreamsPerPeer
	return &multiplexer{transport, limits}
}

// NewConn implements network.Multiplexer.
func (m *multiplexer) NewConn(secured net.Conn, isServer bool, scope network.PeerScope) (network.MuxedConn, error) {
	account := m.limits.openAccount(secured.(sec.SecureConn).RemotePeer(), connlimit.ParseSource(secured.RemoteAddr().String()), secured)
	session, err := m.transport.NewConn(&frameMeter{Conn: secured, account: account}, isServer, scope)
	if err != nil {
		account.close()
		return nil, err
	}
	return meteredSession{session, account}, nil
}

// frameMeter charges each inbound yamux frame at its header. One goroutine reads it.
type frameMeter struct {
	net.Conn
	account            *bufferAccount
	header             [yamuxHeaderSize]byte
	headerSize         int
	remainingDataBytes int
}

func (m *frameMeter) Read(buffer []byte) (int, error) {
	if m.remainingDataBytes > 0 {
		count, err := m.Conn.Read(buffer[:min(len(buffer), m.remainingDataBytes)])
		m.remainingDataBytes -= count
		return count, err
	}
	count, err := m.Conn.Read(buffer[:min(len(buffer), yamuxHeaderSize-m.headerSize)])
	m.headerSize += copy(m.header[m.headerSize:], buffer[:count])
	if m.headerSize < yamuxHeaderSize {
		return count, err
	}
	m.headerSize = 0
	frameType, flags, id := m.header[1], binary.BigEndian.Uint16(m.header[2:]), binary.BigEndian.Uint32(m.header[4:])
	if frameType == yamuxTypeData {
		m.remainingDataBytes = int(binary.BigEndian.Uint32(m.header[8:]))
	}
	if (frameType == yamuxTypeData || frameType == yamuxTypeWindow) && flags&yamuxFlagSYN != 0 {
		m.account.openStream(id)
	}
	// yamux ends the session at a frame that exceeds its stream's window.
	if !m.account.chargeFrame(id, min(m.remainingDataBytes, maxStreamWindowBytes)) {
		return 0, errBufferLimit
	}
	return count, err
}

// Close is called by yamux whenever a session ends.
func (m *frameMeter) Close() error {
	m.account.close()
	return m.Conn.Close()
}

// meteredSession returns meteredStreams.
type meteredSession struct {
	network.MuxedConn
	account *bufferAccount
}

func (s meteredSession) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	return s.meterStream(s.MuxedConn.OpenStream(ctx))
}

func (s meteredSession) AcceptStream() (network.MuxedStream, error) {
	return s.meterStream(s.MuxedConn.AcceptStream())
}

func (s meteredSession) meterStream(stream network.MuxedStream, err error) (network.MuxedStream, error) {
	if err != nil {
		return nil, err
	}
	// libp2p's stream type is yamux.Stream without its methods.
	id := reflect.ValueOf(stream).Convert(reflect.TypeFor[*yamux.Stream]()).Interface().(*yamux.Stream).StreamID()
	s.account.openStream(id)
	metered := &meteredStream{account: s.account, id: id}
	metered.stream.Store(&stream)
	return metered, nil
}

// meteredStream refunds what is read or discarded. yamux keeps the unread bytes of a stream that has ended for as long as
// anything refers to it, so Close and Reset drop the reference.
type meteredStream struct {
	stream  atomic.Pointer[network.MuxedStream]
	account *bufferAccount
	id      uint32
}

// callStream returns network.ErrReset if the stream has ended.
func (s *meteredStream) callStream(call func(network.MuxedStream) error) error {
	stream := s.stream.Load()
	if stream == nil {
		return network.ErrReset
	}
	return call(*stream)
}

// endStream does nothing if the stream has ended.
func (s *meteredStream) endStream(end func(network.MuxedStream) error) error {
	stream := s.stream.Swap(nil)
	if stream == nil {
		return nil
	}
	defer s.account.closeStream(s.id)
	return end(*stream)
}

func (s *meteredStream) Read(buffer []byte) (int, error) {
	stream := s.stream.Load()
	if stream == nil {
		return 0, network.ErrReset
	}
	count, err := (*stream).Read(buffer)
	s.account.releaseBytes(s.id, count)
	return count, err
}

func (s *meteredStream) Write(data []byte) (int, error) {
	stream := s.stream.Load()
	if stream == nil {
		return 0, network.ErrReset
	}
	return (*stream).Write(data)
}

func (s *meteredStream) Close() error      { return s.endStream(network.MuxedStream.Close) }
func (s *meteredStream) Reset() error      { return s.endStream(network.MuxedStream.Reset) }
func (s *meteredStream) CloseRead() error  { return s.callStream(network.MuxedStream.CloseRead) }
func (s *meteredStream) CloseWrite() error { return s.callStream(network.MuxedStream.CloseWrite) }

func (s *meteredStream) ResetWithError(code network.StreamErrorCode) error {
	return s.endStream(func(stream network.MuxedStream) error { return stream.ResetWithError(code) })
}

func (s *meteredStream) SetDeadline(deadline time.Time) error {
	return s.callStream(func(stream network.MuxedStream) error { return stream.SetDeadline(deadline) })
}

func (s *meteredStream) SetReadDeadline(deadline time.Time) error {
	return s.callStream(func(stream network.MuxedStream) error { return stream.SetReadDeadline(deadline) })
}

func (s *meteredStream) SetWriteDeadline(deadline time.Time) error {
	return s.callStream(func(stream network.MuxedStream) error { return stream.SetWriteDeadline(deadline) })
}
