package p2p

import (
	"errors"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// flushDelay covers the forwarding of one verified batch of votes.
	flushDelay = time.Millisecond
	// maxCoalescedBytes is the size of a TLS record.
	maxCoalescedBytes = 16 << 10
)

// coalescingStream joins the writes of flushDelay into one. Gossipsub writes each message
// separately, which would cost a system call here and a wake-up at the peer. It also drops the
// messages that the peer has sent while they were in validation.
type coalescingStream struct {
	network.Stream
	received *recentMessages
	mutex    sync.Mutex
	pending  []byte
	timer    *time.Timer
	// err is the first error of a write to Stream.
	err error
}

// isReceivedFromPeer reports whether data is one RPC of nothing but messages that the peer has sent.
func (s *coalescingStream) isReceivedFromPeer(data []byte) bool {
	rpc, count := protowire.ConsumeBytes(data)
	return count == len(data) && len(rpc) > 0 && count <= gossipBufferBytes &&
		visitMessages(rpc, func(topic, data []byte) bool { return s.received.has(computeMessageID(topic, data)) })
}

// Write takes whole RPCs with their length prefixes, as gossipsub writes them.
func (s *coalescingStream) Write(data []byte) (int, error) {
	if s.isReceivedFromPeer(data) {
		return len(data), nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending)+len(data) > maxCoalescedBytes {
		s.writePending()
	}
	switch {
	case s.err != nil:
		return 0, s.err
	case len(data) > maxCoalescedBytes:
		return s.Stream.Write(data)
	case s.timer == nil:
		s.timer = time.AfterFunc(flushDelay, s.flushOrReset)
	case len(s.pending) == 0:
		s.timer.Reset(flushDelay)
	}
	s.pending = append(s.pending, data...)
	return len(data), nil
}

func (s *coalescingStream) writePending() {
	if s.err == nil && len(s.pending) > 0 {
		_, s.err = s.Stream.Write(s.pending)
	}
	s.pending = s.pending[:0]
}

func (s *coalescingStream) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writePending()
	return s.err
}

// flushOrReset resets the stream after an error, which makes gossipsub open another.
func (s *coalescingStream) flushOrReset() {
	if s.flush() != nil {
		_ = s.Reset()
	}
}

func (s *coalescingStream) Close() error { return errors.Join(s.flush(), s.Stream.Close()) }
