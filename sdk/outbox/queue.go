package outbox

import (
	"iter"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// queueUpdater implements storage.Queue. Its result depends only on the frames, so all processes of a file have one queue.
type queueUpdater struct {
	*environment
	payments  *paymentTable
	writer    *writer
	scheduler *scheduler
	session   *nodeSession
	sequencer *sequencer

	// earlyCancellations has the UETRs that a snapshot cancels before it lists their payments.
	earlyCancellations map[UETR]bool
}

func (u *queueUpdater) ApplyPayment(payment storage.Payment) {
	if e := u.payments.entries[payment.UETR]; e != nil {
		if Payment(payment).isVoid() && !e.isVoid() {
			u.payments.applyReplacement(e)
		}
		return
	}
	u.payments.lastSequence++
	e := &entry{Payment: Payment(payment), sequence: u.payments.lastSequence, isCancelled: u.earlyCancellations[payment.UETR]}
	delete(u.earlyCancellations, payment.UETR)
	e.isInstant = e.Amount > 0 && e.hasTimeLimit() && u.payments.findQueued(e.deriveReference(instantClaimDomain), e.Sender) != nil
	u.payments.entries[e.UETR] = e
	q := u.payments.queues[e.Sender]
	if q == nil {
		q = &senderQueue{environment: u.environment, account: u.store.GetAccount(e.Sender), needsBranch: true, needsProbe: true}
		u.payments.queues[e.Sender] = q
	}
	q.queuedCount++
	q.addWaiting(e)
	q.attachToForeign(e)
	if u.options.DeliverAll {
		u.scheduler.releasePayment(e)
	}
}

func (u *queueUpdater) ApplyStamp(uetr UETR, stamp storage.Stamp) {
	e := u.payments.entries[uetr]
	if e == nil {
		return
	}
	q, isNew := u.payments.queues[e.Sender], e.stamp != stamp
	q.setStamp(e, stamp)
	if isNew && stamp.Writer != u.writer.id {
		u.writer.limiter.noteOtherWriter(u.getQueueMember(q), stamp)
	}
}

func (u *queueUpdater) ApplyCancellation(uetr UETR) {
	if e := u.payments.entries[uetr]; e != nil {
		e.isCancelled = true
	} else {
		u.earlyCancellations[uetr] = true
	}
}

// ApplyRemoval ends a payment whose UETR another account has decided.
func (u *queueUpdater) ApplyRemoval(uetr UETR) {
	if e := u.payments.entries[uetr]; e != nil {
		q := u.payments.queues[e.Sender]
		u.payments.removeEntry(q, e, nil)
		u.scheduler.handleQueueChange(q)
	}
}

func (u *queueUpdater) ApplyRecord(r *storage.Record) {
	q := u.payments.queues[r.Sender]
	if q == nil {
		return
	}
	e := u.payments.findQueued(r.UETR, r.Sender)
	switch {
	case e != nil && Payment(r.Payment).isCancellation(): // It follows another account's decision.
		u.payments.removeEntry(q, e, nil)
	case e != nil && isDecision(r):
		if payment := Payment(r.Payment); payment.hasTag() && e.ExpirySlot == r.ExpirySlot && e.hasSameTerms(payment) {
			r.Digest = e.Digest
		}
		u.payments.removeEntry(q, e, r)
	case !r.AdvancesNonce:
		return
	case e == nil:
	case r.Result == types.ResultDuplicate: // The account has no decision, so it is another's, in blocks that are unread.
		u.payments.removeEntry(q, e, nil)
	default:
		u.writer.handleUnchecked(q, e)
	}
	u.advanceQueue(q, r)
	u.scheduler.handleQueueChange(q)
}

func (u *queueUpdater) CountPayments() int { return len(u.payments.entries) }

func (u *queueUpdater) ListPayments() iter.Seq[storage.QueuedPayment] {
	entries := u.payments.listEntries()
	return func(yield func(storage.QueuedPayment) bool) {
		for _, e := range entries {
			if e.replaced != nil && !yield(storage.QueuedPayment{Payment: storage.Payment(*e.replaced)}) { // ApplyPayment replaces it again.
				return
			}
			if !yield(storage.QueuedPayment{Payment: storage.Payment(e.Payment), Stamp: u.payments.queues[e.Sender].getStoredStamp(e), IsCancelled: e.isCancelled}) {
				return
			}
		}
	}
}

// advanceQueue follows a move of the sender's finalized nonce over r, or a decision after a gap.
func (u *queueUpdater) advanceQueue(q *senderQueue, r *storage.Record) {
	if len(q.pending) > 0 && q.pending[0].id == r.ID {
		if q.includedCount == 0 {
			u.session.countInclusions(q, 1)
		}
		q.removeFirst()
	} else {
		u.sequencer.replaceTransfers(q, 0)
		q.needsBranch, q.isBlocked = true, false
	}
	if q.isBehind {
		q.isBehind, q.isBlocked = false, false
		q.failure, q.historyError = nil, nil
	}
}
