package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

// chainFlags are the parameters of a new devnet or deployment.
type chainFlags struct {
	options      devnet.Options
	retainEpochs uint64
}

func newChainFlagSet(flags *chainFlags) *pflag.FlagSet {
	set, options := pflag.NewFlagSet("chain", pflag.ContinueOnError), &flags.options
	set.Uint64Var(&options.ValidatorCount, "validators", options.ValidatorCount, "validators, spread evenly over the nodes' key groups")
	set.Uint64Var(&options.MemberCount, "members", options.MemberCount, "member banks; node i and account i belong to member i mod this")
	set.Uint64Var(&options.AccountCount, "accounts", options.AccountCount, "accounts")
	set.Uint64Var(&options.InitialBalance, "initial-balance", options.InitialBalance, "each account's balance in minor units")
	set.DurationVar(&options.SlotDuration, "slot-duration", options.SlotDuration, "the length of a slot")
	set.Uint64Var(&options.SlotsPerEpoch, "slots-per-epoch", options.SlotsPerEpoch, "slots in an epoch")
	set.Uint64Var(&options.SlotsPerCheckpoint, "slots-per-checkpoint", options.SlotsPerCheckpoint, "slots between finalized checkpoints; 1 finalizes every block (default: an epoch)")
	set.Uint64Var(&options.MaxTransfersPerBlock, "max-transfers-per-block", options.MaxTransfersPerBlock, "the capacity of a block")
	set.StringSliceVar(&options.Clients, "clients", options.Clients, "the node programs; node i runs entry i mod their count")
	set.StringVar((*string)(&options.Seed), "seed", string(options.Seed), "the text from which every key is derived")
	set.BoolVar(&options.UsesFaultBuilds, "faults", options.UsesFaultBuilds, "run the -faults builds, each with its own fault file")
	set.Uint64Var(&flags.retainEpochs, "retain-epochs", 0, "epochs of history on all but the boot nodes; 0 keeps everything (default: 0 up to 100 nodes, else 8)")
	set.DurationVar(&options.GenesisDelay, "genesis-delay", options.GenesisDelay, "the time from now to genesis")
	return set
}

func (f *chainFlags) getOptions(command *cobra.Command) devnet.Options {
	options := f.options
	if command.Flags().Changed("retain-epochs") {
		options.RetainEpochs = &f.retainEpochs
	}
	return options
}

func newDevnetUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Create or resume a devnet and show it until Ctrl-C",
		Long: `Create a devnet in --dir and start it, or resume the chain that is already there.
Without --detach it shows a live table, and Ctrl-C stops every process.`,
		Example: "  puddlewick devnet up --dir devnet --slot-duration 1s --slots-per-checkpoint 1 --load 100",
		Args:    cobra.NoArgs,
	}
	flags, chain := addDevnetFlags(command), &chainFlags{options: devnet.NewOptions()}
	command.Flags().AddFlagSet(newChainFlagSet(chain))
	command.Flags().IntVar(&chain.options.NodeCount, "nodes", chain.options.NodeCount, "nodes, each with a signer")
	command.Flags().BoolVar(&flags.runOptions.IsDetached, "detach", false, "return when every API answers, and leave the network running")
	addResourceCheckFlag(command, &flags.runOptions)
	command.RunE = func(command *cobra.Command, _ []string) error {
		network, err := openOrCreateDevnet(command, flags, chain.getOptions(command))
		if err != nil {
			return err
		}
		err = network.StartAll(command.Context())
		if err != nil {
			return errors.Join(err, network.StopAll())
		}
		printDevnetUsage(command, network.GetDirectory(), flags.path)
		if flags.runOptions.IsDetached {
			return nil
		}
		<-command.Context().Done()
		return stopNetwork(command, network)
	}
	return command
}

func openOrCreateDevnet(command *cobra.Command, flags *devnetFlags, options devnet.Options) (*devnet.Network, error) {
	if _, err := os.Stat(filepath.Join(flags.path, devnetdir.ManifestFileName)); errors.Is(err, fs.ErrNotExist) {
		return devnet.Create(command.Context(), flags.path, options, flags.runOptions)
	}
	return devnet.Open(flags.path, flags.runOptions)
}

func printDevnetUsage(command *cobra.Command, directory *devnetdir.Directory, path string) {
	fmt.Fprintf(command.OutOrStdout(), "%d nodes are running; genesis is at %s; logs are in %s.\n",
		len(directory.Nodes), time.Unix(int64(directory.GenesisTime), 0).Format(time.TimeOnly), directory.GetLogDirectory())
	fmt.Fprintf(command.OutOrStdout(), "Send a transfer:\n  %s transfer send --devnet %s --from 0 --to 1 --amount 2500 --wait finalized\n", os.Args[0], path)
}
