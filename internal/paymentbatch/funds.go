package paymentbatch

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// BalanceReader returns the proved balances of accounts, in minor units, as of minPosition or later.
type BalanceReader func(ctx context.Context, accounts []uint64, minPosition types.Position) (map[uint64]uint64, error)

// CheckFunds refuses the batch unless each sender's balance covers its queued payments and its new ones in the batch.
// It counts no credit, because payments of different senders have no order. It reserves nothing.
// It must follow Check or CheckWithRetry, which has the outbox read the chain up to a current proof.
func (b *Batch) CheckFunds(ctx context.Context, box *outbox.Outbox, currency paymentfile.Currency, readBalances BalanceReader) error {
	// A payment that settles between the two reads is counted twice. In the other order it would be missed.
	queued, position, err := box.SumQueued(ctx)
	if err != nil {
		return err
	}
	neededBySender := map[uint64]uint64{} // A file's total fits into 64 bits.
	for index, payment := range b.Payments {
		if b.isNew[index] {
			neededBySender[payment.Sender] += payment.Amount
		}
	}
	if len(neededBySender) == 0 {
		return nil
	}
	balances, err := readBalances(ctx, slices.Collect(maps.Keys(neededBySender)), position)
	if err != nil {
		return fmt.Errorf("read the senders' balances: %w", err)
	}
	format := func(amount uint64) string {
		return paymentfile.FormatAmount(amount, currency.Decimals) + " " + currency.Code
	}
	var refusals paymentfile.ValidationErrors
	for index, payment := range b.Payments {
		sender := payment.Sender
		needed, available := neededBySender[sender], balances[sender]-min(queued[sender].Amount, balances[sender])
		if needed > available && len(refusals) < paymentfile.MaxReportedErrors {
			refusals = append(refusals, paymentfile.LineError{Line: b.getRow(index).Line, Cause: fmt.Errorf(
				"insufficient funds: the new payments of sender=%d total %s, expected at most %s, which is its balance of %s less queued payments of %s",
				sender, format(needed), format(available), format(balances[sender]), format(queued[sender].Amount))})
			delete(neededBySender, sender)
		}
	}
	if len(refusals) > 0 {
		return refusals
	}
	return nil
}
