package p2p

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Limits of GOSSIP-6.
const (
	maxRPCFields = 8192
	// decodedFieldBytes exceeds the largest structure that one field decodes to.
	decodedFieldBytes = 256
	// maxMemberRPCBytes holds three RPCs of the largest size.
	maxMemberRPCBytes = 24 << 20
	// rpcReadTimeout, which is gossipsub's write timeout, keeps a lost peer from holding its member's share.
	rpcReadTimeout = 30 * time.Second
)

var errTooManyFields = errors.New("GOSSIP-6: the RPC has too many fields")

// gossipStream gives gossipsub one RPC at a time, after it has counted the RPC's fields. The peer's
// member is charged from the RPC's first byte until gossipsub's event loop has taken it.
type gossipStream struct {
	network.Stream
	session *session
	reader  *bufio.Reader
	budget  *semaphore.Weighted
	// unread is the rest of the current RPC with its length prefix, and reservedBytes that RPC's charge.
	unread        []byte
	reservedBytes int64
}

func newGossipStream(stream network.Stream, s *session, budget *semaphore.Weighted) *gossipStream {
	return &gossipStream{Stream: stream, session: s, reader: bufio.NewReaderSize(stream, 16), budget: budget}
}

func (s *gossipStream) Read(output []byte) (int, error) {
	if len(s.unread) == 0 && s.reservedBytes > 0 { // Gossipsub reads on once it has queued the RPC.
		select {
		case <-s.session.rpcHandled:
		case <-s.session.ctx.Done():
			return 0, s.session.ctx.Err()
		}
	}
	for len(s.unread) == 0 {
		if err := s.readRPC(); err != nil {
			return 0, err
		}
	}
	count := copy(output, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *gossipStream) releaseRPC() {
	s.budget.Release(s.reservedBytes)
	s.unread, s.reservedBytes = nil, 0
}

// readRPC leaves unread empty if it drops the RPC.
func (s *gossipStream) readRPC() error {
	s.releaseRPC()
	length, err := binary.ReadUvarint(s.reader)
	if err != nil || length == 0 {
		return err
	} else if length > maxGossipMessageBytes {
		return fmt.Errorf("GOSSIP-2: RPC length=%d, expected at most %d", length, maxGossipMessageBytes)
	}
	// This buffer, gossipsub's and the decoded RPC each hold the bytes. A field takes at least two.
	costBytes := int64(3*length + min(length/2, maxRPCFields)*decodedFieldBytes)
	if err := s.budget.Acquire(s.session.ctx, costBytes); err != nil {
		return err
	}
	s.reservedBytes = costBytes
	prefixed := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+length), length)
	encoding := prefixed[len(prefixed):][:length]
	_ = s.SetReadDeadline(time.Now().Add(rpcReadTimeout)) // The read reports a closed stream.
	_, err = io.ReadFull(s.reader, encoding)
	_ = s.SetReadDeadline(time.Time{})
	if err == nil {
		_, err = countFields(encoding, new(pubsubpb.RPC).ProtoReflect().Descriptor(), 0)
	}
	if errors.Is(err, errTooManyFields) {
		return nil
	} else if err == nil {
		s.unread = prefixed[:len(prefixed)+len(encoding)]
	}
	return err
}

// countFields adds to fieldCount the fields of an encoded message, at every depth. It allocates nothing.
func countFields(encoding []byte, message protoreflect.MessageDescriptor, fieldCount int) (_ int, err error) {
	for len(encoding) > 0 && err == nil {
		number, wireType, tagLength := protowire.ConsumeTag(encoding)
		if tagLength < 0 || wireType == protowire.StartGroupType {
			return 0, errors.New("GOSSIP-6: the RPC has a malformed tag or a group")
		}
		encoding = encoding[tagLength:]
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoding)
		if valueLength < 0 {
			return 0, protowire.ParseError(valueLength)
		}
		if fieldCount++; fieldCount > maxRPCFields {
			return 0, errTooManyFields
		}
		if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			nested, _ := protowire.ConsumeBytes(encoding)
			fieldCount, err = countFields(nested, field.Message(), fieldCount)
		}
		encoding = encoding[valueLength:]
	}
	return fieldCount, err
}
