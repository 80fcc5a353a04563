package gossip

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxOperationsPerAuthority = 4
	republishIntervalSlots    = 16
)

type heldOperation struct {
	signed *types.SignedOperation
	root   types.Root
	// publishedSlot is when the operation was accepted or last published again.
	publishedSlot uint64
	// isOwn marks an operation from the API, which is kept until the finalized nonce passes it.
	isOwn bool
	// isPassed marks an own operation that the head's nonce has passed.
	isPassed bool
}

func (v *Validator) findOperation(root types.Root) *heldOperation {
	if index := slices.IndexFunc(v.operations, func(held *heldOperation) bool { return held.root == root }); index >= 0 {
		return v.operations[index]
	}
	return nil
}

func (v *Validator) validateOperation(signed *types.SignedOperation, nowMs int64) error {
	operation := &signed.Operation
	if err := state.CheckPayload(operation); err != nil {
		return err
	}
	v.ExpireOperations(nowMs)
	root := ssz.ComputeRoot(operation)
	if held := v.findOperation(root); held != nil && !held.isPassed {
		return Ignore("GOSSIP-OPERATION-2", types.CodeDuplicate, "operation root=%#x is held", root)
	}
	if err := v.chain.GetHeadState().TryOperation(v.verifier, v.getNextSlot(nowMs), signed); err != nil {
		return ignored{err}
	}
	sameAuthorityCount := 0
	for index := len(v.operations) - 1; index >= 0; index-- {
		if other := &v.operations[index].signed.Operation; other.IsConsortium() == operation.IsConsortium() && other.Member == operation.Member {
			sameAuthorityCount++
			if sameAuthorityCount >= maxOperationsPerAuthority {
				v.operations = slices.Delete(v.operations, index, index+1)
			}
		}
	}
	v.operations = append(v.operations, &heldOperation{signed: signed, root: root, publishedSlot: v.getNextSlot(nowMs)})
	return nil
}

// MarkOwnOperation records that this node took a held operation over the API.
func (v *Validator) MarkOwnOperation(root types.Root) {
	if held := v.findOperation(root); held != nil {
		held.isOwn = true
	}
}

// ExpireOperations drops the operations that have expired or whose nonce is used. It must run after
// each head change, because a reorg does not restore them.
func (v *Validator) ExpireOperations(nowMs int64) {
	isPassed := func(current *state.State, operation *types.Operation) bool {
		nonce, err := state.GetOperationNonce(&current.Core, operation)
		return err == nil && nonce > operation.Nonce
	}
	v.operations = slices.DeleteFunc(v.operations, func(held *heldOperation) bool {
		operation := &held.signed.Operation
		held.isPassed = isPassed(v.chain.GetHeadState(), operation)
		return v.getNextSlot(nowMs) > operation.ExpirySlot || held.isPassed && (!held.isOwn || isPassed(v.chain.GetFinalizedState(), operation))
	})
}

// TakeDueOperations returns the held operations that are valid on the head and were last published
// 16 slots ago.
func (v *Validator) TakeDueOperations(nowMs int64) (due []Publication) {
	slot := v.getNextSlot(nowMs)
	for _, held := range v.operations {
		if slot >= held.publishedSlot+republishIntervalSlots && !held.isPassed {
			held.publishedSlot = slot
			if v.chain.GetHeadState().TryOperation(v.verifier, slot, held.signed) == nil {
				due = append(due, Publication{TopicOperation, held.signed})
			}
		}
	}
	return due
}

// MeasureOperations returns the bytes of the held operations, and their limit.
func (v *Validator) MeasureOperations() (size, limit int) {
	const maxSignedOperationBytes = 1<<18 + types.MaxMembers*72 + 64
	for _, held := range v.operations {
		size += ssz.Measure(held.signed)
	}
	return size, (len(v.chain.GetHeadState().Core.Members) + 1) * maxOperationsPerAuthority * maxSignedOperationBytes
}
