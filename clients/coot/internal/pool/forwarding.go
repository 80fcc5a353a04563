package pool

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// bulkQueueLength is the number of one sender's transfers past which the rest leave room for other senders (SUBMIT-9, FORWARD-3).
const bulkQueueLength = 1024

// ForwardingWindow says what FORWARD-3 allows now.
type ForwardingWindow struct {
	// Slot is the one for which transfers are sent.
	Slot uint64
	// IsResendDue includes the transfers that were sent for the slot before.
	IsResendDue bool
	// IsLate lowers the part of the limit that bulk senders leave to others.
	IsLate bool
	// IsHalted says that the head shows no inclusions, so each slot continues where the last one stopped.
	IsHalted bool
}

// NoIndex is the previous index of a transfer that was not forwarded for the slot before.
const NoIndex = -1

// Unsent is a result of TakeUnsent.
type Unsent struct {
	Transfers []types.SignedTransfer
	// PreviousIndices has the index that each transfer got for the slot before, or NoIndex. It is nil on a halted node.
	PreviousIndices []int32
	firstIndex      int
}

// forwardingPass tracks which queued transfers have been sent for the current slot.
type forwardingPass struct {
	slot uint64
	// A transfer counts as sent if its targetSlot is in firstSlot..slot.
	firstSlot uint64
	// unsent has, for every sender that may have an unsent transfer, a nonce below which it has none.
	unsent     map[uint64]uint64
	sentCounts map[uint64]int
	sentCount  int
	// previousSentCount is sentCount of the slot before.
	previousSentCount int
	// acceptedCount counts the transfers that were queued since the last TakeUnsent.
	acceptedCount int
	// logPosition is the number of log entries that takeLogPage has passed, and logPageSlot the slot of its last page.
	logPosition int
	logPageSlot uint64
}

func (f *forwardingPass) noteQueued(id types.TransferID) {
	f.acceptedCount++
	if nonce, isListed := f.unsent[id.Sender]; !isListed || id.Nonce < nonce {
		f.unsent[id.Sender] = id.Nonce
	}
}

// markAllUnsent follows a reorg of blocks that the queues never followed. Any queued transfer may have been in one of those,
// and its receivers have then dropped it (SEGMENT-FORWARD-1). The transfers of other orphaned blocks return from the log as unsent.
func (p *Pool) markAllUnsent() {
	for _, queue := range p.queues.lists {
		for index := range queue.items {
			queue.items[index].targetSlot = 0
		}
	}
}

// CountNewlyQueued returns the number of transfers that were accepted since the last TakeUnsent.
func (p *Pool) CountNewlyQueued() int {
	defer p.lockAndFollowHead()()
	return p.forwarding.acceptedCount
}

func (p *Pool) advancePass(window ForwardingWindow) {
	pass, firstSlot := &p.forwarding, window.Slot
	if !window.IsResendDue {
		firstSlot = max(1, window.Slot-1)
	}
	if firstSlot != pass.firstSlot || window.Slot < pass.slot {
		for sender := range p.queues.lists {
			pass.unsent[sender] = 0
		}
	}
	if window.Slot != pass.slot {
		pass.previousSentCount = 0
		if window.Slot == pass.slot+1 {
			pass.previousSentCount = pass.sentCount
		}
		pass.sentCounts, pass.sentCount = map[uint64]int{}, 0
	}
	pass.slot, pass.firstSlot, pass.acceptedCount = window.Slot, firstSlot, 0
}

// TakeUnsent returns the queued transfers to forward now, and notes them as sent (FORWARD-3). They get the indices from firstIndex on.
func (p *Pool) TakeUnsent(window ForwardingWindow, firstIndex int) Unsent {
	defer p.lockAndFollowHead()()
	p.advancePass(window)
	if window.IsHalted {
		return Unsent{Transfers: p.takeLogPage()}
	}
	limit := p.getBacklogLimit()
	reserved := limit / 4
	if window.IsLate {
		reserved = limit / 32
	}
	if !window.IsResendDue {
		// If the awaited block does not come, its transfers need this room, or the proposer would have only nonce gaps.
		limit -= p.forwarding.previousSentCount
	}
	taken := Unsent{firstIndex: firstIndex}
	p.appendUnsent(&taken, limit-reserved, limit)
	p.appendUnsent(&taken, limit, bulkQueueLength)
	return taken
}

