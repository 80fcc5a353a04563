package outbox

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// A queued payment whose UETR another account of its member has finalized cannot just be dropped: some process may have
// signed it, and a node may hold it. So the outbox sends a cancellation in its place, a transfer of 0 to the sender's own
// account. Every outbox takes that for the sender's one use of the UETR, so the chain decides between the two.
// Cancellations stay on the chain, so neither constant may change.
const (
	cancellationDomain     = "puddlewick/1/cancellation"
	cancellationExpirySlot = math.MaxUint64 - 1
)

func (p Payment) buildCancellation() Payment {
	return Payment{UETR: p.UETR, Sender: p.Sender, Recipient: p.Sender, ExpirySlot: cancellationExpirySlot}
}

func (p Payment) isCancellation() bool {
	return p.ExpirySlot == cancellationExpirySlot && p.Amount == 0 && p.Sender == p.Recipient
}

// convertReference maps p.UETR to the reference of its transfer, and the reverse. They differ
// only for a cancellation, so that other software sees one transfer with the UETR.
func (p Payment) convertReference() UETR {
	if p.isCancellation() {
		mask := sha256.Sum256([]byte(cancellationDomain))
		subtle.XORBytes(p.UETR[:], p.UETR[:], mask[:])
	}
	return p.UETR
}

// checkOtherAccounts precedes the storing of r, an outgoing transfer. It cancels a payment with its UETR
// that another account of the member has queued, and reports one that another account has settled.
func (o *Outbox) checkOtherAccounts(r *record, writer *recordWriter) error {
	queued := o.store.queue[r.UETR]
	if r.Amount == 0 || r.UETR == (UETR{}) || queued != nil && queued.Sender == r.Sender && !queued.isCancelled {
		return nil
	}
	owner, _ := o.findOwner(r.Sender)
	isOtherAccount := func(sender uint64) bool {
		other, isKnown := o.findOwner(sender)
		return sender != r.Sender && isKnown && other.Member == owner.Member
	}
	if queued != nil && isOtherAccount(queued.Sender) {
		o.store.putMetadata(metadata{Cancelled: []UETR{r.UETR}})
	}
	if r.result != types.ResultSettled {
		return nil
	}
	records, err := o.store.findRecords(r.UETR)
	for _, earlier := range [][]record{records, writer.records} {
		for index := range earlier {
			if first := &earlier[index]; first.UETR == r.UETR && first.Amount > 0 && first.result == types.ResultSettled && isOtherAccount(first.Sender) {
				o.statistics.DuplicateCount++
				o.warnings.logger.Error("two accounts of the member have paid one UETR", "uetr", r.UETR, "first_sender", first.Sender, "first_id", first.id, "second_sender", r.Sender, "second_id", r.id)
				return nil
			}
		}
	}
	return err
}

// compareStoredQueue cancels those of uncomparedPayments whose UETR has a record from another account of
// the member, which format versions 1 and 2 stored without a cancellation. It leaves those that need an owner.
func (o *Outbox) compareStoredQueue() error {
	entries := o.uncomparedPayments
	o.uncomparedPayments = nil
	for _, e := range entries {
		records, err := o.store.findRecords(e.UETR)
		if err != nil {
			return err
		}
		for index := range records {
			r := &records[index]
			owner, _ := o.findOwner(e.Sender)
			other, isKnown := o.findOwner(r.Sender)
			switch {
			case e.isCancelled || e.stage == StageFinalized || r.Sender == e.Sender || r.Amount == 0:
			case !isKnown:
				o.uncomparedPayments = append(o.uncomparedPayments, e)
			case other.Member == owner.Member:
				o.store.putMetadata(metadata{Cancelled: []UETR{e.UETR}})
			}
		}
	}
	o.uncomparedPayments = slices.Compact(o.uncomparedPayments)
	return nil
}

// resolveUncomparedPayments fetches the owners that compareStoredQueue lacks, and fails unless that leaves none.
func (o *Outbox) resolveUncomparedPayments(ctx context.Context) error {
	for hasRefreshed := false; ; hasRefreshed = true {
		var remainingCount int
		err := o.execute(ctx, func() error {
			err := o.compareStoredQueue()
			remainingCount = len(o.uncomparedPayments)
			return err
		})
		if err != nil || remainingCount == 0 {
			return err
		}
		if hasRefreshed {
			return fmt.Errorf("%w: %d queued UETRs were used by accounts that the node does not have yet; wait for a node that is current", sdk.ErrInconclusive, remainingCount)
		}
		if err := o.refreshOwners(ctx); err != nil {
			return err
		}
	}
}
