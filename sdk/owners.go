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

// Owners has the owner of each account that exists at a finalized block. It is immutable.
type Owners struct {
	genesis *genesisState
	// opened has the accounts after those of the genesis.
	opened      []Owner
	position    types.Position
	memberCount int
}

// GetAccountCount returns the number of accounts. The other methods need an index below it.
func (o *Owners) GetAccountCount() uint64 {
	return uint64(len(o.genesis.accountMembers) + len(o.opened))
}

// GetPosition returns the position of the block.
func (o *Owners) GetPosition() types.Position { return o.position }

// GetMember returns the member of an account.
func (o *Owners) GetMember(account uint64) uint64 {
	if genesisCount := uint64(len(o.genesis.accountMembers)); account >= genesisCount {
		return o.opened[account-genesisCount].Member
	}
	return uint64(o.genesis.accountMembers[account])
}

// ReadPublicKey returns a key that an account has had. It may read genesis.ssz, and returns zero if that fails: a node can name the key too.
func (o *Owners) ReadPublicKey(account uint64) types.EdKey {
	if genesisCount := uint64(len(o.genesis.accountMembers)); account >= genesisCount {
		return o.opened[account-genesisCount].PublicKey
	}
	accounts, err := o.genesis.accounts.ReadAccounts(account, account+1)
	if err != nil {
		return types.EdKey{}
	}
	return accounts[0].PublicKey
}

// GetOwners returns the owners that the verifier knows without a request.
func (v *Verifier) GetOwners() *Owners { return v.owners.Load() }

// RefreshOwners is GetOwners after learning, with proofs, every account of the node's finalized state.
func (v *Verifier) RefreshOwners(ctx context.Context, client *Client) (*Owners, error) {
	state, err := v.GetCheckpointState(ctx, client)
	if err != nil {
		return nil, err
	}
	owners := new(*v.GetOwners())
	owners.opened = slices.Clip(owners.opened)
	if state.Position.IsAfter(owners.position) {
		owners, err = v.readOwnersAt(ctx, client, state)
	}
	if err == nil {
		err = v.applyLaterBlocks(ctx, client, owners, func(uint64, Owner) {})
	}
	if err != nil {
		return nil, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if owners.position.IsAfter(v.GetOwners().position) {
		v.owners.Store(owners)
	}
	return v.GetOwners(), nil
}

// VisitGenesisKeys passes each account of the genesis to visit, until that returns false. It makes no request,
// and proves only the chunk of that last account: hashing them all takes seconds.
func (v *Verifier) VisitGenesisKeys(visit func(account uint64, owner Owner) bool) error {
	accountCount := v.genesis.manifest.AccountCount
	for fromIndex := uint64(0); fromIndex < accountCount; fromIndex += types.ChunkElements {
		accounts, err := v.genesis.accounts.ReadAccounts(fromIndex, min(fromIndex+types.ChunkElements, accountCount))
		if err != nil {
			return err
		}
		for offset := range accounts {
			if !visit(fromIndex+uint64(offset), Owner{accounts[offset].Member, accounts[offset].PublicKey}) {
				_, err := v.genesis.accounts.ReadAccountChunk(fromIndex / types.ChunkElements)
				return err
			}
		}
	}
	return nil
}

// VisitLaterKeys passes to visit every key of the node's finalized state that VisitGenesisKeys lacks, among other keys that accounts
// have had. That state may be old: check the position that it returns. It downloads the chunks that have changed since the genesis.
func (v *Verifier) VisitLaterKeys(ctx context.Context, client *Client, visit func(account uint64, owner Owner)) (types.Position, error) {
	return v.visitKeys(ctx, client, (*CheckpointState).VisitChangedAccounts, visit)
}

// VisitKeys is VisitLaterKeys for every account of member, and every one after the genesis. The last call for an account has its key at the returned position.
func (v *Verifier) VisitKeys(ctx context.Context, client *Client, member uint64, visit func(account uint64, owner Owner)) (types.Position, error) {
	return v.visitKeys(ctx, client, func(state *CheckpointState, ctx context.Context, client *Client, visitRun func(uint64, []types.Account)) error {
		return state.VisitMemberAccounts(ctx, client, []uint64{member}, visitRun)
	}, visit)
}

func (v *Verifier) visitKeys(
	ctx context.Context, client *Client, visitAccounts func(*CheckpointState, context.Context, *Client, func(uint64, []types.Account)) error,
	visit func(uint64, Owner),
) (types.Position, error) {
	state, err := v.GetCheckpointState(ctx, client)
	if err != nil {
		return types.Position{}, err
	}
	err = visitAccounts(state, ctx, client, func(firstIndex uint64, accounts []types.Account) {
		for offset := range accounts {
			visit(firstIndex+uint64(offset), Owner{accounts[offset].Member, accounts[offset].PublicKey})
		}
	})
	if err != nil {
		return types.Position{}, err
	}
	owners, err := v.readOwnersAt(ctx, client, state)
	if err == nil {
		err = v.applyLaterBlocks(ctx, client, owners, visit)
	}
	return owners.position, err
}

// readOwnersAt returns the owners of state, which the caller may extend. It downloads only accounts that the verifier lacks.
func (v *Verifier) readOwnersAt(ctx context.Context, client *Client, state *CheckpointState) (*Owners, error) {
	known := v.GetOwners()
	openedCount := min(known.GetAccountCount(), state.AccountCount) - v.genesis.manifest.AccountCount
	owners := &Owners{genesis: v.genesis, opened: slices.Clip(known.opened[:openedCount]), position: state.Position, memberCount: len(state.Core.Members)}
	return owners, state.VisitAccounts(ctx, client, owners.GetAccountCount(), state.AccountCount, func(_ uint64, accounts []types.Account) {
		for index := range accounts {
			owners.opened = append(owners.opened, Owner{accounts[index].Member, accounts[index].PublicKey})
		}
	})
}

// applyLaterBlocks advances owners, which is not shared yet, to the node's finalized block. It passes each new key to visit.
func (v *Verifier) applyLaterBlocks(ctx context.Context, client *Client, owners *Owners, visit func(account uint64, owner Owner)) error {
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return err
	}
	return v.visitFinalizedBlocks(ctx, client, finalized, owners.position.GetSuccessor(), finalized.Position, func(block Block) error {
		return owners.applyBlock(block, visit)
	})
}

