package p2p

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// slowStream delivers response at bytesPerSecond.
type slowStream struct {
	network.Stream
	response       io.Reader
	bytesPerSecond int
	deadline       time.Time
}

func (*slowStream) Write(data []byte) (int, error) { return len(data), nil }
func (*slowStream) CloseWrite() error              { return nil }

func (s *slowStream) SetDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

func (s *slowStream) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	if time.Now().After(s.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return s.response.Read(buffer[:min(len(buffer), s.bytesPerSecond)])
}

func TestProgressWithinAFrameRestartsTheTimeout(t *testing.T) {
	for bytesPerSecond, expected := range map[int]error{16 << 10: io.EOF, 4 << 10: os.ErrDeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			stream := &slowStream{response: bytes.NewReader(wire.NewFrame(wire.ResponseData, make([]byte, 1<<20))), bytesPerSecond: bytesPerSecond}
			err := new(Host).exchangeFrames(stream, wire.RequestAncestors, nil, 5*time.Second, func([]byte) error { return nil })
			if !errors.Is(err, expected) {
				t.Errorf("bytes_per_second=%d: error=%v, expected %v", bytesPerSecond, err, expected)
			}
		})
	}
}

func TestDisconnectionDiffersFromAStreamReset(t *testing.T) {
	for _, closesConnection := range []bool{false, true} {
		server := startHost(t, time.Hour, new(testHandler))
		server.host.SetStreamHandler(requestProtocol, func(stream network.Stream) {
			kind, _, _ := wire.ReadFrame(stream, wire.GetDefaultLimit)
			if closesConnection && kind == wire.RequestRoutes {
				_ = stream.Conn().Close()
			}
			_ = stream.Reset()
		})
		err := startHost(t, time.Hour, new(testHandler), server).Request(t.Context(), server.ownKey, wire.RequestRoutes, nil, nil)
		if err == nil || errors.Is(err, wire.ErrNotConnected) != closesConnection {
			t.Errorf("closes_connection=%t: error=%v, expected %v only for a closed connection", closesConnection, err, wire.ErrNotConnected)
		}
	}
}

type failingHandler struct {
	testHandler
	nowMs           int64
	validationCount int
}

func (h *failingHandler) GetTimeMs() int64 { return h.nowMs }

func (h *failingHandler) ValidateGossip(string, []byte) error {
	h.validationCount++
	return gossip.Ignore("GOV-8", types.CodeWeakKey, "a key is weak")
}

func TestFailedOperationsAreLimitedForEachMemberAndSlot(t *testing.T) {
	handler := new(failingHandler)
	host := &Host{Parameters: Parameters{Handler: handler, Network: types.NewNetwork(types.Config{SlotDurationMs: 1000}, types.Root{})},
		peers: map[libp2ppeer.ID]*peer{}}
	for id, member := range map[libp2ppeer.ID]uint64{"a": 1, "b": 1, "c": 2} {
		host.peers[id] = &peer{state: peerAuthenticated, hello: &wire.Hello{Credential: wire.SignedCredential{Credential: wire.Credential{Member: member}}}}
	}
	for ; handler.nowMs < 3000; handler.nowMs += 100 {
		for id := range host.peers {
			_ = host.validateOperation(id, nil)
		}
	}
	if expected := 2 * 3 * maxFailedOperationsPerSlot; handler.validationCount != expected {
		t.Errorf("validations=%d for 2 members in 3 slots, expected %d", handler.validationCount, expected)
	}
}

func TestRequestReportsPartialFramesAndClosesOnlyForARedundantResponse(t *testing.T) {
	for _, cause := range []error{context.Canceled, wire.ErrRedundantResponse} {
		server := startHost(t, time.Hour, new(testHandler))
		server.host.SetStreamHandler(requestProtocol, func(stream network.Stream) {
			_, _ = stream.Write(wire.NewFrame(wire.ResponseData, make([]byte, 100))[:50])
		})
		client := startHost(t, time.Hour, new(testHandler), server)
		connections := client.host.Network().ConnsToPeer(server.host.ID())
		ctx, cancel := context.WithCancelCause(t.Context())
		err := client.Request(wire.WithReadObserver(ctx, func(int) { cancel(cause) }), server.ownKey, wire.RequestAncestors, nil, nil)
		cancel(nil)
		isClosed := slices.ContainsFunc(connections, network.Conn.IsClosed)
		if expected := errors.Is(cause, wire.ErrRedundantResponse); err == nil || isClosed != expected {
			t.Errorf("cause=%v: error=%v and is_closed=%t, expected an error and %t", cause, err, isClosed, expected)
		}
	}
}
