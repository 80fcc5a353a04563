package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxBatchPayments keeps a batch, which is written as one frame with its claims, within a frame's 32-bit length.
const maxBatchPayments = 25_000_000

// Check does everything that Enqueue does, except storing the payments. It fails at once if no node answers,
// and with sdk.ErrInconclusive if none shows soon that a payment is new.
func (o *Outbox) Check(ctx context.Context, batch []Payment) ([]Result, error) {
	return (&admission{Outbox: o, batch: batch}).collectResults(ctx)
}

// CheckWithRetry is Check, but retries until ctx ends, as Enqueue does.
func (o *Outbox) CheckWithRetry(ctx context.Context, batch []Payment) ([]Result, error) {
	return (&admission{Outbox: o, batch: batch, isRetried: true}).collectResults(ctx)
}

// Enqueue checks the payments and stores them durably, all or none. Without Options.DeliverAll it sends nothing.
// A payment that the outbox or the finalized chain has already gets its current result; the same UETR with
// another sender, recipient, amount or digest gives ErrConflict. Both accounts must exist in the finalized
// state. Refusals are returned as PaymentErrors. It needs a node only for the first payment of a member,
// or for an account that it has not seen, and then retries until ctx ends. After an error without
// ErrPossiblyQueued, this call has stored nothing.
// While neither the outbox nor any node has some of the member's transfers, a new payment gives sdk.ErrHistoryUnavailable.
func (o *Outbox) Enqueue(ctx context.Context, batch []Payment) ([]Result, error) {
	return (&admission{Outbox: o, batch: batch, isStored: true}).collectResults(ctx)
}

// EnqueueLarge is Enqueue, but returns only each Result.IsNew. Results take more memory than the queue does.
func (o *Outbox) EnqueueLarge(ctx context.Context, batch []Payment) (isNew []bool, err error) {
	a := &admission{Outbox: o, batch: batch, isStored: true}
	if err := a.admitPayments(ctx); err != nil {
		return nil, err
	}
	return a.isNew, nil
}

func (a *admission) collectResults(ctx context.Context) ([]Result, error) {
	a.results = make([]Result, len(a.batch))
	if err := a.admitPayments(ctx); err != nil {
		return nil, err
	}
	return a.results, nil
}

// admission is the state of one call of Check, Enqueue or BindDigests.
type admission struct {
	*Outbox
	batch                 []Payment
	isStored, isKnownOnly bool
	isRetried             bool // isStored implies it.
	requestTime           time.Time

	// What the loop lacks before it can decide.
	needsOwners    bool
	highestAccount uint64 // Of those whose owner it lacks.
	staleMembers   map[uint64]bool
	missingKeys    map[uint64]types.EdKey
	// What was fetched for it.
	hasOwners      bool
	checkedMembers map[uint64]bool
	keys           map[uint64]*accountQuery
	tagKeys        tagKeySearch
	// gapError, unless nil, is why no payment can be shown to be new.
	gapError error
	// historyError is that of a new payment's chain. Such payments would only fill the queue.
	historyError error

	isNew   []bool
	results []Result // Nil if the caller needs none.
	// hasQueued is set if a payment has no final result.
	hasQueued bool
	refusals  PaymentErrors
	// knownCount counts the payments that are queued or finalized already, and not refused.
	knownCount int
	// digests has the indices of finalized payments whose records take their digest.
	digests []int
	// matchIndices has those among them whose digest is stored in a match record instead.
	matchIndices map[uint64]bool
	// claimedIndices has the new payments whose claims are finalized already.
	claimedIndices map[uint64]bool
	// synced, unless nil, is closed when the payments are durable.
	synced <-chan struct{}
	// isDetached is set if the call returns while the loop still uses the other fields.
	isDetached bool
}

// detachBatch returns the caller's slice to it. The loop therefore keeps no copy of a.batch across a read of the file.
func (a *admission) detachBatch() { a.batch, a.isDetached = slices.Clone(a.batch), true }

