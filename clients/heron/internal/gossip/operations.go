package gossip

import (
	"maps"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	maxPooledPerAuthority = 4
	// maxSubmittedPerAuthority bounds the operations that wait for finality at the node that took them.
	maxSubmittedPerAuthority = 32
	republishIntervalSlots   = 16
	// maxAcceptedPerSlot bounds the verification and the traffic that one authority causes (GOSSIP-OPERATION-4).
	maxAcceptedPerSlot = 2
	maxOperationBytes  = 280 << 10
)

type pooledOperation struct {
	root   types.Root
	signed *types.SignedOperation
	// publishedSlot is the slot in which the node accepted or last published it.
	publishedSlot uint64
}

// OperationPool holds operations by authority: 0 for the consortium, and member+1 for a member.
type OperationPool struct {
	chain  *chain.Chain
	mutex  sync.Mutex
	pooled map[uint64][]*pooledOperation
	// submitted holds what came over the API, until the finalized nonce passes it.
	submitted map[uint64][]*pooledOperation
	// accepted counts each authority's operations in the clock slot acceptedSlot.
	accepted     map[uint64]int
	acceptedSlot int64
}

func getAuthority(operation *types.Operation) uint64 {
	if operation.IsConsortium() {
		return 0
	}
	return min(operation.Member, types.MaxMembers) + 1
}

func (p *OperationPool) getNextSlot() uint64 { return p.chain.GetCurrentSlot() + 1 }

func findOperation(operations []*pooledOperation, root types.Root) *pooledOperation {
	if index := slices.IndexFunc(operations, func(pooled *pooledOperation) bool { return pooled.root == root }); index >= 0 {
		return operations[index]
	}
	return nil
}

// appendOperation adds an operation or replaces the copy with its root; past limit, it replaces the oldest.
func appendOperation(pool map[uint64][]*pooledOperation, operation *pooledOperation, limit int) {
	authority := getAuthority(&operation.signed.Operation)
	operations := pool[authority]
	if pooled := findOperation(operations, operation.root); pooled != nil {
		operations[slices.Index(operations, pooled)] = operation
	} else {
		pool[authority] = append(slices.Delete(operations, 0, max(0, len(operations)+1-limit)), operation)
	}
}

