package p2p

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of REQ-LIMIT-2.
const (
	maxActivePerPeer   = 4
	maxQueuedPerPeer   = 16
	maxActivePerMember = 4
	maxActiveTotal     = 64
	// throttleBytes is the unit in which responses take turns at the serve rate.
	throttleBytes = 64 << 10
)

// errResponseComplete stops reading a response that has given all that is needed.
var errResponseComplete = errors.New("the response is complete")

func acquireSemaphore(ctx context.Context, semaphore chan struct{}) (release func(), err error) {
	select {
	case semaphore <- struct{}{}:
		return func() { <-semaphore }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *Network) banIfRejected(key types.EdKey, err error) {
	if errors.Is(err, rule.ErrReject) {
		n.Ban(key, err)
	}
}

func getResponseLimit(requestKind byte) int {
	switch requestKind {
	case wire.RequestPeers:
		return wire.PeerListFrameLimit
	case wire.RequestBlocksAfter, wire.RequestAncestors, wire.RequestCertifiedBlocksAfter:
		return wire.GetBlockFrameLimit()
	case wire.RequestRecord, wire.RequestRecordAt, wire.RequestHandoffs, wire.RequestAnchor:
		return wire.ProofFrameLimit
	case wire.RequestChunks:
		return wire.ChunkFrameLimit
	}
	return wire.DefaultFrameLimit
}

// RunParallel implements syncer.Network.
func (*Network) RunParallel(workers []func()) {
	var running sync.WaitGroup
	for _, worker := range workers {
		running.Go(worker)
	}
	running.Wait()
}

// Request implements syncer.Network.
func (n *Network) Request(ctx context.Context, key types.EdKey, request wire.Frame, handle func([]byte) error) error {
	err := n.sendRequest(ctx, key, request, handle)
	if networkErr, isNetworkErr := errors.AsType[net.Error](err); isNetworkErr && networkErr.Timeout() {
		return fmt.Errorf("REQ-LIMIT-3: request kind=%d: %w", request.Kind, os.ErrDeadlineExceeded)
	}
	if err != nil && !errors.Is(err, wire.ErrDisconnected) && n.host.Network().Connectedness(ToPeerID(key)) != network.Connected {
		return fmt.Errorf("%w: %w", wire.ErrDisconnected, err)
	}
	return err
}

func (n *Network) sendRequest(ctx context.Context, key types.EdKey, request wire.Frame, handle func([]byte) error) error {
	s := n.findSession(key)
	if s == nil {
		return wire.ErrDisconnected
	}
	timeout := wire.GetRequestTimeout(n.Core.Config)
	if request.Kind == wire.RequestTime { // A signer waits for it, however slow the link is (REQ-TIME-2).
		timeout = max(n.Core.Config.Slots(32), 30*time.Second)
	} else {
		release, err := acquireSemaphore(ctx, s.requests)
		if err != nil {
			return err
		}
		defer release()
	}
	stream, err := n.openStream(ctx, key, requestProtocol, timeout)
	if err != nil {
		return err
	}
	// Close discards what is unread, so it also ends a response early.
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Reset() })()
	if err := errors.Join(writeMessage(stream, request.Kind, request.Payload), stream.CloseWrite()); err != nil {
		return err
	}
	for err == nil {
		var data []byte
		data, err = readResponseFrame(ctx, stream, getResponseLimit(request.Kind), timeout)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			if getResponseLimit(request.Kind) == wire.GetBlockFrameLimit() {
				n.Metrics.ReceivedBlockBytes.Add(float64(len(data)))
			}
			err = handle(data)
		}
	}
	_ = stream.Reset()
	return err
}

func readResponseFrame(ctx context.Context, stream network.Stream, dataLimit int, timeout time.Duration) ([]byte, error) {
	extendDeadline := func() { _ = stream.SetReadDeadline(time.Now().Add(timeout)) } // The read reports a closed stream.
	extendDeadline()
	reader := wire.NewProgressReader(stream, func() {
		extendDeadline()
		wire.ReportProgress(ctx)
	})
	kind, data, err := wire.ReadFrame(reader, func(kind byte) int {
		if kind == wire.ResponseData {
			return dataLimit
		}
		return wire.DefaultFrameLimit
	})
	switch {
	case rule.GetCode(err) == rule.CodeMalformed:
		return nil, rule.Reject(err)
	case err != nil || kind == wire.ResponseData:
		return data, err
	case kind == wire.ResponseUnavailable:
		return nil, wire.ErrUnavailable
	case kind == wire.ResponseInvalidRequest:
		return nil, rule.NewError("REQ-LIMIT-1", rule.CodeInvalidRequest, "the peer answered %.256q", data)
	case kind > wire.ResponseServerError:
		return nil, rule.Reject(rule.NewError("NET-SCORE-1", rule.CodeMalformed, "response kind=%d, expected 0..3", kind))
	}
	return nil, fmt.Errorf("%w: %.256q", wire.ErrServerError, data)
}

