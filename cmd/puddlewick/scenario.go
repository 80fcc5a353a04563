package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/checker"
	"puddlewick.example/puddlewick/internal/testing/reportpage"
	"puddlewick.example/puddlewick/internal/testing/scenario"
)

func newScenarioCommand() *cobra.Command {
	return newCommandGroup("scenario", "Run a network under load and faults, and check the promises",
		newScenarioRunCommand(), newScenarioCheckCommand(), newScenarioRecordCommand(),
		newScenarioGenerateCommand(), newScenarioCampaignCommand(), newScenarioRelayCommand())
}

func newScenarioRelayCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "relay",
		Short:  "Forward one node's inbound connections for the scenario runner",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return scenario.ServeRelay(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func addScenarioOutputFlag(command *cobra.Command, options *scenario.Options) {
	command.Flags().StringVar(&options.OutputDirectory, "output", "", "a new or empty `directory` for the history and the reports")
	requireFlags(command, "output")
}

func addScenarioRunFlags(command *cobra.Command, options *scenario.Options) {
	addScenarioOutputFlag(command, options)
	command.Flags().BoolVar(&options.KeepsData, "keep-data", false, "keep the nodes' stores after a run that passed")
}

func addGeneratorFlags(command *cobra.Command, options *scenario.GeneratorOptions, seedUsage string) {
	command.Flags().Uint64Var(&options.Seed, "seed", 1, seedUsage)
	command.Flags().IntVar(&options.NodeCount, "nodes", 0, "number of nodes (default: 7 to 12, by the seed; with --members, one of each client for each member)")
	command.Flags().IntVar(&options.MemberCount, "members", 0, "number of members (default: 5); if set, the faulty nodes are those of whole members")
	command.Flags().DurationVar(&options.SlotDuration, "slot-duration", time.Second, "length of a slot")
	command.Flags().StringSliceVar(&options.Clients, "clients", devnet.NewOptions().Clients, "the clients, which the nodes run in rotation")
}

func printScenarioResult(command *cobra.Command, result *checker.Result, directory string) error {
	if err := errors.Join(reportpage.WriteSummary(command.OutOrStdout(), result), scenario.CheckResult(result, directory)); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "scenario %s passed; the reports are in %s\n", result.Name, directory)
	return err
}

func newScenarioRunCommand() *cobra.Command {
	var options scenario.Options
	var overrides scenario.Overrides
	command := &cobra.Command{
		Use:   "run FILE --output DIR",
		Short: "Start a network, replay transfers, inject faults, check the history and stop everything",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			s, err := scenario.ReadFile(arguments[0], overrides)
			if err != nil {
				return err
			}
			options.Progress = command.ErrOrStderr()
			result, err := scenario.Run(command.Context(), s, options)
			if err != nil {
				return err
			}
			return printScenarioResult(command, result, options.OutputDirectory)
		},
	}
	addScenarioRunFlags(command, &options)
	command.Flags().IntVar(&overrides.NodeCount, "nodes", 0, "override network.nodes; join counts scale with it")
	command.Flags().Uint64Var(&overrides.MemberCount, "members", 0, "override network.members; a fault's member is taken modulo it")
	command.Flags().Uint64Var(&overrides.SlotsPerCheckpoint, "slots-per-checkpoint", 0, "override network.slots_per_checkpoint")
	command.Flags().Uint64Var(&overrides.ProtocolVersion, "protocol-version", 0, "override network.protocol_version")
	command.Flags().DurationVar(&overrides.SlotDuration, "slot-duration", 0, "override network.slot_duration")
	command.Flags().StringSliceVar(&overrides.Clients, "clients", nil, "override network.clients")
	return command
}

func newScenarioCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check DIR",
		Short: "Check the history in an output directory offline, and write its reports again",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := scenario.Check(arguments[0])
			if err != nil {
				return err
			}
			return printScenarioResult(command, result, arguments[0])
		},
	}
}

func newScenarioRecordCommand() *cobra.Command {
	var options scenario.Options
	var devnetDirectory string
	command := &cobra.Command{
		Use:   "record FILE --devnet DIR --output DIR",
		Short: "Put a scenario's load on a network that is already running, and record its history",
		Long: "Put a scenario's load on a network that is already running, and record its history.\n" +
			"Nothing is injected: the file's faults declare what you do to the network meanwhile.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := devnetdir.Open(devnetDirectory)
			if err != nil {
				return err
			}
			s, err := scenario.ReadFile(arguments[0], scenario.GetOverrides(directory))
			if err != nil {
				return err
			}
			options.Progress = command.ErrOrStderr()
			if err := scenario.Record(command.Context(), s, directory, options); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "recorded; copy every signer's signature log (*.jsonl) under %s, then run: puddlewick scenario check %s\n",
				scenario.GetSignatureDirectory(options.OutputDirectory), options.OutputDirectory)
			return err
		},
	}
	addScenarioOutputFlag(command, &options)
	command.Flags().StringVar(&devnetDirectory, "devnet", "", "the `directory` of a deployment or a devnet")
	requireFlags(command, "devnet")
	return command
}

func newScenarioGenerateCommand() *cobra.Command {
	var options scenario.GeneratorOptions
	command := &cobra.Command{
		Use:   "generate",
		Short: "Print a random scenario that stays within the promises' assumptions",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			text, err := scenario.Generate(options)
			if err == nil {
				_, err = command.OutOrStdout().Write(text)
			}
			return err
		},
	}
	addGeneratorFlags(command, &options, "the same seed gives the same scenario")
	return command
}

func newScenarioCampaignCommand() *cobra.Command {
	var options scenario.CampaignOptions
	command := &cobra.Command{
		Use:   "campaign --output DIR",
		Short: "Run many generated scenarios, several at a time",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Progress = command.OutOrStdout()
			return scenario.RunCampaign(command.Context(), options)
		},
	}
	addScenarioRunFlags(command, &options.Options)
	addGeneratorFlags(command, &options.Generator, "seed of the first scenario; the others follow consecutively")
	command.Flags().IntVar(&options.Count, "count", 100, "number of scenarios")
	command.Flags().IntVar(&options.ParallelCount, "parallel", 4, "number of networks at a time")
	return command
}
