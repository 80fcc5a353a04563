// Package statement builds accounts' statements from proved blocks.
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

// Request names the statements of one period.
type Request struct {
	Account uint64
	// Member, unless nil, selects each of its accounts instead of Account.
	Member *uint64
	Period
	// OpeningBalance of Account, unless nil, is trusted instead of being derived.
	OpeningBalance *uint64
	// Saved, unless nil, is the state of a verified checkpoint bundle.
	Saved *SavedState
}

// SavedState has the accounts after a block.
type SavedState struct {
	sdk.BlockID
	Accounts []types.Account
}

// ErrOpenPeriod reports a period in which another block can still become final.
var ErrOpenPeriod = errors.New("the period is not closed")

// ErrNoAccounts reports a member that does not exist, or has no account.
var ErrNoAccounts = errors.New("no account")

// Build returns the statements for a period of closed slots, by ascending account, and the position of the node's finalized block.
// For all of them together it reads the blocks of the period once, and those between the period and the nearest proved state.
// An open period, an unknown account and a member without one give an sdk.AbsenceError.
func Build(
	ctx context.Context, config types.Config, verifier *sdk.Verifier, client *sdk.Client, request Request,
) ([]paymentfile.Statement, types.Position, error) {
	latest, err := verifier.GetCheckpointState(ctx, client)
	if err != nil {
		return nil, types.Position{}, err
	}
	finalized, err := verifier.GetFinalizedHeader(ctx, client)
	if err != nil {
		return nil, types.Position{}, err
	}
	closedSlot := verifier.GetClosedSlot(finalized.Position)
	if request.IsOpenEnded {
		request.ToSlot = closedSlot
	}
	b := builder{Request: request, config: config, verifier: verifier, client: client}
	if err := b.listAccounts(ctx, latest, finalized.Position); err != nil {
		return nil, types.Position{}, err
	}
	if request.FromSlot > request.ToSlot || request.ToSlot > closedSlot {
		return nil, types.Position{}, sdk.NewAbsenceError(finalized.Position,
			fmt.Errorf("%w: slots %d to %d, expected an ascending range that ends by %s, the last closed slot=%d",
				ErrOpenPeriod, request.FromSlot, request.ToSlot, GetSlotTime(config, closedSlot).Format(time.RFC3339), closedSlot))
	}
	statements, err := b.buildFromNearestState(ctx, latest)
	return statements, finalized.Position, err
}

// builder has a request whose period is closed.
type builder struct {
	Request
	config   types.Config
	verifier *sdk.Verifier
	client   *sdk.Client
	accounts []uint64 // Ascending.
}

// listAccounts omits no account of the member that exists at the position finalized.
func (b *builder) listAccounts(ctx context.Context, latest *sdk.CheckpointState, finalized types.Position) error {
	if b.Member == nil {
		b.accounts = []uint64{b.Account}
		if b.Account < latest.AccountCount {
			return nil
		}
		_, err := b.verifier.GetAccount(ctx, b.client, b.Account)
		return err
	}
	owners, err := b.verifier.RefreshOwners(ctx, b.client)
	if err != nil {
		return err
	}
	if owners.GetPosition().IsBefore(finalized) {
		return fmt.Errorf("%s proves the accounts at position=%d, expected at least %d", b.client.URL(), owners.GetPosition(), finalized)
	}
	for account := range owners.GetAccountCount() {
		if owners.GetMember(account) == *b.Member {
			b.accounts = append(b.accounts, account)
		}
	}
	if len(b.accounts) == 0 {
		return sdk.NewAbsenceError(finalized, fmt.Errorf("%w: member=%d has none at the finalized slot=%d", ErrNoAccounts, *b.Member, finalized.GetSlot()))
	}
	return nil
}

// knownState has balances after the block at position. An account that it lacks was opened later.
type knownState struct {
	position types.Position
	// visitAccounts is as that of sdk.CheckpointState.
	visitAccounts func(fromIndex, endIndex uint64, visit func(firstIndex uint64, accounts []types.Account)) error
}

func (b *builder) listKnownStates(ctx context.Context, latest *sdk.CheckpointState) (states []knownState, err error) {
	for _, state := range []*sdk.CheckpointState{latest, b.verifier.GetGenesisState()} {
		states = append(states, knownState{state.Position, func(fromIndex, endIndex uint64, visit func(uint64, []types.Account)) error {
			return state.VisitAccounts(ctx, b.client, fromIndex, endIndex, visit)
		}})
	}
	if b.Saved == nil {
		return states, nil
	}
	// A retired set could have signed the bundle.
	if err := b.verifier.CheckAncestry(ctx, b.client, b.Saved.BlockID); err != nil {
		return nil, fmt.Errorf("confirm the checkpoint: %w", err)
	}
	return append(states, knownState{b.Saved.Position, func(_, _ uint64, visit func(uint64, []types.Account)) error {
		visit(0, b.Saved.Accounts)
		return nil
	}}), nil
}

