package broadcast

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// announceParts tells each ready peer which parts have been verified (PART-HAVE-1).
func (e *Exchange) announceParts(current *assembly) {
	current.hasUnannouncedParts, current.nextHaveAt = false, e.clock.Elapsed()+e.config.GetSegmentDuration(timing.HaveInterval)
	for _, peer := range e.peers {
		e.announceToPeer(current, peer)
	}
}

func (e *Exchange) announceToPeer(current *assembly, peer *Peer) {
	announced := peer.getAnnounced(current)
	if e.clock.Elapsed() > peer.readyUntil || !current.isPreview() && peer.head == current.manifest.Block.Header ||
		announced != nil && announced.Contains(current.verified) {
		return
	}
	if own := current.ensurePeerProgress(peer); own.announcedCount < current.verified.Count() {
		own.isHaveDue = true
		peer.PartSetSignal.Notify()
	}
}

// HandleRequest queues the requested parts that are verified and not yet served to this peer (PART-SERVE-1).
func (e *Exchange) HandleRequest(peer *Peer, request *types.PartSet) {
	defer e.lock()()
	current := e.findAssembly(request.BlockRoot)
	if current == nil || request.Parts.Len() != current.countParts() || !slices.Contains(e.peers, peer) {
		return
	}
	if current.granted[peer.key] == nil {
		current.granted[peer.key] = types.NewBits(current.countParts())
	}
	own, granted := current.ensurePeerProgress(peer), current.granted[peer.key]
	// A random order gives peers that request the same parts different ones first.
	for _, index := range e.random.Perm(current.countParts()) {
		if request.Parts.Has(index) && current.verified.Has(index) && !granted.Has(index) {
			granted.Set(index)
			own.queued, current.servedAt = append(own.queued, index), e.clock.Elapsed()
			peer.PartSignal.Notify()
		}
	}
}

// TakePart returns the next part to send to a peer, or nil. Its transfers are read-only.
func (e *Exchange) TakePart(peer *Peer) *types.EncodedPart {
	defer e.lock()()
	for _, current := range e.assemblies {
		if own := current.progressByPeer[peer]; own != nil && len(own.queued) > 0 {
			index := own.queued[0]
			own.queued, current.servedAt = own.queued[1:], e.clock.Elapsed()
			return &types.EncodedPart{BlockRoot: current.root, Index: uint64(index), Transfers: current.slicePart(index)}
		}
	}
	return nil
}
