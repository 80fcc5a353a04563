package outbox

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

func describeConflict(payment, first Payment) error {
	if payment.hasSameTerms(first) {
		return fmt.Errorf("%w, with the same accounts and amount but other business details", ErrConflict)
	}
	return fmt.Errorf("%w, with sender=%d recipient=%d amount=%d minor units", ErrConflict, first.Sender, first.Recipient, first.Amount)
}

// checkExpiry refuses a payment that would expire before first, which has no final result.
func (a *admission) checkExpiry(index int, first Payment) {
	if err := compareExpiry(a.batch[index], first); err != nil {
		a.addConflict(index, fmt.Errorf("%w, %w", ErrConflict, err))
	}
}

// addConflict refuses a payment. A queued one with its UETR is no proof: another outbox may finalize this payment
// instead. A service waits for that decision, because its callers take a conflict for a result.
func (a *admission) addConflict(index int, cause error) {
	payment := a.batch[index]
	if queued := a.payments.entries[payment.UETR]; queued != nil {
		a.requireHistory(a.getMember(queued.Sender)) // It may be final by now.
		if a.options.DeliverAll {
			a.undecided = append(a.undecided, &PaymentError{index, payment.UETR, cause})
			return
		}
		cause = fmt.Errorf("%w; %w", cause, ErrUndecided)
	}
	a.refusals.addError(index, payment, cause)
}

// checkForeignExpiry is compareExpiry for another outbox's transfer, if e is attached to one that has no final result.
// Its error is not ErrConflict: e is stored, as is the rest of its batch, and is sent if that transfer is lost.
func (e *entry) checkForeignExpiry(payment Payment) error {
	if e.stage == StageFinalized || e.isConflict || e.transfer == nil || !e.transfer.isForeign() {
		return nil
	}
	if err := compareExpiry(payment, *e.transfer.foreign); err != nil {
		return fmt.Errorf("the payment is queued, but another outbox has sent its UETR %w; wait for its final result", err)
	}
	return nil
}

// compareExpiry fails if payment would expire before first, which has no final result, and whose expiry cannot change.
// A later expiry is accepted, because first settles within it too, and a caller may compute one for each retry.
func compareExpiry(payment, first Payment) error {
	if !payment.hasTimeLimit() || first.hasTimeLimit() && first.ExpirySlot <= payment.ExpirySlot {
		return nil
	}
	limit := "no expiry"
	if first.hasTimeLimit() {
		limit = fmt.Sprintf("expiry_slot=%d", first.ExpirySlot)
	}
	return fmt.Errorf("with the same accounts and amount but %s; it may still settle, also after slot=%d", limit, payment.ExpirySlot)
}

func (a *admission) decidePayment(index int) error {
	payment := a.batch[index]
	if a.isFinal != nil && a.isFinal[index] {
		a.knownCount++
		return nil
	}
	if payment.UETR == (UETR{}) {
		a.refusals.addError(index, payment, ErrMissingUETR)
		return nil
	}
	records, err := a.payments.findUETRRecords(payment.UETR)
	if err != nil {
		return err
	}
	known := records.listResults()
	knownIndex := a.findSenderIndex(known, payment.Sender)
	if a.isKnownOnly { // The sender may have settled the UETR again, with other terms.
		knownIndex = max(slices.IndexFunc(known, func(other Result) bool { return other.Sender == payment.Sender }),
			slices.IndexFunc(known, func(other Result) bool { return other.hasSameTerms(payment) }))
	}
	var refusal error
	switch {
	case a.isFinalOnly && (knownIndex < 0 || !known[knownIndex].Finalized):
	case knownIndex < 0 && a.isPreempted(records, payment.Sender):
		a.historyError = &PaymentError{index, payment.UETR, errUnreadDecision}
		a.requestHistory(a.getMember(payment.Sender)) // A node may have the gap by now.
	case a.instant != nil:
		return a.decideInstantOrder(known, knownIndex)
	case knownIndex >= 0:
		return a.decideKnownPayment(index, known[knownIndex])
	case a.isKnownOnly:
		refusal = ErrUnknownUETR
	default:
		a.markNew(index)
		refusal = a.checkNewPayment(payment, known)
		if refusal == nil && a.options.CheckNew != nil {
			refusal = a.options.CheckNew(payment)
		}
		if refusal == nil && payment.needsClaim() {
			return a.checkClaim(index)
		}
	}
	if refusal != nil {
		a.refusals.addError(index, payment, refusal)
	}
	return nil
}

// decideKnownPayment compares a payment with known, which has its UETR and member.
func (a *admission) decideKnownPayment(index int, known Result) (err error) {
	payment, found := a.batch[index], evidence{decided: &known.Payment, isUnclaimed: !known.Finalized && !known.hasDigest()}
	needsDetails := payment.hasDigest() && !known.hasDigest() && known.Finalized
	if needsDetails {
		found, err = a.findDetails(&known)
	}
	if err != nil {
		return err
	}
	v := a.compareDecision(request{Payment: payment}, found)
	if v == verdictUnverified && needsDetails && !known.hasDigest() {
		v = a.compareWithKeys(payment, &known, found)
	}
	result := a.buildResult(payment, known, v)
	switch {
	case v == verdictDifferent && known.Finalized:
		a.refusals.addError(index, payment, describeConflict(payment, known.Payment))
	case v == verdictDifferent:
		a.addConflict(index, describeConflict(payment, known.Payment))
	case !known.Finalized && compareExpiry(payment, known.Payment) != nil:
		a.checkExpiry(index, known.Payment)
	default:
		a.knownCount++
	}
	a.setResult(index, result)
	return nil
}

