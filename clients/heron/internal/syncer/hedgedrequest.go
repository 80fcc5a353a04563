package syncer

import (
	"context"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// While nothing has arrived, the delay before a further request doubles maxDoublingCount times.
	maxDoublingCount = 3
	// These delays, in frame timeouts, apply to the requests after the second once part of a large frame has arrived, and once a duplicate
	// has been cancelled. They are long because its server may have queued a whole stream window, which the link still has to carry.
	receivingDelayTimeouts, cancelledDelayTimeouts = 16, 64
	// trialSteps is the number of progress reports after which a duplicate's rate is compared with the leading request's.
	trialSteps = 256 << 10 / wire.MinProgressBytes
)

// hedgedRequest asks another member for the same data while a response is slow (SYNC-FETCH-3). The request
// that has received most stays open until another one succeeds, since its server may be the only one that has
// the data. A duplicate that is not much faster is cancelled, since the node's own link may be the bottleneck.
type hedgedRequest struct {
	*Fetcher
	// listPeers returns the current candidates. They are asked in order, and only one of a member at a time.
	listPeers func() []Peer
	// isFailureFinal leaves the retry to the caller when every request so far has failed.
	isFailureFinal bool
	// fetch may run concurrently for several servers.
	fetch func(source *server) error

	// requestEnded wakes the worker that waits to start the next request.
	requestEnded chan struct{}
	mutex        sync.Mutex
	// open is in the order of the starts.
	open []*openRequest
	// cancelledPeers are asked again after all others, and failedPeers never.
	cancelledPeers, failedPeers []Peer
	// hedgeCount counts the requests that started because the open ones were slow.
	hedgeCount int
	// The next request starts after a delay from delayStartedAt, or at once if isRetryDue.
	delayStartedAt time.Time
	isRetryDue     bool
	winner         *server
	err            error
}

// openRequest is one server's part of a hedgedRequest, whose mutex guards it.
type openRequest struct {
	peer   Peer
	ctx    context.Context
	cancel context.CancelFunc
	// stepCount counts its progress reports, and leaderStepCount those of the requests ahead of it since its first.
	stepCount, leaderStepCount int
	hasFrame                   bool
}

// runRequests returns the first server for which fetch succeeded, or the latest error.
func (h *hedgedRequest) runRequests(ctx context.Context) (*server, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.requestEnded, h.err = make(chan struct{}, 1), wire.ErrUnavailable
	startSemaphore := make(chan struct{}, 1)
	h.network.RunParallel(slices.Repeat([]func(){func() {
		defer cancel()
		for {
			startSemaphore <- struct{}{}
			request := h.waitForStart(ctx)
			<-startSemaphore
			if request == nil || h.runRequest(request) {
				return
			}
		}
	}}, types.MaxMembers))
	if h.winner != nil {
		return h.winner, nil
	}
	return nil, h.err
}

// waitForStart returns the next request once it is due, or nil if there will be none.
func (h *hedgedRequest) waitForStart(ctx context.Context) *openRequest {
	for ctx.Err() == nil {
		request, wait := h.startIfDue(ctx)
		if wait == 0 {
			return request
		}
		select {
		case <-ctx.Done():
		case <-h.requestEnded:
		case <-time.After(wait):
		}
	}
	return nil
}

// startIfDue returns a new request, or the time to wait before the next call, or neither if all requests have ended for good.
func (h *hedgedRequest) startIfDue(ctx context.Context) (*openRequest, time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.winner != nil || h.isFailureFinal && len(h.open) == 0 && len(h.failedPeers) > 0 {
		return nil, 0
	}
	timeout, isHedge := h.machine.getFrameTimeout(), len(h.open) > 0 && !h.isRetryDue
	if wait := h.getDelay() - time.Since(h.delayStartedAt); isHedge && wait > 0 {
		return nil, wait
	}
	peers := slices.DeleteFunc(h.listPeers(), func(peer Peer) bool {
		return slices.Contains(h.failedPeers, peer) ||
			slices.ContainsFunc(h.open, func(request *openRequest) bool { return request.peer.getQuotaID() == peer.getQuotaID() })
	})
	if len(peers) == 0 && len(h.open) == 0 {
		return nil, 0
	} else if len(peers) == 0 {
		return nil, timeout // A peer may become live.
	}
	if isHedge {
		h.hedgeCount++
	}
	request := &openRequest{peer: slices.MinFunc(peers, func(a, b Peer) int { return slices.Index(h.cancelledPeers, a) - slices.Index(h.cancelledPeers, b) })}
	request.ctx, request.cancel = context.WithCancel(ctx)
	h.open, h.isRetryDue = append(h.open, request), false
	h.delayStartedAt = time.Now()
	return request, 0
}

// getDelay returns the wait for a frame after which a further request starts. The caller holds h.mutex.
func (h *hedgedRequest) getDelay() time.Duration {
	timeout := h.machine.getFrameTimeout()
	switch {
	case h.hedgeCount == 0 || !slices.ContainsFunc(h.open, func(request *openRequest) bool { return request.stepCount > 0 }):
		return timeout << min(h.hedgeCount, maxDoublingCount)
	case len(h.cancelledPeers) == 0:
		return timeout * receivingDelayTimeouts
	}
	return timeout * cancelledDelayTimeouts
}

// runRequest reports whether the request succeeded.
func (h *hedgedRequest) runRequest(request *openRequest) bool {
	defer request.cancel()
	ctx := wire.WithProgress(request.ctx, func() { h.recordProgress(request) })
	source := &server{Fetcher: h.Fetcher, ctx: ctx, peer: request.peer, onFrame: func() { h.recordFrame(request) }}
	err := h.fetch(source)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := slices.Index(h.open, request)
	h.open, h.err = slices.Delete(h.open, index, index+1), err
	switch {
	case err == nil && h.winner == nil:
		h.winner = source
	case request.ctx.Err() != nil:
		h.cancelledPeers = append(slices.DeleteFunc(h.cancelledPeers, func(peer Peer) bool { return peer == request.peer }), request.peer)
	default:
		h.failedPeers = append(h.failedPeers, request.peer)
		h.isRetryDue = h.isRetryDue || index == len(h.open) && !request.hasFrame
	}
	select {
	case h.requestEnded <- struct{}{}:
	default:
	}
	return err == nil
}

func (h *hedgedRequest) recordFrame(request *openRequest) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	request.hasFrame, h.isRetryDue = true, false
	h.delayStartedAt = time.Now()
}

// recordProgress cancels each duplicate that has had its trial and is at most twice as fast as the requests ahead of it.
func (h *hedgedRequest) recordProgress(request *openRequest) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	request.stepCount++
	if request.ctx.Err() != nil {
		return
	}
	for _, other := range h.open {
		if other.hasFrame || other.stepCount == 0 || other.stepCount >= request.stepCount {
			continue
		}
		other.leaderStepCount++
		if other.stepCount >= trialSteps && other.stepCount <= 2*other.leaderStepCount {
			other.cancel()
		}
	}
}

// fetchHedged returns the first value that fetch gives for one of the peers, with the server that has sent it.
func fetchHedged[T any](ctx context.Context, f *Fetcher, listPeers func() []Peer, fetch func(*server) (*T, error)) (*T, *server, error) {
	var values sync.Map
	request := hedgedRequest{Fetcher: f, listPeers: listPeers, fetch: func(source *server) error {
		value, err := fetch(source)
		values.Store(source, value)
		return err
	}}
	source, err := request.runRequests(ctx)
	if err != nil {
		return nil, nil, err
	}
	value, _ := values.Load(source)
	return value.(*T), source, nil
}
