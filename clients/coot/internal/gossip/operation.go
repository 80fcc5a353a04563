package gossip

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxOperationsPerAuthority = 4
	republishIntervalSlots    = 16
	maxSignedOperationBytes   = 1<<18 + types.MaxMembers*72 + 64
)

type heldOperation struct {
	*types.SignedOperation
	root          types.Root
	publishedSlot uint64
}

// operationList is in the order of arrival.
type operationList []*heldOperation

func (l operationList) find(root types.Root) *heldOperation {
	if index := slices.IndexFunc(l, func(held *heldOperation) bool { return held.root == root }); index >= 0 {
		return l[index]
	}
	return nil
}

// add replaces the authority's oldest operation if it has too many.
func (l operationList) add(added *heldOperation) operationList {
	if l.find(added.root) != nil {
		return l
	}
	var sameAuthority []int
	for index, held := range l {
		if held.Operation.IsConsortiumKind() == added.Operation.IsConsortiumKind() && held.Operation.Member == added.Operation.Member {
			sameAuthority = append(sameAuthority, index)
		}
	}
	if len(sameAuthority) >= maxOperationsPerAuthority {
		l = slices.Delete(l, sameAuthority[0], sameAuthority[0]+1)
	}
	return append(l, added)
}

func (l operationList) removePassed(core *types.StateCore, nextSlot uint64) operationList {
	return slices.DeleteFunc(l, func(held *heldOperation) bool {
		return nextSlot > held.Operation.ExpirySlot || transition.GetOperationNonce(core, &held.Operation) > held.Operation.Nonce
	})
}

type operationPool struct {
	// held lasts until the head passes an operation; submitted, which came over the API, until finality does.
	held, submitted operationList
}

func (p *operationPool) expire(view *chain.View, nextSlot uint64) {
	p.held, p.submitted = p.held.removePassed(&view.HeadState.StateCore, nextSlot), p.submitted.removePassed(&view.FinalizedState.StateCore, nextSlot)
}

func (p *operationPool) getUsage(memberCount int) limits.Usage {
	usage := limits.Usage{Name: "operations", LimitBytes: 2 * (memberCount + 1) * maxOperationsPerAuthority * maxSignedOperationBytes}
	for _, held := range slices.Concat(p.held, p.submitted) {
		usage.Bytes += len(held.Operation.Payload) + 72*len(held.Approvals) + 64
	}
	return usage
}

func (v *Validator) validateOperation(signed *types.SignedOperation) Result {
	if err := transition.CheckOperationForm(&signed.Operation); err != nil {
		return reject(err)
	}
	root := types.ComputeRoot(&signed.Operation)
	unlock := v.lock()
	isHeld := v.operations.held.find(root) != nil
	unlock()
	if isHeld {
		return ignore(types.Reject("GOSSIP-OPERATION-2", "duplicate", "operation root=%s is held", root))
	}
	slot := v.getNonNegativeSlot()
	if err := v.chain.Processor.CheckOperation(v.chain.GetView().HeadState, slot+1, signed); err != nil {
		return ignore(err)
	}
	defer v.lock()()
	v.operations.held = v.operations.held.add(&heldOperation{signed, root, slot})
	return Result{Verdict: Accept}
}

// KeepOperation keeps a held operation until it is finalized, because it came over the API.
func (v *Validator) KeepOperation(root types.Root) {
	defer v.lock()()
	if held := v.operations.held.find(root); held != nil {
		v.operations.submitted = v.operations.submitted.add(held)
	}
}

// TakeDueOperations returns the operations to publish again: those that are valid on the head and were last published 16 slots ago.
func (v *Validator) TakeDueOperations() (valid []*types.SignedOperation) {
	slot := v.getNonNegativeSlot()
	var due operationList
	unlock := v.lock()
	for _, held := range slices.Concat(v.operations.held, v.operations.submitted) {
		if slot >= held.publishedSlot+republishIntervalSlots {
			held.publishedSlot, due = slot, append(due, held)
		}
	}
	unlock()
	for _, held := range due {
		if v.chain.Processor.CheckOperation(v.chain.GetView().HeadState, slot+1, held.SignedOperation) == nil {
			valid = append(valid, held.SignedOperation)
			unlock := v.lock()
			v.operations.held = v.operations.held.add(held)
			unlock()
		}
	}
	return valid
}