// Prune drops the operations that have expired or whose nonce is used. The node calls it on each head change.
func (p *OperationPool) Prune() {
	view, nextSlot := p.chain.GetView(), p.getNextSlot()
	prune := func(pool map[uint64][]*pooledOperation, s *state.State) {
		for authority := range pool {
			pool[authority] = slices.DeleteFunc(pool[authority], func(pooled *pooledOperation) bool {
				operation := &pooled.signed.Operation
				return nextSlot > operation.ExpirySlot || transition.GetOperationNonce(s, operation) > operation.Nonce
			})
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	prune(p.pooled, view.HeadState)
	prune(p.submitted, view.FinalizedState)
}

// Add validates an operation and pools it (GOSSIP-OPERATION-1 to GOSSIP-OPERATION-3).
func (p *OperationPool) Add(signed *types.SignedOperation) error {
	if err := transition.CheckOperationForm(&signed.Operation); err != nil {
		return rule.Reject(err)
	}
	p.Prune()
	operation := &pooledOperation{root: ssz.Root(&signed.Operation), signed: signed, publishedSlot: p.getNextSlot()}
	replaced := p.findReplaceable(operation)
	p.mutex.Lock()
	err := p.checkNew(operation, replaced)
	p.mutex.Unlock()
	if err == nil {
		err = p.chain.Rules.CheckOperation(p.chain.GetView().HeadState, p.getNextSlot(), signed)
	}
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.checkNew(operation, replaced); err != nil {
		return err
	}
	p.accepted[getAuthority(&signed.Operation)]++
	if findOperation(p.submitted[getAuthority(&signed.Operation)], operation.root) != nil {
		appendOperation(p.submitted, operation, maxSubmittedPerAuthority)
	}
	appendOperation(p.pooled, operation, maxPooledPerAuthority)
	return nil
}

// findReplaceable returns the pooled copy of an operation if its approvals differ and it is invalid now, or else nil (GOSSIP-OPERATION-2).
func (p *OperationPool) findReplaceable(operation *pooledOperation) *pooledOperation {
	p.mutex.Lock()
	pooled := findOperation(p.pooled[getAuthority(&operation.signed.Operation)], operation.root)
	p.mutex.Unlock()
	if pooled == nil || slices.Equal(pooled.signed.Approvals, operation.signed.Approvals) ||
		p.chain.Rules.CheckOperation(p.chain.GetView().HeadState, p.getNextSlot(), pooled.signed) == nil {
		return nil
	}
	return pooled
}

// checkNew implements GOSSIP-OPERATION-2 and GOSSIP-OPERATION-4. The caller holds p.mutex.
func (p *OperationPool) checkNew(operation, replaced *pooledOperation) error {
	if clockSlot := p.chain.GetClockSlot(); clockSlot != p.acceptedSlot {
		p.acceptedSlot = clockSlot
		clear(p.accepted)
	}
	authority := getAuthority(&operation.signed.Operation)
	switch pooled := findOperation(p.pooled[authority], operation.root); {
	case pooled != nil && pooled != replaced:
		return rule.NewError("GOSSIP-OPERATION-2", rule.CodeDuplicate, "operation %s is pooled", operation.root)
	case p.accepted[authority] >= maxAcceptedPerSlot:
		return rule.NewError("GOSSIP-OPERATION-4", rule.CodeRateLimited, "%d operations of this authority were accepted in slot=%d",
			maxAcceptedPerSlot, p.acceptedSlot)
	}
	return nil
}

func (p *OperationPool) poolIfValid(operation *pooledOperation) error {
	if err := p.chain.Rules.CheckOperation(p.chain.GetView().HeadState, p.getNextSlot(), operation.signed); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	appendOperation(p.pooled, operation, maxPooledPerAuthority)
	return nil
}

// KeepUntilFinal marks the pooled copy of an operation as one that came over the API.
func (p *OperationPool) KeepUntilFinal(operation *types.Operation) {
	root := ssz.Root(operation)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pooled := findOperation(p.pooled[getAuthority(operation)], root); pooled != nil {
		appendOperation(p.submitted, pooled, maxSubmittedPerAuthority)
	}
}

func listOperations(pool map[uint64][]*pooledOperation) (operations []*pooledOperation) {
	for _, authority := range slices.Sorted(maps.Keys(pool)) {
		operations = append(operations, pool[authority]...)
	}
	return operations
}

// TakeDueForRepublication returns the operations that are valid on the head and were last
// published 16 slots ago.
func (p *OperationPool) TakeDueForRepublication() (due []*types.SignedOperation) {
	p.Prune()
	nextSlot := p.getNextSlot()
	var old []*pooledOperation
	p.mutex.Lock()
	for _, operation := range slices.Concat(listOperations(p.pooled), listOperations(p.submitted)) {
		if nextSlot >= operation.publishedSlot+republishIntervalSlots {
			operation.publishedSlot, old = nextSlot, append(old, operation)
		}
	}
	p.mutex.Unlock()
	for _, operation := range old {
		if p.poolIfValid(operation) == nil {
			due = append(due, operation.signed)
		}
	}
	return due
}

// List returns the pooled operations: the consortium's first, then the members' in an order that
// rotates with the slot, so that no member waits for ever.
func (p *OperationPool) List(slot uint64) (operations []*types.SignedOperation) {
	p.Prune()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pooled := range p.pooled[0] {
		operations = append(operations, pooled.signed)
	}
	memberCount := uint64(len(p.chain.GetView().HeadState.Core.Members))
	for index := range maxPooledPerAuthority {
		for offset := range memberCount {
			if pooled := p.pooled[1+(slot+offset)%memberCount]; index < len(pooled) {
				operations = append(operations, pooled[index].signed)
			}
		}
	}
	return operations
}

func (p *OperationPool) getUsage() bounded.Usage {
	authorityCount := len(p.chain.GetView().HeadState.Core.Members) + 1
	usage := bounded.Usage{Name: "operations", LimitBytes: authorityCount * (maxPooledPerAuthority + maxSubmittedPerAuthority) * maxOperationBytes}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, operation := range slices.Concat(listOperations(p.pooled), listOperations(p.submitted)) {
		usage.Bytes += ssz.GetSize(operation.signed)
	}
	return usage
}
