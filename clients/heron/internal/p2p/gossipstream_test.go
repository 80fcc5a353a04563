package p2p

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"
)

type bufferStream struct {
	network.Stream
	input io.Reader
}

func (s bufferStream) Read(output []byte) (int, error) { return s.input.Read(output) }
func (bufferStream) SetReadDeadline(time.Time) error   { return nil }

func newBufferedGossipStream(ctx context.Context, budget *semaphore.Weighted, input []byte) *gossipStream {
	return newGossipStream(bufferStream{input: bytes.NewReader(input)}, &session{ctx: ctx, rpcHandled: make(chan struct{}, 1)}, budget)
}

// encodeEmptyPeers returns a prefixed RPC of fieldCount fields: a control message, a PRUNE and empty peers.
func encodeEmptyPeers(fieldCount int) []byte {
	prune := bytes.Repeat([]byte{0x12, 0}, fieldCount-2)
	return protowire.AppendBytes(nil, protowire.AppendBytes([]byte{0x1a}, protowire.AppendBytes([]byte{0x22}, prune)))
}

func TestRPCWithTooManyNestedFieldsIsDropped(t *testing.T) {
	valid := encodeEmptyPeers(maxRPCFields)
	stream := newBufferedGossipStream(t.Context(), semaphore.NewWeighted(maxMemberRPCBytes), slices.Concat(encodeEmptyPeers(maxRPCFields+1), valid))
	stream.session.rpcHandled <- struct{}{}
	if actual, err := io.ReadAll(stream); err != nil || !bytes.Equal(actual, valid) {
		t.Fatalf("read %d bytes with error=%v, expected the %d of the second RPC", len(actual), err, len(valid))
	}
}

func TestMembersStreamsWaitUntilItsRPCsAreHandled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 16
		budget, rpc, reads := semaphore.NewWeighted(maxMemberRPCBytes), encodeEmptyPeers(maxRPCFields), make(chan *gossipStream, streamCount)
		for range streamCount {
			go func() {
				stream := newBufferedGossipStream(t.Context(), budget, rpc)
				defer stream.releaseRPC()
				if _, err := io.ReadFull(stream, make([]byte, len(rpc))); err == nil {
					reads <- stream
					_, _ = stream.Read(make([]byte, 1))
				}
			}()
		}
		synctest.Wait()
		readCount := len(reads)
		if readCount == 0 || readCount*maxRPCFields*decodedFieldBytes > maxMemberRPCBytes {
			t.Fatalf("%d RPCs were read, expected those that fit %d bytes", readCount, maxMemberRPCBytes)
		}
		(<-reads).session.rpcHandled <- struct{}{}
		synctest.Wait()
		if len(reads) != readCount {
			t.Fatalf("%d RPCs are open after one was handled, expected %d", len(reads), readCount)
		}
	})
}

func FuzzGossipStream(f *testing.F) {
	f.Add(encodeEmptyPeers(4))
	f.Add([]byte{0, 2, 0x0b, 0x0c})
	f.Fuzz(func(t *testing.T, input []byte) {
		budget := semaphore.NewWeighted(maxMemberRPCBytes)
		stream := newBufferedGossipStream(t.Context(), budget, input)
		close(stream.session.rpcHandled)
		output, _ := io.ReadAll(stream)
		stream.releaseRPC()
		if len(output) > len(input) || !budget.TryAcquire(maxMemberRPCBytes) {
			t.Fatalf("%d bytes gave %d, expected at most as many and no remaining charge", len(input), len(output))
		}
	})
}

func TestControlLosesPeersLongBackoffsAndExcessIDs(t *testing.T) {
	valid := strings.Repeat("a", messageIDBytes)
	control := &pubsubpb.ControlMessage{
		Ihave: []*pubsubpb.ControlIHave{{MessageIDs: []string{valid + "a", valid, ""}}},
		Iwant: []*pubsubpb.ControlIWant{{MessageIDs: slices.Repeat([]string{valid}, 1000)}, {MessageIDs: slices.Repeat([]string{valid}, 1000)}},
		Prune: []*pubsubpb.ControlPrune{{Peers: []*pubsubpb.PeerInfo{{}}, Backoff: new(uint64(1 << 40))}},
	}
	filterControl(control, 7, time.Minute)
	if prune := control.Prune[0]; len(prune.Peers) != 0 || prune.GetBackoff() != 60 {
		t.Errorf("prune=%v, expected no peers and backoff=60", prune)
	}
	if announced, requested := len(control.Ihave[0].MessageIDs), len(control.Iwant[1].MessageIDs); announced != 1 || requested != 24 {
		t.Errorf("%d announced ids and %d in the second IWANT, expected 1 and 24", announced, requested)
	}
}

func TestQuotaCountsUnvalidatedAndIgnoredMessages(t *testing.T) {
	clockSlot := int64(1)
	quota := newValidationQuota(func() int64 { return clockSlot })
	checkReservation := func(member uint64, isExpected bool) {
		t.Helper()
		if isReserved := quota.reserveBytes(member, new(pubsubpb.Message)); isReserved != isExpected {
			t.Fatalf("isReserved=%t for member=%d in slot=%d, expected %t", isReserved, member, clockSlot, isExpected)
		}
	}
	for range maxUnvalidatedMessages {
		checkReservation(1, true)
	}
	checkReservation(1, false)
	for message := range quota.members {
		quota.countIgnored(message)
		quota.releaseBytes(message)
	}
	checkReservation(1, false)
	checkReservation(2, true)
	clockSlot++
	checkReservation(1, true)
}
