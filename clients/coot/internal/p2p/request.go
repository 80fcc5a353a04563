package p2p

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const requestProtocol protocol.ID = "/" + wire.Prefix + "request"

// The limits of REQ-LIMIT-2.
const (
	maxRequestsPerPeer = 4
	maxStreamsPerPeer  = 16
	maxServedPerMember = 4
	maxServedRequests  = 64
	idleReaderTimeout  = 10 * time.Second
	writePieceBytes    = 64 << 10
	// throttledPieceBytes is below the progress that a requester needs within its timeout (REQ-LIMIT-3).
	throttledPieceBytes = limits.MinProgressBytes / 2
)

// SendRequest implements syncer.Network and REQ-LIMIT-3.
func (n *Network) SendRequest(ctx context.Context, request *wire.Request) error {
	key := request.Peer
	unlock := n.lock()
	current := n.peers[toPeerID(key)]
	isProbe := current != nil && current.state == sessionProbed
	unlock()
	if current == nil {
		return fmt.Errorf("peer=%s is %w", key, wire.ErrDisconnected)
	}
	if request.Kind != wire.RequestTime {
		release, err := limits.Acquire(ctx, current.requestSlots)
		if err != nil {
			return err
		}
		defer release()
	}
	err := n.runRequest(ctx, current, request)
	if timeout, isNetworkError := errors.AsType[net.Error](err); isNetworkError && timeout.Timeout() {
		return fmt.Errorf("%w: %w", wire.ErrTimeout, err)
	} else if errors.Is(err, wire.ErrStop) {
		return nil
	} else if errors.Is(err, wire.ErrInvalid) && !isProbe { // A failed probe ends with the credential's goodbye.
		n.penalizePeer(current, banPenalty, err)
	} else if err != nil && !n.hasOpenConnection(current) {
		return fmt.Errorf("%w: %w", wire.ErrDisconnected, err)
	}
	return err
}

// hasOpenConnection asks libp2p, because a closed connection fails its streams before the peer is removed.
func (n *Network) hasOpenConnection(current *remote) bool {
	return slices.ContainsFunc(n.host.Network().ConnsToPeer(current.id), func(connection network.Conn) bool { return !connection.IsClosed() })
}

func (n *Network) openStream(ctx context.Context, current *remote, name protocol.ID, timeout time.Duration) (network.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return n.host.NewStream(ctx, current.id, name)
}

func (n *Network) runRequest(ctx context.Context, current *remote, request *wire.Request) error {
	timeout := wire.GetRequestTimeout(n.config, request.Kind)
	stream, err := n.openStream(ctx, current, requestProtocol, timeout)
	if err != nil {
		return err
	}
	reset := func() { _ = stream.Reset() }
	defer reset() // It has no effect once both sides have closed.
	defer context.AfterFunc(ctx, reset)()
	_ = stream.SetDeadline(time.Now().Add(timeout))
	if err := errors.Join(wire.WriteFrame(stream, request.Kind, request.Payload), stream.CloseWrite()); err != nil {
		return err
	}
	restartTimeout := func() { _ = stream.SetReadDeadline(time.Now().Add(timeout)) }
	for {
		restartTimeout()
		isEnd, err := n.readResponseFrame(limits.NewProgressReader(stream, restartTimeout), request, func() { go reset() })
		if isEnd || err != nil {
			return err
		}
	}
}

// readResponseFrame passes one data frame to the request's handler, within the budget of all responses.
func (n *Network) readResponseFrame(reader io.Reader, request *wire.Request, cancel func()) (isEnd bool, err error) {
	kind, length, err := wire.ReadFramePrefix(reader, func(kind uint8) int {
		if kind == wire.ResponseData {
			return wire.GetResponseLimit(request.Kind)
		}
		return wire.DefaultFrameLimit
	})
	if errors.Is(err, io.EOF) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	reserved := &frameReservation{length, cancel}
	if err := n.responseFrames.reserveFrame(reserved); err != nil {
		return false, err
	}
	defer n.responseFrames.releaseFrame(reserved)
	frame, err := wire.ReadPayload(reader, length)
	if err := cmp.Or(n.responseFrames.completeFrame(reserved), err, wire.DecodeResponseError(kind, frame)); err != nil {
		return false, err
	}
	if request.Kind == wire.RequestBlocksAfter || request.Kind == wire.RequestCertifiedBlocksAfter {
		n.Node.CountReceivedBlockBytes(len(frame))
	}
	return false, request.HandleData(frame)
}

