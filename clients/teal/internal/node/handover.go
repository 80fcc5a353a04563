package node

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// handOverTimeout bounds the delay of a stop. It has room for the next segment and its first vote round.
const handOverTimeout = time.Second

// HandOver prepares a ready node's stop, while Run is still serving. The node builds no further block, so that its signers
// ask their other nodes, and waits until nothing depends on it alone: its queued transfers are in the head, and the blocks
// that it has built have a certificate. The caller must have closed the API.
func (n *Node) HandOver() {
	n.isHandingOver.Store(true)
	n.Chain.withLock(func() {
		n.segments.notifyChange() // Open requests get an empty answer.
		n.forwarding.forwardTransfers(true)
	})
	deadline := time.Now().Add(min(handOverTimeout, n.Network.GetDuration(1)))
	n.segments.waitUntil(context.Background(), func() time.Duration {
		if !n.Chain.isReady() || n.Chain.pool.CountQueued() == 0 && !n.signers.hasUncertifiedBuild() {
			return 0
		}
		return time.Until(deadline)
	})
}

// hasUncertifiedBuild reports whether a recent block that this node built may still have to be pushed or gossiped by it.
func (s *signerService) hasUncertifiedBuild() bool {
	n, view := s.node, s.node.snapshot.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.sessions, func(session *signerSession) bool {
		return slices.ContainsFunc(session.kept, func(block *types.SignedBlock) bool {
			header := &block.Header
			return n.isCurrentSlot(header.GetSlot()) && view.IsHigherCertificate(header.Position) && n.segmentLinks.builtRoots.Contains(header.ComputeRoot())
		})
	})
}