func (o *Owners) applyBlock(block Block, visit func(account uint64, owner Owner)) error {
	o.position = block.Position
	for _, signed := range block.Body.Operations {
		payload, err := consensus.DecodePayload(signed.Operation)
		if err != nil {
			return err
		}
		switch payload := payload.(type) {
		case *types.OpenAccounts:
			for _, publicKey := range payload.PublicKeys {
				owner := Owner{signed.Operation.Member, publicKey}
				visit(o.GetAccountCount(), owner)
				o.opened = append(o.opened, owner)
			}
		case *types.RotateAccountKey:
			visit(payload.Account, Owner{o.GetMember(payload.Account), payload.PublicKey})
		case *types.AdmitMember:
			o.memberCount++
		}
	}
	return nil
}

// GetBlockOwners is GetOwners, and covers each sender of a finalized block and each recipient whose feed has the transfer.
func (v *Verifier) GetBlockOwners(ctx context.Context, client *Client, block Block) (*Owners, error) {
	var accountCount uint64
	for index := range block.Body.Transfers {
		transfer := &block.Body.Transfers[index].Transfer
		accountCount = max(accountCount, min(transfer.Sender, types.MaxAccounts)+1)
		if types.IsInRecipientFeed(block.Body.Results[index]) {
			accountCount = max(accountCount, min(transfer.Recipient, types.MaxAccounts)+1)
		}
	}
	if owners := v.GetOwners(); accountCount <= owners.GetAccountCount() {
		return owners, nil
	}
	owners, err := v.RefreshOwners(ctx, client)
	if err == nil && accountCount > owners.GetAccountCount() {
		err = fmt.Errorf("%s proves %d accounts, expected at least the %d of the block at position=%d",
			client.URL(), owners.GetAccountCount(), accountCount, block.Position)
	}
	return owners, err
}
