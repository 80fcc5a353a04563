package pool

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
)

// Limits of FORWARD-3, step 7.
const (
	historySlots = 4
	// minFullBlockLimit applies while blocks are full, and minBacklogLimit while they leave out a backlog.
	minFullBlockLimit = 1024
	minBacklogLimit   = 256
)

// inclusion says whether a slot's block was full, and how many queued transfers it included.
type inclusion struct {
	isFull    bool
	heldCount int
}

// backlogHistory compares the queues with what recent blocks took from them. Pool.mutex guards it.
type backlogHistory struct {
	// inclusions describes the latest slots with a head, from inclusionSlot backward.
	inclusions    [historySlots]inclusion
	inclusionSlot uint64
	// queuedCounts has the length of the queues at the start of each clock slot, from clockSlot backward.
	queuedCounts [historySlots]int
	clockSlot    uint64
}

// followClock precedes each change of the queues, which have queuedCount transfers.
func (h *backlogHistory) followClock(clockSlot uint64, queuedCount int) {
	for range min(max(clockSlot, h.clockSlot)-h.clockSlot, historySlots) {
		copy(h.queuedCounts[1:], h.queuedCounts[:])
		h.queuedCounts[0] = queuedCount
	}
	h.clockSlot = clockSlot
}

// recordHead takes the number of transfers by which a new head has shortened the queues. After a reorg
// that can be negative, and the latest slots then lose what has returned.
func (h *backlogHistory) recordHead(view *chain.View, blockLimit, heldCount int) {
	for index := 0; heldCount < 0 && index < historySlots; index++ {
		returnedCount := min(-heldCount, h.inclusions[index].heldCount)
		h.inclusions[index], heldCount = inclusion{heldCount: h.inclusions[index].heldCount - returnedCount}, heldCount+returnedCount
	}
	if slot := view.Head.Header.GetSlot(); slot != h.inclusionSlot {
		copy(h.inclusions[1:], h.inclusions[:])
		h.inclusions[0], h.inclusionSlot = inclusion{}, slot
	}
	h.inclusions[0].isFull = max(view.Head.TransferCount, view.HeadState.Core.SlotTransferCount) >= uint64(blockLimit)
	h.inclusions[0].heldCount += max(heldCount, 0)
}

// computeLimits returns how many of its held transfers the node forwards for a slot, and takes into a block that it builds.
func (h *backlogHistory) computeLimits(blockLimit int) (forwardLimit, buildLimit int) {
	fullCount, maxHeldCount, totalHeldCount := 0, 0, 0
	for _, slot := range h.inclusions {
		if slot.isFull {
			fullCount++
		}
		maxHeldCount, totalHeldCount = max(maxHeldCount, slot.heldCount), totalHeldCount+slot.heldCount
	}
	switch {
	case fullCount >= 2:
		return min(blockLimit, max(2*maxHeldCount, blockLimit/16, minFullBlockLimit)), blockLimit
	case totalHeldCount < h.queuedCounts[historySlots-1]:
		limit := min(blockLimit, max(2*maxHeldCount, minBacklogLimit))
		return limit, limit
	}
	return blockLimit, blockLimit
}

func (p *Pool) getForwardLimit(request ForwardRequest) int {
	if request.IsHeadFrozen {
		return p.chain.GetBlockLimit()
	}
	forwardLimit, _ := p.backlog.computeLimits(p.chain.GetBlockLimit())
	return forwardLimit
}

// limitOwnRuns lowers the runs of the senders that have a queue to the build limit, less their part of the selection's prefix.
func (p *Pool) limitOwnRuns(selection *Selection, runs []senderRun) {
	_, limit := p.backlog.computeLimits(p.chain.GetBlockLimit())
	if limit == p.chain.GetBlockLimit() {
		return
	}
	parent := selection.Prefix.parent
	for sender, next := range selection.Prefix.continuations {
		if p.queues[sender] != nil {
			limit -= int(next.nonce - parent.GetAccount(sender).Nonce)
		}
	}
	isForwarded := func(r senderRun) bool { return p.queues[r.sender] == nil }
	ownRuns := slices.DeleteFunc(slices.Clone(runs), isForwarded)
	shareFairly(ownRuns, max(limit, 0), selection.Slot, len(parent.Core.Members))
	for index, r := range runs { // Both are in the same order.
		if !isForwarded(r) {
			runs[index], ownRuns = ownRuns[0], ownRuns[1:]
		}
	}
}
