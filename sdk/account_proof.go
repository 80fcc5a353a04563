package sdk

import (
	"context"
	"fmt"
	"math"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// BalanceChange is a settled transfer, an issuance or a redemption of one account, in minor units.
type BalanceChange struct {
	BlockSlot uint64
	// Credit and Debit are both set for a transfer to the same account.
	Credit, Debit uint64
	// Transfer is nil for an issuance or a redemption.
	Transfer     *types.Transfer
	IsRedemption bool
}

// AccountHistory is a proved account with every change of its balance from some slot to Account.Slot.
type AccountHistory struct {
	Account Account
	Changes []BalanceChange // In the order of execution.
}

// GetAccount returns an account as of the node's latest finality proof. It applies the blocks since the
// epoch checkpoint to GetCheckpointAccount. A node cannot falsify it but can serve an old one: check Slot,
// which is set with ErrNotFound too.
func (v *Verifier) GetAccount(ctx context.Context, client *Client, index uint64) (Account, error) {
	history, err := v.GetAccountHistory(ctx, client, index, math.MaxUint64)
	return history.Account, err
}

// GetAccountHistory is GetAccount, and also returns the changes from fromSlot on.
// It downloads every block since then, so that a node cannot omit one.
func (v *Verifier) GetAccountHistory(ctx context.Context, client *Client, index, fromSlot uint64) (AccountHistory, error) {
	replay, err := v.readCheckpoint(ctx, client, index)
	if err != nil {
		return AccountHistory{}, err
	}
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return AccountHistory{}, err
	}
	if finalized.Position.Unreviewed() < replay.account.Slot {
		return AccountHistory{}, fmt.Errorf("%s: the latest finality proof is for slot=%d, expected at least the checkpoint's slot=%d", client.URL(), finalized.Position.Unreviewed(), replay.account.Slot)
	}
	var history AccountHistory
	err = v.visitFinalizedBlocks(ctx, client, finalized, min(fromSlot, replay.account.Slot+1), finalized.Position.Unreviewed(), func(block Block) error {
		changes, err := listBalanceChanges(block, index)
		if err == nil && block.Slot > replay.account.Slot {
			err = replay.applyBlock(block, changes)
		}
		if block.Slot >= fromSlot {
			history.Changes = append(history.Changes, changes...)
		}
		return err
	})
	if err != nil {
		return AccountHistory{}, err
	}
	history.Account, err = replay.getAccount()
	return history, err
}

// ListBalanceChanges returns every change of an account's balance in fromSlot..toSlot, in the order of
// execution. It downloads only the blocks of that range, and fails unless all of it is finalized.
func (v *Verifier) ListBalanceChanges(ctx context.Context, client *Client, index, fromSlot, toSlot uint64) (changes []BalanceChange, err error) {
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return nil, err
	}
	if toSlot > finalized.Position.Unreviewed() {
		return nil, fmt.Errorf("%w: slot=%d, expected at most the finalized slot=%d", ErrNotFound, toSlot, finalized.Position.Unreviewed())
	}
	err = v.visitFinalizedBlocks(ctx, client, finalized, fromSlot, toSlot, func(block Block) error {
		blockChanges, err := listBalanceChanges(block, index)
		changes = append(changes, blockChanges...)
		return err
	})
	return changes, err
}

// GetGenesisBalance returns zero for an account that was opened later.
func (v *Verifier) GetGenesisBalance(ctx context.Context, index uint64) (uint64, error) {
	genesis, err := v.getGenesis(ctx)
	if err != nil || index >= uint64(len(genesis.Accounts)) {
		return 0, err
	}
	return genesis.Accounts[index].Balance, nil
}

// GetCheckpointAccount returns an account as of the node's latest finalized epoch
// checkpoint, proved by a record, a manifest and one chunk. It downloads no block.
func (v *Verifier) GetCheckpointAccount(ctx context.Context, client *Client, index uint64) (Account, error) {
	replay, err := v.readCheckpoint(ctx, client, index)
	if err != nil {
		return Account{}, err
	}
	return replay.getAccount()
}

