package governance

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// FetchFinalizedManifest returns the latest state that a node proves, without its validators and accounts. It waits for no current proof.
func FetchFinalizedManifest(ctx context.Context, pool *sdk.Pool) (*types.StateManifest, error) {
	answers, err := queryNodes(ctx, pool, func(ctx context.Context, client *sdk.Client, finalized types.BlockHeader) (*types.StateManifest, error) {
		manifest, err := pool.GetVerifier().GetFinalizedManifest(ctx, client)
		if err != nil {
			return nil, err
		}
		return manifest, checkPosition(client, &manifest.Core, finalized.Position)
	})
	return answers[0].value, err
}

// FetchCurrentManifest is sdk.CallCurrent for the finalized state without its validators and accounts.
func FetchCurrentManifest(ctx context.Context, pool *sdk.Pool) (*types.StateManifest, sdk.Freshness, error) {
	return sdk.CallCurrent(ctx, pool, func(client *sdk.Client) (*types.StateManifest, types.Position, error) {
		manifest, err := pool.GetVerifier().GetFinalizedManifest(ctx, client)
		if err != nil {
			return nil, types.Position{}, err
		}
		return manifest, manifest.Core.Position, nil
	})
}

// FetchUnprovedHead returns a head state that is not before minPosition, with the registry that most nodes report.
func FetchUnprovedHead(ctx context.Context, pool *sdk.Pool, minPosition types.Position) (*types.StateManifest, error) {
	head, _, err := pollHeads(ctx, pool, minPosition)
	return head, err
}

func pollHeads(ctx context.Context, pool *sdk.Pool, minPosition types.Position) (head *types.StateManifest, isMajority bool, err error) {
	fetchHead := func(ctx context.Context, client *sdk.Client, _ types.BlockHeader) (*types.StateManifest, error) {
		head, err := client.GetManifest(ctx, sdk.Head)
		if err != nil {
			return nil, err
		}
		return head, checkPosition(client, &head.Core, minPosition)
	}
	heads, isMajority, err := pollNodes(ctx, pool, types.Position{}, fetchHead, encodeRegistry)
	if err != nil {
		return nil, false, err
	}
	return getMedian(heads, func(first, second *types.StateManifest) int { return first.Core.Position.Compare(second.Core.Position) }), isMajority, nil
}

// pollAccount returns an account of the head state, with the owner that most nodes report.
func pollAccount(ctx context.Context, pool *sdk.Pool, index uint64) (*types.Account, error) {
	accounts, _, err := pollNodes(ctx, pool, types.Position{}, func(ctx context.Context, client *sdk.Client, _ types.BlockHeader) (types.Account, error) {
		account, err := client.GetHeadAccount(ctx, index)
		return types.Account{PublicKey: account.PublicKey, Balance: account.Balance, Member: account.Member}, err
	}, func(account types.Account) sdk.Owner {
		return sdk.Owner{Member: account.Member, PublicKey: account.PublicKey}
	})
	if err != nil {
		return nil, err
	}
	return new(getMedian(accounts, func(first, second types.Account) int { return cmp.Compare(first.Balance, second.Balance) })), nil
}

// encodeRegistry returns the fields of manifest that change only by an operation, so that heads a few blocks apart have the same.
func encodeRegistry(manifest *types.StateManifest) string {
	core := &manifest.Core
	registry := types.StateManifest{AccountCount: manifest.AccountCount, Core: types.StateCore{
		Sets: core.Sets, TotalSupply: core.TotalSupply, GovernanceNonce: core.GovernanceNonce, Members: core.Members, Groups: core.Groups,
		Revocations: core.Revocations, Shape: core.Shape, UpgradeVersion: core.UpgradeVersion, UpgradeSlot: core.UpgradeSlot,
		BlockLimit: core.BlockLimit, AccountAllowances: core.AccountAllowances, SegmentIntervalMs: core.SegmentIntervalMs,
	}}
	for _, ledger := range core.Ledgers {
		registry.Core.Ledgers = append(registry.Core.Ledgers,
			types.Ledger{Suspension: ledger.Suspension, DebitBlocked: ledger.DebitBlocked, CreditBlocked: ledger.CreditBlocked})
	}
	return string(ssz.MarshalUnchecked(&registry))
}

func checkPosition(client *sdk.Client, core *types.StateCore, minPosition types.Position) error {
	if core.Position.IsBefore(minPosition) {
		return fmt.Errorf("%s is behind: its state has position=%d, expected at least the finalized %d", client.URL(), core.Position, minPosition)
	}
	return nil
}

// WaitForState polls the head or the finalized state until isReached accepts it. It retries after failures of the nodes.
func WaitForState(ctx context.Context, pool *sdk.Pool, state sdk.ID, isReached func(*types.StateCore) bool) (*types.StateCore, error) {
	for {
		var manifest *types.StateManifest
		var err error
		if state == sdk.Head {
			manifest, err = FetchUnprovedHead(ctx, pool, types.Position{})
		} else {
			manifest, err = FetchFinalizedManifest(ctx, pool)
		}
		if err == nil && isReached(&manifest.Core) {
			return &manifest.Core, nil
		}
		if sdk.IsPermanent(err) {
			return nil, err
		}
		if sleepErr := sdk.Sleep(ctx, sdk.PollInterval); sleepErr != nil {
			return nil, errors.Join(sleepErr, err)
		}
	}
}
