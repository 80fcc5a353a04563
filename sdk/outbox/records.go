package outbox

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// isDecision reports whether r is its sender's use of its UETR. A cancellation is, whatever its result.
func isDecision(r *storage.Record) bool {
	return !types.IsIgnored(r.Result) || Payment(r.Payment).isCancellation()
}

// selectDecisions reorders records, which have one UETR. For each sender it returns the settled transfers, or else the first decision.
func selectDecisions(records []storage.Record) []storage.Record {
	records = slices.DeleteFunc(records, func(r storage.Record) bool { return !isDecision(&r) })
	slices.SortFunc(records, func(a, b storage.Record) int {
		return cmp.Or(
			cmp.Compare(a.Sender, b.Sender),
			cmp.Compare(min(a.Result, 1), min(b.Result, 1)), // ResultSettled is 0.
			cmp.Compare(a.ID.Nonce(), b.ID.Nonce()),
			slices.Compare(b.Digest[:], a.Digest[:]), // The copy with a digest comes first.
		)
	})
	return slices.CompactFunc(records, func(a, b storage.Record) bool {
		return a.Sender == b.Sender && (a.ID == b.ID || a.Result != types.ResultSettled || b.Result != types.ResultSettled)
	})
}

// findDecision returns the first of selectDecisions that has uetr and isMatch, or nil.
func (e *environment) findDecision(uetr UETR, isMatch func(Payment) bool) (*storage.Record, error) {
	records, err := e.store.FindRecords(uetr)
	records = selectDecisions(records)
	index := slices.IndexFunc(records, func(r storage.Record) bool { return isMatch(Payment(r.Payment)) })
	if index < 0 {
		return nil, err
	}
	return &records[index], nil
}

func (e *environment) findSenderDecision(uetr UETR, sender uint64) (*storage.Record, error) {
	return e.findDecision(uetr, func(payment Payment) bool { return payment.Sender == sender })
}

// findKnown returns the queued payment with uetr, and the decisions of any sender. A transfer that
// the ledger has ignored as a duplicate stands for its member's decision if that is in a gap.
func (p *paymentTable) findKnown(uetr UETR) (known []Result, err error) {
	if e := p.entries[uetr]; e != nil {
		known = append(known, Result{Payment: e.Payment, TransferStatus: e.getStatus()})
	}
	records, err := p.store.FindRecords(uetr)
	var duplicates []Payment
	for index := range records {
		if records[index].Result == types.ResultDuplicate && !isDecision(&records[index]) {
			duplicates = append(duplicates, Payment(records[index].Payment))
		}
	}
	for _, r := range selectDecisions(records) {
		if payment := Payment(r.Payment); p.findQueued(uetr, r.Sender) == nil && !payment.isCancellation() {
			known = append(known, Result{Payment: payment, TransferStatus: newFinalStatus(r.ID, *r.Block, r.Index, r.Result)})
		}
	}
	for _, payment := range duplicates {
		if !slices.ContainsFunc(known, func(other Result) bool { return p.hasSameMember(other.Sender, payment.Sender) }) {
			known = append(known, Result{Payment: payment, TransferStatus: conflictStatus})
		}
	}
	return known, err
}

// findEntry returns nil if payment is neither queued nor final.
func (p *paymentTable) findEntry(payment Payment) (*entry, error) {
	if e := p.entries[payment.UETR]; e != nil && (e.hasSameTerms(payment) || p.isVoidFor(e.Payment, payment.Sender)) {
		return e, nil
	}
	e := &entry{Payment: payment}
	decision, err := p.findDecision(payment.UETR, func(other Payment) bool { return other.Sender == payment.Sender || p.isVoidFor(other, payment.Sender) })
	if err != nil {
		return nil, err
	}
	if decision != nil {
		e.setResult(decision)
		return e, nil
	}
	known, err := p.findKnown(payment.UETR)
	if !slices.ContainsFunc(known, func(other Result) bool { return other.Finalized && p.hasSameMember(other.Sender, payment.Sender) }) {
		return nil, err
	}
	e.setConflict() // It may have left the queue since it was enqueued.
	return e, nil
}