func (v *Verifier) readCheckpoint(ctx context.Context, client *Client, index uint64) (*accountReplay, error) {
	state, err := v.GetCheckpointState(ctx, client)
	if err != nil {
		return nil, err
	}
	replay := &accountReplay{account: Account{Index: index, Slot: state.Slot, Finalized: true}, accountCount: state.AccountCount}
	err = state.VisitAccounts(ctx, client, index, min(index, types.MaxAccounts)+1, func(_ uint64, accounts []types.Account) { replay.setAccount(accounts[0]) })
	return replay, err
}

// accountReplay follows one account, which need not exist yet, through finalized blocks.
type accountReplay struct {
	account      Account
	accountCount uint64
}

func (r *accountReplay) setAccount(value types.Account) {
	a := &r.account
	a.Member, a.PublicKey, a.Balance, a.Nonce, a.PreviousHash = value.Member, value.PublicKey, value.Balance, value.Nonce, value.PreviousHash
}

func (r *accountReplay) getAccount() (Account, error) {
	if r.account.Index >= r.accountCount {
		return Account{Slot: r.account.Slot}, fmt.Errorf("%w: account=%d, expected an index below %d at the finalized slot=%d", ErrNotFound, r.account.Index, r.accountCount, r.account.Slot)
	}
	return r.account, nil
}

// applyBlock applies STF-LEDGER-1 and the operations on accounts. changes are those of listBalanceChanges.
func (r *accountReplay) applyBlock(block Block, changes []BalanceChange) error {
	account := &r.account
	account.Slot = block.Slot
	for _, change := range changes {
		account.Balance += change.Credit - change.Debit
	}
	for index := range block.Body.Transfers {
		if transfer := &block.Body.Transfers[index].Transfer; transfer.Sender == account.Index {
			account.Nonce, account.PreviousHash = transfer.Nonce+1, transfer.ID().NextPreviousHash()
		}
	}
	for _, signed := range block.Body.Operations {
		payload, err := consensus.DecodePayload(signed.Operation)
		if err != nil {
			return err
		}
		switch payload := payload.(type) {
		case *types.OpenAccounts:
			for _, publicKey := range payload.PublicKeys {
				if r.accountCount == account.Index {
					account.Member, account.PublicKey = signed.Operation.Member, publicKey
				}
				r.accountCount++
			}
		case *types.RotateAccountKey:
			if payload.Account == account.Index {
				account.PublicKey = payload.PublicKey
			}
		}
	}
	return nil
}

// listBalanceChanges returns those of a finalized block, which applies its transfers before its operations.
func listBalanceChanges(block Block, account uint64) (changes []BalanceChange, err error) {
	slot := block.Slot
	for index := range block.Body.Transfers {
		if transfer := &block.Body.Transfers[index].Transfer; block.Body.Results[index] == types.ResultSettled && (transfer.Sender == account || transfer.Recipient == account) {
			change := BalanceChange{BlockSlot: slot, Transfer: new(*transfer)} // The copy does not retain the block.
			if transfer.Recipient == account {
				change.Credit = transfer.Amount
			}
			if transfer.Sender == account {
				change.Debit = transfer.Amount
			}
			changes = append(changes, change)
		}
	}
	for _, signed := range block.Body.Operations {
		payload, err := consensus.DecodePayload(signed.Operation)
		if err != nil {
			return nil, err
		}
		if issue, ok := payload.(*types.Issue); ok && issue.Account == account {
			changes = append(changes, BalanceChange{BlockSlot: slot, Credit: issue.Amount})
		}
		if redeem, ok := payload.(*types.Redeem); ok && redeem.Account == account {
			changes = append(changes, BalanceChange{BlockSlot: slot, Debit: redeem.Amount, IsRedemption: true})
		}
	}
	return changes, nil
}