func (b *builder) getPeriod() positionRange {
	return positionRange{types.NewPlainPosition(b.FromSlot), sdk.GetSlotEnd(b.ToSlot)}
}

func (b *builder) buildFromNearestState(ctx context.Context, latest *sdk.CheckpointState) (statements []paymentfile.Statement, err error) {
	period := b.getPeriod()
	if b.OpeningBalance != nil {
		statements, err = b.readStatements(ctx, []uint64{*b.OpeningBalance}, types.Position{}, period)
		if err != nil {
			return nil, err
		}
		return statements, checkOpeningBalance(statements[0])
	}
	states, err := b.listKnownStates(ctx, latest)
	slices.SortStableFunc(states, func(first, second knownState) int {
		return cmp.Compare(period.extendTo(first.position).countSlots(), period.extendTo(second.position).countSlots())
	})
	for _, state := range states {
		var balances []uint64
		balances, err = b.readBalances(state)
		if err == nil {
			statements, err = b.readStatements(ctx, balances, state.position, period.extendTo(state.position))
		}
		if !errors.Is(err, sdk.ErrHistoryUnavailable) {
			break
		}
	}
	return statements, err
}

// readBalances returns those of b.accounts.
func (b *builder) readBalances(state knownState) ([]uint64, error) {
	balances := make([]uint64, len(b.accounts))
	return balances, state.visitAccounts(b.accounts[0], b.accounts[len(b.accounts)-1]+1, func(firstIndex uint64, accounts []types.Account) {
		index, _ := slices.BinarySearch(b.accounts, firstIndex)
		for ; index < len(b.accounts) && b.accounts[index]-firstIndex < uint64(len(accounts)); index++ {
			balances[index] = accounts[b.accounts[index]-firstIndex].Balance
		}
	})
}

// readStatements derives the statements from the balances after the block at known. blocks connects that block with the period.
// Intermediate sums may wrap around.
func (b *builder) readStatements(ctx context.Context, balances []uint64, known types.Position, blocks positionRange) ([]paymentfile.Statement, error) {
	statements, statementsByAccount := make([]paymentfile.Statement, len(b.accounts)), make(map[uint64]*paymentfile.Statement, len(b.accounts))
	for index, account := range b.accounts {
		// The opening balance is that after the previous slot, and holds when the period starts. The genesis block changes none.
		statements[index] = paymentfile.Statement{
			Account: account,
			Opening: paymentfile.Balance{Amount: balances[index], Slot: max(b.FromSlot, 1) - 1, Time: GetSlotTime(b.config, b.FromSlot)},
			Closing: paymentfile.Balance{Amount: balances[index], Slot: b.ToSlot, Time: GetSlotTime(b.config, b.ToSlot)},
		}
		statementsByAccount[account] = &statements[index]
	}
	isSelected := func(account uint64) bool { return statementsByAccount[account] != nil }
	return statements, b.verifier.VisitClosedBlocks(ctx, b.client, blocks.from, blocks.to, func(block sdk.Block) error {
		return sdk.VisitBalanceChanges(block, isSelected, func(account uint64, change sdk.BalanceChange) {
			b.applyChange(statementsByAccount[account], known, change)
		})
	})
}

func (b *builder) applyChange(statement *paymentfile.Statement, known types.Position, change sdk.BalanceChange) {
	amount := change.Credit - change.Debit
	if !change.BlockPosition.IsAfter(known) { // Both balances started with it.
		statement.Opening.Amount -= amount
		statement.Closing.Amount -= amount
	}
	if change.BlockSlot <= b.ToSlot {
		statement.Closing.Amount += amount
	}
	switch {
	case change.BlockSlot < b.FromSlot:
		statement.Opening.Amount += amount
	case change.BlockSlot <= b.ToSlot:
		statement.Entries = append(statement.Entries, newEntry(b.config, statement.Account, change))
	}
}

// positionRange is inclusive.
type positionRange struct{ from, to types.Position }

// extendTo returns the range that connects r with a balance after the block at position.
func (r positionRange) extendTo(position types.Position) positionRange {
	return positionRange{types.MinPosition(r.from, position.GetSuccessor()), types.MaxPosition(r.to, position)}
}

func (r positionRange) countSlots() uint64 { return r.to.GetSlot() - r.from.GetSlot() + 1 }

// checkOpeningBalance refuses a balance from which the proved debits could not have been paid.
func checkOpeningBalance(statement paymentfile.Statement) error {
	balance := statement.Opening.Amount
	for _, entry := range statement.Entries {
		var debit, credit uint64
		if entry.Kind != paymentfile.EntryIssuance && entry.Sender == statement.Account {
			debit = entry.Amount
		}
		if entry.Kind != paymentfile.EntryRedemption && entry.Recipient == statement.Account {
			credit = entry.Amount
		}
		if debit > balance || balance-debit > math.MaxUint64-credit {
			return fmt.Errorf("opening balance=%d minor units is impossible with the entry at slot=%d", statement.Opening.Amount, entry.BlockSlot)
		}
		balance += credit - debit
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
