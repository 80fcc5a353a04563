package p2p

import (
	"bufio"
	"context"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

const (
	// flushDelaySlots is how long a gossip write waits for others. Messages that are verified in one batch are forwarded within it.
	flushDelaySlots = 1.0 / 1200
	// coalescedBytes, with yamux's header, fit one TLS record.
	coalescedBytes     = 16_000
	gossipWriteTimeout = 30 * time.Second
)

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, coalescedBytes) }}

// coalescingHost opens streams that merge their writes.
type coalescingHost struct {
	host.Host
	flushDelay time.Duration
}

func (h coalescingHost) NewStream(ctx context.Context, id peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	stream, err := h.Host.NewStream(ctx, id, protocols...)
	if err != nil {
		return nil, err
	}
	return &coalescingStream{Stream: stream, flushDelay: h.flushDelay}, nil
}

// coalescingStream merges the writes of flushDelay into one yamux frame, TLS record and system call. An idle stream has
// no buffer. Close discards buffered bytes: gossipsub closes a stream only when it has given up on the peer.
type coalescingStream struct {
	network.Stream
	flushDelay time.Duration

	mutex sync.Mutex
	// writer is not nil exactly while a flush is scheduled.
	writer *bufio.Writer
	err    error
}

// SetWriteDeadline does nothing. gossipWriteTimeout applies instead, once for all merged writes.
func (*coalescingStream) SetWriteDeadline(time.Time) error { return nil }

func (s *coalescingStream) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return 0, s.err
	}
	if s.writer == nil {
		_ = s.Stream.SetWriteDeadline(time.Now().Add(gossipWriteTimeout))
		s.writer = writerPool.Get().(*bufio.Writer)
		s.writer.Reset(s.Stream)
		time.AfterFunc(s.flushDelay, s.flush)
	}
	return s.writer.Write(data)
}

func (s *coalescingStream) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err = s.writer.Flush(); s.err != nil {
		_ = s.Reset() // So that gossipsub notices without a further write.
	}
	s.writer.Reset(nil)
	writerPool.Put(s.writer)
	s.writer = nil
}
