package outbox

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// An instant payment is queued behind its instant claim: a transfer of 0 to the recipient, so that both banks read it. From the
// most significant bit, the claim's expiry_slot has sdk.InstantClaimPrefix, fingerprintBits of the ContentHash, and the
// recipient's acceptance code. So the chain tells which message a transfer pays, and that the recipient has accepted
// it (journal/instant-payments.md). Claims stay on the chain, so neither the layout nor a derivation may change.
const (
	instantClaimDomain = "puddlewick/1/instant-claim"
	contentDomain      = "puddlewick/1/instant-content"
	fingerprintBits    = 30
	codeBits           = 32
)

// ErrUpgradeRequired refuses an instant payment or a void: both rely on the ledger to decide a UETR once.
var ErrUpgradeRequired = errors.New("no finalized block has protocol version 3, which instant payments and voids need")

var errClaimedByOther = errors.New("the finalized claim for these terms has another fingerprint")

// InstantPayment is a payment for which the recipient's bank is asked first.
type InstantPayment struct {
	// Terms has an ExpirySlot, and no Digest.
	Terms Payment
	// ContentHash covers Terms and the business details.
	ContentHash [sha256.Size]byte
	digest      Digest
}

func (p InstantPayment) getRequest() request {
	p.Terms.Digest = p.digest
	return request{Payment: p.Terms, isInstant: true}
}

// NewInstantPayment binds the business details in payment.Digest to its other fields.
func NewInstantPayment(payment Payment) InstantPayment {
	content := slices.Concat(payment.appendTerms([]byte(contentDomain)), payment.UETR[:], payment.Digest[:])
	terms := payment
	terms.Digest = Digest{}
	return InstantPayment{Terms: terms, ContentHash: sha256.Sum256(content), digest: payment.Digest}
}

func (p InstantPayment) buildClaim(code uint32) Payment {
	fingerprint := binary.BigEndian.Uint64(p.ContentHash[:]) >> (64 - fingerprintBits)
	return Payment{
		UETR: p.Terms.deriveReference(instantClaimDomain), Sender: p.Terms.Sender, Recipient: p.Terms.Recipient,
		ExpirySlot: sdk.InstantClaimPrefix<<62 | fingerprint<<codeBits | uint64(code),
	}
}

// hasSameFingerprint compares the expiry_slot of two claims.
func hasSameFingerprint(claim, other uint64) bool { return claim>>codeBits == other>>codeBits }

// findInstantClaim returns the first decided claim for terms, or nil.
func (e *environment) findInstantClaim(terms Payment) (first *storage.Record, _ error) {
	records, err := e.store.FindRecords(terms.deriveReference(instantClaimDomain))
	for index := range records {
		r := &records[index]
		isClaim := r.Sender == terms.Sender && r.Recipient == terms.Recipient && sdk.IsInstantClaim(r.Amount, r.ExpirySlot) && isDecision(r)
		if isClaim && (first == nil || r.ID.Nonce() < first.ID.Nonce()) {
			first = r
		}
	}
	return first, err
}

// EnqueueInstant durably queues payment behind its claim with the recipient's code, ahead of unsigned payments. It leaves a UETR that
// the member has queued or decided as it is: WaitForPayerOutcome compares the two. If the chain has only the claim of other
// content, it queues a void instead, so that the UETR is decided. Its errors are those of Enqueue, and ErrUpgradeRequired.
func (o *Outbox) EnqueueInstant(ctx context.Context, payment InstantPayment, code uint32) error {
	claim := payment.buildClaim(code)
	if payment.Terms.Amount == 0 || !payment.Terms.hasTimeLimit() || payment.Terms.hasDigest() || !claim.isClaim() {
		return fmt.Errorf("instant payment=%+v, expected an amount and an expiry from NewInstantPayment", payment.Terms)
	}
	err := o.enqueueInstantOrder(ctx, payment.Terms, instantOrder{claim: &claim})
	if errors.Is(err, errClaimedByOther) {
		return o.EnqueueVoid(ctx, payment.Terms.UETR, payment.Terms.Sender)
	}
	return err
}

// instantOrder is what an admission has for an instant payment or a void.
type instantOrder struct {
	// claim is nil for a void.
	claim *Payment
	// isCancellation lets a void replace an unsigned payment.
	isCancellation bool

	// What the loop has decided.
	isClaimDecided bool
	replaced       *entry
}

func (o *Outbox) enqueueInstantOrder(ctx context.Context, payment Payment, order instantOrder) error {
	return (&admission{Outbox: o, batch: []Payment{payment}, isStored: true, instant: &order}).admitPayments(ctx)
}

// decideInstantOrder is decidePayment for an instantOrder. known has its UETR, and ownIndex is that of its member's, or -1.
func (a *admission) decideInstantOrder(known []Result, ownIndex int) error {
	payment, order := a.batch[0], a.instant
	order.replaced = nil
	if ownIndex >= 0 && (known[ownIndex].Finalized || !order.isCancellation) {
		return nil
	}
	var refusal error
	if ownIndex < 0 {
		a.markNew(0)
		refusal = a.checkNewPayment(payment, known)
	} else if queued := a.payments.entries[payment.UETR]; a.payments.queues[queued.Sender].canReplace(queued) {
		order.replaced = queued
	}
	if refusal == nil && !a.writer.isActive {
		refusal = ErrUpgradeRequired
	}
	if refusal == nil && order.claim != nil {
		decided, err := a.findInstantClaim(payment)
		if err != nil {
			return err
		}
		order.isClaimDecided = decided != nil
		if decided != nil && !hasSameFingerprint(decided.ExpirySlot, order.claim.ExpirySlot) {
			refusal = errClaimedByOther
		}
	}
	if refusal != nil {
		a.refusals.addError(0, payment, refusal)
	}
	return nil
}

func (a *admission) storeInstantOrder() {
	order := a.instant
	switch {
	case order.replaced != nil:
		a.payments.replaceByVoid(order.replaced)
	case !a.isNew[0]:
	case order.claim != nil && !order.isClaimDecided:
		a.store.PutPayments(2, slices.Values([]storage.Payment{storage.Payment(*order.claim), storage.Payment(a.batch[0])}))
	default:
		a.store.PutPayments(1, slices.Values([]storage.Payment{storage.Payment(a.batch[0])}))
	}
	if e := a.payments.entries[a.batch[0].UETR]; e != nil {
		a.scheduler.releasePayment(e)
		a.synced = a.requestSync()
	}
}