// requestServer holds the limits that all responses share. Waiters are served in order, and each peer
// and each member has few of them, so members alternate, and so do a member's peers.
type requestServer struct {
	workers       chan struct{}
	memberWorkers [types.MaxMembers]chan struct{}
	bandwidth     *rate.Limiter
}

func newRequestServer(bytesPerSecond uint64) requestServer {
	// The burst covers the timer's granularity at high rates.
	burstBytes := max(throttleBytes, int(min(bytesPerSecond/100, 1<<30)))
	server := requestServer{workers: make(chan struct{}, maxActiveTotal), bandwidth: rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes)}
	for member := range server.memberWorkers {
		server.memberWorkers[member] = make(chan struct{}, maxActivePerMember)
	}
	return server
}

// throttledWriter writes at the serve rate, and gives up on a reader that takes no bytes.
type throttledWriter struct {
	ctx       context.Context
	stream    network.Stream
	bandwidth *rate.Limiter
}

func (w throttledWriter) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		part := data[writtenCount:min(writtenCount+throttleBytes, len(data))]
		err = errors.Join(w.bandwidth.WaitN(w.ctx, len(part)), w.stream.SetWriteDeadline(time.Now().Add(writeTimeout)))
		if err == nil {
			var count int
			count, err = w.stream.Write(part)
			writtenCount += count
		}
	}
	return writtenCount, err
}

func (n *Network) serveRequest(stream network.Stream) {
	s := n.getSession(stream.Conn())
	select {
	case s.queuedResponses <- struct{}{}:
		err := n.answerRequest(s, stream)
		<-s.queuedResponses
		if err == nil {
			_ = stream.Close()
			return
		}
	default:
	}
	_ = stream.Reset()
}

func (n *Network) answerRequest(s *session, stream network.Stream) error {
	if !n.waitUntilServed(s) {
		return errors.New("NET-SESSION-3: the peer is not authenticated")
	}
	if err := stream.SetReadDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	kind, payload, err := wire.ReadFrame(stream, wire.GetDefaultLimit)
	if err != nil {
		n.handleReadError(s, err)
		return err
	}
	if n.Faults.IgnoresRequests() {
		<-s.ctx.Done()
		return s.ctx.Err()
	}
	if kind == wire.RequestTime && len(payload) == 0 { // It waits neither for a worker nor for bandwidth (REQ-TIME-2).
		return n.Core.ServeRequest(kind, nil, func(length int, data io.Reader) error {
			return writeOrReset(stream, func() error { return wire.CopyFrame(stream, wire.ResponseData, length, data) })
		})
	}
	member := s.getInfo().member
	for _, semaphore := range []chan struct{}{s.activeResponses, n.server.memberWorkers[member], n.server.workers} {
		release, err := acquireSemaphore(s.ctx, semaphore)
		if err != nil {
			return err
		}
		defer release()
	}
	writer := throttledWriter{s.ctx, stream, n.server.bandwidth}
	if kind == wire.RequestPeers && len(payload) == 0 {
		return wire.WriteFrame(writer, wire.ResponseData, ssz.Marshal(n.Book.BuildResponse(s.key, member)))
	}
	var writeErr error
	err = n.Core.ServeRequest(kind, payload, func(length int, data io.Reader) error {
		// The node's own import comes first, but a busy node must not run the requester into its timeout.
		if changed := n.Core.Signals.Chain.Next(); length > throttleBytes && n.Core.Chain.IsImporting() {
			select {
			case <-changed:
			case <-time.After(timing.ImportPriority.Get(n.Core.Config)):
			}
		}
		writeErr = wire.CopyFrame(writer, wire.ResponseData, length, data)
		return writeErr
	})
	if err == nil || writeErr != nil {
		return writeErr
	}
	return wire.WriteFrame(writer, core.GetResponseKind(err), wire.TruncateText(err.Error()))
}
