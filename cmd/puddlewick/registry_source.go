package main

import (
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
	flags := &registryFlags{connectionFlags: addConnectionFlags(command)}
	command.Flags().Lookup("node").Usage = "API `URL` of a node from which to read the registry (default: the genesis)"
	command.Flags().StringVar(&flags.bundlePath, "checkpoint-bundle", "", "`file` from \"checkpoint export\" from which to read the registry")
	command.MarkFlagsMutuallyExclusive("node", "checkpoint-bundle")
	return flags
}

func (f *registryFlags) usesGenesis() bool { return len(f.nodeURLs) == 0 && f.bundlePath == "" }

// openRegistry returns the finalized state of --node, the verified state of --checkpoint-bundle, or else the genesis state.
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
		state, err = c.fetchState(ctx, sdk.Finalized)
	}
	return c, state, err
}

func (c *connection) fetchState(ctx context.Context, id sdk.ID) (*types.State, error) {
	pool, err := c.openPool(0)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	return governance.GetState(ctx, pool, id)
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
