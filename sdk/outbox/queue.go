package outbox

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// This file implements storage.Queue. Its result depends only on the frames, so all processes of a file have one queue.

func (s *submitter) ApplyPayment(payment storage.Payment) {
	if e := s.entries[payment.UETR]; e != nil {
		if Payment(payment).isVoid() && !e.isVoid() {
			s.applyReplacement(e)
		}
		return
	}
	s.lastSequence++
	e := &entry{Payment: Payment(payment), sequence: s.lastSequence, isCancelled: s.earlyCancellations[payment.UETR]}
	delete(s.earlyCancellations, payment.UETR)
	e.isInstant = e.Amount > 0 && e.hasTimeLimit() && s.findQueued(e.deriveReference(instantClaimDomain), e.Sender) != nil
	s.entries[e.UETR] = e
	q := s.queues[e.Sender]
	if q == nil {
		q = &senderQueue{account: s.store.GetAccount(e.Sender), needsBranch: true, needsProbe: true}
		s.queues[e.Sender] = q
	}
	q.queuedCount++
	q.addWaiting(e)
	q.attachToForeign(e)
	if s.options.DeliverAll {
		s.releasePayment(e)
	}
}

func (s *submitter) ApplyStamp(uetr UETR, stamp storage.Stamp) {
	e := s.entries[uetr]
	if e == nil || e.stamp == stamp {
		return
	}
	q := s.queues[e.Sender]
	q.setStamp(e, stamp)
	if stamp.Writer != s.writer.id {
		s.limiter.noteOtherWriter(s.getQueueMember(q), stamp)
	}
}

func (s *submitter) ApplyCancellation(uetr UETR) {
	if e := s.entries[uetr]; e != nil {
		e.isCancelled = true
	} else {
		s.earlyCancellations[uetr] = true
	}
}

// ApplyRemoval ends a payment whose UETR another account has decided.
func (s *submitter) ApplyRemoval(uetr UETR) {
	if e := s.entries[uetr]; e != nil {
		q := s.queues[e.Sender]
		s.removeEntry(q, e, nil)
		s.handleQueueChange(q)
	}
}

func (s *submitter) ApplyRecord(r *storage.Record) {
	q := s.queues[r.Sender]
	if q == nil {
		return
	}
	e := s.findQueued(r.UETR, r.Sender)
	switch {
	case e != nil && isDecision(r):
		if payment := Payment(r.Payment); payment.hasTag() && e.ExpirySlot == r.ExpirySlot && e.hasSameTerms(payment) {
			r.Digest = e.Digest
		}
		s.removeEntry(q, e, r)
	case !r.AdvancesNonce:
		return
	case e == nil:
	case r.Result == types.ResultDuplicate: // The account has no decision, so it is another's, in blocks that are unread.
		s.removeEntry(q, e, nil)
	default:
		s.handleUnchecked(q, e)
	}
	s.advanceQueue(q, r)
	s.handleQueueChange(q)
}

func (s *submitter) CountPayments() int { return len(s.entries) }

func (s *submitter) ListPayments() iter.Seq[storage.QueuedPayment] {
	entries := s.listEntries()
	return func(yield func(storage.QueuedPayment) bool) {
		for _, e := range entries {
			if !yield(storage.QueuedPayment{Payment: storage.Payment(e.Payment), Stamp: e.stamp, IsCancelled: e.isCancelled}) {
				return
			}
		}
	}
}

// listEntries returns the queued payments and claims by sender and in order.
func (s *submitter) listEntries() []*entry {
	return slices.SortedFunc(maps.Values(s.entries), func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.sequence, b.sequence))
	})
}

func (s *submitter) findQueued(uetr UETR, sender uint64) *entry {
	if e := s.entries[uetr]; e != nil && e.Sender == sender {
		return e
	}
	return nil
}

// releasePayment has e sent, after its sender's earlier payments.
func (s *submitter) releasePayment(e *entry) {
	q := s.queues[e.Sender]
	if e.sequence > q.releasedSequence {
		q.releasedSequence, q.check.releaseTime = e.sequence, s.commandTime
	}
	s.reader.followMember(s.getQueueMember(q))
	s.scheduleQueue(q)
}

// removeEntry gives e the result of its account's decision or, if that is nil, uetr_conflict. A claim has no use without its payment.
func (s *submitter) removeEntry(q *senderQueue, e *entry, decision *storage.Record) {
	if claim := s.findQueuedClaim(e); claim != nil {
		s.removeEntry(q, claim, nil)
	}
	delete(s.entries, e.UETR)
	q.queuedCount--
	q.setStamp(e, storage.Stamp{})
	if decision != nil {
		e.setResult(decision)
	} else {
		if t := e.transfer; t != nil && !t.isForeign() {
			q.markForeign(t, t.getPayment()) // A node may hold it.
		}
		e.setConflict()
	}
	s.reportStatus(e)
}

// advanceQueue follows a move of the sender's finalized nonce over r, or a decision after a gap.
func (s *submitter) advanceQueue(q *senderQueue, r *storage.Record) {
	if len(q.pending) > 0 && q.pending[0].id == r.ID {
		if q.includedCount == 0 {
			s.countInclusions(q, 1)
		}
		q.removeFirst()
	} else {
		s.replaceTransfers(q, 0)
		q.needsBranch, q.isBlocked = true, false
	}
	if q.isBehind {
		q.isBehind, q.isBlocked = false, false
		q.failure, q.historyError = nil, nil
	}
}

// handleQueueChange deletes q if it has no payment left, and otherwise schedules it.
func (s *submitter) handleQueueChange(q *senderQueue) {
	if q.queuedCount > 0 {
		s.scheduleQueue(q)
		return
	}
	q.truncate(0) // Only foreign transfers can remain.
	delete(s.queues, q.account.Index)
}

func (s *submitter) reportStatus(e *entry) {
	if s.options.OnStatus != nil && s.store.IsLoaded() && !e.isClaim() {
		s.options.OnStatus(Result{Payment: e.Payment, TransferStatus: e.getStatus()})
	}
}
