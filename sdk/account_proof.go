package sdk

import (
	"context"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// BalanceChange is a transfer that IsBooking, an issuance or a redemption of one account, in minor units.
type BalanceChange struct {
	BlockSlot     uint64
	BlockPosition types.Position
	// Credit and Debit are both set for a transfer to the same account.
	Credit, Debit uint64
	// Transfer is nil for an issuance or a redemption.
	Transfer     *types.Transfer
	IsRedemption bool
}

// AccountHistory is a proved account with every change of its balance from some slot to Account.Position.
type AccountHistory struct {
	Account Account
	Changes []BalanceChange // In the order of execution.
}

// GetAccount returns an account as of the node's latest finality proof. It applies the blocks since the epoch checkpoint
// to GetCheckpointAccount. A node cannot falsify it but can serve an old one: check its Freshness, which
// is set with ErrNotFound too, or use Pool.GetAccount.
func (v *Verifier) GetAccount(ctx context.Context, client *Client, index uint64) (Account, error) {
	requestTime := time.Now()
	replay, err := v.replayAccount(ctx, client, index, nil)
	if err != nil {
		return Account{}, err
	}
	return replay.getAccount(v.freshness.getFreshness(replay.Position, requestTime))
}

// GetAccountHistory is GetAccount, and also returns the changes from fromSlot on.
// It downloads every block since then, so that a node cannot omit one.
func (v *Verifier) GetAccountHistory(ctx context.Context, client *Client, index, fromSlot uint64) (AccountHistory, error) {
	requestTime, from := time.Now(), types.NewPlainPosition(min(fromSlot, types.SegmentBase-1))
	replay, err := v.replayAccount(ctx, client, index, &from)
	if err != nil {
		return AccountHistory{}, err
	}
	account, err := replay.getAccount(v.freshness.getFreshness(replay.Position, requestTime))
	return AccountHistory{account, replay.changes}, err
}

// replayAccount follows an account to the node's finalized block. It keeps the changes from historyStart on, unless that is nil.
func (v *Verifier) replayAccount(ctx context.Context, client *Client, index uint64, historyStart *types.Position) (*accountReplay, error) {
	replay, err := v.readCheckpoint(ctx, client, index)
	if err != nil {
		return nil, err
	}
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return nil, err
	}
	checkpoint := replay.Position
	if finalized.Position.IsBefore(checkpoint) {
		return nil, fmt.Errorf("%s: the latest finality proof is for position=%d, expected at least the checkpoint's %d",
			client.URL(), finalized.Position, checkpoint)
	}
	from := checkpoint.GetSuccessor()
	if historyStart != nil {
		from = types.MinPosition(from, *historyStart)
	}
	return replay, v.visitFinalizedBlocks(ctx, client, finalized, from, finalized.Position, func(block Block) error {
		changes, err := listBalanceChanges(block, index)
		if err == nil && block.Position.IsAfter(checkpoint) {
			err = replay.ApplyBlock(block)
		}
		if historyStart != nil && !block.Position.IsBefore(*historyStart) {
			replay.changes = append(replay.changes, changes...)
		}
		return err
	})
}

// ListBalanceChanges returns every change of an account's balance in the blocks at from..to, in the order of execution. For whole slots,
// pass types.NewPlainPosition and GetSlotEnd. It downloads only the blocks of that range, and fails while another one can become final there.
func (v *Verifier) ListBalanceChanges(ctx context.Context, client *Client, index uint64, from, to types.Position) (changes []BalanceChange, err error) {
	err = v.VisitClosedBlocks(ctx, client, from, to, func(block Block) error {
		blockChanges, err := listBalanceChanges(block, index)
		changes = append(changes, blockChanges...)
		return err
	})
	return changes, err
}

// VisitClosedBlocks is VisitBlocks for the whole of from..to. It fails while another block can become final there.
func (v *Verifier) VisitClosedBlocks(ctx context.Context, client *Client, from, to types.Position, visit func(Block) error) error {
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return err
	}
	if closedSlot := v.GetClosedSlot(finalized.Position); to.IsAfter(finalized.Position) && to.GetSlot() > closedSlot {
		return fmt.Errorf("%w: slot=%d, expected at most the last closed slot=%d; %w", ErrInconclusive, to.GetSlot(), closedSlot, errLacksBlock)
	}
	return v.visitFinalizedBlocks(ctx, client, finalized, from, to, visit)
}

// GetGenesisBalance returns zero for an account that was opened later.
func (v *Verifier) GetGenesisBalance(ctx context.Context, index uint64) (balance uint64, err error) {
	err = v.GetGenesisState().VisitAccounts(ctx, nil, index, min(index, types.MaxAccounts)+1, func(_ uint64, accounts []types.Account) {
		balance = accounts[0].Balance
	})
	return balance, err
}

// GetCheckpointAccount returns an account as of the node's latest finalized epoch
// checkpoint, proved by a record, a manifest and one chunk. It downloads no block.
func (v *Verifier) GetCheckpointAccount(ctx context.Context, client *Client, index uint64) (Account, error) {
	requestTime := time.Now()
	replay, err := v.readCheckpoint(ctx, client, index)
	if err != nil {
		return Account{}, err
	}
	return replay.getAccount(v.freshness.getFreshness(replay.Position, requestTime))
}

func (v *Verifier) readCheckpoint(ctx context.Context, client *Client, index uint64) (*accountReplay, error) {
	set, err := v.ReadAccounts(ctx, client, []uint64{index})
	return &accountReplay{AccountSet: set, index: index}, err
}

// accountReplay is an AccountSet of one account, with its history.
type accountReplay struct {
	*AccountSet
	index   uint64
	changes []BalanceChange
}

// getAccount returns, with ErrNotFound, an account that has only the fields that say when.
func (r *accountReplay) getAccount(freshness Freshness) (Account, error) {
	account := r.GetAccount(r.index)
	account.Freshness = freshness
	if !r.HasAccount(r.index) {
		return account, NewAbsenceError(r.Position,
			fmt.Errorf("%w: account=%d, expected an index below %d at %s", ErrNotFound, r.index, r.AccountCount, freshness.FormatFinality()))
	}
	return account, nil
}

// listBalanceChanges returns those of one account in a finalized block. They do not retain the block.
func listBalanceChanges(block Block, account uint64) (changes []BalanceChange, err error) {
	err = VisitBalanceChanges(block, func(index uint64) bool { return index == account }, func(_ uint64, change BalanceChange) {
		if change.Transfer != nil {
			change.Transfer = new(*change.Transfer)
		}
		changes = append(changes, change)
	})
	return changes, err
}
