package pool

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxBatchTransfers = 4096
	// A sender's transfers past its first bulkPlanTransfers leave part of a plan to others: a quarter
	// before the deadline, and a thirty-second after it.
	bulkPlanTransfers   = 1024
	earlyReserveDivisor = 4
	lateReserveDivisor  = 32
)

// Phase is how far the slot before a plan's has advanced (FORWARD-3).
type Phase int

const (
	// PhaseAwaitingBlock leaves out what was sent for the current slot, whose block may include it.
	PhaseAwaitingBlock Phase = iota
	// PhaseAfterBlock starts with that block's import, or at half of the slot.
	PhaseAfterBlock
	// PhaseAfterDeadline starts at five sixths of the slot.
	PhaseAfterDeadline
)

// Plan is what a node sends to every node of one slot's route. Batches only grows, so a connection
// can keep an index into it.
type Plan struct {
	Slot    uint64
	Batches []types.Transfers

	phase               Phase
	generation          uint64
	count, skippedCount int
}

// planning is a queue's part in the current plan. The plan has the nonces below resendNonce, and those
// from skippedEnd up to plannedNonce.
type planning struct {
	resendNonce, skippedEnd, plannedNonce uint64
	plannedCount                          int
	isListed                              bool // In Pool.unplanned.
}

func (p *Pool) markUnplanned(sender uint64, held *queue) {
	if len(p.unplanned) > 2*len(p.queues)+maxBatchTransfers { // Nothing is being forwarded.
		slices.Sort(p.unplanned)
		p.unplanned = slices.DeleteFunc(slices.Compact(p.unplanned), func(other uint64) bool { return p.queues[other] == nil })
	}
	if !held.isListed {
		held.isListed, p.unplanned = true, append(p.unplanned, sender)
	}
}

// UpdatePlan returns the plan for slot with what has become due: the same plan extended, or a new one
// after a change of slot or a reorg. With isResuming, a new plan continues after the previous one, as a
// diverged node's does. plan may be nil.
func (p *Pool) UpdatePlan(plan *Plan, slot uint64, phase Phase, memberCount int, isResuming bool) *Plan {
	isNew := plan == nil || plan.Slot != slot || plan.generation != p.generation
	if isNew {
		plan = p.startPlan(plan, slot, isResuming)
	}
	if isNew || plan.phase != phase {
		plan.phase = phase
		for sender, held := range p.queues {
			p.markUnplanned(sender, held)
		}
	}
	limit := p.getPlanLimit()
	if isResuming { // The head of a diverged node says nothing about the current backlog.
		limit = p.blockLimit
	}
	bulkLimit := limit - limit/earlyReserveDivisor
	switch phase {
	case PhaseAwaitingBlock: // The skipped transfers may have to follow, and later nonces are useless without them.
		limit, bulkLimit = limit-plan.skippedCount, bulkLimit-plan.skippedCount
	case PhaseAfterDeadline:
		bulkLimit = limit - limit/lateReserveDivisor
	}
	added := selectRoundRobin(nil, limit-plan.count, 1, slot, memberCount, p.unplanned, func(sender uint64) (uint64, source) {
		held := p.queues[sender]
		if held == nil {
			return 0, nil
		}
		held.isListed = false
		return held.member, func() *types.TransferRecord {
			if held.plannedCount >= bulkPlanTransfers && plan.count >= bulkLimit {
				return nil
			}
			return plan.takeNext(held)
		}
	})
	p.unplanned = p.unplanned[:0]
	plan.Batches = slices.AppendSeq(plan.Batches, slices.Chunk(added, maxBatchTransfers*types.TransferSize))
	return plan
}

func (p *Pool) startPlan(previous *Plan, slot uint64, isResuming bool) *Plan {
	plan := &Plan{Slot: slot, generation: p.generation}
	if isResuming {
		plan.Batches, plan.count = slices.Collect(slices.Chunk(p.passed, maxBatchTransfers*types.TransferSize)), p.passed.Len()
	}
	isSuccessor := previous != nil && previous.generation == p.generation && (previous.Slot+1 == slot || isResuming)
	hasRemainder := false
	for _, held := range p.queues {
		hasRemainder = hasRemainder || held.findLoaded(max(held.plannedNonce, held.firstNonce)) != nil
	}
	for _, held := range p.queues {
		sentEnd := held.plannedNonce
		if resendNonce := max(held.resendNonce, held.firstNonce); resendNonce < held.skippedEnd {
			sentEnd = resendNonce
		}
		held.planning = planning{isListed: held.isListed}
		if isSuccessor && isResuming && hasRemainder {
			held.plannedNonce = sentEnd
		} else if isSuccessor && !isResuming && sentEnd > held.firstNonce {
			held.skippedEnd, held.plannedNonce = sentEnd, sentEnd
			plan.skippedCount += int(sentEnd - held.firstNonce)
		}
	}
	return plan
}

func (p *Plan) takeNext(held *queue) *types.TransferRecord {
	cursor := &held.plannedNonce
	if p.phase != PhaseAwaitingBlock && max(held.resendNonce, held.firstNonce) < held.skippedEnd {
		cursor = &held.resendNonce
	}
	next := held.findLoaded(max(*cursor, held.firstNonce))
	if next != nil {
		*cursor = next.GetNonce() + 1
		held.plannedCount++
		p.count++
	}
	return next
}
