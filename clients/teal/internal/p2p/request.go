package p2p

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// These quotas keep one requester from exhausting the node's capacity to serve (REQ-LIMIT-2).
const (
	maxRequestsPerPeer       = 4
	maxRequestsPerMember     = 4
	maxServedRequests        = 64
	maxServedStreamsPerPeer  = 16
	slowReaderTimeout        = 10 * time.Second
	maxWriteBytes            = 64 << 10
	minWritesPerSecondAtRate = 8
)

// A signer waits for the answers to time, so a slow link must not make that request fail (REQ-TIME-2).
const (
	timeRequestTimeoutSlots = 32
	minTimeRequestTimeout   = 30 * time.Second
)

// getWriteSize returns the unit in which responses are written and throttled.
func getWriteSize(serveRate int) int {
	return max(1, min(maxWriteBytes, serveRate/minWritesPerSecondAtRate))
}

func (h *Host) getResponseLimit(requestKind uint8) func(uint8) int {
	limit := wire.DefaultFrameLimit
	switch requestKind {
	case wire.RequestBlocksAfter, wire.RequestAncestors, wire.RequestCertifiedBlocksAfter:
		limit = wire.GetBlockFrameLimit()
	case wire.RequestPeers:
		limit = wire.EntriesFrameLimit
	case wire.RequestRecord, wire.RequestRecordAt, wire.RequestHandoffs, wire.RequestAnchor:
		limit = wire.ProofFrameLimit
	case wire.RequestChunks:
		limit = wire.ChunkFrameLimit
	}
	return func(uint8) int { return limit }
}

func acquirePermit(slots, cancelled chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-cancelled:
		return false
	}
}

// Request sends a request and passes each data frame to receive. request is nil for an empty
// payload. The error is receive's, one of package wire, a RuleError for a malformed response, or a
// transport error.
func (h *Host) Request(ctx context.Context, key types.EdKey, kind uint8, request any, receive func(payload []byte) error) error {
	h.mutex.Lock()
	current := h.findPeer(key)
	h.mutex.Unlock()
	if current == nil {
		return wire.ErrNotConnected
	}
	timeout := max(timeRequestTimeoutSlots*h.slotDuration, minTimeRequestTimeout)
	if kind != wire.RequestTime {
		if !acquirePermit(current.requestSlots, current.closed) {
			return wire.ErrNotConnected
		}
		defer func() { <-current.requestSlots }()
		timeout = wire.GetResponseTimeout(h.slotDuration)
	}
	openCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stream, err := h.openPeerStream(openCtx, current.id, requestProtocol)
	if err == nil {
		defer context.AfterFunc(ctx, func() {
			if errors.Is(context.Cause(ctx), wire.ErrRedundantResponse) {
				_ = stream.Conn().Close()
			}
			_ = stream.Reset()
		})()
		err = h.exchangeFrames(observedStream{stream, ctx}, kind, request, timeout, receive)
		if errors.Is(err, io.EOF) && !errors.Is(err, network.ErrReset) { // The reset by a closed connection wraps io.EOF too.
			_ = stream.Close()
			return nil
		}
		_ = stream.Reset()
	}
	if errors.Is(err, wire.ErrStopReading) {
		return nil
	} else if os.IsTimeout(err) || errors.Is(err, context.DeadlineExceeded) {
		return wire.ErrTimeout
	}
	if h.host.Network().Connectedness(current.id) != network.Connected {
		return fmt.Errorf("%w: %w", wire.ErrNotConnected, err)
	}
	return err
}

// observedStream reports each read to the observer of a request's ctx.
type observedStream struct {
	network.Stream
	ctx context.Context
}

func (s observedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.Stream.Read(buffer)
	wire.ReportRead(s.ctx, byteCount)
	return byteCount, err
}

func (h *Host) ensureMemberServeSlots(current *peer) (member uint64, slots chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	member = current.getMember()
	if h.memberServeSlots[member] == nil {
		h.memberServeSlots[member] = make(chan struct{}, maxRequestsPerMember)
	}
	return member, h.memberServeSlots[member]
}

