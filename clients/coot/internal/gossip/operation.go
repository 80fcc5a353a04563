package gossip

import (
	"cmp"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxOperationsPerAuthority = 4
	maxAcceptedPerSlot        = 2
	republishIntervalSlots    = 16
	maxSignedOperationBytes   = 1<<18 + types.MaxMembers*72 + 64
)

type pooledOperation struct {
	*types.SignedOperation
	root          types.Root
	publishedSlot uint64
}

// operationList is in the order of arrival.
type operationList []*pooledOperation

func (l operationList) findOperation(root types.Root) *pooledOperation {
	if index := slices.IndexFunc(l, func(pooled *pooledOperation) bool { return pooled.root == root }); index >= 0 {
		return l[index]
	}
	return nil
}

// addOperation replaces a copy with other approvals, or the authority's oldest operation if it has too many.
func (l operationList) addOperation(added *pooledOperation) operationList {
	if existing := l.findOperation(added.root); existing != nil {
		l[slices.Index(l, existing)] = added
		return l
	}
	var sameAuthority []int
	for index, pooled := range l {
		if getAuthority(&pooled.Operation) == getAuthority(&added.Operation) {
			sameAuthority = append(sameAuthority, index)
		}
	}
	if len(sameAuthority) >= maxOperationsPerAuthority {
		l = slices.Delete(l, sameAuthority[0], sameAuthority[0]+1)
	}
	return append(l, added)
}

func (l operationList) removePassed(core *types.StateCore, nextSlot uint64) operationList {
	return slices.DeleteFunc(l, func(pooled *pooledOperation) bool {
		return nextSlot > pooled.Operation.ExpirySlot || transition.GetOperationNonce(core, &pooled.Operation) > pooled.Operation.Nonce
	})
}

type operationPool struct {
	mutex sync.Mutex
	// pooled lasts until the head passes an operation; submitted, which came over the API, until finality does.
	pooled, submitted operationList
	// acceptedCounts is for the clock slot countedSlot.
	countedSlot    int64
	acceptedCounts map[authority]int
}

// authority is the consortium or one member.
type authority struct {
	isConsortium bool
	member       uint64
}

func getAuthority(operation *types.Operation) authority {
	if operation.IsConsortiumKind() {
		return authority{isConsortium: true}
	}
	return authority{member: operation.Member}
}

func (p *operationPool) lock() (unlock func()) {
	p.mutex.Lock()
	return p.mutex.Unlock
}

func (p *operationPool) removePassed(view *chain.View, nextSlot uint64) {
	defer p.lock()()
	p.pooled = p.pooled.removePassed(&view.HeadState.StateCore, nextSlot)
	p.submitted = p.submitted.removePassed(&view.FinalizedState.StateCore, nextSlot)
}

// checkNew refuses a duplicate, and more operations than an authority may send in a slot. The caller holds the lock.
// obsolete is a pooled copy that added may replace, or nil.
func (p *operationPool) checkNew(added, obsolete *pooledOperation, clockSlot int64) error {
	if existing := p.pooled.findOperation(added.root); existing != nil && existing != obsolete {
		return types.Reject("GOSSIP-OPERATION-2", types.CodeDuplicate, "operation root=%s is pooled", added.root)
	}
	if p.countedSlot != clockSlot || p.acceptedCounts == nil {
		p.countedSlot, p.acceptedCounts = clockSlot, map[authority]int{}
	}
	if p.acceptedCounts[getAuthority(&added.Operation)] >= maxAcceptedPerSlot {
		return types.Reject("GOSSIP-OPERATION-4", types.CodeRateLimited, "%d operations of this authority were accepted in clock_slot=%d",
			maxAcceptedPerSlot, clockSlot)
	}
	return nil
}

func (p *operationPool) getUsage(memberCount int) limits.Usage {
	defer p.lock()()
	usage := limits.Usage{Name: "operations", LimitBytes: 2 * (memberCount + 1) * maxOperationsPerAuthority * maxSignedOperationBytes}
	for _, pooled := range slices.Concat(p.pooled, p.submitted) {
		usage.Bytes += len(pooled.Operation.Payload) + 72*len(pooled.Approvals) + 64
	}
	return usage
}