// serveRequest answers one stream. Waiting requests are served in order, at most four of a peer and of a member at a time, so
// neither can starve the others (REQ-LIMIT-2).
func (n *Network) serveRequest(stream network.Stream) {
	err := errors.New("the connection is closed")
	current := n.attachConnection(stream.Conn())
	if current != nil {
		unlock := n.lock()
		current.openRequests++
		isWithinLimit := current.openRequests <= maxStreamsPerPeer
		unlock()
		if isWithinLimit {
			err = n.answerRequest(current, stream)
		}
		unlock = n.lock()
		current.openRequests--
		unlock()
	}
	if err != nil {
		_ = stream.Reset()
	} else {
		_ = stream.Close()
	}
}

func (n *Network) answerRequest(current *remote, stream network.Stream) error {
	<-current.settled
	unlock := n.lock()
	member, isServed := current.member, current.state.isServed()
	unlock()
	if !isServed {
		return errors.New("the peer is not authenticated")
	}
	_ = stream.SetReadDeadline(time.Now().Add(idleReaderTimeout))
	kind, payload, err := wire.ReadFrame(stream, wire.GetDefaultLimit)
	if errors.Is(err, wire.ErrInvalid) {
		n.penalizePeer(current, banPenalty, err)
	}
	if err != nil {
		return err
	}
	if n.Node.IsWithholding() {
		time.Sleep(2 * wire.GetRequestTimeout(n.config, wire.RequestBlocksAfter))
		return errors.New("the response is withheld")
	}
	semaphores := []chan struct{}{current.serveSlots, n.memberServeSlots[member], n.serveSlots}
	if kind == wire.RequestTime {
		semaphores = nil // A signer waits for it (REQ-TIME-2).
	}
	for _, semaphore := range semaphores {
		select {
		case semaphore <- struct{}{}:
			defer func() { <-semaphore }()
		case <-current.closing:
			return errors.New("the peer has disconnected")
		}
	}
	writer := &throttledWriter{network: n, stream: stream}
	if kind == wire.RequestPeers && len(payload) == 0 {
		return wire.WriteFrame(writer, wire.ResponseData, types.Encode(n.Book.SampleEntries(member, current.key)))
	}
	err = n.Node.Serve(kind, payload, writer.sendData)
	if err == nil || writer.err != nil {
		return writer.err
	}
	responseKind, text := wire.EncodeResponseError(err)
	if responseKind == wire.ResponseServerError {
		n.Logger.Error("cannot serve a request", "request_kind", kind, "error", err)
	}
	return wire.WriteFrame(writer, responseKind, text)
}

// throttledWriter keeps all responses within --serve-rate. Small pieces make concurrent responses alternate.
type throttledWriter struct {
	network *Network
	stream  network.Stream
	buffer  *bufio.Writer
	// err means that the stream may end within a frame.
	err error
}

// sendData implements wire.Send.
func (w *throttledWriter) sendData(payload wire.Payload) error {
	if w.buffer == nil {
		w.buffer = bufio.NewWriterSize(w, writePieceBytes)
	}
	_, _ = w.buffer.Write(wire.AppendFramePrefix(nil, wire.ResponseData, int(payload.Size()))) // Flush repeats a write error.
	_, err := w.buffer.ReadFrom(payload)
	w.err = err
	if err == nil {
		w.err = w.buffer.Flush()
	}
	return w.err
}

func (w *throttledWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, throttledPieceBytes) {
		w.err = w.network.serveLimiter.WaitN(w.network.ctx, len(piece))
		if w.err == nil {
			_ = w.stream.SetWriteDeadline(time.Now().Add(idleReaderTimeout))
			_, w.err = w.stream.Write(piece)
		}
		if w.err != nil {
			return 0, w.err
		}
	}
	return len(data), nil
}
