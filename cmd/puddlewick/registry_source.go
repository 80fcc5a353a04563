package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/checkpoint"
	"puddlewick.example/puddlewick/internal/genesis"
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

// openRegistry returns the proved state of --node, the verified state of --checkpoint-bundle, or else the genesis state.
func (f *registryFlags) openRegistry(ctx context.Context) (c *connection, state *types.State, err error) {
	c, err = f.openConnection()
	switch {
	case err != nil:
	case f.usesGenesis():
		_, genesis, err := c.network.BuildGenesis()
		return c, genesis.State, err
	case f.bundlePath != "":
		state, _, err = checkpoint.ReadFile(f.bundlePath, c.network)
	default:
		state, err = fetchCurrent(ctx, c, func(verifier *sdk.Verifier, client *sdk.Client) (*types.State, types.Position, error) {
			state, err := verifier.GetFinalizedState(ctx, client)
			if err != nil {
				return nil, types.Position{}, err
			}
			return state, state.Core.Position, nil
		})
	}
	return c, state, err
}

// openRegistryCore is openRegistry without the accounts, whose number then costs nothing except in a bundle.
func (f *registryFlags) openRegistryCore(ctx context.Context) (*connection, *types.StateCore, error) {
	if f.bundlePath != "" {
		c, state, err := f.openRegistry(ctx)
		if err != nil {
			return nil, nil, err
		}
		return c, &state.Core, nil
	}
	c, err := f.openConnection()
	if err != nil {
		return nil, nil, err
	}
	if f.usesNodes() {
		core, err := fetchCurrent(ctx, c, func(verifier *sdk.Verifier, client *sdk.Client) (*types.StateCore, types.Position, error) {
			manifest, err := verifier.GetFinalizedManifest(ctx, client)
			if err != nil {
				return nil, types.Position{}, err
			}
			return &manifest.Core, manifest.Core.Position, nil
		})
		return c, core, err
	}
	index, err := c.network.OpenGenesisIndex()
	if err != nil {
		return nil, nil, err
	}
	return c, &index.Manifest.Core, index.Close()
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

// fetchHeadCore returns the core of an unproved head state that is not older than finalized.
func (c *connection) fetchHeadCore(ctx context.Context, finalized *types.StateCore) (*types.StateCore, error) {
	return fetchFromPool(ctx, c, func(pool *sdk.Pool) (*types.StateCore, error) {
		return sdk.Call(ctx, pool, func(client *sdk.Client) (*types.StateCore, error) {
			head, err := client.GetManifest(ctx, sdk.Head)
			if err != nil {
				return nil, err
			}
			return &head.Core, checkHeadPosition(client, &head.Core, finalized)
		})
	})
}

func getHeadState(ctx context.Context, client *sdk.Client, finalized *types.StateCore) (*types.State, error) {
	head, _, err := client.GetState(ctx, sdk.Head)
	if err != nil {
		return nil, err
	}
	return head, checkHeadPosition(client, &head.Core, finalized)
}

func checkHeadPosition(client *sdk.Client, head, finalized *types.StateCore) error {
	if head.Position.IsBefore(finalized.Position) {
		return fmt.Errorf("%s is behind: its head has position=%d, expected at least the finalized %d", client.URL(), head.Position, finalized.Position)
	}
	return nil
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