// findObsoleteCopy returns the pooled copy of an operation if it has other approvals and fails on the head, as after a key rotation.
func (v *Validator) findObsoleteCopy(added *pooledOperation) *pooledOperation {
	unlock := v.operations.lock()
	existing := v.operations.pooled.findOperation(added.root)
	unlock()
	if existing == nil || slices.Equal(existing.Approvals, added.Approvals) ||
		v.chain.Processor.CheckOperation(v.chain.GetView().HeadState, added.publishedSlot+1, existing.SignedOperation) == nil {
		return nil
	}
	return existing
}

func (v *Validator) validateOperation(signed *types.SignedOperation) Result {
	if err := transition.CheckOperationForm(&signed.Operation); err != nil {
		return rejectMessage(err)
	}
	pool, clockSlot := &v.operations, v.chain.Network.GetSlotAt(v.clock.Now())
	added := &pooledOperation{signed, types.ComputeRoot(&signed.Operation), v.getNonNegativeSlot()}
	obsolete := v.findObsoleteCopy(added)
	unlock := pool.lock()
	err := pool.checkNew(added, obsolete, clockSlot)
	unlock()
	if err == nil {
		err = v.chain.Processor.CheckOperation(v.chain.GetView().HeadState, added.publishedSlot+1, signed)
	}
	defer pool.lock()()
	if err := cmp.Or(err, pool.checkNew(added, obsolete, clockSlot)); err != nil {
		return ignoreMessage(err)
	}
	pool.pooled = pool.pooled.addOperation(added)
	if pool.submitted.findOperation(added.root) != nil {
		pool.submitted = pool.submitted.addOperation(added)
	}
	pool.acceptedCounts[getAuthority(&signed.Operation)]++
	return Result{Verdict: Accept}
}

// KeepOperation keeps a pooled operation until it is finalized, because it came over the API.
func (v *Validator) KeepOperation(root types.Root) {
	defer v.operations.lock()()
	if pooled := v.operations.pooled.findOperation(root); pooled != nil {
		v.operations.submitted = v.operations.submitted.addOperation(pooled)
	}
}

// TakeDueOperations returns the operations to publish again: those that are valid on the head and were last published 16 slots ago.
func (v *Validator) TakeDueOperations() (valid []*types.SignedOperation) {
	slot := v.getNonNegativeSlot()
	var due operationList
	unlock := v.operations.lock()
	for _, pooled := range slices.Concat(v.operations.pooled, v.operations.submitted) {
		if slot >= pooled.publishedSlot+republishIntervalSlots {
			pooled.publishedSlot, due = slot, append(due, pooled)
		}
	}
	unlock()
	for _, pooled := range due {
		if v.chain.Processor.CheckOperation(v.chain.GetView().HeadState, slot+1, pooled.SignedOperation) == nil {
			valid = append(valid, pooled.SignedOperation)
			unlock := v.operations.lock()
			v.operations.pooled = v.operations.pooled.addOperation(pooled)
			unlock()
		}
	}
	return valid
}

// listInBlockOrder returns the consortium's operations, and then one of each member in rotation, so that no member can fill the blocks (FC-BUILD-3).
func (p *operationPool) listInBlockOrder(slot, memberCount uint64) (operations []types.SignedOperation) {
	defer p.lock()()
	ranks, counts := map[*pooledOperation]uint64{}, map[authority]uint64{}
	for _, pooled := range p.pooled {
		if sender := getAuthority(&pooled.Operation); !sender.isConsortium {
			counts[sender]++
			ranks[pooled] = counts[sender]*memberCount + (sender.member+memberCount-slot%memberCount)%memberCount
		}
	}
	for _, pooled := range slices.SortedStableFunc(slices.Values(p.pooled),
		func(left, right *pooledOperation) int { return cmp.Compare(ranks[left], ranks[right]) }) {
		operations = append(operations, *pooled.SignedOperation)
	}
	return operations
}
