package outbox

import (
	"crypto/sha256"
	"slices"

	"github.com/google/uuid"
)

// A time limit leaves no room for a tag, so such a payment is queued behind its claim: a transfer of 0 to the sender's
// own account that carries the tag (docs/bank/payment-files.md). Every outbox derives the same UETR for it, and
// an account uses a UETR once. So the chain has one claim, which tells whose payment the later transfer is.
// Claims stay on the chain, so the derivation may not change.
const claimDomain = "puddlewick/1/claim"

func (p Payment) hasTimeLimit() bool { return decodeExpiry(p.ExpirySlot) != 0 && !p.hasTag() }

func (p Payment) needsClaim() bool { return p.hasDigest() && p.hasTimeLimit() }

func (p Payment) isClaim() bool { return p.Amount == 0 && p.Sender == p.Recipient && p.hasTag() }

// deriveClaimUETR covers all terms, so that a claim says nothing about a transfer with other ones.
func (p Payment) deriveClaimUETR() UETR {
	terms := appendIntegers([]byte(claimDomain), p.Sender, p.Recipient, p.Amount, p.ExpirySlot)
	return UETR(uuid.NewHash(sha256.New(), uuid.UUID(p.UETR), terms, 8))
}

func (p Payment) buildClaim(tag uint64) Payment {
	return Payment{UETR: p.deriveClaimUETR(), Sender: p.Sender, Recipient: p.Sender, ExpirySlot: tag, Digest: p.Digest}
}

// findClaim returns the finalized claim for the terms of payment, or nil.
func (s *store) findClaim(payment Payment) (*record, error) {
	if !payment.hasTimeLimit() {
		return nil, nil
	}
	return s.findSenderRecord(payment.deriveClaimUETR(), payment.Sender)
}

// findSenderRecord returns nil if sender has no record with uetr.
func (s *store) findSenderRecord(uetr UETR, sender uint64) (*record, error) {
	records, err := s.findRecords(uetr)
	index := slices.IndexFunc(records, func(r record) bool { return r.Sender == sender })
	if index < 0 {
		return nil, err
	}
	return &records[index], nil
}

// isBefore reports whether r, which may be nil, precedes nonce. A claim after its transfer is void: another outbox sent that one without details.
func (r *record) isBefore(nonce uint64) bool { return r != nil && r.id.Nonce() < nonce }

// checkClaim refuses a new payment whose terms another payment has claimed, and notes a claim that must not be sent again.
func (a *admission) checkClaim(index int) error {
	payment := a.batch[index]
	claim, err := a.store.findClaim(payment)
	if claim == nil {
		return err
	}
	a.claimedIndices = setElement(a.claimedIndices, uint64(index), true)
	if key := a.findTagKey(payment.Sender); key != nil && areTagsInConflict(key.computeTag(payment), claim.ExpirySlot) {
		a.refusals.addError(index, payment, describeConflict(payment, payment))
	}
	return nil
}

// compareClaim decides whether r, which has a time limit and is about to be stored, has the details of the queued payment.
func (o *Outbox) compareClaim(r *record, writer *recordWriter) error {
	queued := o.store.findQueued(r.UETR, r.Sender)
	if queued == nil || !queued.hasDigest() {
		return nil
	}
	writer.flush() // The claim is usually the previous record.
	claim, err := o.store.findClaim(r.Payment)
	if !claim.isBefore(r.id.Nonce()) {
		return err
	}
	isConfirmed := claim.Digest == queued.Digest
	if signer := o.signers[r.Sender]; !isConfirmed && signer != nil && signer.tagKey != nil {
		tag := signer.tagKey.computeTag(queued.Payment)
		isConfirmed, r.hasConflictingClaim = tag == claim.ExpirySlot, areTagsInConflict(tag, claim.ExpirySlot)
	}
	if isConfirmed {
		r.Digest = queued.Digest
	}
	return nil
}
