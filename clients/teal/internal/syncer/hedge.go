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
	results := make(chan hedgedResult[T])
	var openOwners []quotaOwner
	var latestServer *wire.PeerStatus
	var slowTimeout <-chan time.Time // Not nil while the request to latestServer is open and not slow.
	var stallTimeout <-chan time.Time
	for {
		if slowTimeout == nil && ctx.Err() == nil {
			latestServer = h.startRequest(ctx, results)
			if latestServer != nil {
				openOwners = append(openOwners, getQuotaOwner(latestServer))
				slowTimeout, stallTimeout = h.clock.After(h.getSlowTimeout()), h.clock.After(h.getStallTimeout())
			}
		}
		if len(openOwners) == 0 {
			return value
		}
		select {
		case <-h.wake: // A peer may have become live.
		case <-slowTimeout:
			slowTimeout = nil
			h.slowOwners = append(h.slowOwners, getQuotaOwner(latestServer))
			h.reputation.setSlow(latestServer, true)
		case <-stallTimeout:
			if h.abandonStalled(openOwners) {
				cancel()
			} else {
				stallTimeout = h.clock.After(h.slotDuration)
			}
		case result := <-results:
			openOwners = slices.DeleteFunc(openOwners, func(owner quotaOwner) bool { return owner == getQuotaOwner(result.server) })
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
