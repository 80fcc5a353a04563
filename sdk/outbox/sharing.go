package outbox

import (
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// A member's writers share its window of references. The limits here only avoid the result unchecked,
// which costs a round of finality and an account's order; no payment's safety rests on them (journal/bank-latency.md).
const (
	// Beside another writer, the member has at most maxSharedTransfers with a stamp and without a final result.
	// With half of the ledger's window each, neither evicts an entry that the other has not read.
	maxSharedTransfers = types.ReferenceWindow / 2
	// sharingSlots is how long that lasts after the latest transfer of a concurrent writer was read.
	sharingSlots = 4
	// maxSharedTurnTransfers of one account are stamped at a time then, so that a large file leaves some to other accounts.
	maxSharedTurnTransfers = 256
)

// windowSharing is what this process knows of a member's other writers.
type windowSharing struct {
	// This process has stamped payments from firstHeight until stampedAt, without a pause of sharingSlots.
	firstHeight uint32
	stampedAt   time.Time
	// concurrentUntil follows a transfer that another writer has signed since firstHeight. recentUntil follows any
	// transfer of another writer, which after a restart or a failover has stopped.
	concurrentUntil, recentUntil time.Time
	// finalizedSlot, unless 0, has the latest transfer of another writer that the current read has found, with finalizedStamp.
	finalizedSlot  uint64
	finalizedStamp storage.Stamp
	// exposedHeight is the checked height that covers every such transfer so far. An earlier stamp can still become unchecked.
	exposedHeight uint32

	// If isLimited, only remainingCount payments may get a stamp in the current call of takeBatches.
	isLimited      bool
	remainingCount int
}

// stampLimiter applies those limits. Only the loop may use it.
type stampLimiter struct {
	*environment
	members [types.MaxMembers]windowSharing
	// hasOtherWriter is false if no limit can apply until the next sight of another writer's stamp.
	hasOtherWriter bool
}

func (l *stampLimiter) isStamping(sharing *windowSharing) bool {
	return l.commandTime.Sub(sharing.stampedAt) < sharingSlots*l.slotDuration
}

// reserveStamps reports whether count transfers may get a stamp with checkedHeight, and counts them.
func (l *stampLimiter) reserveStamps(member uint64, count int, checkedHeight uint32) bool {
	sharing := &l.members[member]
	if sharing.isLimited && sharing.remainingCount < count {
		return false
	}
	if !l.isStamping(sharing) {
		sharing.firstHeight = checkedHeight
	}
	sharing.remainingCount, sharing.stampedAt = sharing.remainingCount-count, l.commandTime
	return true
}

// resetLimits precedes the taking of batches. A member is limited while one of its stamps is that of another writer than writerID, or
// older than that one's transfers. Beside a writer that may have stopped it is otherwise limited only with a backlog, such as a file.
// If that writer continues, a steady load has at most one round's transfers unchecked, and those would have waited for the limit anyway.
func (l *stampLimiter) resetLimits(queues map[uint64]*senderQueue, writerID uint32) {
	if !l.hasOtherWriter {
		return
	}
	l.hasOtherWriter = false
	for index := range l.members {
		sharing := &l.members[index]
		sharing.isLimited, sharing.remainingCount = l.commandTime.Before(sharing.concurrentUntil) || sharing.finalizedSlot != 0, maxSharedTransfers
		l.hasOtherWriter = l.hasOtherWriter || sharing.isLimited || l.commandTime.Before(sharing.recentUntil)
	}
	var backlogs [types.MaxMembers]int
	for _, q := range queues {
		member, stamp := l.getQueueMember(q), q.getOldestStamp()
		sharing := &l.members[member]
		isExposed := stamp.Writer != 0 && (stamp.Writer != writerID || stamp.CheckedHeight < sharing.exposedHeight)
		l.hasOtherWriter = l.hasOtherWriter || isExposed
		if q.isSending() {
			if len(q.pending) > 0 || q.findFirstWaiting().stamp.Writer != 0 { // Otherwise its stamps are freed only after it gets another.
				sharing.remainingCount -= q.stampedCount
			}
			backlogs[member] += q.queuedCount - q.stampedCount
			sharing.isLimited = sharing.isLimited || isExposed || backlogs[member] > maxSharedTransfers && l.commandTime.Before(sharing.recentUntil)
		}
	}
}

// isSending is false for a queue whose stamps this process will not free: no caller has released it, or it cannot be sent for now.
func (q *senderQueue) isSending() bool {
	return q.sendableSequence > 0 && q.failure == nil && q.keyOutage.startedAt.IsZero() && (len(q.pending) > 0 || q.hasSendableWaiting())
}

func (q *senderQueue) getOldestStamp() storage.Stamp {
	if len(q.pending) > 0 {
		return q.pending[0].stamp
	}
	if first := q.waiting.findFirst(); first != nil {
		return first.stamp
	}
	return storage.Stamp{}
}

// getTurnLength returns how many payments of one account of member may get a transfer in one batch.
func (l *stampLimiter) getTurnLength(member uint64) int {
	if l.members[member].isLimited {
		return maxSharedTurnTransfers
	}
	return math.MaxInt32
}

// noteOtherWriter follows the sight of another writer's stamp. Writer 0 has no height that shows when it signed.
func (l *stampLimiter) noteOtherWriter(member uint64, stamp storage.Stamp) {
	sharing := &l.members[member]
	l.hasOtherWriter = true
	sharing.recentUntil = l.commandTime.Add(l.slotDuration + l.slotDuration/4) // It covers the next slot's first block.
	if l.isStamping(sharing) && (stamp.CheckedHeight > sharing.firstHeight || stamp.Writer == 0) {
		sharing.concurrentUntil = l.commandTime.Add(sharingSlots * l.slotDuration)
	}
}

// noteFinalizedStamp follows another writer's transfer in a finalized block of slot, which may be history.
func (l *stampLimiter) noteFinalizedStamp(member, slot uint64, stamp storage.Stamp) {
	l.members[member].finalizedSlot, l.members[member].finalizedStamp, l.hasOtherWriter = slot, stamp, true
}

// handleReadEnd ends a read of member up to finalizedSlot. Older transfers than sharingSlots are history.
func (l *stampLimiter) handleReadEnd(member, finalizedSlot uint64, checkedHeight uint32) {
	sharing := &l.members[member]
	if sharing.finalizedSlot != 0 {
		sharing.exposedHeight = checkedHeight
	}
	if sharing.finalizedSlot != 0 && sharing.finalizedSlot+sharingSlots > finalizedSlot {
		l.noteOtherWriter(member, sharing.finalizedStamp)
	}
	sharing.finalizedSlot = 0
}
