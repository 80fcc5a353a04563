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
}

// backlogHistory compares the queues with what recent heads took from them. Pool.mutex guards it.
type backlogHistory struct {
	// slots runs from clockSlot backward.
	slots     [historySlots]slotHistory
	clockSlot uint64
}

// followClock precedes each change of the queues, which have queuedCount transfers.
func (h *backlogHistory) followClock(clockSlot uint64, queuedCount int) {
	for range min(max(clockSlot, h.clockSlot)-h.clockSlot, historySlots) {
		copy(h.slots[1:], h.slots[:])
		h.slots[0] = slotHistory{queuedCount: queuedCount}
	}
	h.clockSlot = clockSlot
}

// recordHead takes the number of transfers by which a new head has shortened the queues, which is negative after some reorgs.
func (h *backlogHistory) recordHead(includedCount int) { h.slots[0].includedCount += includedCount }

// computeLimit returns how many of its held transfers the node forwards for a slot.
func (h *backlogHistory) computeLimit(blockLimit int) int {
	includedCount := 0
	for _, slot := range h.slots {
		includedCount += slot.includedCount
	}
	if includedCount >= h.slots[historySlots-1].queuedCount {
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