// isOwnPayment reports whether BindDigests has a payment within the member, whose stored digest also answers Enqueue.
func (a *admission) isOwnPayment(known *Result) bool {
	return slices.Contains(a.options.Members, a.getMember(known.Sender))
}

// findDetails is findEvidence, and gives known the digest of its match record in a call of BindDigests.
func (a *admission) findDetails(known *Result) (evidence, error) {
	if a.isKnownOnly && a.isOwnPayment(known) {
		match, err := a.findDecision(known.deriveMatchUETR(), known.hasSameTerms)
		if err != nil {
			return evidence{}, err
		}
		if match != nil {
			known.Digest = match.Digest
		}
	}
	return a.findEvidence(known)
}

// compareWithKeys adds to found what the sender's keys show, and has a confirmed digest stored. BindDigests stores any that they do not contradict.
func (a *admission) compareWithKeys(payment Payment, known *Result, found evidence) verdict {
	adopted, tagged := a.adoptAccounts(payment, known.Payment), *known
	if found.claim != nil {
		tagged.ExpirySlot = found.claim.ExpirySlot
	}
	isConfirmed, isConflict := a.isKnownOnly, false
	if tagged.hasTag() && (!a.isKnownOnly || a.isOwnPayment(known)) {
		isConfirmed, isConflict = a.compareTag(adopted, tagged)
	}
	if isConflict {
		return verdictDifferent
	}
	if isConfirmed || a.isKnownOnly {
		known.Digest = payment.Digest
		a.digests = append(a.digests, storedDigest{adopted, !isConfirmed})
	}
	return a.compareDecision(request{Payment: payment}, found)
}

// checkNewPayment returns the cause of a refusal, and notes what it needs to know first. others have its UETR.
func (a *admission) checkNewPayment(payment Payment, others []Result) error {
	if payment.Amount == 0 && a.instant == nil && !a.options.Testing.AllowZeroAmounts {
		return ErrZeroAmount
	}
	if payment.hasTag() && !payment.hasDigest() {
		return ErrReservedExpiry
	}
	if highest := max(payment.Sender, payment.Recipient); highest >= types.MaxAccounts {
		return fmt.Errorf("%w: account=%d, expected an index below %d", ErrUnknownAccount, highest, types.MaxAccounts)
	}
	accountCount := max(a.store.GetAccountCount(), a.verifier.GetOwners().GetAccountCount())
	member, isKnown := a.findMember(payment.Sender)
	if !isKnown || payment.Recipient >= accountCount {
		role, account := "recipient", payment.Recipient
		if !isKnown {
			role, account = "sender", payment.Sender
		}
		a.requestOwner(account)
		return fmt.Errorf("%w: %s=%d, expected an index below %d; a new account can be used once its opening is finalized",
			ErrUnknownAccount, role, account, accountCount)
	}
	// A UETR is end-to-end: a bank may pass on, under the same UETR, a payment that it received.
	for _, other := range others {
		otherMember, isKnown := a.findMember(other.Sender)
		if !isKnown {
			a.requestOwner(other.Sender)
		}
		if !other.Finalized {
			a.requireHistory(otherMember) // As in decideKnownPayment.
		}
		if !isKnown || otherMember == member || a.store.FindAccount(other.Sender).IsSender || !other.Finalized {
			return describeConflict(payment, other.Payment)
		}
	}
	query := a.keys[payment.Sender]
	// Only the configuration or a key makes a member the bank's own. A request can name any account.
	isOwn := a.outgoing.followed[member] || query != nil && query.keyError == nil
	// The gate checks a stored payment again before it is sent. Only a current proof shows that another is new.
	isCurrent := a.isStored && a.gate.caughtUp[member] && !a.outgoing.hasBlockingGap(member)
	if q := a.payments.queues[payment.Sender]; q != nil && q.historyError != nil {
		a.historyError, isCurrent = q.historyError, false // A node may have the gap by now.
	}
	if isOwn && !isCurrent {
		a.requestHistory(member)
	}
	if payment.hasDigest() {
		a.findTagKey(payment.Sender)
	}
	if query != nil {
		return query.keyError
	}
	if a.sequencer.signers[payment.Sender] == nil {
		a.requestKey(payment.Sender)
	}
	return nil
}

// requestKey notes that the loop needs the signer of sender.
func (a *admission) requestKey(sender uint64) {
	if _, isRequested := a.missingKeys[sender]; !isRequested {
		a.missingKeys = setElement(a.missingKeys, sender, a.findPublicKey(sender))
	}
}

// requestOwner notes that the loop needs the owner of account, or a proof that it does not exist.
func (a *admission) requestOwner(account uint64) {
	a.needsOwners = a.needsOwners || !a.hasOwners || account > a.highestAccount
	a.highestAccount = max(a.highestAccount, account)
}
