package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/checkpoint"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const registrySourceHelp = `It works offline, from the genesis. For members, keys, groups and accounts that were added later,
give it a recent state with --node, or offline with --checkpoint-bundle.`

// registryFlags select the state in which a command that can work offline looks up members, groups and accounts.
type registryFlags struct {
	*connectionFlags
	bundlePath string
}

func addRegistryFlags(command *cobra.Command) *registryFlags {
	flags := &registryFlags{connectionFlags: addConnectionFlags(command)}
	command.Flags().Lookup("node").Usage = "API `URL` of a node from which to read the registry (default: the genesis)"
	command.Flags().StringVar(&flags.bundlePath, "checkpoint-bundle", "", "`file` from \"checkpoint export\" from which to read the registry")
	command.MarkFlagsMutuallyExclusive("node", "checkpoint-bundle")
	return flags
}

func (f *registryFlags) usesGenesis() bool { return len(f.nodeURLs) == 0 && f.bundlePath == "" }

func (f *registryFlags) usesNodes() bool { return len(f.nodeURLs) > 0 && f.bundlePath == "" }

// registry is the part of a state that names members, groups and the owners of accounts.
type registry struct {
	core   *types.StateCore
	owners governance.Owners
}

// readRegistry returns the proved state of --node, the verified state of --checkpoint-bundle, or else the genesis state.
// The number of accounts costs nothing except in a bundle. The owners include that of account, which may be nil, if the state has it.
func (f *registryFlags) readRegistry(ctx context.Context, c *connection, account *uint64) (registry, error) {
	switch {
	case f.bundlePath != "":
		state, _, err := checkpoint.ReadFile(f.bundlePath, c.network)
		if err != nil {
			return registry{}, err
		}
		return registry{&state.Core, governance.AccountList(state.Accounts)}, nil
	case f.usesGenesis():
		verifier, err := sdk.NewVerifier(c.network)
		if err != nil {
			return registry{}, err
		}
		return registry{verifier.GetGenesisState().Core, verifier.GetOwners()}, nil
	}
	return fetchCurrent(ctx, c, func(verifier *sdk.Verifier, client *sdk.Client) (registry, types.Position, error) {
		manifest, err := verifier.GetFinalizedManifest(ctx, client)
		if err != nil {
			return registry{}, types.Position{}, err
		}
		owners, err := fetchOwners(ctx, verifier, client, account)
		return registry{&manifest.Core, owners}, manifest.Core.Position, err
	})
}

// fetchOwners makes no request unless account is after those that verifier knows.
func fetchOwners(ctx context.Context, verifier *sdk.Verifier, client *sdk.Client, account *uint64) (*sdk.Owners, error) {
	if owners := verifier.GetOwners(); account == nil || *account < owners.GetAccountCount() {
		return owners, nil
	}
	return verifier.RefreshOwners(ctx, client)
}

// openRegistryCore is readRegistry without an account.
func (f *registryFlags) openRegistryCore(ctx context.Context) (*connection, *types.StateCore, error) {
	c, err := f.openConnection()
	if err != nil {
		return nil, nil, err
	}
	found, err := f.readRegistry(ctx, c, nil)
	return c, found.core, err
}

// openOperatorPool opens a pool for sdk.CallCurrent.
func (c *connection) openOperatorPool(member uint64) (*sdk.Pool, error) {
	pool, _, err := c.openVerifyingPool(member)
	return pool, err
}

// fetchCurrent is sdk.CallCurrent at the nodes of c, and records the answer's freshness.
func fetchCurrent[T any](ctx context.Context, c *connection, call func(*sdk.Verifier, *sdk.Client) (T, types.Position, error)) (T, error) {
	return fetchFromPool(ctx, c, func(pool *sdk.Pool) (T, error) {
		result, freshness, err := sdk.CallCurrent(ctx, pool, func(client *sdk.Client) (T, types.Position, error) { return call(pool.GetVerifier(), client) })
		return result, c.recordFreshness(freshness, err)
	})
}

// fetchHeadCore returns the core of an unproved head state that is not older than finalized, and lacks none of its revocations.
func (c *connection) fetchHeadCore(ctx context.Context, finalized *types.StateCore) (*types.StateCore, error) {
	return fetchFromPool(ctx, c, func(pool *sdk.Pool) (*types.StateCore, error) {
		head, err := governance.FetchUnprovedHead(ctx, pool, finalized.Position)
		if err != nil {
			return nil, err
		}
		head.Core.Revocations = slices.Concat(finalized.Revocations, slices.DeleteFunc(head.Core.Revocations, func(revocation types.Revocation) bool {
			return slices.Contains(finalized.Revocations, revocation)
		}))
		return &head.Core, nil
	})
}

func fetchFromPool[T any](ctx context.Context, c *connection, fetch func(*sdk.Pool) (T, error)) (T, error) {
	pool, err := c.openOperatorPool(0)
	if err != nil {
		return *new(T), err
	}
	defer pool.Close()
	retryContext, cancel := context.WithTimeout(ctx, rateLimitRetryTimeout)
	defer cancel()
	return retryRateLimited(retryContext, func() (T, error) { return fetch(pool) })
}

func addContributionFlag(command *cobra.Command) *[]string {
	return command.Flags().StringArray("contribution", nil, "contribution `file` that names the clients of nodes added after genesis; may be repeated")
}

// readContributions returns the founders' contributions, if the network directory has them, followed by those at paths.
func (c *connection) readContributions(paths []string) ([]*genesis.Contribution, error) {
	founders, err := genesis.ReadFoundingContributions(c.network)
	if err != nil {
		return nil, err
	}
	additions, err := genesis.ReadContributions(paths)
	return append(founders, additions...), err
}
