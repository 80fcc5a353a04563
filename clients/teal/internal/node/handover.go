package node

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// handOverTimeout bounds the delay of a stop. It has room for the next segment and its first vote round.
const handOverTimeout = time.Second

// HandOver prepares a ready node's stop, while Run is still serving. The node reports syncing to its signers and builds no further
// block, so that they use their other nodes. It then waits until nothing depends on it alone: its queued transfers are in the
// head, and the blocks that it has built have a certificate. The caller must have closed the API.
func (n *Node) HandOver() {
	n.isHandingOver.Store(true)
	n.Chain.withLock(func() {
		n.signers.sendStatus(n.signers.listSessions()...)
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

// getSignerState returns the state that the signers are told. A node that hands over still takes their votes and blocks.
func (n *Node) getSignerState(snapshot *Snapshot) syncer.State {
	if snapshot.IsReady() && n.isHandingOver.Load() {
		return syncer.StateSyncing
	}
	return snapshot.State
}

func (n *Node) isReadyForSigners(snapshot *Snapshot) bool {
	return n.getSignerState(snapshot) == syncer.StateReady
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
