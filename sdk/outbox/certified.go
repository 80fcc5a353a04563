package outbox

import (
	"context"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newCertifiedError(transfer types.Transfer) error {
	return fmt.Errorf("%w: a certified block has uetr=%s from sender=%d, and unreachable nodes may have its finality proof; wait for finality",
		sdk.ErrInconclusive, UETR(transfer.Reference), transfer.Sender)
}

// checkCertifiedPayments fails if another account of the member may have finalized the UETR of an unchecked payment of c.
func (o *Outbox) checkCertifiedPayments(c *chain, coverage sdk.Coverage) error {
	if !o.nodes.HasCertifiedBlocks(coverage) {
		return nil
	}
	checkEntry := func(e *entry) error {
		if e == nil || e.sequence <= c.checkedSequence {
			return nil
		}
		for _, transfer := range o.nodes.ListCertifiedTransfers(coverage, e.UETR) {
			owner, isKnown := o.findOwner(transfer.Sender)
			if transfer.Sender != e.Sender && (!isKnown || owner.Member == o.getChainMember(c)) {
				return newCertifiedError(transfer)
			}
		}
		return nil
	}
	for _, e := range c.waiting {
		if err := checkEntry(e); err != nil {
			return err
		}
	}
	for _, l := range c.links {
		if err := checkEntry(l.entry); err != nil {
			return err
		}
	}
	return nil
}

// checkCertifiedBatch fails if the member of a new payment may have finalized its UETR.
func (a *admission) checkCertifiedBatch(ctx context.Context, members []uint64) error {
	var certifiedError error
	err := a.update(ctx, func() {
		coverage := a.getOutgoingCoverage(members, a.requestTime, a.isGapAccepted)
		for index, payment := range a.batch {
			for _, transfer := range a.nodes.ListCertifiedTransfers(coverage, payment.UETR) {
				sender, _ := a.findOwner(payment.Sender)
				if owner, isKnown := a.findOwner(transfer.Sender); a.isNew[index] && (!isKnown || owner.Member == sender.Member) {
					certifiedError = newCertifiedError(transfer)
					return
				}
			}
		}
	})
	if err != nil {
		return err
	}
	return certifiedError
}

// checkCertifiedTransfers fails if a transfer that the search would return may have been finalized.
func (s *search) checkCertifiedTransfers(ctx context.Context) error {
	transfers := s.nodes.ListCertifiedTransfers(s.coverage, s.uetr)
	if len(transfers) == 0 {
		return nil
	}
	var index int
	err := s.update(ctx, func() {
		index = slices.IndexFunc(transfers, func(transfer types.Transfer) bool {
			sender, isSenderKnown := s.findOwner(transfer.Sender)
			recipient, isRecipientKnown := s.findOwner(transfer.Recipient)
			result := Result{Payment: newPayment(&transfer)}
			result.IsOutgoing = !isSenderKnown || s.followed[sender.Member]
			result.IsIncoming = !isRecipientKnown || slices.Contains(s.options.Members, recipient.Member)
			return (result.IsOutgoing || result.IsIncoming) && !s.filter.isExcluded(result)
		})
	})
	if err != nil || index < 0 {
		return err
	}
	return newCertifiedError(transfers[index])
}
