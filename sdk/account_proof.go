package sdk

import (
	"context"
	"errors"
	"fmt"
	"math"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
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
// epoch checkpoint to GetCheckpointAccount. A node cannot falsify it but can serve an old one: check Slot.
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
	finalized, err := v.getLatestFinalizedHeader(ctx, client)
	if err != nil {
		return AccountHistory{}, err
	}
	if finalized.Slot < replay.account.Slot {
		return AccountHistory{}, fmt.Errorf("%s: the latest finality proof is for slot=%d, expected at least the checkpoint's slot=%d", client.URL(), finalized.Slot, replay.account.Slot)
	}
	roots, err := readAncestorRoots(ctx, client, finalized, min(max(fromSlot, 1), replay.account.Slot+1))
	if err != nil {
		return AccountHistory{}, err
	}
	var history AccountHistory
	for _, root := range roots {
		block, err := getVerifiedBlock(ctx, client, root)
		if err != nil {
			return AccountHistory{}, err
		}
		changes, err := listBalanceChanges(block, index)
		if err == nil && block.Header.Slot > replay.account.Slot {
			err = replay.applyBlock(block, changes)
		}
		if err != nil {
			return AccountHistory{}, err
		}
		if block.Header.Slot >= fromSlot {
			history.Changes = append(history.Changes, changes...)
		}
	}
	history.Account, err = replay.getAccount()
	return history, err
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

// readCheckpoint starts from the genesis if the node has no checkpoint.
func (v *Verifier) readCheckpoint(ctx context.Context, client *Client, index uint64) (*accountReplay, error) {
	replay := &accountReplay{account: Account{Index: index, Finalized: true}, accountCount: uint64(len(v.genesis.Accounts))}
	anchor, err := client.GetAnchor(ctx)
	if errors.Is(err, ErrNotFound) {
		if index < replay.accountCount {
			replay.setAccount(v.genesis.Accounts[index])
		}
		return replay, nil
	}
	if err != nil {
		return nil, err
	}
	if _, err := v.VerifyRecord(ctx, client, &anchor.Record); err != nil {
		return nil, err
	}
	header, err := proofs.CheckAnchor(v.chain.Config, anchor)
	if err != nil {
		return nil, err
	}
	replay.account.Slot, replay.accountCount = header.Slot, anchor.Manifest.AccountCount
	if index < replay.accountCount {
		accounts, err := client.GetAccountChunk(ctx, AtRoot(header.StateRoot), &anchor.Manifest, index/types.ChunkElements)
		if err != nil {
			return nil, err
		}
		replay.setAccount(accounts[index%types.ChunkElements])
	}
	return replay, nil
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
		return Account{}, fmt.Errorf("%w: account=%d, expected an index below %d at the finalized slot=%d", ErrNotFound, r.account.Index, r.accountCount, r.account.Slot)
	}
	return r.account, nil
}

// applyBlock applies STF-LEDGER-1 and the operations on accounts. changes are those of listBalanceChanges.
func (r *accountReplay) applyBlock(block *types.SignedBlock, changes []BalanceChange) error {
	account := &r.account
	account.Slot = block.Header.Slot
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
func listBalanceChanges(block *types.SignedBlock, account uint64) (changes []BalanceChange, err error) {
	slot := block.Header.Slot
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
