package syncer

import (
	"context"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// hedgedRequest asks another member for the same data while a response is slow (SYNC-FETCH-3). The slow
// request stays open until another one succeeds, since its server may be the only one that has the data.
type hedgedRequest struct {
	*Fetcher
	// peers are asked in order, and only one of a member at a time.
	peers []Peer
	// isFailureFinal leaves the retry to the caller when every request so far has failed.
	isFailureFinal bool
	// fetch may run concurrently for several servers.
	fetch func(source *server) error

	mutex       sync.Mutex
	openMembers map[Peer]bool
	winner      *server
	err         error
}

// runRequests returns the first server for which fetch succeeded, or the latest error.
func (h *hedgedRequest) runRequests(ctx context.Context) (*server, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.openMembers, h.err = map[Peer]bool{}, wire.ErrUnavailable
	var workers []func()
	nextStart := make(chan struct{})
	close(nextStart)
	for _, peer := range h.peers {
		start, following := nextStart, make(chan struct{})
		nextStart = following
		workers = append(workers, func() {
			startNext := sync.OnceFunc(func() { close(following) })
			defer startNext()
			<-start
			if ctx.Err() == nil && h.requestFrom(ctx, peer, startNext) {
				cancel()
			}
		})
	}
	h.network.RunParallel(workers)
	if h.winner != nil {
		return h.winner, nil
	}
	return nil, h.err
}

// requestFrom calls onSlow if peer's response is slow, and reports whether the other requests should end.
func (h *hedgedRequest) requestFrom(ctx context.Context, peer Peer, onSlow func()) (isFinal bool) {
	h.mutex.Lock()
	isMemberOpen, openCount := h.openMembers[peer.getQuotaID()], len(h.openMembers)
	h.openMembers[peer.getQuotaID()] = true
	h.mutex.Unlock()
	if isMemberOpen {
		return false
	}
	// If the node's own link is slow, each further copy slows the others. So the delay doubles with each open request.
	const maxDoublingCount = 3
	delay := h.machine.getFrameTimeout() << min(openCount, maxDoublingCount)
	timer := time.AfterFunc(delay, onSlow)
	defer timer.Stop()
	source := &server{Fetcher: h.Fetcher, ctx: ctx, peer: peer, onFrame: func() { timer.Reset(delay) }}
	err := h.fetch(source)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.openMembers, peer.getQuotaID())
	if h.err = err; err == nil && h.winner == nil {
		h.winner = source
	}
	return err == nil || h.isFailureFinal && len(h.openMembers) == 0
}
