package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

func newDevnetCommand() *cobra.Command {
	return newCommandGroup("devnet", "Run a development network on this machine",
		newDevnetUpCommand(), newDevnetAddCommand(), newDevnetDownCommand(),
		newDevnetStatusCommand(),
		newDevnetKillCommand(), newDevnetRestartCommand(), newDevnetAddGroupCommand(), newDevnetRemoveGroupCommand(),
	)
}

// devnetFlags selects a devnet and how its processes are started.
type devnetFlags struct {
	path       string
	runOptions devnet.RunOptions
}

func addDevnetFlags(command *cobra.Command) *devnetFlags {
	flags := &devnetFlags{runOptions: devnet.RunOptions{IsDetached: true}}
	command.Flags().StringVar(&flags.path, "dir", "", "the devnet's `directory`")
	requireFlags(command, "dir")
	cobra.CheckErr(command.MarkFlagDirname("dir"))
	return flags
}

func addResourceCheckFlag(command *cobra.Command, options *devnet.RunOptions) {
	command.Flags().BoolVar(&options.SkipResourceCheck, "skip-resource-check", false, "start even if this machine seems too small")
}

// runOnDevnet returns a RunE that opens the devnet first.
func (f *devnetFlags) runOnDevnet(run func(*cobra.Command, *devnet.Network) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		network, err := devnet.Open(f.path, f.runOptions)
		if err != nil {
			return err
		}
		return run(command, network)
	}
}

func newDevnetAddCommand() *cobra.Command {
	command := &cobra.Command{Use: "add", Short: "Start new nodes without stake", Args: cobra.NoArgs}
	flags := addDevnetFlags(command)
	addResourceCheckFlag(command, &flags.runOptions)
	count := command.Flags().Int("count", 1, "how many nodes to add")
	command.RunE = flags.runOnDevnet(func(command *cobra.Command, network *devnet.Network) error {
		_, err := startNewNodes(command, network, *count)
		return err
	})
	return command
}

func startNewNodes(command *cobra.Command, network *devnet.Network, count int) ([]devnet.Target, error) {
	targets, err := network.AddNodes(command.Context(), count)
	if err != nil {
		return nil, err
	}
	if err := network.Start(targets); err != nil {
		return nil, err
	}
	for _, target := range targets {
		node := network.GetDirectory().Nodes[target.Index]
		fmt.Fprintf(command.OutOrStdout(), "Started node %d (%s): %s\n", node.Index, node.Client, node.APIURL)
	}
	return targets, nil
}

func newDevnetAddGroupCommand() *cobra.Command {
	command := &cobra.Command{Use: "add-group", Short: "Start a new node and give it a key group through a validator-set change", Args: cobra.NoArgs}
	flags := addDevnetFlags(command)
	addResourceCheckFlag(command, &flags.runOptions)
	index := command.Flags().Int("node", 0, "use the existing node without stake at this `index` instead of a new one")
	command.RunE = flags.runOnDevnet(func(command *cobra.Command, network *devnet.Network) error {
		if !command.Flags().Changed("node") {
			targets, err := startNewNodes(command, network, 1)
			if err != nil {
				return err
			}
			*index = targets[0].Index
		}
		fmt.Fprintln(command.OutOrStdout(), "Waiting for the set change to be finalized.")
		groupID, err := network.AddGroup(command.Context(), *index)
		if err != nil {
			return fmt.Errorf("add a key group to node %d (--node %d tries again): %w", *index, *index, err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Group %d is active, with its signer beside node %d.\n", groupID, *index)
		return nil
	})
	return command
}

func newDevnetRemoveGroupCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove-group", Short: "Remove key groups through a validator-set change", Args: cobra.NoArgs}
	flags := addDevnetFlags(command)
	groupIDs := command.Flags().UintSlice("group", nil, "group `ids`, separated by commas; a genesis group has its node's index")
	requireFlags(command, "group")
	command.RunE = flags.runOnDevnet(func(command *cobra.Command, network *devnet.Network) error {
		fmt.Fprintln(command.OutOrStdout(), "Waiting for the set change to be finalized.")
		if err := network.RemoveGroups(command.Context(), sortGroupIDs(*groupIDs)); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Groups %v have left the active set. Their processes are still running.\n", *groupIDs)
		return nil
	})
	return command
}

// sortGroupIDs returns the ascending list that a set change needs (GOV-SET-3).
func sortGroupIDs(values []uint) (groupIDs []uint64) {
	for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
		groupIDs = append(groupIDs, uint64(value))
	}
	return groupIDs
}

func newDevnetDownCommand() *cobra.Command {
	command := &cobra.Command{Use: "down", Short: "Stop every process and keep the chain", Args: cobra.NoArgs}
	command.RunE = addDevnetFlags(command).runOnDevnet(stopNetwork)
	return command
}

func stopNetwork(command *cobra.Command, network *devnet.Network) error {
	if err := network.StopAll(); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Stopped every process of %s.\n", network.GetDirectory().Path)
	return nil
}

// targetFlags selects processes.
type targetFlags struct {
	indices []int
	process *string
}

func addTargetFlags(command *cobra.Command) *targetFlags {
	flags := &targetFlags{}
	command.Flags().IntSliceVar(&flags.indices, "node", nil, "node `indices`, separated by commas")
	flags.process = addChoiceFlag(command, "process", "both", "which of their processes", "node", "signer", "both")
	requireFlags(command, "node")
	return flags
}

// killTargets kills the selected processes and returns them.
func (f *targetFlags) killTargets(network *devnet.Network) ([]devnet.Target, error) {
	targets, err := network.GetTargets(f.indices...)
	if err != nil {
		return nil, err
	}
	if *f.process != "both" {
		targets = slices.DeleteFunc(targets, func(target devnet.Target) bool { return target.Process != devnetdir.Process(*f.process) })
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("node=%v has no %s process", f.indices, *f.process)
	}
	return targets, network.Kill(targets)
}

func newDevnetKillCommand() *cobra.Command {
	command := &cobra.Command{Use: "kill", Short: "Kill nodes or signers with SIGKILL", Args: cobra.NoArgs}
	flags, selection := addDevnetFlags(command), addTargetFlags(command)
	command.RunE = flags.runOnDevnet(func(command *cobra.Command, network *devnet.Network) error {
		targets, err := selection.killTargets(network)
		if err == nil {
			printTargets(command, "Killed", targets)
		}
		return err
	})
	return command
}

func newDevnetRestartCommand() *cobra.Command {
	command := &cobra.Command{Use: "restart", Short: "Kill nodes or signers if they are running, and start them again", Args: cobra.NoArgs}
	flags, selection := addDevnetFlags(command), addTargetFlags(command)
	shouldWipe := command.Flags().Bool("wipe", false, "delete their data first; keys and credentials remain")
	command.RunE = flags.runOnDevnet(func(command *cobra.Command, network *devnet.Network) error {
		targets, err := selection.killTargets(network)
		if *shouldWipe && err == nil {
			for _, target := range targets {
				err = errors.Join(err, network.WipeData(target))
			}
		}
		if err != nil {
			return err
		}
		if err := network.Start(targets); err != nil {
			return err
		}
		if err := network.WaitUntilStarted(command.Context(), targets); err != nil {
			return err
		}
		printTargets(command, "Started", targets)
		return nil
	})
	return command
}

func printTargets(command *cobra.Command, action string, targets []devnet.Target) {
	for _, target := range targets {
		fmt.Fprintf(command.OutOrStdout(), "%s %s.\n", action, target)
	}
}
