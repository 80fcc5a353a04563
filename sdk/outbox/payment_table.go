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
	// removed payments have left the queue in the present command, without a decision of their own account.
	removed []*entry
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

// removeEntry gives e the decision of its account. If that is nil, resolveRemovedEntries finds another
// account's, whose record follows in the file. A claim has no use without its payment.
func (p *paymentTable) removeEntry(q *senderQueue, e *entry, decision *storage.Record) {
	if claim := p.findQueuedClaim(e); claim != nil {
		p.removeEntry(q, claim, nil)
	}
	delete(p.entries, e.UETR)
	q.queuedCount--
	q.setStamp(e, storage.Stamp{})
	if e.stage == StageFinalized { // publishResults has set it, and a caller may be reading it.
		return
	}
	if t := e.transfer; t != nil && (decision == nil || t.id != decision.ID || t.isForeign()) {
		q.detachTransfer(t)
		e.transfer = nil
	}
	if decision == nil && !e.isClaim() && p.store.IsLoaded() {
		p.removed = append(p.removed, e)
		return
	}
	e.setDecision(decision)
	p.reportStatus(e)
}

// resolveRemovedEntries follows each command, and each replay of other processes' frames.
func (p *paymentTable) resolveRemovedEntries() error {
	for ; len(p.removed) > 0; p.removed = p.removed[1:] {
		e := p.removed[0]
		decision, _, err := p.findMemberDecision(e.Payment)
		if err != nil {
			return err
		}
		e.setDecision(decision)
		p.reportStatus(e)
	}
	p.removed = nil
	return nil
}

func (p *paymentTable) reportStatus(e *entry) {
	if p.options.OnStatus == nil || !p.store.IsLoaded() || e.isClaim() || e.transfer == nil {
		return
	}
	payment := e.Payment
	if e.isVoid() && e.stage == StageFinalized { // A void has no result of its own.
		payment = e.getDecidedPayment()
	}
	result, _ := p.compareEntry(payment, e)
	p.options.OnStatus(result)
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