func (a *admission) hasNeeds() bool {
	return a.needsOwners || len(a.staleMembers) > 0 || len(a.missingKeys) > 0 || len(a.tagKeys.requestedKeys) > 0
}

func (a *admission) isBlockedByGap() bool {
	return a.historyError != nil || a.gapError != nil && slices.Contains(a.isNew, true)
}

func (a *admission) admitPayments(ctx context.Context) error {
	if len(a.batch) == 0 {
		return nil
	}
	if len(a.batch) > maxBatchPayments {
		return fmt.Errorf("the batch has %d payments, expected at most %d", len(a.batch), maxBatchPayments)
	}
	if a.isStored && a.options.IsQueryOnly {
		return errors.New("an outbox with Options.IsQueryOnly stores no payment")
	}
	a.requestTime = time.Now()
	err := a.executeDetachable(ctx, a.decideBatch, a.detachBatch)
	for err == nil && a.hasNeeds() {
		err = a.fetchNeeds(ctx)
		if err == nil {
			err = a.executeDetachable(ctx, a.decideBatch, a.detachBatch)
		}
	}
	if err == nil && len(a.refusals) > 0 {
		if last := a.refusals[len(a.refusals)-1]; a.knownCount > 0 && !a.isKnownOnly {
			last.Cause = fmt.Errorf("%w; %d other payments of this batch were accepted earlier, so a corrected batch must keep their UETRs, or the identifiers from which those derive", last.Cause, a.knownCount)
		}
		return a.refusals
	}
	if err == nil && a.isBlockedByGap() {
		return cmp.Or(a.gapError, a.historyError)
	}
	if !a.isStored || !a.isDetached && a.synced == nil {
		return err
	}
	if err == nil {
		err = a.waitForSync(ctx, a.synced)
	}
	if err != nil && !a.isKnownOnly {
		return fmt.Errorf("%w; %w", err, ErrPossiblyQueued)
	}
	return err
}

// decideBatch runs on the loop. It either finds needs, or refuses the batch, or accepts it.
func (a *admission) decideBatch() error {
	a.needsOwners, a.staleMembers, a.missingKeys, a.refusals, a.digests = false, nil, nil, nil, nil
	a.isNew, a.hasQueued, a.knownCount = make([]bool, len(a.batch)), false, 0
	a.tagKeys.requestedKeys, a.matchIndices, a.historyError = nil, nil, nil
	firstIndexByUETR := make(map[UETR]int32, len(a.batch))
	for index := range a.batch {
		payment := a.batch[index] // See detachBatch.
		firstIndex, isRepeated := firstIndexByUETR[payment.UETR]
		if !isRepeated {
			firstIndexByUETR[payment.UETR] = int32(index)
			if err := a.decidePayment(index); err != nil {
				return err
			}
			continue
		}
		if first := a.batch[firstIndex]; !first.hasSameTerms(payment) || first.Digest != payment.Digest {
			a.refusals.addError(index, payment, describeConflict(payment, first))
		} else if a.isNew[firstIndex] {
			a.checkExpiry(index, first)
		} else if queued := a.store.queue[payment.UETR]; queued != nil {
			a.checkExpiry(index, queued.Payment)
		}
		if a.results != nil {
			a.setResult(index, a.results[firstIndex].TransferStatus, false)
		}
	}
	if a.hasNeeds() || len(a.refusals) > 0 || a.isBlockedByGap() || !a.isStored {
		return nil
	}
	return a.storeBatch()
}

func (a *admission) setResult(index int, status sdk.TransferStatus, isNew bool) {
	a.isNew[index], a.hasQueued = isNew, a.hasQueued || !status.Finalized
	if a.results != nil {
		a.results[index] = Result{Payment: a.batch[index], TransferStatus: status, IsNew: isNew}
	}
}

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
		a.refusals.addError(index, payment, fmt.Errorf("%w, %w", ErrConflict, err))
	}
}

