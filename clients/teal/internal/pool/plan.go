package pool

import (
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// MaxBatchTransfers bounds what a connection still writes for a slot that has started (FORWARD-3 step 3).
	MaxBatchTransfers = 256
	// maxSpareUnplanned is the number of obsolete entries that Pool.unplanned may always have.
	maxSpareUnplanned = 4096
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
	// ResendNumber changes when what a connection was sent before no longer counts as sent (FORWARD-3 step 2).
	ResendNumber uint64
	// Backup is the plan for the nodes that are only backups, or nil before UpdateBackupPlan.
	Backup *Plan

	// sentBatchCount is the most batches that a connection has begun to write.
	sentBatchCount atomic.Int64
	// copiedBatchCount is the number of batches that Backup reflects.
	copiedBatchCount int
	// phase and limit are those of the last update.
	phase               Phase
	limit               int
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
	if len(p.unplanned) > 2*len(p.queues)+maxSpareUnplanned { // Nothing is being forwarded.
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
	plan = p.StartPlan(plan, slot, isResuming)
	limit := p.getPlanLimit()
	if isResuming { // The head of a diverged node says nothing about the current backlog.
		limit = p.blockLimit
	}
	if plan.phase != phase || plan.limit < limit {
		for sender, held := range p.queues {
			p.markUnplanned(sender, held)
		}
	}
	plan.phase, plan.limit, plan.ResendNumber = phase, limit, p.resendNumber
	bulkLimit := limit - limit/earlyReserveDivisor
	switch phase {
	case PhaseAwaitingBlock: // The skipped transfers may have to follow, and later nonces are not includable without them.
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
	plan.AddTransfers(added)
	return plan
}

// AddTransfers appends batches with transfers, which it keeps.
func (p *Plan) AddTransfers(transfers types.Transfers) {
	p.Batches = slices.AppendSeq(p.Batches, slices.Chunk(transfers, MaxBatchTransfers*types.TransferSize))
}

// HasUncopiedBatches reports whether the plan has grown since UpdateBackupPlan.
func (p *Plan) HasUncopiedBatches() bool { return p.copiedBatchCount < len(p.Batches) }

// UpdateBackupPlan extends plan.Backup with the new transfers of plan that are among their sender's first
// bulkPlanTransfers (SEGMENT-FORWARD-1).
func (p *Pool) UpdateBackupPlan(plan *Plan) {
	if plan.Backup == nil {
		plan.Backup = &Plan{Slot: plan.Slot}
	}
	for _, batch := range plan.Batches[plan.copiedBatchCount:] {
		plan.Backup.AddTransfers(FilterTransfers(batch, func(transfer *types.TransferRecord) bool {
			held := p.queues[transfer.GetSender()]
			return held == nil || transfer.GetNonce() < held.firstNonce+bulkPlanTransfers
		}))
	}
	plan.copiedBatchCount, plan.Backup.ResendNumber = len(plan.Batches), plan.ResendNumber
}

// ListQueued returns a copy of those of transfers whose sender and nonce are queued.
func (p *Pool) ListQueued(transfers types.Transfers) types.Transfers {
	return slices.Clone(FilterTransfers(transfers, func(transfer *types.TransferRecord) bool {
		return p.queues[transfer.GetSender()].findHash(transfer.GetNonce()) != nil
	}))
}

// FilterTransfers returns the transfers for which isKept is true. It copies them unless that is all.
func FilterTransfers(transfers types.Transfers, isKept func(*types.TransferRecord) bool) types.Transfers {
	kept := transfers[:0:0]
	for index := range transfers.Len() {
		switch transfer := transfers.Get(index); {
		case !isKept(transfer):
		case kept.Len() == index:
			end := (index + 1) * types.TransferSize
			kept = transfers[:end:end]
		default:
			kept = append(kept, transfer[:]...)
		}
	}
	return kept
}

// ResendAll makes nothing count as sent on any connection, from the next update of a plan on.
func (p *Pool) ResendAll() { p.resendNumber++ }

// NoteSent records that a connection has begun to write the first batchCount batches. It is safe for concurrent use.
func (p *Plan) NoteSent(batchCount int) {
	for old := p.sentBatchCount.Load(); old < int64(batchCount) && !p.sentBatchCount.CompareAndSwap(old, int64(batchCount)); {
		old = p.sentBatchCount.Load()
	}
}

// unplanUnsent takes back the batches of plan that no connection has begun to write.
func (p *Pool) unplanUnsent(plan *Plan) {
	for _, batch := range plan.Batches[plan.sentBatchCount.Load():] {
		for index := range batch.Len() {
			if transfer := batch.Get(index); p.queues[transfer.GetSender()] != nil {
				held := p.queues[transfer.GetSender()]
				held.plannedNonce = min(held.plannedNonce, transfer.GetNonce())
			}
		}
	}
}

// StartPlan returns previous if UpdatePlan would extend it, and otherwise the start of a new plan.
func (p *Pool) StartPlan(previous *Plan, slot uint64, isResuming bool) *Plan {
	if previous != nil && previous.Slot == slot && previous.generation == p.generation {
		return previous
	}
	plan := &Plan{Slot: slot, generation: p.generation}
	if isResuming {
		p.ResendAll() // Its transfers may compete for a nonce.
		plan.Batches, plan.count = slices.Collect(slices.Chunk(p.passed, MaxBatchTransfers*types.TransferSize)), p.passed.Len()
	}
	isSuccessor := previous != nil && previous.generation == p.generation && (previous.Slot+1 == slot || isResuming)
	if isSuccessor {
		p.unplanUnsent(previous)
	}
	hasRemainder := false
	for _, held := range p.queues {
		hasRemainder = hasRemainder || held.findLoaded(max(held.plannedNonce, held.firstNonce)) != nil
	}
	for _, held := range p.queues {
		sentEnd := held.plannedNonce
		if resendNonce := max(held.resendNonce, held.firstNonce); resendNonce < held.skippedEnd {
			sentEnd = min(sentEnd, resendNonce)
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
