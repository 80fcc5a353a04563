// Package statement builds an account's statement from proved blocks.
package statement

import (
	"context"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Period is an inclusive range of slots.
type Period struct {
	FromSlot, ToSlot uint64
	// IsOpenEnded ends the period with the finalized block instead of ToSlot.
	IsOpenEnded bool
}

// GetSlotTime returns the start of a slot.
func GetSlotTime(config types.Config, slot uint64) time.Time {
	return time.UnixMilli(config.SlotStartMs(slot)).UTC()
}

// Build returns the statement of an account for a finalized period. Nodes serve only
// recent states, so its balances are computed from the latest one and the changes since.
func Build(ctx context.Context, config types.Config, verifier *sdk.Verifier, client *sdk.Client, index uint64, period Period) (paymentfile.Statement, error) {
	history, err := verifier.GetAccountHistory(ctx, client, index, period.FromSlot)
	if err != nil {
		return paymentfile.Statement{}, err
	}
	account := history.Account
	if period.IsOpenEnded {
		period.ToSlot = account.Slot
	}
	if period.FromSlot > period.ToSlot || period.ToSlot > account.Slot {
		return paymentfile.Statement{}, fmt.Errorf("period is slots %d to %d, expected an ascending range up to the finalized slot=%d", period.FromSlot, period.ToSlot, account.Slot)
	}
	openingSlot := max(period.FromSlot, 1) - 1 // The genesis block changes no balance.
	result := paymentfile.Statement{
		Account: index,
		Opening: paymentfile.Balance{Amount: account.Balance, Slot: openingSlot, Time: GetSlotTime(config, openingSlot)},
		Closing: paymentfile.Balance{Amount: account.Balance, Slot: period.ToSlot, Time: GetSlotTime(config, period.ToSlot)},
	}
	for _, change := range history.Changes { // Intermediate sums may wrap around.
		result.Opening.Amount -= change.Credit - change.Debit
		if change.BlockSlot > period.ToSlot {
			result.Closing.Amount -= change.Credit - change.Debit
		} else {
			result.Entries = append(result.Entries, newEntry(config, index, change))
		}
	}
	return result, nil
}

func newEntry(config types.Config, account uint64, change sdk.BalanceChange) paymentfile.Entry {
	entry := paymentfile.Entry{BlockSlot: change.BlockSlot, Time: GetSlotTime(config, change.BlockSlot), Amount: max(change.Credit, change.Debit)}
	switch transfer := change.Transfer; {
	case transfer != nil:
		entry.Kind, entry.Sender, entry.Recipient = paymentfile.EntryTransfer, transfer.Sender, transfer.Recipient
		entry.UETR, entry.TransferID = transfer.Reference, transfer.ID().String()
	case change.IsRedemption:
		entry.Kind, entry.Sender = paymentfile.EntryRedemption, account
	default:
		entry.Kind, entry.Recipient = paymentfile.EntryIssuance, account
	}
	return entry
}