func (h *Host) exchangeFrames(stream network.Stream, kind uint8, request any, timeout time.Duration, receive func([]byte) error) error {
	var payload []byte
	if request != nil {
		payload = ssz.Encode(request)
	}
	restartTimeout := func() { _ = stream.SetDeadline(time.Now().Add(timeout)) }
	restartTimeout()
	if _, err := stream.Write(wire.NewFrame(kind, payload)); err != nil {
		return err
	}
	if err := stream.CloseWrite(); err != nil {
		return err
	}
	reader := &wire.ProgressReader{Reader: stream, RestartTimeout: restartTimeout}
	for {
		responseKind, payload, err := wire.ReadFrame(reader, h.getResponseLimit(kind))
		if err := cmp.Or(err, wire.CheckResponseKind(responseKind, payload)); err != nil {
			return err
		}
		if err := receive(payload); err != nil {
			return err
		}
		restartTimeout()
	}
}

func (h *Host) serveStream(stream network.Stream) {
	current := h.attachConnection(stream.Conn())
	if current == nil {
		return
	}
	streamCount := current.servedStreamCount.Add(1)
	defer current.servedStreamCount.Add(-1)
	if streamCount > maxServedStreamsPerPeer || !h.waitUntilServed(current) {
		_ = stream.Reset()
		return
	}
	err := h.serveRequest(current, stream)
	if err != nil {
		_ = stream.Reset()
		return
	}
	_ = stream.Close()
}

func (h *Host) serveRequest(current *peer, stream network.Stream) error {
	_ = stream.SetReadDeadline(time.Now().Add(slowReaderTimeout))
	kind, payload, err := wire.ReadFrame(stream, wire.GetDefaultLimit)
	if err != nil {
		if types.IsRejection(err) {
			h.PenalizePeer(current.key, wire.PenaltyInvalid, err)
		}
		return err
	}
	if h.Handler.IsUnresponsive() {
		<-current.closed
		return wire.ErrNotConnected
	}
	if kind == wire.RequestTime && len(payload) == 0 { // It waits for no queue and no rate limit (REQ-TIME-2).
		_ = stream.SetWriteDeadline(time.Now().Add(slowReaderTimeout))
		return h.Handler.ServeRequest(kind, payload, func(source io.Reader, size int) error {
			answer, err := wire.ReadNewPayload(source, size)
			if err == nil {
				_, err = stream.Write(wire.NewFrame(wire.ResponseData, answer))
			}
			return err
		})
	}
	// Each queue is first in, first out, and admits at most four requests to the next, so members and
	// their peers take turns.
	member, memberSlots := h.ensureMemberServeSlots(current)
	for _, slots := range []chan struct{}{current.serveSlots, memberSlots, h.serveSlots} {
		if !acquirePermit(slots, current.closed) {
			return wire.ErrNotConnected
		}
		defer func() { <-slots }()
	}
	var writeErr error
	send := wire.ResponseWriter(func(source io.Reader, size int) error {
		writeErr = h.writeThrottled(stream, wire.ResponseData, source, size)
		return writeErr
	})
	if kind == wire.RequestPeers && len(payload) == 0 {
		return send.WriteBytes(ssz.Encode(h.Book.SampleConfirmed(member)))
	}
	switch err := h.Handler.ServeRequest(kind, payload, send); {
	case err == nil || writeErr != nil:
		return writeErr
	case errors.Is(err, wire.ErrUnavailable):
		return h.writeErrorResponse(stream, wire.ResponseUnavailable, []byte(err.Error()))
	case types.IsRejection(err):
		return h.writeErrorResponse(stream, wire.ResponseInvalidRequest, wire.TruncateText(err.Error()))
	default:
		h.Logger.Error("a request failed", "kind", kind, "error", err)
		return h.writeErrorResponse(stream, wire.ResponseServerError, []byte("the node could not read its store"))
	}
}

func (h *Host) writeErrorResponse(stream network.Stream, kind uint8, text []byte) error {
	return h.writePaced(stream, wire.NewFrame(kind, text), h.serveLimiter)
}

// writeThrottled copies a frame through a small buffer, so that a slow reader holds no block in memory.
func (h *Host) writeThrottled(stream network.Stream, kind uint8, source io.Reader, size int) error {
	source = io.MultiReader(bytes.NewReader(wire.NewFrameHead(kind, nil, size)), source)
	size += wire.FrameHeaderSize
	for buffer := make([]byte, min(size, maxWriteBytes)); size > 0; size -= len(buffer) {
		buffer = buffer[:min(size, len(buffer))]
		if _, err := io.ReadFull(source, buffer); err != nil {
			return err
		}
		if err := h.writePaced(stream, buffer, h.serveLimiter); err != nil {
			return err
		}
	}
	return nil
}
