// Package statement builds an account's statement from proved blocks.
package statement

import (
	"context"
	"errors"
	"fmt"
	"math"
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

// Request names a statement.
type Request struct {
	Account uint64
	Period
	// OpeningBalance, unless nil, is trusted instead of being derived.
	OpeningBalance *uint64
}

// Build returns the statement of an account for a finalized period. Nodes serve only recent states, so it
// derives the opening balance from the genesis or from the latest state, whichever needs fewer blocks.
func Build(ctx context.Context, config types.Config, verifier *sdk.Verifier, client *sdk.Client, request Request) (paymentfile.Statement, error) {
	account, err := verifier.GetAccount(ctx, client, request.Account)
	if err != nil {
		return paymentfile.Statement{}, err
	}
	if request.IsOpenEnded {
		request.ToSlot = account.Slot
	}
	if request.FromSlot > request.ToSlot || request.ToSlot > account.Slot {
		return paymentfile.Statement{}, fmt.Errorf("period is slots %d to %d, expected an ascending range that ends by %s, the finalized slot=%d",
			request.FromSlot, request.ToSlot, GetSlotTime(config, account.Slot).Format(time.RFC3339), account.Slot)
	}
	balance, changes, err := readPeriod(ctx, verifier, client, request, account.Slot)
	if err != nil {
		return paymentfile.Statement{}, err
	}
	// The opening balance is that after the previous slot, and holds when the period starts. The genesis block changes none.
	opening := paymentfile.Balance{Amount: balance, Slot: max(request.FromSlot, 1) - 1, Time: GetSlotTime(config, request.FromSlot)}
	result := paymentfile.Statement{Account: request.Account, Opening: opening}
	for _, change := range changes {
		if request.FromSlot <= change.BlockSlot && change.BlockSlot <= request.ToSlot {
			balance += change.Credit - change.Debit
			result.Entries = append(result.Entries, newEntry(config, request.Account, change))
		}
	}
	result.Closing = paymentfile.Balance{Amount: balance, Slot: request.ToSlot, Time: GetSlotTime(config, request.ToSlot)}
	return result, nil
}

// readPeriod returns the opening balance, and the changes of at least the period.
func readPeriod(ctx context.Context, verifier *sdk.Verifier, client *sdk.Client, request Request, finalizedSlot uint64) (uint64, []sdk.BalanceChange, error) {
	if request.OpeningBalance != nil {
		changes, err := verifier.ListBalanceChanges(ctx, client, request.Account, request.FromSlot, request.ToSlot)
		return *request.OpeningBalance, changes, errors.Join(err, checkOpeningBalance(*request.OpeningBalance, changes))
	}
	if request.ToSlot < finalizedSlot-request.FromSlot {
		balance, changes, err := readFromGenesis(ctx, verifier, client, request)
		if !errors.Is(err, sdk.ErrHistoryUnavailable) {
			return balance, changes, err
		}
	}
	history, err := verifier.GetAccountHistory(ctx, client, request.Account, request.FromSlot)
	balance := history.Account.Balance
	for _, change := range history.Changes { // Intermediate sums may wrap around.
		balance -= change.Credit - change.Debit
	}
	return balance, history.Changes, err
}

func readFromGenesis(ctx context.Context, verifier *sdk.Verifier, client *sdk.Client, request Request) (uint64, []sdk.BalanceChange, error) {
	balance, err := verifier.GetGenesisBalance(ctx, request.Account)
	if err != nil {
		return 0, nil, err
	}
	changes, err := verifier.ListBalanceChanges(ctx, client, request.Account, 0, request.ToSlot)
	for _, change := range changes {
		if change.BlockSlot < request.FromSlot {
			balance += change.Credit - change.Debit
		}
	}
	return balance, changes, err
}

// checkOpeningBalance refuses a balance from which the proved debits could not have been paid.
func checkOpeningBalance(opening uint64, changes []sdk.BalanceChange) error {
	balance := opening
	for _, change := range changes {
		if change.Debit > balance || balance-change.Debit > math.MaxUint64-change.Credit {
			return fmt.Errorf("opening balance=%d minor units is impossible with the entry at slot=%d", opening, change.BlockSlot)
		}
		balance += change.Credit - change.Debit
	}
	return nil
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
