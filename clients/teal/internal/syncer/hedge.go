package syncer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// maxHedgedPeers ends a hedgedFetch although new peers keep connecting.
const maxHedgedPeers = 64

// maxStallDoublings bounds the growth of getStallTimeout.
const maxStallDoublings = 10

// getStallTimeout returns how long a checkpoint sync or a pin waits for slow requests that no other peer can replace.
// A response can last for hours (REQ-LIMIT-3), while the peers that had nothing may have caught up. The timeout doubles
// with each abandoned attempt, so that a correct peer on a slow link succeeds in the end.
func (s *Syncer) getStallTimeout() time.Duration {
	return wire.GetResponseTimeout(s.slotDuration) << min(s.abandonCount, maxStallDoublings)
}

// abandonStalled reports whether the slow requests to openOwners are given up, which is so if another member could be asked anew.
func (s *Syncer) abandonStalled(openOwners []quotaOwner) bool {
	hasAlternative := slices.ContainsFunc(s.listUsable(), func(status wire.PeerStatus) bool { return !slices.Contains(openOwners, getQuotaOwner(&status)) })
	if hasAlternative {
		s.abandonCount++
	}
	return hasAlternative
}

// hedgedFetch requests one value from one peer after another. A slow request stays open beside the next
// member's, and its result still counts (SYNC-FETCH-3). It belongs to the goroutine of Run.
type hedgedFetch[T any] struct {
	*Syncer
	// listServers returns the peers that may have the value, in order of preference.
	listServers func() []wire.PeerStatus
	fetchValue  func(*fetch) (*T, error)

	askedKeys  []types.EdKey
	slowOwners []quotaOwner

	// The remaining fields belong to one call of fetchNext.
	open []*hedgedRequest[T]
	// deferred has the servers whose copies were cancelled, oldest first. They are asked again after all others.
	deferred []*wire.PeerStatus
	results  chan *hedgedRequest[T]
}

// hedgedRequest is one open request. value and err are set before it is sent as a result.
type hedgedRequest[T any] struct {
	server    *wire.PeerStatus
	cancel    context.CancelCauseFunc
	startedAt time.Time
	byteCount atomic.Int64
	// olderByteCounts has the byteCount of each other open request at startedAt.
	olderByteCounts map[*hedgedRequest[T]]int64
	isDeferred      bool
	value           *T
	err             error
}

// fetchNext returns the first valid value from the peers that it has not asked before, or nil. It
// cancels the other requests and waits for them.
func (h *hedgedFetch[T]) fetchNext(ctx context.Context) (value *T) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.deferred, h.results = nil, make(chan *hedgedRequest[T])
	var latest *hedgedRequest[T] // Not nil while it is open and not slow.
	var tick <-chan time.Time
	var stallsAt time.Time
	for {
		if latest == nil && ctx.Err() == nil && (len(h.open) == 0 || h.pacer.mayRepeat()) {
			if latest = h.startRequest(ctx); latest != nil {
				tick, stallsAt = h.clock.After(h.getSlowTimeout()), h.clock.Now().Add(h.getStallTimeout())
			}
		}
		if len(h.open) == 0 {
			return value
		}
		select {
		case <-h.wake: // A peer may have become live.
		case <-tick:
			tick = h.clock.After(h.getSlowTimeout())
			if latest != nil {
				h.slowOwners = append(h.slowOwners, getQuotaOwner(latest.server))
				h.reputation.setSlow(latest.server, true)
				latest = nil
			}
			h.cancelRedundantCopies()
			if ctx.Err() == nil && !h.clock.Now().Before(stallsAt) && h.findUnaskedServer() == nil && h.abandonStalled(h.listServingOwners()) {
				cancel()
			}
		case request := <-h.results:
			h.open = slices.DeleteFunc(h.open, func(other *hedgedRequest[T]) bool { return other == request })
			h.reputation.setSlow(request.server, false)
			if request.isDeferred && !types.IsRejection(request.err) {
				h.deferred = append(h.deferred, request.server)
			} else {
				h.handleFailure(request.server, request.err)
			}
			// A request that ended before it was slow, or overtook an older one, has not shown a congested link.
			if request == latest || request.err == nil && len(request.olderByteCounts) > 0 {
				h.pacer.resetDelay()
			}
			if request == latest {
				latest = nil
			}
			if request.err == nil && value == nil {
				value = request.value
				cancel()
			}
		}
	}
}

// cancelRedundantCopies cancels each request that receives data, but at most twice as fast as an older one.
// The oldest stays open, so its bytes are never lost.
func (h *hedgedFetch[T]) cancelRedundantCopies() {
	for _, request := range h.open {
		byteCount := request.byteCount.Load()
		if byteCount < wire.MinProgressBytes || h.measureSince(request.startedAt) < rateWindowTimeouts*h.getSlowTimeout() {
			continue
		}
		for older, startCount := range request.olderByteCounts {
			if slices.Contains(h.open, older) && !older.isDeferred && byteCount <= 2*(older.byteCount.Load()-startCount) {
				request.isDeferred = true
				request.cancel(wire.ErrRedundantResponse)
			}
		}
	}
}

// listServingOwners returns the members of the open and the deferred requests.
func (h *hedgedFetch[T]) listServingOwners() (owners []quotaOwner) {
	for _, request := range h.open {
		owners = append(owners, getQuotaOwner(request.server))
	}
	for _, server := range h.deferred {
		owners = append(owners, getQuotaOwner(server))
	}
	return owners
}

func (h *hedgedFetch[T]) findUnaskedServer() *wire.PeerStatus {
	servers := slices.DeleteFunc(h.listServers(), func(status wire.PeerStatus) bool {
		return slices.Contains(h.askedKeys, status.Key) || slices.Contains(h.slowOwners, getQuotaOwner(&status)) || !h.reputation.mayFetch(&status)
	})
	if len(servers) == 0 || len(h.askedKeys) == maxHedgedPeers {
		return nil
	}
	return &servers[0]
}

// startRequest asks the next server, or returns nil if there is none.
func (h *hedgedFetch[T]) startRequest(ctx context.Context) *hedgedRequest[T] {
	server := h.findUnaskedServer()
	switch {
	case server != nil:
		h.askedKeys = append(h.askedKeys, server.Key)
	case len(h.deferred) > 0:
		server, h.deferred = h.deferred[0], h.deferred[1:]
	default:
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	request := &hedgedRequest[T]{server: server, cancel: cancel, startedAt: h.clock.Now(), olderByteCounts: map[*hedgedRequest[T]]int64{}}
	for _, older := range h.open {
		request.olderByteCounts[older] = older.byteCount.Load()
	}
	if len(h.open) > 0 {
		h.pacer.recordRepeat()
	}
	h.open = append(h.open, request)
	ctx = wire.WithReadObserver(ctx, func(byteCount int) {
		request.byteCount.Add(int64(byteCount))
		h.pacer.countBytes(byteCount)
	})
	go func() {
		defer cancel(nil)
		request.value, request.err = h.fetchValue(&fetch{Syncer: h.Syncer, ctx: ctx, status: server})
		h.results <- request
	}()
	return request
}