// appendUnsent takes transfers until the slot has totalLimit, or each sender has senderLimit.
func (p *Pool) appendUnsent(taken *Unsent, totalLimit, senderLimit int) {
	pass := &p.forwarding
	if pass.sentCount >= totalLimit {
		return
	}
	chains := make(memberChains, len(p.view.HeadState.Members))
	var items []*item
	isTruncated := false
	for _, sender := range slices.Sorted(maps.Keys(pass.unsent)) {
		queue, start := p.queues.lists[sender], len(items)
		if queue == nil {
			delete(pass.unsent, sender) // In a backlog the map is never cleared as a whole.
			continue
		}
		room := senderLimit - pass.sentCounts[sender]
		index := queue.findNonce(pass.unsent[sender])
		for ; index < len(queue.items) && len(items)-start < room; index++ {
			if current := &queue.items[index]; current.targetSlot < pass.firstSlot || current.targetSlot > pass.slot {
				items = append(items, current)
			}
		}
		// The next call starts past what has been sent, so that its cost does not grow with the backlog.
		if len(items) > start {
			pass.unsent[sender] = items[start].Transfer.Nonce
		} else if index == len(queue.items) {
			delete(pass.unsent, sender)
		}
		isTruncated = isTruncated || index < len(queue.items)
		chains.addChain(queue.member, items[start:])
	}
	selected := chains.selectFairly(pass.slot, totalLimit-pass.sentCount)
	taken.Transfers, taken.PreviousIndices = slices.Grow(taken.Transfers, len(selected)), slices.Grow(taken.PreviousIndices, len(selected))
	for _, current := range selected {
		previousIndex := int32(NoIndex)
		if current.targetSlot > 0 && current.targetSlot+1 == pass.slot {
			previousIndex = current.sentIndex
		}
		current.forwardingMark = forwardingMark{pass.slot, int32(taken.firstIndex + len(taken.Transfers))}
		pass.sentCounts[current.Transfer.GetSender()]++
		taken.Transfers, taken.PreviousIndices = append(taken.Transfers, current.SignedTransfer), append(taken.PreviousIndices, previousIndex)
	}
	pass.sentCount += len(selected)
	if len(selected) == len(items) && !isTruncated {
		pass.unsent = map[uint64]uint64{}
	}
}

// takeLogPage returns the log's next block's worth once in a slot, and wraps around. The head of a halted node does not
// advance, so the queues in memory would never make room for those on disk. It may be orphaned, so pages start at the finalized nonces.
func (p *Pool) takeLogPage() (transfers []types.SignedTransfer) {
	pass := &p.forwarding
	if pass.logPageSlot == pass.slot {
		return nil
	}
	defer p.log.lock()()
	position, start, hasMore := 0, pass.logPosition, false
	superseded := newSupersededFilter(p.view.FinalizedState)
	p.log.scanVolumes(p.log.ListVolumes(), func(entry *LogEntry) bool {
		position++
		switch {
		case superseded.isSuperseded(entry) || position <= start || !p.isUnfinalizedAndValid(entry):
		case pass.sentCount < p.queues.blockLength:
			transfers, pass.logPosition = append(transfers, entry.Signed), position
			pass.sentCount++
		default:
			hasMore = true
		}
		return !hasMore
	})
	pass.logPageSlot = pass.slot
	if !hasMore {
		pass.logPosition = 0
	}
	return transfers
}

// isUnfinalizedAndValid also accepts the finalized key for a transfer that the head includes, since a later rotation may be orphaned too.
func (p *Pool) isUnfinalizedAndValid(entry *LogEntry) bool {
	sender, nonce := entry.Signed.Transfer.GetSender(), entry.Signed.Transfer.Nonce
	head, finalized := p.view.HeadState.Accounts.Get(sender), p.view.FinalizedState.Accounts.Get(sender)
	if head == nil || isPassed(p.view.FinalizedState, sender, nonce) {
		return false
	}
	return entry.isVerifiedBy(head) || nonce < head.Nonce && finalized != nil && entry.isVerifiedBy(finalized)
}

// HasLogEntries reports whether the node may hold a transfer, queued or not.
func (p *Pool) HasLogEntries() bool {
	return slices.ContainsFunc(p.log.ListVolumes(), func(volume uint32) bool {
		return !p.log.Scan(volume, func(*LogEntry) bool { return false })
	})
}
