package syncer

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// One peer has up to 2 MiB in flight, twice what fills 100 Mbit/s at a round trip of 80 ms.
const (
	chunksPerRequest        = 2
	maxChunkRequestsPerPeer = 4
	// Slow requests count only toward maxOpenChunkRequests, and leave their member the limit of one peer.
	maxChunkRequests     = 12
	maxOpenChunkRequests = 2 * maxChunkRequests
)

// chunkRequest is one open request. hasStoredChunk and err are set before it is sent as a result.
type chunkRequest struct {
	*fetch
	indices []uint64
	// askedOwners has its own member, and those of the slow requests that it repeats.
	askedOwners    []quotaOwner
	isRepeated     bool
	hasStoredChunk bool
	err            error
}

// chunkScheduler spreads the requests of one download over the peers. It belongs to the goroutine of Run.
type chunkScheduler struct {
	*Syncer
	current *download
	anchor  types.Position
	// missing has the chunks to request, besides those of slow requests.
	missing   []uint64
	open      []*chunkRequest
	hasFailed map[types.EdKey]bool
	results   chan *chunkRequest
}

// runRequests returns once no request is open. It cancels the open ones when the download is complete or has stalled,
// or when it has found laterAnchor.
func (c *chunkScheduler) runRequests(ctx context.Context) (laterAnchor *types.CheckpointAnchor) {
	search := newLaterAnchorSearch(c.Syncer, c.anchor)
	defer search.waitForRequests()
	ctx, cancel := context.WithCancel(wire.WithReadObserver(ctx, c.pacer.countBytes))
	defer cancel()
	for {
		timeout := c.markSlowRequests()
		c.startRequests(ctx)
		if len(c.open) == 0 {
			return laterAnchor
		}
		if slices.ContainsFunc(c.open, func(request *chunkRequest) bool { return request.isSlow.Load() }) {
			search.startRequestIfDue(ctx, c.hasFailed)
		}
		if ctx.Err() == nil && (c.current.isComplete() || c.abandonIfStalled()) {
			cancel()
			c.demoteSlowMembers()
		}
		select {
		case <-c.wake: // A peer may have become live.
		case <-c.clock.After(timeout):
		case result := <-search.results:
			if anchor := search.handleResult(result); anchor != nil && laterAnchor == nil {
				laterAnchor = anchor
				c.abandonCount++
				cancel()
				c.demoteSlowMembers()
			}
		case request := <-c.results:
			c.open = slices.DeleteFunc(c.open, func(other *chunkRequest) bool { return other == request })
			// A repetition that overtook its original, or ended before it was slow, has not shown a congested link.
			if len(request.askedOwners) > 1 && (request.hasStoredChunk || !request.isSlow.Load()) {
				c.pacer.resetDelay()
			}
			if request.err != nil {
				c.missing = append(c.missing, c.current.selectMissing(request.indices)...)
				c.hasFailed[request.status.Key] = true
				c.handleFailure(request.status, request.err)
			}
		}
	}
}

// markSlowRequests returns the time until the next request can become slow (SYNC-FETCH-3).
func (c *chunkScheduler) markSlowRequests() time.Duration {
	timeout := c.getSlowTimeout()
	for _, request := range c.open {
		if remaining := c.getSlowTimeout() - request.measureSilence(); remaining > 0 {
			timeout = min(timeout, remaining)
		} else {
			request.isSlow.Store(true)
		}
	}
	return timeout
}

func (c *chunkScheduler) abandonIfStalled() bool {
	var openOwners []quotaOwner
	for _, request := range c.open {
		if request.measureSilence() < c.getStallTimeout() {
			return false
		}
		openOwners = append(openOwners, getQuotaOwner(request.status))
	}
	return !c.pacer.isReceiving() && c.abandonStalled(openOwners)
}

// demoteSlowMembers makes the members whose requests are cancelled as slow the last to be asked.
func (c *chunkScheduler) demoteSlowMembers() {
	for _, request := range c.open {
		if request.isSlow.Load() {
			c.reputation.demoteMember(request.status)
		}
	}
}

// startRequests repeats slow requests at other members only once nothing else is missing, since a congested link makes all slow.
func (c *chunkScheduler) startRequests(ctx context.Context) {
	for len(c.missing) > 0 {
		batch := c.missing[:min(len(c.missing), chunksPerRequest)]
		if !c.startRequest(ctx, batch, nil) {
			return
		}
		c.missing = c.missing[len(batch):]
	}
	for _, request := range c.open {
		if request.isSlow.Load() && !request.isRepeated && c.pacer.mayRepeat() {
			request.isRepeated = c.startRequest(ctx, request.indices, request.askedOwners)
		}
	}
}

// startRequest asks a member outside askedOwners for those of indices that are missing. It returns false if it cannot now.
func (c *chunkScheduler) startRequest(ctx context.Context, indices []uint64, askedOwners []quotaOwner) bool {
	indices = c.current.selectMissing(indices)
	if len(indices) == 0 {
		return true
	}
	server := c.selectServer(askedOwners)
	if server == nil || ctx.Err() != nil {
		return false
	}
	request := &chunkRequest{
		fetch: &fetch{Syncer: c.Syncer, ctx: ctx, status: server}, indices: indices, askedOwners: append(slices.Clone(askedOwners), getQuotaOwner(server)),
	}
	if len(askedOwners) > 0 {
		c.pacer.recordRepeat()
	}
	c.open = append(c.open, request)
	go func() {
		request.err = c.fetchChunkBatch(c.current, request)
		c.results <- request
	}()
	return true
}

// selectServer returns the peer with the fewest open requests, if it may take another. Peers that are
// joining too have only some chunks, so they are asked only if no other is left.
func (c *chunkScheduler) selectServer(askedOwners []quotaOwner) *wire.PeerStatus {
	peerCounts, ownerCounts, hasSlowRequest, timelyCount := map[types.EdKey]int{}, map[quotaOwner]int{}, map[quotaOwner]bool{}, 0
	for _, request := range c.open {
		peerCounts[request.status.Key]++
		ownerCounts[getQuotaOwner(request.status)]++
		if request.isSlow.Load() {
			hasSlowRequest[getQuotaOwner(request.status)] = true
		} else {
			timelyCount++
		}
	}
	if timelyCount >= maxChunkRequests || len(c.open) >= maxOpenChunkRequests {
		return nil
	}
	candidates, joining := partitionByHead(slices.DeleteFunc(c.listUsable(), func(status wire.PeerStatus) bool {
		return c.hasFailed[status.Key] || !c.reputation.mayFetch(&status) || slices.Contains(askedOwners, getQuotaOwner(&status))
	}), c.anchor)
	if len(candidates) == 0 {
		candidates = joining
	}
	candidates = slices.DeleteFunc(candidates, func(status wire.PeerStatus) bool {
		owner := getQuotaOwner(&status)
		return peerCounts[status.Key] == maxChunkRequestsPerPeer || hasSlowRequest[owner] && ownerCounts[owner] >= maxChunkRequestsPerPeer
	})
	if len(candidates) == 0 {
		return nil
	}
	return new(slices.MinFunc(candidates, func(a, b wire.PeerStatus) int { return peerCounts[a.Key] - peerCounts[b.Key] }))
}
