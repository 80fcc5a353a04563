package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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
	set.Var((*decimalValue)(&options.ValidatorCount), "validators", "validators, spread evenly over the nodes' key groups")
	set.Var((*decimalValue)(&options.MemberCount), "members", "member banks; node i and account i belong to member i mod this")
	set.Var((*decimalValue)(&options.AccountCount), "accounts", "accounts")
	set.Var((*decimalValue)(&options.InitialBalance), "initial-balance", "each account's balance in minor units")
	addProtocolFlags(set, options)
	set.Var((*decimalValue)(&options.ProtocolVersion), "protocol-version", "the version at which the chain starts; an earlier one is for trying an upgrade")
	set.StringSliceVar(&options.Clients, "clients", options.Clients, "the node programs; node i runs entry i mod their count")
	set.StringVar((*string)(&options.Seed), "seed", string(options.Seed), "the text from which every key is derived")
	set.BoolVar(&options.UsesFaultBuilds, "faults", options.UsesFaultBuilds, "run the -faults builds, each with its own fault file")
	set.Var((*decimalValue)(&flags.retainEpochs), "retain-epochs",
		"epochs of history on all but the boot nodes; 0 keeps everything (default: 0 up to 100 nodes, else 8)")
	set.DurationVar(&options.GenesisDelay, "genesis-delay", options.GenesisDelay, "the time from now to genesis")
	return set
}

// addProtocolFlags defines the parameters that a real network has too.
func addProtocolFlags(set *pflag.FlagSet, options *devnet.Options) {
	set.DurationVar(&options.SlotDuration, "slot-duration", options.SlotDuration, "the length of a slot")
	set.DurationVar(&options.SegmentInterval, "segment-interval", 0,
		"the shortest time between a slot's segments (default: 375ms, or the slot if that is shorter)")
	set.Var((*decimalValue)(&options.SlotsPerEpoch), "slots-per-epoch", "slots in an epoch")
	set.Var((*decimalValue)(&options.SlotsPerCheckpoint), "slots-per-checkpoint", "slots between the checkpoints of epoch finality (default: an epoch)")
	set.Var((*decimalValue)(&options.MaxTransfersPerBlock), "max-transfers-per-block", "the capacity of a block")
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
		Example: "  puddlewick devnet up --dir devnet --slot-duration 1s --load 100",
		Args:    cobra.NoArgs,
	}
	flags, chain := addDevnetFlags(command), &chainFlags{options: devnet.NewOptions()}
	chainSet := newChainFlagSet(chain)
	chainSet.IntVar(&chain.options.NodeCount, "nodes", chain.options.NodeCount, "nodes, each with a signer")
	command.Flags().AddFlagSet(chainSet)
	command.Flags().BoolVar(&flags.runOptions.IsDetached, "detach", false, "return when every API answers, and leave the network running")
	loadRate := command.Flags().Float64("load", 0, "send this many demonstration transfers a second, from accounts 100 and above")
	command.MarkFlagsMutuallyExclusive("detach", "load")
	addResourceCheckFlag(command, &flags.runOptions)
	command.RunE = func(command *cobra.Command, _ []string) error {
		network, err := openOrCreateDevnet(command, flags, chain.getOptions(command), chainSet)
		if err != nil {
			return err
		}
		demonstration, err := newDemonstrationLoad(network.GetDirectory().AccountCount, network.GetDirectory().MemberCount, *loadRate)
		if err != nil {
			return err
		}
		if err := startDevnet(command, network); err != nil {
			return err
		}
		printDevnetUsage(command, network.GetDirectory(), flags)
		if flags.runOptions.IsDetached {
			return nil
		}
		return errors.Join(watchNetwork(command, network, demonstration), stopNetwork(command, network))
	}
	return command
}

func openOrCreateDevnet(command *cobra.Command, flags *devnetFlags, options devnet.Options, chainSet *pflag.FlagSet) (*devnet.Network, error) {
	if _, err := os.Stat(filepath.Join(flags.path, devnetdir.ManifestFileName)); errors.Is(err, fs.ErrNotExist) {
		return devnet.Create(command.Context(), flags.path, options, flags.runOptions)
	}
	network, err := devnet.Open(flags.path, flags.runOptions)
	if err != nil {
		return nil, err
	}
	if network.GetDirectory().IsDeployment {
		return nil, fmt.Errorf("%s is a deployment; start it with `puddlewick deployment start` on each host", flags.path)
	}
	var ignoredFlags []string
	chainSet.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			ignoredFlags = append(ignoredFlags, "--"+flag.Name)
		}
	})
	fmt.Fprintf(command.OutOrStdout(), "Resuming the chain in %s.\n", flags.path)
	if len(ignoredFlags) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "It keeps its own parameters, and ignores: %s\n", strings.Join(ignoredFlags, ", "))
	}
	return network, nil
}

// startDevnet leaves no process behind on failure, unless some were running before.
func startDevnet(command *cobra.Command, network *devnet.Network) error {
	if err := network.Refresh(); err != nil {
		return err
	}
	wasRunning := slices.ContainsFunc(network.GetDirectory().Nodes, func(node devnetdir.Node) bool { return node.PID != nil })
	err := network.StartAll(command.Context())
	if err != nil && !wasRunning {
		return errors.Join(err, network.StopAll())
	}
	return err
}

func printDevnetUsage(command *cobra.Command, directory *devnetdir.Directory, flags *devnetFlags) {
	output, program, path := command.OutOrStdout(), quoteForShell(os.Args[0]), quoteForShell(flags.path)
	fmt.Fprintf(output, "%d nodes are running. Genesis: %s. API of node 0: %s. Logs: %s\n",
		len(directory.Nodes), time.Unix(int64(directory.GenesisTime), 0).Format(time.DateTime), directory.Nodes[0].APIURL, directory.GetLogDirectory())
	fmt.Fprintf(output, "Send a transfer:\n  %s transfer send --devnet %s --from 0 --to 1 --amount 2500 --wait finalized\n", program, path)
	if flags.runOptions.IsDetached {
		fmt.Fprintf(output, "Look at the network, and stop it:\n  %s devnet status --dir %s\n  %s devnet down --dir %s\n", program, path, program, path)
	} else {
		fmt.Fprint(output, "Ctrl-C stops the network.\n\n")
	}
}

var plainShellWord = regexp.MustCompile(`^[\w./:@=-]+$`)

// quoteForShell returns text as one word of a POSIX shell command.
func quoteForShell(text string) string {
	if plainShellWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
