package outbox

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// From protocol version 3 on, the ledger decides each UETR of a member once (spec/paying-once.md). The outbox meets PAY-WRITER-2 so:
//  1. A payment leaves the queue with the record of any decision by its member, and gets a height only up to which every record is stored.
//  2. The queue has one payment for each UETR, which keeps its account until it is decided.
//  3. A senderQueue signs no transfer after one with its UETR, until that one is final and unchecked.

// writer is this process's identity in the ledger, and what it has read of each member.
type writer struct {
	*environment
	payments *paymentTable
	outgoing *outgoingReader

	limiter stampLimiter
	// id is never taken from the file, which may be a copy that another process uses.
	id uint32
	// isActive is set once a finalized block has protocol version 3 (PAY-WRITER-1).
	isActive bool
	members  [types.MaxMembers]writerMember
	stamps   *storage.StampWriter
	// isAwaitingRead is set if a queue is blocked until the end of the next read.
	isAwaitingRead bool
}

type writerMember struct {
	// checkedHeight is that of the finalized block at which the last read has ended.
	checkedHeight uint32
	// hasHeight is false before the first read, and from a result unchecked to the end of that read.
	hasHeight bool
}

// setStamp keeps stampedCount and tentative. stamp is zero for a payment that needs a new one, or none.
func (q *senderQueue) setStamp(e *entry, stamp storage.Stamp) {
	if e.stamp.Writer != 0 {
		q.stampedCount -= e.countTransfers()
		if index := slices.Index(q.tentative, e); index >= 0 {
			q.tentative = slices.Delete(q.tentative, index, index+1)
		}
	}
	e.stamp = stamp
	if e.stamp.Writer != 0 {
		q.stampedCount += e.countTransfers()
	}
}

// getStoredStamp returns the stamp that the file has for e.
func (q *senderQueue) getStoredStamp(e *entry) storage.Stamp {
	if e.stamp.Writer == 0 || slices.Contains(q.tentative, e) {
		return storage.Stamp{}
	}
	return e.stamp
}

// hasStamp is assignStamp for a caller that needs only the payments that a node can have already.
func (w *writer) hasStamp(q *senderQueue, e *entry) bool {
	return !w.isActive || e.stamp.Writer != 0 && w.assignStamp(q, e)
}

// assignStamp reports whether e can be signed. A new stamp is tentative until storeStamp.
func (w *writer) assignStamp(q *senderQueue, e *entry) bool {
	if !w.isActive {
		return true
	}
	member, claim := &w.members[w.getQueueMember(q)], w.payments.findQueuedClaim(e)
	stamp := storage.Stamp{Writer: w.id, CheckedHeight: member.checkedHeight}
	switch {
	// With a newer stamp than its claim, the payment could settle although the claim is unchecked.
	case claim != nil && claim.transfer != nil && claim.transfer.stamp.Writer != 0 && claim.transfer.stamp != e.stamp:
		stamp = claim.transfer.stamp
	case e.stamp.Writer != 0:
		return true
	case !member.hasHeight || !w.limiter.reserveStamps(w.getQueueMember(q), e.countTransfers(), member.checkedHeight):
		w.isAwaitingRead = true
		return false
	}
	if q.getStoredStamp(e).Writer != 0 { // A node may have it already.
		w.stamps.PutStamp(e.UETR, stamp)
		return true
	}
	q.setStamp(e, stamp)
	q.tentative = append(q.tentative, e)
	return true
}

// storeStamp precedes the first submission of e, so that every later process of the file derives the same
// transfer, and Cancel does not replace the payment. A lost stamp only makes another transfer, with another writer.
func (w *writer) storeStamp(q *senderQueue, e *entry) {
	if slices.Contains(q.tentative, e) {
		w.stamps.PutStamp(e.UETR, e.stamp)
	}
}

// handleUnchecked has e signed again, with the height of the current read. It keeps its order among the payments without a transfer.
func (w *writer) handleUnchecked(q *senderQueue, e *entry) {
	q.setStamp(e, storage.Stamp{})
	w.members[w.getQueueMember(q)].hasHeight = false
	w.outgoing.trigger.notify() // Another process may have read the block.
	if w.store.IsLoaded() {
		w.statistics.UncheckedCount++
	}
}

// advanceCheckedHeights follows a read of members up to finalized. A gap before it closes the gate.
// It reports whether a queue was blocked until this read.
func (w *writer) advanceCheckedHeights(members []uint64, finalized types.BlockHeader) (wasAwaited bool) {
	w.isActive = w.isActive || finalized.Position.IsSegment()
	isVersion3 := finalized.Position.IsSegment() || w.verifier.GetGenesisVersion() >= types.Version3
	for _, index := range members {
		member := &w.members[index]
		if isVersion3 {
			member.checkedHeight = max(member.checkedHeight, uint32(min(finalized.Height, math.MaxUint32-1)))
			member.hasHeight = true
		}
		w.limiter.handleReadEnd(index, finalized.Position.GetSlot(), member.checkedHeight)
	}
	wasAwaited, w.isAwaitingRead = w.isAwaitingRead, false
	return wasAwaited
}

// findOtherStamp reports whether the transfer of view at offset competes with this process for its member's window.
func (w *writer) findOtherStamp(view *blockView, offset int) (_ storage.Stamp, isOther bool) {
	transfer := &view.transfers[offset].Transfer
	isOther = view.id.Position.IsSegment() && transfer.Reference != [16]byte{} && transfer.Writer != w.id
	return storage.Stamp{Writer: transfer.Writer, CheckedHeight: transfer.CheckedHeight}, isOther
}

// canSign is false for a transfer that only its own outbox can send, or that a cancellation or a transfer with a writer replaces.
func (w *writer) canSign(t *pendingTransfer) bool {
	if t.isForeign() || t.isCancellation != t.entry.isCancelled {
		return false
	}
	return t.isCancellation || t.stamp.Writer != 0 || !w.isActive
}