// checkForeignExpiry is compareExpiry for another outbox's transfer, if e is attached to one that has no final result.
// Its error is not ErrConflict: e is stored, as is the rest of its batch, and is sent if that transfer is lost.
func (e *entry) checkForeignExpiry(payment Payment) error {
	if e.stage == StageFinalized || e.isConflict || e.link == nil || !e.link.isForeign() {
		return nil
	}
	if err := compareExpiry(payment, *e.link.foreign); err != nil {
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
	known, err := a.findKnown(payment.UETR)
	if err != nil {
		return err
	}
	var refusal error
	position := slices.IndexFunc(known, func(other Result) bool { return other.Sender == payment.Sender })
	if a.isKnownOnly { // The sender may have settled the UETR again, with other terms.
		position = max(position, slices.IndexFunc(known, func(other Result) bool { return other.hasSameTerms(payment) }))
	}
	switch {
	case position >= 0:
		return a.decideKnownPayment(index, known[position])
	case a.isKnownOnly:
		refusal = ErrUnknownUETR
	default:
		a.setResult(index, sdk.TransferStatus{Status: sdk.StatusPending}, true)
		refusal = a.checkNewPayment(payment, known)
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
	isFirstDigest := payment.hasDigest() && !known.hasDigest() && known.Finalized
	isConfirmed := a.isKnownOnly
	// A payment within the member is incoming too, and its stored digest also answers Enqueue.
	owner, _ := a.findOwner(payment.Sender)
	isOwn := slices.Contains(a.options.Members, owner.Member)
	isCompared := isFirstDigest && payment.hasSameTerms(known.Payment) && (!a.isKnownOnly || isOwn)
	if a.isKnownOnly && isOwn {
		match, err := a.store.findRecordByTerms(payment.deriveMatchUETR(), payment)
		if err != nil {
			return err
		}
		if match != nil {
			known.Digest, isFirstDigest, isCompared = match.Digest, false, false
		}
	}
	if isCompared {
		claim, err := a.store.findClaim(known.Payment)
		if err != nil {
			return err
		}
		if claim.isBefore(known.ID.Nonce()) {
			known.ExpirySlot = claim.ExpirySlot
		}
	}
	isConflict := payment.conflictsWith(known.Payment)
	if isCompared && known.hasTag() {
		isConfirmed, isConflict = a.compareTag(payment, known)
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

// findOwner prefers the proved member, and the stored key, which follows rotations.
func (o *Outbox) findOwner(index uint64) (owner sdk.Owner, isKnown bool) {
	owners, account := o.verifier.GetOwners(), o.store.findAccount(index)
	if index >= uint64(len(owners)) {
		return sdk.Owner{Member: account.Member % types.MaxMembers, PublicKey: account.PublicKey}, account.IsSender
	}
	return sdk.Owner{Member: owners[index].Member, PublicKey: cmp.Or(account.PublicKey, owners[index].PublicKey)}, true
}

// checkNewPayment returns the cause of a refusal, and notes what it needs to know first. others have its UETR.
func (a *admission) checkNewPayment(payment Payment, others []Result) error {
	if payment.Amount == 0 && !a.options.Testing.AllowZeroAmounts {
		return ErrZeroAmount
	}
	accountCount := max(a.store.accountCount, uint64(len(a.verifier.GetOwners())))
	owner, isKnown := a.findOwner(payment.Sender)
	if !isKnown || payment.Recipient >= accountCount {
		role, account := "recipient", payment.Recipient
		if !isKnown {
			role, account = "sender", payment.Sender
		}
		a.requestOwner(account)
		return fmt.Errorf("%w: %s=%d, expected an index below %d; a new account can be used once its opening is finalized", ErrUnknownAccount, role, account, accountCount)
	}
	// A UETR is end-to-end: a bank may pass on, under the same UETR, a payment that it received.
	for _, other := range others {
		otherOwner, isKnown := a.findOwner(other.Sender)
		if !isKnown {
			a.requestOwner(other.Sender)
		}
		if !isKnown || otherOwner.Member == owner.Member || a.store.findAccount(other.Sender).IsSender || !other.Finalized {
			return describeConflict(payment, other.Payment)
		}
	}
	query := a.keys[payment.Sender]
	// Only the configuration or a key makes a member the bank's own. A request can name any account.
	isOwn := a.followed[owner.Member] || query != nil && query.keyError == nil
	// A stored payment is checked again before it is sent (sendCheck).
	isCurrent := a.isStored && a.current[owner.Member] && len(a.getOutgoingCoverage([]uint64{owner.Member}, a.requestTime, a.isGapAccepted).Gaps) == 0
	if c := a.chains[payment.Sender]; c != nil && c.historyError != nil {
		a.historyError, isCurrent = c.historyError, false // A node may have the gap by now.
	}
	if isOwn && !isCurrent && !a.checkedMembers[owner.Member] {
		a.staleMembers = setElement(a.staleMembers, owner.Member, true)
	}
	if payment.hasDigest() {
		a.findTagKey(payment.Sender)
	}
	if query != nil {
		return query.keyError
	}
	if a.signers[payment.Sender] == nil {
		a.missingKeys = setElement(a.missingKeys, payment.Sender, owner.PublicKey)
	}
	return nil
}

// requestOwner notes that the loop needs the owner of account, or a proof that it does not exist.
func (a *admission) requestOwner(account uint64) {
	a.needsOwners = a.needsOwners || !a.hasOwners || account > a.highestAccount
	a.highestAccount = max(a.highestAccount, account)
}

// setElement allocates the map if it is nil. Most calls need none.
func setElement[Value any](elements map[uint64]Value, key uint64, value Value) map[uint64]Value {
	if elements == nil {
		elements = map[uint64]Value{}
	}
	elements[key] = value
	return elements
}

func (a *admission) storeBatch() error {
	a.storeSenders()
	var entries []*entry
	for index := range a.batch {
		payment := a.batch[index] // See detachBatch.
		if !a.isNew[index] {
			continue
		}
		if payment.hasDigest() { // The tag is stored, so that a rotation of the key does not change the transfer's id.
			tag := a.findTagKey(payment.Sender).computeTag(payment)
			if !payment.hasTimeLimit() {
				payment.ExpirySlot = tag
			} else if !a.claimedIndices[uint64(index)] {
				entries = append(entries, a.store.applyPayment(payment.buildClaim(tag)))
			}
		}
		entries = append(entries, a.store.applyPayment(payment))
	}
	writer := recordWriter{store: a.store}
	for _, index := range a.digests {
		payment := a.batch[index]
		r, err := a.store.findRecordByTerms(payment.UETR, payment)
		if err != nil {
			return err
		}
		r.Digest, r.movesTip = payment.Digest, false
		if a.matchIndices[uint64(index)] {
			r.UETR = payment.deriveMatchUETR()
		}
		writer.putRecord(*r)
	}
	writer.flush()
	if len(entries) > 0 {
		a.store.appendPayments(entries)
	}
	if a.hasQueued || a.isKnownOnly || len(a.digests) > 0 { // A concurrent call may have written a payment or a digest without an fsync so far.
		a.synced = a.requestSync()
	}
	return nil
}

func (a *admission) storeSenders() {
	var change metadata
	for _, sender := range slices.Sorted(maps.Keys(a.keys)) {
		query := a.keys[sender]
		if query.keyError != nil {
			continue
		}
		a.signers[sender] = query.signer
		if c := a.chains[sender]; c != nil && errors.Is(c.failure, sdk.ErrKeyNotFound) {
			c.clearKeyFailure()
		}
		owner, _ := a.findOwner(sender)
		account := a.store.findAccount(sender)
		stored := account
		account.IsSender, account.Member, account.PublicKey = true, owner.Member, query.publicKey
		if account != stored {
			change.Accounts = append(change.Accounts, account)
		}
	}
	change.AccountCount = uint64(len(a.verifier.GetOwners()))
	if len(change.Accounts) > 0 || change.AccountCount > a.store.accountCount {
		a.store.putMetadata(change)
	}
}
