package outbox

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// A void ends a UETR: it is a transfer of 0 to the sender's own account that has expired already. The ledger decides each
// UETR of a member once, so either the void or a payment wins, whichever outboxes send them. It needs protocol version 3.
const voidExpirySlot = 1

func buildVoid(uetr UETR, sender uint64) Payment {
	return Payment{UETR: uetr, Sender: sender, Recipient: sender, ExpirySlot: voidExpirySlot}
}

func (p Payment) isVoid() bool {
	return p.ExpirySlot == voidExpirySlot && p.Amount == 0 && p.Sender == p.Recipient
}

// IsVoid reports whether r is that of a void, and so of every payment with its UETR.
func (r Result) IsVoid() bool { return r.isVoid() }

func isVoidTransfer(transfer *types.Transfer) bool {
	payment, _ := decodeTransfer(transfer)
	return payment.isVoid()
}

// EnqueueVoid durably queues a void from sender, ahead of unsigned payments. It leaves a UETR that the member has queued or
// decided as it is. Its errors are those of EnqueueInstant.
func (o *Outbox) EnqueueVoid(ctx context.Context, uetr UETR, sender uint64) error {
	return o.enqueueInstantOrder(ctx, buildVoid(uetr, sender), instantOrder{})
}

// Cancel is EnqueueVoid, but also replaces a queued payment that has no signature. Only WaitForDecision tells what has won.
func (o *Outbox) Cancel(ctx context.Context, uetr UETR, sender uint64) error {
	return o.enqueueInstantOrder(ctx, buildVoid(uetr, sender), instantOrder{isCancellation: true})
}

// WaitForDecision returns the payment or void with uetr of the member of sender, when it is final or else at deadline.
// It returns ErrUnknownUETR at once if that is neither queued nor in the blocks that were read, and sdk.ErrHistoryUnavailable
// if the ledger has decided it in a gap.
func (o *Outbox) WaitForDecision(ctx context.Context, uetr UETR, sender uint64, deadline time.Time) (Result, error) {
	absence := ErrUnknownUETR
	result, err := waitForBlocks(ctx, o, &o.outgoing.progress, deadline, func() (*Result, bool, error) {
		result, isUnread, err := o.payments.findMemberResult(uetr, sender)
		if isUnread {
			absence = errUnreadDecision
		}
		return result, result == nil || result.Finalized, err
	})
	if err != nil {
		return Result{}, err
	}
	if result == nil {
		return Result{}, absence
	}
	return *result, nil
}

// canReplace reports whether no signature of e has left a process of this file, and no other outbox's transfer stands for it.
func (q *senderQueue) canReplace(e *entry) bool {
	isTentative := slices.Contains(q.tentative, e)
	isUnsent := e.transfer == nil || isTentative && !e.transfer.isForeign() && !e.transfer.isAcknowledged
	return isUnsent && (e.stamp.Writer == 0 || isTentative) && !e.isCancelled && !e.isVoid()
}

// isPastVoidExpiry reports whether every further block has a later slot than voidExpirySlot. Until then
// the ledger would settle a payment that is given up, so its queue waits for the next read.
func (w *writer) isPastVoidExpiry() bool {
	finalized := w.outgoing.finalized.Position
	isPast := finalized.GetSlot() > voidExpirySlot || finalized.GetSlot() == voidExpirySlot && !finalized.IsSegment()
	w.isAwaitingRead = w.isAwaitingRead || !isPast
	return isPast
}

// replaceByVoid writes one frame, so that a crash keeps either the payment or its void.
func (p *paymentTable) replaceByVoid(e *entry) {
	p.store.PutPayments(1, slices.Values([]storage.Payment{storage.Payment(buildVoid(e.UETR, e.Sender))}))
}

// applyReplacement turns e into a void, so that the payment's callers get its result.
func (p *paymentTable) applyReplacement(e *entry) {
	q := p.queues[e.Sender]
	if claim := p.findQueuedClaim(e); claim != nil {
		p.removeEntry(q, claim, nil)
	}
	if e.transfer != nil { // It waits for a device, or this process has seen another outbox's transfer.
		q.detachTransfer(e.transfer)
	}
	q.setStamp(e, storage.Stamp{})
	e.replaced = new(e.Payment)
	e.Payment, e.isInstant, e.isWaiting = buildVoid(e.UETR, e.Sender), false, false
	q.addWaiting(e)
	q.attachToForeign(e)
}
