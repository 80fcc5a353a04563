package sdk

import (
	"context"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// Owner is the member of a finalized account, which never changes, and a key that the account has had.
type Owner struct {
	Member    uint64
	PublicKey types.EdKey
}

// ownerTable has the accounts and the number of members at a finalized block. It is immutable.
type ownerTable struct {
	position    types.Position
	owners      []Owner
	memberCount int
	// appliesRotations modifies owners, and so is set only in a table that is not shared.
	appliesRotations bool
}

func appendOwners(owners []Owner, accounts []types.Account) []Owner {
	for index := range accounts {
		owners = append(owners, Owner{accounts[index].Member, accounts[index].PublicKey})
	}
	return owners
}

// GetOwners returns, by account index, the owners that the verifier knows without a request. The caller must not modify them.
func (v *Verifier) GetOwners() []Owner { return v.owners.Load().owners }

// GetOwnersPosition returns the position of a finalized block whose accounts a later call of GetOwners has.
func (v *Verifier) GetOwnersPosition() types.Position { return v.owners.Load().position }

// RefreshOwners is GetOwners after learning, with proofs, every account of the node's finalized state.
func (v *Verifier) RefreshOwners(ctx context.Context, client *Client) ([]Owner, error) {
	table := *v.owners.Load()
	table.owners = slices.Clip(table.owners)
	if err := v.extendOwnerTable(ctx, client, &table); err != nil {
		return nil, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if table.position.IsAfter(v.GetOwnersPosition()) {
		v.owners.Store(&table)
	}
	return v.GetOwners(), nil
}

// ReadCurrentOwners is RefreshOwners with the keys of the node's finalized state, which may be old: check
// finalized. It downloads every account.
func (v *Verifier) ReadCurrentOwners(ctx context.Context, client *Client) (owners []Owner, finalized types.Position, err error) {
	table := ownerTable{appliesRotations: true}
	if err := v.extendOwnerTable(ctx, client, &table); err != nil {
		return nil, finalized, err
	}
	return table.owners, table.position, nil
}

func (v *Verifier) extendOwnerTable(ctx context.Context, client *Client, table *ownerTable) error {
	state, err := v.GetCheckpointState(ctx, client)
	if err != nil {
		return err
	}
	if state.Position.IsAfter(table.position) || len(table.owners) == 0 {
		table.position, table.memberCount = state.Position, len(state.Core.Members)
		err := state.VisitAccounts(ctx, client, uint64(len(table.owners)), state.AccountCount, func(_ uint64, accounts []types.Account) {
			table.owners = appendOwners(table.owners, accounts)
		})
		if err != nil {
			return err
		}
	}
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return err
	}
	return v.visitFinalizedBlocks(ctx, client, finalized, table.position.GetSuccessor(), finalized.Position, table.applyBlock)
}

func (t *ownerTable) applyBlock(block Block) error {
	t.position = block.Position
	for _, signed := range block.Body.Operations {
		payload, err := consensus.DecodePayload(signed.Operation)
		if err != nil {
			return err
		}
		switch payload := payload.(type) {
		case *types.OpenAccounts:
			for _, publicKey := range payload.PublicKeys {
				t.owners = append(t.owners, Owner{signed.Operation.Member, publicKey})
			}
		case *types.RotateAccountKey:
			if t.appliesRotations {
				t.owners[payload.Account].PublicKey = payload.PublicKey
			}
		case *types.AdmitMember:
			t.memberCount++
		}
	}
	return nil
}

// GetBlockOwners is GetOwners, and covers each sender of a finalized block and each recipient whose feed has the transfer.
func (v *Verifier) GetBlockOwners(ctx context.Context, client *Client, block Block) ([]Owner, error) {
	var accountCount uint64
	for index := range block.Body.Transfers {
		transfer := &block.Body.Transfers[index].Transfer
		accountCount = max(accountCount, min(transfer.Sender, types.MaxAccounts)+1)
		if types.IsInRecipientFeed(block.Body.Results[index]) {
			accountCount = max(accountCount, min(transfer.Recipient, types.MaxAccounts)+1)
		}
	}
	if owners := v.GetOwners(); accountCount <= uint64(len(owners)) {
		return owners, nil
	}
	owners, err := v.RefreshOwners(ctx, client)
	if err == nil && accountCount > uint64(len(owners)) {
		err = fmt.Errorf("%s proves %d accounts, expected at least the %d of the block at position=%d", client.URL(), len(owners), accountCount, block.Position)
	}
	return owners, err
}
