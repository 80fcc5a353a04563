package p2p

import (
	"bufio"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"google.golang.org/protobuf/encoding/protowire"
)

// gossipBufferBytes holds a dozen votes or aggregates.
const gossipBufferBytes = 8 << 10

// Protobuf field numbers of gossipsub's RPC and Message.
const (
	fieldRPCPublish   = 2
	fieldMessageData  = 2
	fieldMessageTopic = 4
)

type messageID [20]byte

// computeMessageID implements GOSSIP-1. The zero byte delimits topic, which can be a prefix of another topic.
func computeMessageID(topic, data []byte) messageID {
	hasher := sha256.New()
	hasher.Write(topic)
	hasher.Write([]byte{0})
	hasher.Write(data)
	return messageID(hasher.Sum(make([]byte, 0, sha256.Size)))
}

// recentMessages is a direct-mapped cache of message ids. It may forget an id early, and never
// reports one that was not added within lifetime.
type recentMessages struct {
	lifetime time.Duration
	mutex    sync.Mutex
	entries  [256]recentMessage
}

type recentMessage struct {
	id      messageID
	addedAt time.Time
}

func (r *recentMessages) add(id messageID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries[id[0]] = recentMessage{id, time.Now()}
}

func (r *recentMessages) has(id messageID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.entries[id[0]].id == id && time.Since(r.entries[id[0]].addedAt) < r.lifetime
}

// deduplicatingStream skips the RPCs that hold nothing but recent messages. Most RPCs do, and
// gossipsub would decode each and pass it to another goroutine before it drops it. Everything
// else, malformed input included, reaches gossipsub unchanged.
type deduplicatingStream struct {
	network.Stream
	reader *bufio.Reader
	// recent is a subset of gossipsub's seen cache. received gets the ids of this peer's messages.
	recent, received *recentMessages
	onDuplicate      func(topicID string, dataLength int)
	// remainingBytes is the unread rest of the current RPC.
	remainingBytes uint64
}

func newDeduplicatingStream(stream network.Stream, recent, received *recentMessages, onDuplicate func(topicID string, dataLength int)) *deduplicatingStream {
	return &deduplicatingStream{Stream: stream, reader: bufio.NewReaderSize(stream, gossipBufferBytes), recent: recent, received: received, onDuplicate: onDuplicate}
}

func (s *deduplicatingStream) Read(output []byte) (int, error) {
	for s.remainingBytes == 0 {
		if err := s.inspectRPC(); err != nil {
			return 0, err
		}
	}
	count, err := s.reader.Read(output[:min(uint64(len(output)), s.remainingBytes)])
	s.remainingBytes -= uint64(count)
	return count, err
}

// inspectRPC either discards the next RPC or sets remainingBytes to its size with its length prefix.
func (s *deduplicatingStream) inspectRPC() error {
	// A longer prefix exceeds every message limit, so gossipsub resets the stream.
	const maxPrefixBytes = 5
	for prefixBytes := 1; prefixBytes <= maxPrefixBytes; prefixBytes++ {
		prefix, err := s.reader.Peek(prefixBytes)
		if err != nil {
			return err
		}
		length, count := protowire.ConsumeVarint(prefix)
		if count < 0 {
			continue
		}
		s.remainingBytes = uint64(prefixBytes) + length
		if s.remainingBytes > gossipBufferBytes {
			return nil
		}
		frame, err := s.reader.Peek(int(s.remainingBytes))
		if err == nil && s.reportDuplicates(frame[prefixBytes:]) {
			s.remainingBytes = 0
			_, err = s.reader.Discard(len(frame))
		}
		return err
	}
	s.remainingBytes = 1<<64 - 1
	return nil
}

// reportDuplicates reports whether rpc holds only recent messages, and then calls onDuplicate for each.
func (s *deduplicatingStream) reportDuplicates(rpc []byte) bool {
	isRecent := func(topic, data []byte) bool {
		id := computeMessageID(topic, data)
		s.received.add(id)
		return s.recent.has(id)
	}
	return visitMessages(rpc, isRecent) &&
		visitMessages(rpc, func(topic, data []byte) bool {
			s.onDuplicate(string(topic), len(data))
			return true
		})
}

// visitMessages reports whether rpc holds only messages of exactly data and topic, and visit returned true for each.
func visitMessages(rpc []byte, visit func(topic, data []byte) bool) bool {
	for len(rpc) > 0 {
		message, isMessage := consumeField(&rpc, fieldRPCPublish)
		data, hasData := consumeField(&message, fieldMessageData)
		topic, hasTopic := consumeField(&message, fieldMessageTopic)
		if !isMessage || !hasData || !hasTopic || len(message) > 0 || !visit(topic, data) {
			return false
		}
	}
	return true
}

// consumeField removes a length-delimited field with number from the start of encoding.
func consumeField(encoding *[]byte, number protowire.Number) (value []byte, isPresent bool) {
	if len(*encoding) == 0 || uint64((*encoding)[0]) != protowire.EncodeTag(number, protowire.BytesType) {
		return nil, false
	}
	value, count := protowire.ConsumeBytes((*encoding)[1:])
	if count < 0 {
		return nil, false
	}
	*encoding = (*encoding)[1+count:]
	return value, true
}
