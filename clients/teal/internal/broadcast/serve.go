package broadcast

import (
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// HandleRequest queues the requested parts that PART-SERVE-1 allows, and reports whether there is one.
func (e *Exchange) HandleRequest(peer types.EdKey, set *wire.PartSet) (hasQueued bool) {
	current := e.findAssembly(set.BlockRoot)
	if current == nil || set.Parts.Len() != current.countParts() {
		return false
	}
	requester := current.openPeerExchange(peer)
	for index := range set.Parts.ListIndices() {
		if current.verified.Get(index) && !requester.granted.Get(index) {
			requester.granted.Set(index)
			requester.queued, hasQueued = append(requester.queued, index), true
		}
	}
	return hasQueued
}

// TakePart returns the next part to send to a peer, or nil. Its transfers are shared and read-only.
func (e *Exchange) TakePart(peer types.EdKey, now time.Time) *wire.BlockPart {
	for _, current := range e.assemblies {
		if requester := current.peerExchanges[peer]; requester != nil && len(requester.queued) > 0 {
			index := requester.queued[0]
			requester.queued, current.usedAt = requester.queued[1:], now
			return &wire.BlockPart{BlockRoot: current.root, Index: uint64(index), Transfers: current.transfers.GetPart(index)}
		}
	}
	return nil
}
