package main

import (
	"context"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// readBalances implements paymentbatch.BalanceReader with a current proof. It reads the blocks since the checkpoint once for all accounts.
func (c *connection) readBalances(ctx context.Context, accounts []uint64) (map[uint64]uint64, error) {
	nodes, verifier, err := c.openAccountPool(accounts[0])
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	set, _, err := sdk.CallCurrent(ctx, nodes, func(client *sdk.Client) (*sdk.AccountSet, types.Position, error) {
		set, err := verifier.ReadAccounts(ctx, client, accounts)
		if err == nil {
			err = verifier.VisitBlocksAfter(ctx, client, set.Position, set.ApplyBlock)
		}
		if err != nil {
			return nil, types.Position{}, err
		}
		return set, set.Position, nil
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
