package outbox

import (
	"cmp"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// paymentTable has the queued payments and claims. Only the loop may use it.
type paymentTable struct {
	*environment

	entries      map[UETR]*entry
	queues       map[uint64]*senderQueue // By sender, for those with queued payments.
	lastSequence uint64
}

func (p *paymentTable) findQueued(uetr UETR, sender uint64) *entry {
	if e := p.entries[uetr]; e != nil && e.Sender == sender {
		return e
	}
	return nil
}

// listEntries returns the queued payments and claims by sender and in order.
func (p *paymentTable) listEntries() []*entry {
	return slices.SortedFunc(maps.Values(p.entries), func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.sequence, b.sequence))
	})
}

// removeEntry gives e the result of its account's decision or, if that is nil, uetr_conflict. A claim has no use without its payment.
func (p *paymentTable) removeEntry(q *senderQueue, e *entry, decision *storage.Record) {
	if claim := p.findQueuedClaim(e); claim != nil {
		p.removeEntry(q, claim, nil)
	}
	delete(p.entries, e.UETR)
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
	p.reportStatus(e)
}

func (p *paymentTable) reportStatus(e *entry) {
	if p.options.OnStatus != nil && p.store.IsLoaded() && !e.isClaim() {
		p.options.OnStatus(Result{Payment: e.Payment, TransferStatus: e.getStatus()})
	}
}

// findNextEntry returns the first waiting payment of q, or nil, and what gets the next transfer: that payment or its claim.
func (p *paymentTable) findNextEntry(q *senderQueue) (payment, next *entry) {
	payment = q.findFirstWaiting()
	if claim := p.findQueuedClaim(payment); claim != nil && claim.transfer == nil && !payment.isCancelled {
		return payment, claim
	}
	return payment, payment
}

// hasPendingTransfers reports whether the node holds a transfer that the head does not include.
func (p *paymentTable) hasPendingTransfers() bool {
	for _, q := range p.queues {
		if q.heldCount > q.includedCount {
			return true
		}
	}
	return false
}

// isIncludedThrough reports whether the head includes every submitted payment up to sequence.
func (p *paymentTable) isIncludedThrough(sequence uint64) bool {
	for _, q := range p.queues {
		if q.failure == nil && q.getOldestSequence() <= min(sequence, q.releasedSequence) {
			return false
		}
	}
	return true
}

func (p *paymentTable) isAwaitingFinality() bool {
	for _, q := range p.queues {
		if q.releasedSequence > 0 && q.failure == nil && len(q.pending) > 0 {
			return true
		}
	}
	return false
}

func (p *paymentTable) isAwaitingInclusion() bool {
	for _, q := range p.queues {
		if q.releasedSequence > 0 && q.failure == nil && len(q.pending) > q.includedCount {
			return true
		}
	}
	return false
}
