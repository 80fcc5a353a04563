package p2p

import (
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

// meteredStream is charged until its owner closes or resets it, or its connection ends. It then drops
// yamux's stream, which keeps its unread bytes for as long as a waiting handler refers to it.
type meteredStream struct {
	inner atomic.Pointer[network.MuxedStream]
	usage *connectionUsage
	id    uint32
}

func newMeteredStream(inner network.MuxedStream, usage *connectionUsage) *meteredStream {
	s := &meteredStream{usage: usage, id: getStreamID(inner)}
	s.inner.Store(&inner)
	return s
}

func (s *meteredStream) callInner(call func(network.MuxedStream) error) error {
	if inner := s.inner.Load(); inner != nil {
		return call(*inner)
	}
	return network.ErrReset
}

// endStream releases the charge only once, because the peer may then reuse the id.
func (s *meteredStream) endStream(end func(network.MuxedStream) error) error {
	inner := s.inner.Swap(nil)
	if inner == nil {
		return nil
	}
	defer s.usage.releaseStream(s.id)
	return end(*inner)
}

func (s *meteredStream) Read(output []byte) (count int, err error) {
	err = s.callInner(func(inner network.MuxedStream) error {
		count, err = inner.Read(output)
		return err
	})
	s.usage.releaseBytes(s.id, int64(count))
	return count, err
}

func (s *meteredStream) Write(data []byte) (count int, err error) {
	err = s.callInner(func(inner network.MuxedStream) error {
		count, err = inner.Write(data)
		return err
	})
	return count, err
}

func (s *meteredStream) Close() error      { return s.endStream(network.MuxedStream.Close) }
func (s *meteredStream) Reset() error      { return s.endStream(network.MuxedStream.Reset) }
func (s *meteredStream) CloseRead() error  { return s.callInner(network.MuxedStream.CloseRead) }
func (s *meteredStream) CloseWrite() error { return s.callInner(network.MuxedStream.CloseWrite) }

func (s *meteredStream) ResetWithError(code network.StreamErrorCode) error {
	return s.endStream(func(inner network.MuxedStream) error { return inner.ResetWithError(code) })
}

func (s *meteredStream) SetDeadline(deadline time.Time) error {
	return s.callInner(func(inner network.MuxedStream) error { return inner.SetDeadline(deadline) })
}

func (s *meteredStream) SetReadDeadline(deadline time.Time) error {
	return s.callInner(func(inner network.MuxedStream) error { return inner.SetReadDeadline(deadline) })
}

func (s *meteredStream) SetWriteDeadline(deadline time.Time) error {
	return s.callInner(func(inner network.MuxedStream) error { return inner.SetWriteDeadline(deadline) })
}
