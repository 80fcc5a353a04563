package governance

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
)

// Head is the part of a node's head state that one operation reads. None of it is proved.
type Head struct {
	*types.StateManifest
	// Account is the one that the operation changes, or nil.
	Account *types.Account
	// Validators is set for a change of the validator set.
	Validators []types.Validator
}

// findAccountField returns the index in payload of the existing account that it changes, or nil.
func findAccountField(payload types.Payload) *uint64 {
	switch payload := payload.(type) {
	case *types.Issue:
		return &payload.Account
	case *types.Redeem:
		return &payload.Account
	case *types.RotateAccountKey:
		return &payload.Account
	}
	return nil
}

// GetAccount returns the existing account that the operation changes, or nil.
func (f *File) GetAccount() *uint64 {
	payload, _ := consensus.DecodePayload(f.Operation) // A malformed operation changes none.
	return findAccountField(payload)
}

// ReadHead downloads what the operation reads besides manifest, so that its cost does not grow with the number of accounts.
func (f *File) ReadHead(ctx context.Context, pool *sdk.Pool, manifest *types.StateManifest) (head Head, err error) {
	head.StateManifest = manifest
	if index := f.GetAccount(); index != nil && *index < manifest.AccountCount {
		head.Account, err = pollAccount(ctx, pool, *index)
		return head, err
	}
	for chunkIndex := 0; f.Operation.Kind == types.KindChangeSet && chunkIndex < len(manifest.ValidatorChunkRoots); chunkIndex++ {
		validators, err := sdk.Call(ctx, pool, func(client *sdk.Client) (validators validatorChunk, _ error) {
			chunk, err := client.GetChunk(ctx, sdk.Head, uint64(chunkIndex))
			if err != nil {
				return nil, err
			}
			err = ssz.Unmarshal(chunk, &validators)
			return validators, err
		})
		if err != nil {
			return head, err
		}
		head.Validators = append(head.Validators, validators...)
	}
	return head, nil
}

// validatorChunk is a chunk of CHECKPOINT-CHUNK-1.
type validatorChunk []types.Validator

func (validatorChunk) Limit() uint64 { return types.ChunkElements }

// checkOperation has the reference apply operation to a state whose only account is h.Account, renumbered to 0.
func (h Head) checkOperation(chain consensus.Chain, operation types.Operation) error {
	payload, err := consensus.DecodePayload(operation)
	if err != nil {
		return err
	}
	state := &types.State{Core: h.Core, Validators: h.Validators}
	if index := findAccountField(payload); index != nil {
		switch { // The reference's errors would name the wrong index.
		case h.Account == nil:
			return fmt.Errorf("unknown_account: account=%d, expected below %d", *index, h.AccountCount)
		case operation.Kind == types.KindRotateAccountKey && h.Account.Member != operation.Member:
			return fmt.Errorf("GOV-ACCOUNTKEY-2: account=%d has member=%d, expected %d", *index, h.Account.Member, operation.Member)
		}
		*index, state.Accounts = 0, []types.Account{*h.Account}
		operation.Payload = ssz.MarshalUnchecked(payload)
	}
	return transition.CheckDraftedOperation(chain, state, h.Core.Position.GetSlot()+1, operation)
}

// FindUsedKey returns one of publicKeys that an account of member has, or nil. It streams the finalized accounts, and
// then asks for those up to headAccountCount.
func FindUsedKey(ctx context.Context, pool *sdk.Pool, member uint64, publicKeys []types.EdKey, headAccountCount uint64) (*types.EdKey, error) {
	usedKeys, nextIndex := map[uint64]types.EdKey{}, pool.GetVerifier().GetGenesisState().AccountCount // By account.
	visit := func(account uint64, owner sdk.Owner) {
		nextIndex = max(nextIndex, account+1)
		if owner.Member == member && slices.Contains(publicKeys, owner.PublicKey) {
			usedKeys[account] = owner.PublicKey
		} else {
			delete(usedKeys, account)
		}
	}
	_, err := sdk.Call(ctx, pool, func(client *sdk.Client) (types.Position, error) {
		return pool.GetVerifier().VisitKeys(ctx, client, member, visit)
	})
	for err == nil && nextIndex < headAccountCount {
		var account sdk.Account
		account, err = pool.GetHeadAccount(ctx, nextIndex)
		visit(nextIndex, sdk.Owner{Member: account.Member, PublicKey: account.PublicKey})
	}
	if err != nil || len(usedKeys) == 0 {
		return nil, err
	}
	return new(usedKeys[slices.Min(slices.Collect(maps.Keys(usedKeys)))]), nil
}
