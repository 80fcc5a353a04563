package pool

// Limits of FORWARD-3, step 7.
const (
	historySlots    = 4
	minBacklogLimit = 256
)

// slotHistory describes the queues in one clock slot.
type slotHistory struct {
	// queuedCount is their length at its start. includedCount is what new heads have taken from them, less what reorgs have returned.
	queuedCount, includedCount int
	hasNewHead                 bool
}

// backlogHistory compares the queues with what recent heads took from them. Pool.mutex guards it.
type backlogHistory struct {
	// slots has clockSlot, and then the latest earlier slots that followClock has kept.
	slots     [historySlots]slotHistory
	clockSlot uint64
	// keptSlotCount counts the slots that followClock has kept since start-up.
	keptSlotCount uint64
}

// followClock precedes each change of the queues, which have queuedCount transfers. It keeps a finished slot
// without a new head only if hasBuildLimit: otherwise its proposer was absent, which says nothing about capacity.
func (h *backlogHistory) followClock(clockSlot uint64, queuedCount int, hasBuildLimit bool) {
	for range min(max(clockSlot, h.clockSlot)-h.clockSlot, historySlots) {
		if h.slots[0].hasNewHead || hasBuildLimit {
			copy(h.slots[1:], h.slots[:])
			h.keptSlotCount++
		}
		h.slots[0] = slotHistory{queuedCount: queuedCount}
	}
	h.clockSlot = clockSlot
}

// recordHead takes the number of transfers by which a new head has shortened the queues, which is negative after some reorgs.
func (h *backlogHistory) recordHead(includedCount int) {
	h.slots[0].includedCount += includedCount
	h.slots[0].hasNewHead = true
}

// computeLimit returns how many of its held transfers the node forwards for a slot.
func (h *backlogHistory) computeLimit(blockLimit int) int {
	includedCount := 0
	for _, slot := range h.slots {
		includedCount += slot.includedCount
	}
	if h.keptSlotCount < historySlots-1 || includedCount >= h.slots[historySlots-1].queuedCount {
		return blockLimit
	}
	return min(blockLimit, max(minBacklogLimit, h.slots[1].includedCount, 2*h.slots[0].includedCount))
}

func (p *Pool) getForwardLimit(request ForwardRequest) int {
	if request.IsHeadFrozen {
		return p.chain.GetBlockLimit()
	}
	return p.backlog.computeLimit(p.chain.GetBlockLimit())
}
