package outbox

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func describeConflict(payment, first Payment) error {
	if payment.hasSameTerms(first) {
		return fmt.Errorf("%w, with the same accounts and amount but other business details", ErrConflict)
	}
	return fmt.Errorf("%w, with sender=%d recipient=%d amount=%d minor units", ErrConflict, first.Sender, first.Recipient, first.Amount)
}

// checkExpiry refuses a payment that would expire before queued.
func (a *admission) checkExpiry(index int, queued Payment) {
	payment := a.batch[index]
	if err := compareExpiry(payment, queued); err != nil {
		a.requireHistory(a.getMember(queued.Sender)) // It may be final by now.
		a.refusals.addError(index, payment, fmt.Errorf("%w, %w", ErrConflict, err))
	}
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
	if payment.UETR == (UETR{}) {
		a.refusals.addError(index, payment, ErrMissingUETR)
		return nil
	}
	known, err := a.payments.findKnown(payment.UETR)
	if err != nil {
		return err
	}
	if a.instant != nil {
		return a.decideInstantOrder(known)
	}
	var refusal error
	knownIndex := slices.IndexFunc(known, func(other Result) bool {
		return other.Sender == payment.Sender || a.isVoidFor(other.Payment, payment.Sender)
	})
	if a.isKnownOnly { // The sender may have settled the UETR again, with other terms.
		knownIndex = max(knownIndex, slices.IndexFunc(known, func(other Result) bool { return other.hasSameTerms(payment) }))
	}
	switch {
	case knownIndex >= 0:
		return a.decideKnownPayment(index, known[knownIndex])
	case a.isKnownOnly:
		refusal = ErrUnknownUETR
	default:
		a.setResult(index, sdk.TransferStatus{Status: sdk.StatusPending}, true)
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

// decideKnownPayment compares a payment with known, which has its UETR and sender.
func (a *admission) decideKnownPayment(index int, known Result) error {
	payment := a.batch[index]
	isFirstDigest := payment.hasDigest() && !known.hasDigest() && known.Finalized && known.Reason != ReasonConflict
	isConfirmed := a.isKnownOnly
	// A payment within the member is incoming too, and its stored digest also answers Enqueue.
	isOwn := slices.Contains(a.options.Members, a.getMember(payment.Sender))
	isCompared := isFirstDigest && payment.hasSameTerms(known.Payment) && (!a.isKnownOnly || isOwn)
	if a.isKnownOnly && isOwn {
		match, err := a.findDecision(payment.deriveMatchUETR(), payment.hasSameTerms)
		if err != nil {
			return err
		}
		if match != nil {
			known.Digest, isFirstDigest, isCompared = match.Digest, false, false
		}
	}
	if isCompared {
		claim, err := a.findClaim(known.Payment)
		if err != nil {
			return err
		}
		if isClaimOf(claim, known.ID) {
			known.ExpirySlot = claim.ExpirySlot
		}
	}
	isConflict := payment.conflictsWith(known.Payment)
	if isCompared && known.hasTag() {
		isConfirmed, isConflict = a.compareTag(payment, known)
	}
	if isConflict && !known.Finalized {
		a.requireHistory(a.getMember(payment.Sender)) // Another outbox may have finalized this payment instead of the queued one.
	}
	if isConflict {
		a.refusals.addError(index, payment, describeConflict(payment, known.Payment))
		a.setResult(index, conflictStatus, false)
		return nil
	}
	if !known.Finalized {
		a.checkExpiry(index, known.Payment)
	}
	if known.Finalized || compareExpiry(payment, known.Payment) == nil {
		a.knownCount++
	}
	if isFirstDigest && (isConfirmed || a.isKnownOnly) {
		known.Digest = payment.Digest
		a.digests = append(a.digests, index)
		if !isConfirmed {
			a.matchIndices = setElement(a.matchIndices, uint64(index), true)
		}
	}
	a.setResult(index, qualifyStatus(known.TransferStatus, payment.isUnverifiedBy(known.Payment)), false)
	return nil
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
	if isOwn && !isCurrent && !a.checkedMembers[member] {
		a.staleMembers = setElement(a.staleMembers, member, true)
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
