package governance

import (
	"context"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// OpenedAccount is an account that an operation appended.
type OpenedAccount struct {
	Index     uint64      `json:"index"`
	PublicKey types.EdKey `json:"public_key"`
}

// listOpenedAccounts returns the accounts that operation opened in the block with blockRoot, which
// descends from the proved state of earlier. It counts the accounts opened in between, because a node does
// not serve that block's state, and a key does not identify an account.
func listOpenedAccounts(ctx context.Context, pool *sdk.Pool, operation types.Operation,
	blockRoot types.Root, earlier *types.StateManifest) ([]OpenedAccount, error) {
	publicKeys := getOpenedKeys(operation)
	if len(publicKeys) == 0 {
		return nil, nil
	}
	firstIndex := earlier.AccountCount
	for {
		block, err := sdk.Call(ctx, pool, func(client *sdk.Client) (sdk.Block, error) {
			return pool.GetVerifier().GetBlock(ctx, client, blockRoot)
		})
		if err != nil {
			return nil, err
		}
		for _, signed := range block.Body.Operations {
			if hasSameNonce(signed.Operation, operation) {
				break
			}
			firstIndex += uint64(len(getOpenedKeys(signed.Operation)))
		}
		if block.Height <= earlier.Core.Height+1 {
			break
		}
		blockRoot = block.ParentRoot
	}
	accounts := make([]OpenedAccount, len(publicKeys))
	for offset, publicKey := range publicKeys {
		accounts[offset] = OpenedAccount{firstIndex + uint64(offset), publicKey}
	}
	return accounts, nil
}

// getOpenedKeys returns nil for any other kind of operation.
func getOpenedKeys(operation types.Operation) []types.EdKey {
	payload, err := consensus.DecodePayload(operation)
	opening, isOpening := payload.(*types.OpenAccounts)
	if err != nil || !isOpening {
		return nil
	}
	return opening.PublicKeys
}
