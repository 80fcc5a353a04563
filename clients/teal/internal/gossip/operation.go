package gossip

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxOperationsPerAuthority = 4
	maxOperationsPerSlot      = 2
	republishIntervalSlots    = 16
)

// authority is the consortium or one member.
type authority struct {
	isConsortium bool
	member       uint64
}

func getAuthority(operation *types.Operation) authority {
	if operation.IsConsortium() {
		return authority{isConsortium: true}
	}
	return authority{member: operation.Member}
}

type pooledOperation struct {
	signed *types.SignedOperation
	root   types.Root
	// publishedSlot is when the operation was accepted or last published again.
	publishedSlot uint64
	// isOwn marks an operation from the API, which is kept until the finalized nonce passes it.
	isOwn bool
	// isPassed marks an own operation that the head's nonce has passed.
	isPassed bool
	// hasFailedTrial is the result of GOSSIP-OPERATION-3 on the head trialRoot for trialSlot.
	hasFailedTrial bool
	trialRoot      types.Root
	trialSlot      uint64
}

func (v *Validator) findOperation(root types.Root) *pooledOperation {
	if index := slices.IndexFunc(v.operations, func(pooled *pooledOperation) bool { return pooled.root == root }); index >= 0 {
		return v.operations[index]
	}
	return nil
}

// isReplaceable reports whether pooled has other approvals than signed, and is no longer valid (GOSSIP-OPERATION-2).
func (v *Validator) isReplaceable(pooled *pooledOperation, signed *types.SignedOperation, nowMs int64) bool {
	if slices.Equal(pooled.signed.Approvals, signed.Approvals) {
		return false
	}
	// A duplicate is not rate limited, so the trial runs once for each head and slot.
	if head, slot := v.chain.GetHead().Root, v.getNextSlot(nowMs); head != pooled.trialRoot || slot != pooled.trialSlot {
		pooled.trialRoot, pooled.trialSlot = head, slot
		pooled.hasFailedTrial = v.chain.GetHeadState().TryOperation(v.verifier, slot, pooled.signed) != nil
	}
	return pooled.hasFailedTrial
}

func (v *Validator) validateOperation(signed *types.SignedOperation, nowMs int64) error {
	operation := &signed.Operation
	if err := state.CheckPayload(operation); err != nil {
		return err
	}
	v.ExpireOperations(nowMs)
	root := ssz.ComputeRoot(operation)
	if pooled := v.findOperation(root); pooled != nil && !pooled.isPassed && !v.isReplaceable(pooled, signed, nowMs) {
		return Ignore("GOSSIP-OPERATION-2", types.CodeDuplicate, "operation root=%#x is pooled", root)
	}
	if clockSlot := v.verifier.GetSlotAt(nowMs); clockSlot != v.operationSlot {
		v.operationSlot = clockSlot
		clear(v.operationCounts)
	}
	if v.operationCounts[getAuthority(operation)] == maxOperationsPerSlot {
		return Ignore("GOSSIP-OPERATION-4", types.CodeRateLimited, "%d operations of this authority were accepted in this slot", maxOperationsPerSlot)
	}
	if err := v.chain.GetHeadState().TryOperation(v.verifier, v.getNextSlot(nowMs), signed); err != nil {
		return ignored{err}
	}
	v.operationCounts[getAuthority(operation)]++
	replaced := v.findOperation(root)
	v.operations = slices.DeleteFunc(v.operations, func(pooled *pooledOperation) bool { return pooled == replaced })
	sameAuthorityCount := 0
	for index := len(v.operations) - 1; index >= 0; index-- {
		if getAuthority(&v.operations[index].signed.Operation) == getAuthority(operation) {
			sameAuthorityCount++
			if sameAuthorityCount >= maxOperationsPerAuthority {
				v.operations = slices.Delete(v.operations, index, index+1)
			}
		}
	}
	v.operations = append(v.operations,
		&pooledOperation{signed: signed, root: root, publishedSlot: v.getNextSlot(nowMs), isOwn: replaced != nil && replaced.isOwn})
	return nil
}

// MarkOwnOperation records that this node took a pooled operation over the API.
func (v *Validator) MarkOwnOperation(root types.Root) {
	if pooled := v.findOperation(root); pooled != nil {
		pooled.isOwn = true
	}
}

// ExpireOperations drops the operations that have expired or whose nonce is used. It must run after
// each head change, because a reorg does not restore them.
func (v *Validator) ExpireOperations(nowMs int64) {
	isPassed := func(current *state.State, operation *types.Operation) bool {
		nonce, err := state.GetOperationNonce(&current.Core, operation)
		return err == nil && nonce > operation.Nonce
	}
	v.operations = slices.DeleteFunc(v.operations, func(pooled *pooledOperation) bool {
		operation := &pooled.signed.Operation
		pooled.isPassed = isPassed(v.chain.GetHeadState(), operation)
		return v.getNextSlot(nowMs) > operation.ExpirySlot || pooled.isPassed && (!pooled.isOwn || isPassed(v.chain.GetFinalizedState(), operation))
	})
}

// TakeDueOperations returns the pooled operations that are valid on the head and were last published
// 16 slots ago.
func (v *Validator) TakeDueOperations(nowMs int64) (due []Publication) {
	slot := v.getNextSlot(nowMs)
	for _, pooled := range v.operations {
		if slot >= pooled.publishedSlot+republishIntervalSlots && !pooled.isPassed {
			pooled.publishedSlot = slot
			if v.chain.GetHeadState().TryOperation(v.verifier, slot, pooled.signed) == nil {
				due = append(due, Publication{TopicOperation, pooled.signed})
			}
		}
	}
	return due
}

// MeasureOperations returns the bytes of the pooled operations, and their limit.
func (v *Validator) MeasureOperations() (size, limit int) {
	const maxSignedOperationBytes = 1<<18 + types.MaxMembers*72 + 64
	for _, pooled := range v.operations {
		size += ssz.Measure(pooled.signed)
	}
	return size, (len(v.chain.GetHeadState().Core.Members) + 1) * maxOperationsPerAuthority * maxSignedOperationBytes
}
