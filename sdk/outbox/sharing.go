package outbox

import (
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// A member's writers share its window of references. The limits here only avoid the result unchecked,
// which costs a round of finality; no payment's safety rests on them (journal/bank-latency.md).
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

	// If isLimited, only remainingCount payments may get a stamp in the current call of takeBatches.
	isLimited      bool
	remainingCount int
}

func (s *submitter) getSharing(member uint64) *windowSharing {
	return &s.writer.members[member].sharing
}

func (s *submitter) isStamping(sharing *windowSharing) bool {
	return s.commandTime.Sub(sharing.stampedAt) < sharingSlots*s.slotDuration
}

// reserveStamps reports whether count transfers may get a stamp with checkedHeight, and counts them.
func (s *submitter) reserveStamps(sharing *windowSharing, count int, checkedHeight uint32) bool {
	if sharing.isLimited && sharing.remainingCount < count {
		return false
	}
	if !s.isStamping(sharing) {
		sharing.firstHeight = checkedHeight
	}
	sharing.remainingCount, sharing.stampedAt = sharing.remainingCount-count, s.commandTime
	return true
}

// resetStampLimits precedes the taking of batches. Beside a writer that may have stopped it limits only a backlog, such as a file.
// If that writer continues, a steady load has at most one round's transfers unchecked, and those would have waited for the limit anyway.
func (s *submitter) resetStampLimits() {
	hasOtherWriter := false
	for index := range s.writer.members {
		sharing := &s.writer.members[index].sharing
		sharing.isLimited, sharing.remainingCount = s.commandTime.Before(sharing.concurrentUntil), maxSharedTransfers
		hasOtherWriter = hasOtherWriter || sharing.isLimited || s.commandTime.Before(sharing.recentUntil)
	}
	if !hasOtherWriter {
		return
	}
	var backlogs [types.MaxMembers]int
	for _, q := range s.queues {
		member := s.getQueueMember(q)
		sharing := s.getSharing(member)
		sharing.remainingCount -= q.stampedCount
		backlogs[member] += q.queuedCount - q.stampedCount
		sharing.isLimited = sharing.isLimited || backlogs[member] > maxSharedTransfers && s.commandTime.Before(sharing.recentUntil)
	}
}

// getTurnLength returns how many payments of q may get a transfer in one batch.
func (s *submitter) getTurnLength(q *senderQueue) int {
	if s.writer.isActive && s.getSharing(s.getQueueMember(q)).isLimited {
		return maxSharedTurnTransfers
	}
	return math.MaxInt32
}

// noteOtherWriter follows the sight of another writer's stamp. Writer 0 has no height that shows when it signed.
func (s *submitter) noteOtherWriter(member uint64, stamp storage.Stamp) {
	sharing := s.getSharing(member)
	sharing.recentUntil = s.commandTime.Add(s.slotDuration + s.slotDuration/4) // It covers the next slot's first block.
	if s.isStamping(sharing) && (stamp.CheckedHeight > sharing.firstHeight || stamp.Writer == 0) {
		sharing.concurrentUntil = s.commandTime.Add(sharingSlots * s.slotDuration)
	}
}

// noteFinalizedWriter ends a read of member up to finalizedSlot. Older transfers than sharingSlots are history.
func (s *submitter) noteFinalizedWriter(member, finalizedSlot uint64) {
	sharing := s.getSharing(member)
	if sharing.finalizedSlot != 0 && sharing.finalizedSlot+sharingSlots > finalizedSlot {
		s.noteOtherWriter(member, sharing.finalizedStamp)
	}
	sharing.finalizedSlot = 0
}

// findOtherStamp reports whether the transfer of view at offset competes with this process for its member's window.
func (s *submitter) findOtherStamp(view *blockView, offset int) (_ storage.Stamp, isOther bool) {
	transfer := &view.transfers[offset].Transfer
	isOther = view.id.Position.IsSegment() && transfer.Reference != [16]byte{} && transfer.Writer != s.writer.id
	return storage.Stamp{Writer: transfer.Writer, CheckedHeight: transfer.CheckedHeight}, isOther
}
