package outbox

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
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

// uetrRecords is what the file has of one UETR, for every member.
type uetrRecords struct {
	// queued may be nil.
	queued    *entry
	decisions []storage.Record
	// preemptedSenders have a duplicate or a cancellation, which shows that another account of their member has decided the UETR.
	preemptedSenders []uint64
}

func (p *paymentTable) findUETRRecords(uetr UETR) (uetrRecords, error) {
	records, err := p.store.FindRecords(uetr)
	found := uetrRecords{queued: p.entries[uetr]}
	for index := range records {
		if r := &records[index]; r.Result == types.ResultDuplicate || Payment(r.Payment).isCancellation() {
			found.preemptedSenders = append(found.preemptedSenders, r.Sender)
		}
	}
	found.decisions = slices.DeleteFunc(selectDecisions(records), func(r storage.Record) bool {
		return p.findQueued(uetr, r.Sender) != nil || Payment(r.Payment).isCancellation()
	})
	return found, err
}

// listResults returns the queued payment, and then the decisions in their order.
func (u uetrRecords) listResults() (known []Result) {
	if u.queued != nil {
		known = append(known, Result{Payment: u.queued.Payment, TransferStatus: u.queued.getStatus()})
	}
	for _, r := range u.decisions {
		known = append(known, Result{Payment: Payment(r.Payment), TransferStatus: newFinalStatus(r.ID, *r.Block, r.Index, r.Result)})
	}
	return known
}

// findKnown returns the queued payment with uetr, and the decisions of any sender.
func (p *paymentTable) findKnown(uetr UETR) ([]Result, error) {
	records, err := p.findUETRRecords(uetr)
	return records.listResults(), err
}

// isPreempted reports whether records show a decision by the member of sender, even if they lack it.
func (e *environment) isPreempted(records uetrRecords, sender uint64) bool {
	return slices.ContainsFunc(records.preemptedSenders, func(other uint64) bool { return e.hasSameMember(sender, other) })
}

// findMemberIndex returns, among the payments with one UETR, the index of that of the member of sender, or -1. Before
// protocol version 3 a member can have several. A settled one then comes first, so that no rejection hides it.
func (e *environment) findMemberIndex(known []Result, sender uint64) int {
	selected := -1
	for index, result := range known {
		if e.hasSameMember(result.Sender, sender) && e.hasSameMember(sender, result.Sender) && (selected < 0 || result.Status == sdk.StatusSettled) {
			selected = index
		}
	}
	return selected
}

// findSenderIndex is findMemberIndex, but prefers the payment of sender itself.
func (e *environment) findSenderIndex(known []Result, sender uint64) int {
	if index := slices.IndexFunc(known, func(other Result) bool { return other.Sender == sender }); index >= 0 {
		return index
	}
	return e.findMemberIndex(known, sender)
}

// findMemberResult returns the queued payment or the decision with uetr of the member of sender, or nil.
// With isUnread, only a duplicate shows that there is one.
func (p *paymentTable) findMemberResult(uetr UETR, sender uint64) (_ *Result, isUnread bool, _ error) {
	records, err := p.findUETRRecords(uetr)
	known := records.listResults()
	if index := p.findMemberIndex(known, sender); index >= 0 {
		return &known[index], false, err
	}
	return nil, p.isPreempted(records, sender), err
}

// findMemberDecision is findMemberResult for the record that is the result of payment.
func (p *paymentTable) findMemberDecision(payment Payment) (_ *storage.Record, isUnread bool, _ error) {
	records, err := p.findUETRRecords(payment.UETR)
	records.queued = nil
	if index := p.findSenderIndex(records.listResults(), payment.Sender); index >= 0 {
		return &records.decisions[index], false, err
	}
	return nil, p.isPreempted(records, payment.Sender), err
}

// findEntry returns nil if payment is neither queued nor final.
func (p *paymentTable) findEntry(payment Payment) (*entry, error) {
	if e := p.entries[payment.UETR]; e != nil && (e.Sender == payment.Sender || p.hasSameMember(payment.Sender, e.Sender)) &&
		(e.isVoid() || e.hasSameTerms(p.adoptAccounts(payment, e.Payment))) {
		return e, nil
	}
	decision, isUnread, err := p.findMemberDecision(payment)
	if err != nil || decision == nil && !isUnread {
		return nil, err
	}
	e := &entry{Payment: payment}
	if decision != nil {
		e.Payment = Payment(decision.Payment)
	}
	e.setDecision(decision)
	return e, nil
}
