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
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// A queued payment whose UETR another account of its member has decided with writer 0 cannot just be dropped: some process may have
// signed it with writer 0 too, a node may hold it, and the ledger need not ignore it.
// So the outbox sends a cancellation instead, a transfer of 0 to the sender's own account.
// Every outbox takes that for the sender's one use of the UETR, so the chain decides between the two.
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

// compareStoredQueue cancels the uncompared payments whose UETR has a record from another account of
// the member, which format versions 1 and 2 stored without a cancellation. It leaves those that need an owner.
func (g *sendGate) compareStoredQueue() error {
	entries := g.uncompared
	g.uncompared = nil
	for _, e := range entries {
		records, err := g.store.FindRecords(e.UETR)
		if err != nil {
			return err
		}
		for index := range records {
			r := &records[index]
			otherMember, isKnown := g.findMember(r.Sender)
			switch {
			case e.isCancelled || e.stage == StageFinalized || r.Sender == e.Sender || r.Amount == 0 || types.IsIgnored(r.Result):
			case !isKnown:
				g.uncompared = append(g.uncompared, e)
			case otherMember == g.getMember(e.Sender):
				g.store.PutMetadata(storage.Metadata{Cancelled: []UETR{e.UETR}})
			}
		}
	}
	g.uncompared = slices.Compact(g.uncompared)
	return nil
}

// resolveUncomparedPayments fetches the owners that compareStoredQueue lacks, and fails unless that leaves none.
func (g *sendGate) resolveUncomparedPayments(ctx context.Context) error {
	for hasRefreshed := false; ; hasRefreshed = true {
		var remainingCount int
		err := g.executeCommand(ctx, func() error {
			err := g.compareStoredQueue()
			remainingCount = len(g.uncompared)
			return err
		})
		if err != nil || remainingCount == 0 {
			return err
		}
		if hasRefreshed {
			return fmt.Errorf("%w: %d queued UETRs were used by accounts that the node does not have yet; wait for a node that is current",
				sdk.ErrInconclusive, remainingCount)
		}
		if err := g.refreshOwners(ctx); err != nil {
			return err
		}
	}
}
