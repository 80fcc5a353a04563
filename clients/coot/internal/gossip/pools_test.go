package gossip

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestResignedOperationReplacesAnInvalidCopy(t *testing.T) {
	network := testchain.New(t, 2, 1)
	validator := NewValidator(network.OpenChain(new(memstore.Store), chain.Options{}), network.Clock, new(blockHost))
	valid, obsolete := network.SignKeyRotation(0, 99), network.SignKeyRotation(0, 99)
	obsolete.Approvals[0].Signature[0] ^= 1 // As if the member's previous key had signed it.
	validator.operations.pooled = operationList{{SignedOperation: &obsolete, root: types.ComputeRoot(&obsolete.Operation)}}
	first, second := validator.ValidateMessage(TopicOperation, types.Encode(&valid)), validator.ValidateMessage(TopicOperation, types.Encode(&obsolete))
	pooled := validator.GetBlockCandidates(1).Operations
	if first.Verdict != Accept || types.GetCode(second.Cause) != types.CodeDuplicate || len(pooled) != 1 || !slices.Equal(pooled[0].Approvals, valid.Approvals) {
		t.Fatalf("GOSSIP-OPERATION-2: errors=%v and %v, pooled_count=%d, expected only the valid copy", first.Cause, second.Cause, len(pooled))
	}
}
