package main

import (
	"cmp"
	"context"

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
	flags := &registryFlags{connectionFlags: addOperatorFlags(command)}
	command.Flags().Lookup("node").Usage = "API `URL` of a node from which to read the registry (default: the genesis)"
	command.Flags().StringVar(&flags.bundlePath, "checkpoint-bundle", "", "`file` from \"checkpoint export\" from which to read the registry")
	command.MarkFlagsMutuallyExclusive("node", "checkpoint-bundle")
	return flags
}

func (f *registryFlags) usesGenesis() bool { return len(f.nodeURLs) == 0 && f.bundlePath == "" }

func (f *registryFlags) usesNodes() bool { return len(f.nodeURLs) > 0 && f.bundlePath == "" }

// openRegistry returns the current finalized state of --node, the verified state of --checkpoint-bundle, or else the genesis state.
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
		state, err = c.fetchCurrentState(ctx, sdk.Finalized)
	}
	return c, state, err
}

// openOperatorPool opens a pool for governance.CallCurrentNode. Unless --own-nodes says otherwise, each
// node may confirm a stall: an operator's commands take the whole state on its word anyway.
func (c *connection) openOperatorPool(member uint64) (*sdk.Pool, error) {
	nodeURLs, _, err := c.selectNodes(member)
	if err != nil {
		return nil, err
	}
	c.ownNodeCount = cmp.Or(c.ownNodeCount, len(nodeURLs))
	pool, _, err := c.openVerifyingPool(member)
	return pool, err
}

// addOperatorFlags is addConnectionFlags for a command that uses openOperatorPool.
func addOperatorFlags(command *cobra.Command) *connectionFlags {
	flags := addConnectionFlags(command)
	command.Flags().Lookup("own-nodes").Usage = "`count` of nodes at the start of --node that may confirm a stall (default: all)"
	return flags
}

// fetchCurrentState returns the state from a node that has every finalized block.
func (c *connection) fetchCurrentState(ctx context.Context, id sdk.ID) (*types.State, error) {
	pool, err := c.openOperatorPool(0)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	retryContext, cancel := context.WithTimeout(ctx, rateLimitRetryTimeout)
	defer cancel()
	return retryRateLimited(retryContext, func() (*types.State, error) {
		return governance.CallCurrentNode(ctx, pool, func(client *sdk.Client) (*types.State, error) {
			state, _, err := client.GetState(ctx, id)
			return state, err
		})
	})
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
