package syncer

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// maxHedgedPeers ends a hedgedFetch although new peers keep connecting.
const maxHedgedPeers = 64

// hedgedFetch requests one value from one peer after another. A slow request stays open beside the next
// member's, and its result still counts (SYNC-FETCH-3). It belongs to the goroutine of Run.
type hedgedFetch[T any] struct {
	*Syncer
	// listServers returns the peers that may have the value, in order of preference.
	listServers func() []wire.PeerStatus
	fetchValue  func(*fetch) (*T, error)

	askedKeys  []types.EdKey
	slowOwners []quotaOwner
}

type hedgedResult[T any] struct {
	server *wire.PeerStatus
	value  *T
	err    error
}

// fetchNext returns the first valid value from the peers that it has not asked before, or nil. It
// cancels the other requests and waits for them.
func (h *hedgedFetch[T]) fetchNext(ctx context.Context) (value *T) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, openCount := make(chan hedgedResult[T]), 0
	var latestServer *wire.PeerStatus
	var slowTimeout <-chan time.Time // Not nil while the request to latestServer is open and not slow.
	for {
		if slowTimeout == nil && ctx.Err() == nil {
			latestServer = h.startRequest(ctx, results)
			if latestServer != nil {
				openCount++
				slowTimeout = h.clock.After(h.getSlowTimeout())
			}
		}
		if openCount == 0 {
			return value
		}
		select {
		case <-h.wake: // A peer may have become live.
		case <-slowTimeout:
			slowTimeout = nil
			h.slowOwners = append(h.slowOwners, getQuotaOwner(latestServer))
			h.reputation.setSlow(latestServer, true)
		case result := <-results:
			openCount--
			h.reputation.setSlow(result.server, false)
			h.handleFailure(result.server, result.err)
			if result.server == latestServer {
				slowTimeout = nil
			}
			if result.err == nil && value == nil {
				value = result.value
				cancel()
			}
		}
	}
}

// startRequest asks the next server and returns it, or nil if there is none.
func (h *hedgedFetch[T]) startRequest(ctx context.Context, results chan<- hedgedResult[T]) *wire.PeerStatus {
	servers := slices.DeleteFunc(h.listServers(), func(status wire.PeerStatus) bool {
		return slices.Contains(h.askedKeys, status.Key) || slices.Contains(h.slowOwners, getQuotaOwner(&status)) || !h.reputation.mayFetch(&status)
	})
	if len(servers) == 0 || len(h.askedKeys) == maxHedgedPeers {
		return nil
	}
	server := &servers[0]
	h.askedKeys = append(h.askedKeys, server.Key)
	go func() {
		value, err := h.fetchValue(&fetch{Syncer: h.Syncer, ctx: ctx, status: server})
		results <- hedgedResult[T]{server, value, err}
	}()
	return server
}
