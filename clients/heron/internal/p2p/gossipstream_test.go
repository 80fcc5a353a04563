package p2p

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

type mockStream struct {
	network.Stream
	input    io.Reader
	writes   [][]byte
	writeErr error
	isReset  bool
}

func (s *mockStream) Read(output []byte) (int, error) { return s.input.Read(output) }
func (*mockStream) Close() error                      { return nil }

func (s *mockStream) Write(data []byte) (int, error) {
	s.writes = append(s.writes, slices.Clone(data))
	return len(data), s.writeErr
}

func (s *mockStream) Reset() error {
	s.isReset = true
	return nil
}

func encodeRPC(control *pubsubpb.ControlMessage, payloads ...string) []byte {
	rpc := &pubsubpb.RPC{Control: control}
	for _, payload := range payloads {
		rpc.Publish = append(rpc.Publish, &pubsubpb.Message{Topic: new("topic"), Data: []byte(payload)})
	}
	encoding, _ := proto.Marshal(rpc)
	return protowire.AppendBytes(nil, encoding)
}

// filterInput reads input through a stream that saw the message "seen" age ago.
func filterInput(input []byte, age time.Duration) (output []byte, duplicateCount int) {
	recent := &recentMessages{lifetime: time.Hour - age}
	recent.add(computeMessageID([]byte("topic"), []byte("seen")))
	output, _ = io.ReadAll(newDeduplicatingStream(&mockStream{input: iotest.OneByteReader(bytes.NewReader(input))}, recent, new(recentMessages), func(string, int) { duplicateCount++ }))
	return output, duplicateCount
}

// GOSSIP-1
func TestMessageIDDelimitsTheTopic(t *testing.T) {
	const expected = "59b271ae1bbcb1d31d41929817f4b16fb439eb4f" // The first 20 bytes of sha256(61 00 62).
	if actual := hex.EncodeToString([]byte(formatMessageID(&pubsubpb.Message{Topic: new("a"), Data: []byte("b")}))); actual != expected {
		t.Errorf("id=%s for topic=a and data=b, expected %s", actual, expected)
	}
	if id := computeMessageID([]byte("vote_1"), []byte("0data")); id == computeMessageID([]byte("vote_10"), []byte("data")) {
		t.Errorf("id=%x for both topic=vote_1 and topic=vote_10, expected distinct ids", id)
	}
}

func TestOnlyRPCsOfRecentMessagesAreSkipped(t *testing.T) {
	kept := [][]byte{
		encodeRPC(nil, "new"), encodeRPC(nil, "seen", "new"), encodeRPC(new(pubsubpb.ControlMessage), "seen"),
		encodeRPC(nil, string(bytes.Repeat(encodeRPC(nil, "seen"), gossipBufferBytes))), {2, 0x12, 9},
	}
	input := bytes.Join(kept, encodeRPC(nil, "seen", "seen"))
	if output, count := filterInput(input, 0); !bytes.Equal(output, slices.Concat(kept...)) || count != 8 {
		t.Fatalf("output has length=%d with duplicate_count=%d, expected %d and 8", len(output), count, len(slices.Concat(kept...)))
	}
	if output, count := filterInput(input, time.Hour); !bytes.Equal(output, input) {
		t.Fatalf("duplicate_count=%d after the lifetime, expected 0", count)
	}
}

func FuzzDeduplicatingStream(f *testing.F) {
	for _, seed := range [][]byte{encodeRPC(nil, "seen")[1:], encodeRPC(nil, "seen", "new")[1:], bytes.Repeat([]byte{255}, 11)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoding []byte) {
		filterInput(encoding, 0)
		input := protowire.AppendBytes(nil, encoding)
		output, count := filterInput(input, 0)
		if bytes.Equal(output, input) {
			return
		}
		rpc := new(pubsubpb.RPC)
		if err := proto.Unmarshal(encoding, rpc); err != nil || len(output) > 0 || rpc.Control != nil || len(rpc.Subscriptions) > 0 || len(rpc.Publish) != count ||
			slices.ContainsFunc(rpc.Publish, func(message *pubsubpb.Message) bool { return message.GetTopic()+string(message.Data) != "topicseen" }) {
			t.Fatalf("rpc=%x gave output=%x, expected it unchanged", encoding, output)
		}
	})
}

func TestWritesAreCoalescedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock, large := new(mockStream), string(make([]byte, maxCoalescedBytes+1))
		stream := &coalescingStream{Stream: mock, received: new(recentMessages)}
		for _, burst := range [][]string{{"a", "b"}, {"c"}, {"d", large, "e"}} {
			time.Sleep(2 * flushDelay)
			for _, text := range burst {
				_, _ = io.WriteString(stream, text)
			}
		}
		if err := stream.Close(); err != nil || string(bytes.Join(mock.writes, []byte(","))) != "ab,c,d,"+large+",e" {
			t.Fatalf("writes=%.4q with error=%v, expected ab, c, d, the large one and e", mock.writes, err)
		}
	})
}

func TestFailedFlushResetsTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := &mockStream{writeErr: io.ErrClosedPipe}
		stream := &coalescingStream{Stream: mock, received: new(recentMessages)}
		_, _ = stream.Write([]byte{1})
		time.Sleep(flushDelay)
		synctest.Wait()
		if _, err := stream.Write([]byte{2}); !errors.Is(err, io.ErrClosedPipe) || !mock.isReset {
			t.Fatalf("error=%v and is_reset=%t, expected the flush's error and a reset", err, mock.isReset)
		}
	})
}

func TestMessagesAreNotReturnedToAPeerThatSentThem(t *testing.T) {
	mock, received := &mockStream{input: bytes.NewReader(encodeRPC(nil, "first"))}, &recentMessages{lifetime: time.Hour}
	_, _ = io.ReadAll(newDeduplicatingStream(mock, new(recentMessages), received, nil))
	stream, kept := &coalescingStream{Stream: mock, received: received}, [][]byte{encodeRPC(nil, "second"), encodeRPC(new(pubsubpb.ControlMessage), "first")}
	for _, rpc := range append(kept, encodeRPC(nil, "first")) {
		_, _ = stream.Write(rpc)
	}
	if err := stream.Close(); err != nil || !bytes.Equal(slices.Concat(mock.writes...), slices.Concat(kept...)) {
		t.Fatalf("writes=%q with error=%v, expected %q", mock.writes, err, kept)
	}
}
