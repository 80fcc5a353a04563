package outbox

import (
	"crypto/sha256"
	"crypto/subtle"
	"math"

	"puddlewick.example/puddlewick/protocol/types"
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
