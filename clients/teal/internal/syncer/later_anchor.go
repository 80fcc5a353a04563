package syncer

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// laterAnchorSearch asks the peers that lack the chunks of a slow download for their anchors (SYNC-FETCH-3, step 6).
// It belongs to the goroutine of Run.
type laterAnchorSearch struct {
	*Syncer
	current types.Position
	// nextRequestAt starts a stall timeout ahead. That doubles with each change of anchor, so a download on a slow link ends.
	nextRequestAt time.Time
	askedAt       map[quotaOwner]time.Time
	isOpen        map[quotaOwner]bool
	results       chan anchorResult
}

type anchorResult struct {
	server *wire.PeerStatus
	anchor *types.CheckpointAnchor
	err    error
}

func newLaterAnchorSearch(s *Syncer, current types.Position) *laterAnchorSearch {
	return &laterAnchorSearch{
		Syncer: s, current: current, nextRequestAt: s.clock.Now().Add(s.getStallTimeout()),
		askedAt: map[quotaOwner]time.Time{}, isOpen: map[quotaOwner]bool{}, results: make(chan anchorResult),
	}
}

// startRequestIfDue asks one peer of lacksChunks that has finalized a later epoch. Members take turns, a slow timeout apart.
func (l *laterAnchorSearch) startRequestIfDue(ctx context.Context, lacksChunks map[types.EdKey]bool) {
	now := l.clock.Now()
	if now.Before(l.nextRequestAt) || ctx.Err() != nil {
		return
	}
	servers := slices.DeleteFunc(l.listUsable(), func(status wire.PeerStatus) bool {
		return !lacksChunks[status.Key] || l.isOpen[getQuotaOwner(&status)] || status.FinalizedHorizon.GetSlot() < l.current.GetSlot()+l.verifier.SlotsPerEpoch
	})
	if len(servers) == 0 {
		return
	}
	server := new(slices.MinFunc(servers, func(a, b wire.PeerStatus) int {
		return l.askedAt[getQuotaOwner(&a)].Compare(l.askedAt[getQuotaOwner(&b)])
	}))
	l.askedAt[getQuotaOwner(server)], l.isOpen[getQuotaOwner(server)], l.nextRequestAt = now, true, now.Add(l.getSlowTimeout())
	go func() {
		anchor, err := (&fetch{Syncer: l.Syncer, ctx: ctx, status: server}).fetchAnchor()
		l.results <- anchorResult{server, anchor, err}
	}()
}

// handleResult returns the result's anchor if it is verified and later, or else nil.
func (l *laterAnchorSearch) handleResult(result anchorResult) *types.CheckpointAnchor {
	delete(l.isOpen, getQuotaOwner(result.server))
	l.handleFailure(result.server, result.err)
	if result.err != nil || !result.anchor.GetAnchorHeader().Position.IsAfter(l.current) {
		return nil
	}
	return result.anchor
}

// waitForRequests discards the results of the open requests, whose context must have ended.
func (l *laterAnchorSearch) waitForRequests() {
	for len(l.isOpen) > 0 {
		l.handleResult(<-l.results)
	}
}
