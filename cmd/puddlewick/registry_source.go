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
		state, err = c.fetchFinalizedState(ctx)
	}
	return c, state, err
}

// openOperatorPool opens a pool for sdk.CallCurrent.
func (c *connection) openOperatorPool(member uint64) (*sdk.Pool, error) {
	pool, _, err := c.openVerifyingPool(member)
	return pool, err
}

// fetchFinalizedState returns a proved state, and records its freshness.
func (c *connection) fetchFinalizedState(ctx context.Context) (*types.State, error) {
	return c.fetchState(ctx, func(pool *sdk.Pool) (*types.State, error) {
		state, freshness, err := sdk.CallCurrent(ctx, pool, func(client *sdk.Client) (*types.State, types.Position, error) {
			state, err := pool.GetVerifier().GetFinalizedState(ctx, client)
			if err != nil {
				return nil, types.Position{}, err
			}
			return state, state.Core.Position, nil
		})
		return state, c.recordFreshness(freshness, err)
	})
}

// fetchHeadState returns an unproved head state that is not older than finalized.
func (c *connection) fetchHeadState(ctx context.Context, finalized *types.StateCore) (*types.State, error) {
	return c.fetchState(ctx, func(pool *sdk.Pool) (*types.State, error) {
		return sdk.Call(ctx, pool, func(client *sdk.Client) (*types.State, error) { return getHeadState(ctx, client, finalized) })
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

func (c *connection) fetchState(ctx context.Context, fetch func(*sdk.Pool) (*types.State, error)) (*types.State, error) {
	pool, err := c.openOperatorPool(0)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	retryContext, cancel := context.WithTimeout(ctx, rateLimitRetryTimeout)
	defer cancel()
	return retryRateLimited(retryContext, func() (*types.State, error) { return fetch(pool) })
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
