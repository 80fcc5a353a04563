package outbox

import (
	"errors"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// storedDigest is a finalized payment whose record takes its digest. With isMatch, a match record does instead.
type storedDigest struct {
	Payment
	isMatch bool
}

func (a *admission) storeBatch() error {
	a.hasStartedWrite = true
	a.storeSenders()
	if a.instant != nil {
		a.storeInstantOrder()
		return nil
	}
	if newCount := a.countNewPayments(); newCount > 0 {
		a.store.PutPayments(newCount, a.yieldNewPayments)
	}
	writer := a.store.NewRecordWriter(len(a.digests))
	for _, payment := range a.digests {
		r, err := a.findDecision(payment.UETR, payment.hasSameTerms)
		if err != nil {
			return err
		}
		r.Digest, r.AdvancesNonce = payment.Digest, false
		if payment.isMatch {
			r.UETR = payment.deriveMatchUETR()
		}
		writer.PutRecord(*r)
	}
	writer.Flush()
	if a.isSubmitted {
		a.releaseBatch()
	}
	// The chain has all of a final payment except its digest.
	needsDurableQueue := a.hasQueued && (!a.isAwaited || slices.ContainsFunc(a.batch, Payment.hasDigest))
	if needsDurableQueue || a.isKnownOnly || len(a.digests) > 0 { // A concurrent call may have written a payment or a digest without an fsync so far.
		a.synced = a.requestSync()
	}
	return nil
}

func (a *admission) releaseBatch() {
	for _, payment := range a.batch {
		if e := a.payments.entries[payment.UETR]; e != nil {
			a.scheduler.releasePayment(e)
		}
	}
}

// yieldNewPayments puts a claim before each payment that needs one.
func (a *admission) yieldNewPayments(yield func(storage.Payment) bool) {
	for index, payment := range a.batch {
		if !a.isNew[index] {
			continue
		}
		if payment.hasDigest() { // The tag is stored, so that a rotation of the key does not change the transfer's id.
			tag := a.findTagKey(payment.Sender).computeTag(payment)
			if !payment.hasTimeLimit() {
				payment.ExpirySlot = tag
			} else if !a.claimedIndices[uint64(index)] && !yield(storage.Payment(payment.buildClaim(tag))) {
				return
			}
		}
		if !yield(storage.Payment(payment)) {
			return
		}
	}
}

func (a *admission) storeSenders() {
	var change storage.Metadata
	for _, sender := range slices.Sorted(maps.Keys(a.keys)) {
		query := a.keys[sender]
		if query.keyError != nil {
			continue
		}
		a.sequencer.setSigner(sender, query.signer)
		if q := a.payments.queues[sender]; q != nil && errors.Is(q.failure, sdk.ErrKeyNotFound) {
			q.clearKeyFailure()
		}
		account := a.store.FindAccount(sender)
		stored := account
		account.IsSender, account.Member, account.PublicKey = true, a.getMember(sender), query.publicKey
		if account != stored {
			change.Accounts = append(change.Accounts, account)
		}
	}
	change.AccountCount = a.verifier.GetOwners().GetAccountCount()
	if len(change.Accounts) > 0 || change.AccountCount > a.store.GetAccountCount() {
		a.store.PutMetadata(change)
	}
}
