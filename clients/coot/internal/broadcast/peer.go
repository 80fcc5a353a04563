package broadcast

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Peer is an authenticated peer. Exchange.mutex guards its unexported fields.
type Peer struct {
	// PartSetSignal and PartSignal are notified when TakePartSets and TakePart have something to return.
	PartSetSignal, PartSignal limits.Signal

	key    types.EdKey
	member uint64
	// haves has the latest have for each of the latest block roots, oldest first.
	haves []*types.PartSet
	head  types.BlockHeader
	// readyUntil is the monotonic time until which the peer is live and ready.
	readyUntil time.Duration
}

// NewPeer returns a peer that takes part in no exchange.
func NewPeer(key types.EdKey) *Peer {
	return &Peer{PartSetSignal: limits.NewSignal(), PartSignal: limits.NewSignal(), key: key}
}

// AddPeer lets a peer take part.
func (e *Exchange) AddPeer(peer *Peer, member uint64) {
	defer e.lock()()
	peer.member = member
	e.peers = append(e.peers, peer)
}

// RemovePeer requests a peer's outstanding parts elsewhere (PART-REQUEST-1). The peer need not have been added.
func (e *Exchange) RemovePeer(peer *Peer) {
	defer e.lock()()
	e.peers = slices.DeleteFunc(e.peers, func(other *Peer) bool { return other == peer })
	for _, current := range e.assemblies {
		current.cancelRequests(peer)
		delete(current.progressByPeer, peer)
		e.requestParts(current)
	}
}

// HandleStatus notes whether a peer needs announcements. One that has just become ready learns of the complete assemblies.
func (e *Exchange) HandleStatus(peer *Peer, status *types.Status) {
	defer e.lock()()
	peer.head, peer.readyUntil = status.Head, 0
	if status.IsReady {
		peer.readyUntil = e.clock.Elapsed() + e.config.GetDuration(timing.PeerLiveness)
	}
	for _, current := range e.assemblies {
		if current.IsComplete() && status.Head.Position.IsBefore(current.position) && slices.Contains(e.peers, peer) {
			e.announceToPeer(current, peer)
		}
	}
}

// TakePartSets returns the requests and haves to send to a peer now.
func (e *Exchange) TakePartSets(peer *Peer) (requests, haves []types.PartSet) {
	defer e.lock()()
	for _, current := range e.assemblies {
		own := current.progressByPeer[peer]
		if own == nil {
			continue
		}
		if own.unsent != nil && !current.IsComplete() {
			requests = append(requests, types.PartSet{BlockRoot: current.root, Parts: own.unsent})
		}
		if own.isHaveDue {
			haves = append(haves, types.PartSet{BlockRoot: current.root, Parts: slices.Clone(current.verified)})
			own.announcedCount = current.verified.Count()
		}
		own.unsent, own.isHaveDue = nil, false
	}
	return requests, haves
}
