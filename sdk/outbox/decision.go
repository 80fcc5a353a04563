package outbox

import (
	"fmt"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// verdict tells whether the transfer that has decided a UETR is that of a request. Only verdictDifferent means "not paid".
type verdict uint8

const (
	// verdictUnread: the ledger has decided the UETR in a block that the outbox has not read.
	verdictUnread verdict = iota
	verdictSame
	verdictDifferent
	// verdictUnverified: nothing is proved to differ, and the business details or the accounts cannot be compared.
	verdictUnverified
)

var errUnreadDecision = fmt.Errorf("%w: the ledger has decided this UETR in a block that the outbox lacks, so the payment may have settled; "+
	"add a node or an archive that has the member's history", sdk.ErrHistoryUnavailable)

// request is a caller's question about a UETR. An instant one needs an instant claim with its own ExpirySlot.
type request struct {
	Payment
	isInstant bool
}

// evidence is what the outbox has of a member's decision.
type evidence struct {
	// decided is nil if the decision is unread. Its Digest is zero unless that was confirmed.
	decided *Payment
	// claim and instantClaim, unless nil, precede its transfer.
	claim, instantClaim *storage.Record
	// isUnclaimed is set if decided has no claim, and none can be in a gap.
	isUnclaimed bool
	// isReceived is set by a beneficiary that has read every block in which a claim could be. An incoming
	// transfer with neither an instant claim nor a tag is then proved to name no instant message.
	isReceived bool
}

// findEvidence takes a finalized result.
func (e *environment) findEvidence(result *Result) (found evidence, err error) {
	found.decided = &result.Payment
	if !result.hasTimeLimit() {
		return found, nil
	}
	instantClaim, err := e.findInstantClaim(result.Payment)
	if err != nil || isClaimOf(instantClaim, result.ID) {
		return evidence{decided: found.decided, instantClaim: instantClaim}, err
	}
	claim, err := e.findClaim(result.Payment)
	if isClaimOf(claim, result.ID) {
		found.claim = claim
	}
	found.isUnclaimed = found.claim == nil && e.store.GetMember(e.getMember(result.Sender)).OutgoingGap.IsEmpty()
	return found, err
}

// adoptAccounts returns payment with the accounts of known, if a change of the mapping can explain that they differ.
// A transfer without an expiry_slot has neither a tag nor a claim, so it was sent without details.
func (e *environment) adoptAccounts(payment, known Payment) Payment {
	if e.options.HasMappedAccounts && payment.hasDigest() && payment.Amount == known.Amount && known.ExpirySlot != 0 {
		payment.Sender, payment.Recipient = known.Sender, known.Recipient
	}
	return payment
}

// compareDecision is the only comparison of a request with the decision, or the queued payment, of its sender's member.
// It reads neither the file nor a key, and is safe for concurrent use.
func (e *environment) compareDecision(r request, found evidence) verdict {
	if found.decided == nil {
		return verdictUnread
	}
	decided := *found.decided
	payment := e.adoptAccounts(r.Payment, decided)
	switch {
	case decided.isVoid():
		return verdictSame
	case !payment.hasSameTerms(decided):
		return verdictDifferent
	case !r.hasSameTerms(decided) && found.isUnclaimed && !decided.hasDigest(): // It was sent without details, so by no mapping.
		return verdictDifferent
	case !r.isInstant && !payment.hasDigest():
		return verdictSame
	case found.instantClaim != nil:
		if !r.isInstant { // A plain payment keeps its first ExpirySlot.
			payment.ExpirySlot = decided.ExpirySlot
		}
		if !hasSameFingerprint(found.instantClaim.ExpirySlot, NewInstantPayment(payment).buildClaim(0).ExpirySlot) {
			return verdictDifferent
		}
	case payment.hasOtherDetails(decided) || found.isReceived && !decided.hasTag():
		return verdictDifferent
	case r.isInstant || !decided.hasDigest():
		return verdictUnverified
	}
	if !r.hasSameTerms(decided) { // The mapping has changed, or the message's group header, which no digest covers.
		return verdictUnverified
	}
	return verdictSame
}

// buildResult returns the answer to payment, for which known has the verdict v. It leaves a rejection
// as it is with verdictUnverified: no money has moved, whatever the details were.
func (e *environment) buildResult(payment Payment, known Result, v verdict) Result {
	switch {
	case v == verdictUnread:
		return Result{Payment: payment, TransferStatus: sdk.TransferStatus{Status: sdk.StatusPending}}
	case v == verdictDifferent:
		return Result{Payment: payment, TransferStatus: sdk.TransferStatus{Status: sdk.StatusRejected, Reason: ReasonConflict, Finalized: true}}
	case v == verdictUnverified && known.Status == sdk.StatusSettled:
		known.Status = StatusUnverified
	}
	return Result{Payment: e.adoptAccounts(payment, known.Payment), TransferStatus: known.TransferStatus}
}

// compareEntry returns the answer to a caller that waits for e with payment. Outside the loop, e must be at StageFinalized.
func (e *environment) compareEntry(payment Payment, queued *entry) (Result, verdict) {
	known, found, compared := Result{Payment: queued.Payment, TransferStatus: queued.getStatus()}, evidence{}, payment
	if queued.stage != StageFinalized {
		return e.buildResult(payment, known, verdictSame), verdictSame
	}
	if queued.transfer != nil {
		known.Payment, found.decided = queued.getDecidedPayment(), &known.Payment
	}
	if queued.hasTag() && queued.Digest == payment.Digest { // The caller's copy lacks the tag.
		compared.ExpirySlot = queued.ExpirySlot
	}
	v := e.compareDecision(request{Payment: compared}, found)
	return e.buildResult(payment, known, v), v
}
