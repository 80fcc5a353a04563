package outbox

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/google/uuid"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// A time limit leaves no room for a tag, so such a payment is queued behind its claim: a transfer of 0 to the sender's
// own account that carries the tag (docs/implementer/payment-encodings.md). Every outbox derives the same UETR for it, and
// an account uses a UETR once. So the chain has one claim, which tells whose payment the later transfer is.
// It is derived directly before its payment, with that one's stamp, so the payment is unchecked whenever the claim is.
// Claims stay on the chain, so the derivation may not change.
const claimDomain = "puddlewick/1/claim"

func (p Payment) hasTimeLimit() bool { return decodeExpiry(p.ExpirySlot) != 0 && !p.hasTag() }

func (p Payment) needsClaim() bool { return p.hasDigest() && p.hasTimeLimit() }

func (p Payment) isClaim() bool {
	return p.Amount == 0 && p.Sender == p.Recipient && p.hasTag() || sdk.IsInstantClaim(p.Amount, p.ExpirySlot)
}

// deriveClaimUETR covers all terms, so that a claim says nothing about a transfer with other ones.
func (p Payment) deriveClaimUETR() UETR { return p.deriveReference(claimDomain) }

func (p Payment) deriveReference(domain string) UETR {
	return UETR(uuid.NewHash(sha256.New(), uuid.UUID(p.UETR), p.appendTerms([]byte(domain)), 8))
}

func (p Payment) appendTerms(output []byte) []byte {
	for _, term := range []uint64{p.Sender, p.Recipient, p.Amount, p.ExpirySlot} {
		output = binary.LittleEndian.AppendUint64(output, term)
	}
	return output
}

func (p Payment) buildClaim(tag uint64) Payment {
	return Payment{UETR: p.deriveClaimUETR(), Sender: p.Sender, Recipient: p.Sender, ExpirySlot: tag, Digest: p.Digest}
}

// findQueuedClaim returns nil unless e, which may be nil, has a claim that is not decided.
func (p *paymentTable) findQueuedClaim(e *entry) *entry {
	switch {
	case e == nil:
	case e.isInstant:
		return p.findQueued(e.deriveReference(instantClaimDomain), e.Sender)
	case e.needsClaim():
		return p.findQueued(e.deriveClaimUETR(), e.Sender)
	}
	return nil
}

// removeUnusedClaims removes those whose payments are final, which format versions 2 and 3 kept in the queue.
func (p *paymentTable) removeUnusedClaims() {
	isUsed := map[*entry]bool{}
	for _, e := range p.entries {
		isUsed[p.findQueuedClaim(e)] = true
	}
	for _, e := range p.entries {
		if e.isClaim() && !isUsed[e] {
			p.store.PutRemoval(e.UETR)
		}
	}
}

// findClaim returns the decided claim for the terms of payment, or nil.
func (e *environment) findClaim(payment Payment) (*storage.Record, error) {
	if !payment.hasTimeLimit() {
		return nil, nil
	}
	return e.findSenderDecision(payment.deriveClaimUETR(), payment.Sender)
}

// isClaimOf reports whether claim, which may be nil, precedes the transfer with id. A later one is void: another outbox sent that transfer without details.
func isClaimOf(claim *storage.Record, id types.TransferID) bool {
	return claim != nil && claim.ID.Nonce() < id.Nonce()
}

// checkClaim refuses a new payment whose terms another payment has claimed, and notes a claim that must not be sent again.
func (a *admission) checkClaim(index int) error {
	payment := a.batch[index]
	claim, err := a.findClaim(payment)
	if claim == nil {
		return err
	}
	a.claimedIndices = setElement(a.claimedIndices, uint64(index), true)
	if key := a.findTagKey(payment.Sender); key != nil && areTagsInConflict(key.computeTag(payment), claim.ExpirySlot) {
		a.refusals.addError(index, payment, describeConflict(payment, payment))
	}
	return nil
}

// compareClaim decides whether r, which is about to be stored, has the details of a queued payment with a time limit.
func (f *finalizer) compareClaim(r *storage.Record, writer *storage.RecordWriter) error {
	decided := Payment(r.Payment)
	if !decided.hasTimeLimit() {
		return nil
	}
	queued := f.payments.findQueued(r.UETR, r.Sender)
	if queued == nil || !queued.hasDigest() {
		return nil
	}
	writer.Flush() // The claim is usually the previous record.
	found, err := f.findEvidence(&Result{Payment: decided, TransferStatus: sdk.TransferStatus{ID: r.ID}})
	if found.claim == nil {
		return err
	}
	signer := f.sequencer.signers[r.Sender]
	if found.claim.Digest == queued.Digest || signer != nil && signer.tagKey != nil && signer.tagKey.computeTag(queued.Payment) == found.claim.ExpirySlot {
		r.Digest = queued.Digest
	}
	return nil
}
