package node

import (
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// cachePossessionProofs verifies the proofs of possession in operations, at one pairing check each, so
// that the transition finds the results cached. The caller must not hold the ChainService's lock.
func (n *Node) cachePossessionProofs(operations ...types.SignedOperation) {
	for index := range operations {
		state.CachePossessionProofs(n.verifier, &n.snapshot.Load().HeadCore, &operations[index])
	}
}

// cacheGossipProofs is cachePossessionProofs for a gossip message. A child of the head is left to the
// import queue, so that its relay is not delayed. Any other block may become an orphan, which is
// imported in its parent's critical section.
func (n *Node) cacheGossipProofs(message any) {
	switch typed := message.(type) {
	case *types.SignedOperation:
		n.cacheOperationChecks(typed)
	case *types.SignedBlock:
		if typed.Header.ParentRoot != n.snapshot.Load().GetHead().Root {
			n.cachePossessionProofs(typed.Body.Operations...)
		}
	}
}

// cacheOperationChecks runs the costly parts of GOSSIP-OPERATION-3 before the ChainService's lock is taken (GOSSIP-OPERATION-6).
func (n *Node) cacheOperationChecks(signed *types.SignedOperation) {
	n.cachePossessionProofs(*signed)
	var payload types.OpenAccounts
	if signed.Operation.Kind == types.KindOpenAccounts && ssz.Decode(signed.Operation.Payload, &payload) == nil {
		n.verifier.HasWeakKey(payload.PublicKeys)
	}
}
