// Package statement builds an account's statement from proved blocks.
package statement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Period is an inclusive range of slots.
type Period struct {
	FromSlot, ToSlot uint64
	// IsOpenEnded ends the period with the last closed slot instead of ToSlot.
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
	// Saved, unless nil, is the account's balance in a verified checkpoint bundle.
	Saved *BlockBalance
}

// BlockBalance is an account's balance in the post-state of a block.
type BlockBalance struct {
	sdk.BlockID
	Amount uint64
}

// ErrOpenPeriod reports a period in which another block can still become final.
var ErrOpenPeriod = errors.New("the period is not closed")

// Build returns the statement of an account for a period of closed slots, and the position of the node's finalized block.
// It reads the blocks of the period, and those between the period and the nearest proved balance.
func Build(
	ctx context.Context, config types.Config, verifier *sdk.Verifier, client *sdk.Client, request Request,
) (paymentfile.Statement, types.Position, error) {
	latest, err := getCheckpointBalance(ctx, verifier, client, request.Account)
	if err != nil {
		return paymentfile.Statement{}, types.Position{}, err
	}
	finalized, err := verifier.GetFinalizedHeader(ctx, client)
	if err != nil {
		return paymentfile.Statement{}, types.Position{}, err
	}
	closedSlot := verifier.GetClosedSlot(finalized.Position)
	if request.IsOpenEnded {
		request.ToSlot = closedSlot
	}
	if request.FromSlot > request.ToSlot || request.ToSlot > closedSlot {
		return paymentfile.Statement{}, types.Position{}, fmt.Errorf("%w: slots %d to %d, expected an ascending range that ends by %s, the last closed slot=%d",
			ErrOpenPeriod, request.FromSlot, request.ToSlot, GetSlotTime(config, closedSlot).Format(time.RFC3339), closedSlot)
	}
	result, err := buildClosedStatement(ctx, config, verifier, client, request, latest)
	return result, finalized.Position, err
}

// getCheckpointBalance gives zero for an account that was opened since the node's latest checkpoint.
func getCheckpointBalance(ctx context.Context, verifier *sdk.Verifier, client *sdk.Client, index uint64) (BlockBalance, error) {
	account, err := verifier.GetCheckpointAccount(ctx, client, index)
	if errors.Is(err, sdk.ErrNotFound) && account.Finalized {
		_, err = verifier.GetAccount(ctx, client, index)
	}
	return BlockBalance{BlockID: sdk.BlockID{Position: account.Position}, Amount: account.Balance}, err
}

func buildClosedStatement(
	ctx context.Context, config types.Config, verifier *sdk.Verifier, client *sdk.Client, request Request, latest BlockBalance,
) (paymentfile.Statement, error) {
	balance, changes, err := readPeriod(ctx, verifier, client, request, latest)
	if err != nil {
		return paymentfile.Statement{}, err
	}
	// The opening balance is that after the previous slot, and holds when the period starts. The genesis block changes none.
	opening := paymentfile.Balance{Amount: balance, Slot: max(request.FromSlot, 1) - 1, Time: GetSlotTime(config, request.FromSlot)}
	result := paymentfile.Statement{Account: request.Account, Opening: opening}
	for _, change := range changes {
		if transfer := change.Transfer; transfer != nil && (transfer.Amount == 0 && transfer.Sender == transfer.Recipient || sdk.IsInstantClaim(transfer.Amount, transfer.ExpirySlot)) {
			continue // An outbox's claim is not a booking.
		}
		if request.FromSlot <= change.BlockSlot && change.BlockSlot <= request.ToSlot {
			balance += change.Credit - change.Debit
			result.Entries = append(result.Entries, newEntry(config, request.Account, change))
		}
	}
	result.Closing = paymentfile.Balance{Amount: balance, Slot: request.ToSlot, Time: GetSlotTime(config, request.ToSlot)}
	return result, nil
}

// readPeriod returns the opening balance, and the changes of at least the period.
func readPeriod(ctx context.Context, verifier *sdk.Verifier, client *sdk.Client, request Request, latest BlockBalance) (uint64, []sdk.BalanceChange, error) {
	period := positionRange{types.NewPlainPosition(request.FromSlot), sdk.GetSlotEnd(request.ToSlot)}
	if request.OpeningBalance != nil {
		changes, err := verifier.ListBalanceChanges(ctx, client, request.Account, period.from, period.to)
		return *request.OpeningBalance, changes, errors.Join(err, checkOpeningBalance(*request.OpeningBalance, changes))
	}
	genesisBalance, err := verifier.GetGenesisBalance(ctx, request.Account)
	if err != nil {
		return 0, nil, err
	}
	balances := []BlockBalance{latest, {Amount: genesisBalance}}
	if saved := request.Saved; saved != nil {
		// A retired set could have signed the bundle.
		if err := verifier.CheckAncestry(ctx, client, saved.BlockID); err != nil {
			return 0, nil, fmt.Errorf("confirm the checkpoint: %w", err)
		}
		balances = append(balances, *saved)
	}
	slices.SortStableFunc(balances, func(a, b BlockBalance) int {
		return cmp.Compare(period.extendTo(a.Position).countSlots(), period.extendTo(b.Position).countSlots())
	})
	for _, known := range balances {
		var changes []sdk.BalanceChange
		extended := period.extendTo(known.Position)
		changes, err = verifier.ListBalanceChanges(ctx, client, request.Account, extended.from, extended.to)
		if !errors.Is(err, sdk.ErrHistoryUnavailable) {
			return deriveOpeningBalance(known, changes, request.FromSlot), changes, err
		}
	}
	return 0, nil, err
}

// positionRange is inclusive.
type positionRange struct{ from, to types.Position }

// extendTo returns the range that connects r with a balance after the block at position.
func (r positionRange) extendTo(position types.Position) positionRange {
	return positionRange{types.MinPosition(r.from, position.GetSuccessor()), types.MaxPosition(r.to, position)}
}

func (r positionRange) countSlots() uint64 { return r.to.GetSlot() - r.from.GetSlot() + 1 }

// deriveOpeningBalance returns the balance before fromSlot. Intermediate sums may wrap around.
func deriveOpeningBalance(known BlockBalance, changes []sdk.BalanceChange, fromSlot uint64) uint64 {
	balance := known.Amount
	for _, change := range changes {
		if !change.BlockPosition.IsAfter(known.Position) {
			balance -= change.Credit - change.Debit
		}
		if change.BlockSlot < fromSlot {
			balance += change.Credit - change.Debit
		}
	}
	return balance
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
