package main

import (
	"context"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// readBalances implements paymentbatch.BalanceReader. It reads the blocks since the checkpoint once for all accounts.
func (c *connection) readBalances(ctx context.Context, accounts []uint64, minPosition types.Position) (map[uint64]uint64, error) {
	nodes, verifier, err := c.openAccountPool(accounts[0])
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	var set *sdk.AccountSet
	err = nodes.RetryInconclusive(ctx, func() (err error) {
		set, err = sdk.CallAt(ctx, nodes, minPosition, func(client *sdk.Client) (*sdk.AccountSet, types.Position, error) {
			set, err := verifier.ReadAccounts(ctx, client, accounts)
			if err != nil {
				return nil, types.Position{}, err
			}
			err = verifier.VisitBlocksAfter(ctx, client, set.Position, set.ApplyBlock)
			return set, set.Position, err
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	balances := map[uint64]uint64{}
	for _, index := range accounts {
		balances[index] = set.GetAccount(index).Balance
	}
	return balances, nil
}
