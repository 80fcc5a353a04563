package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/internal/statediff"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newStateCommand() *cobra.Command {
	return newCommandGroup("state", "Inspect states", newStateDiffCommand())
}

// stateSummary identifies one side of a comparison. The executable spec computes its root.
type stateSummary struct {
	Source   string         `json:"source"`
	Slot     uint64         `json:"slot,string"`
	Position types.Position `json:"position"`
	Root     types.Root     `json:"root"`
}

type stateDiffReport struct {
	States [2]stateSummary `json:"states"`
	statediff.Result
}

func newStateDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff A [B]",
		Short: "Name the first fields in which two states differ",
		Long: `A and B are each a node's URL, an SSZ state file, or a directory DATADIR/diverged/ROOT, which
stands for the post-state that the diverged node computed. Two nodes are compared at the latest
epoch checkpoint that both have finalized, and a node and a file at the file's position. If two nodes'
finalized blocks conflict only after that checkpoint, their finalized states are compared.

With --network-dir and no B, the diverged directory A is compared with the post-state that the
executable spec computes from the pre-state and the block saved there.

The exit status is 0 only if the states are equal.`,
		Example: `  puddlewick state diff http://127.0.0.1:5052 http://127.0.0.1:5053
  puddlewick state diff data/diverged/0x3f... --network-dir network`,
		Args: cobra.RangeArgs(1, 2),
	}
	flags := command.Flags()
	stateID := flags.String("state", "", "`id` of the state to request from nodes: head, finalized, a slot, a position or a state root")
	networkPath := flags.String("network-dir", "", "network `directory`, to replay a diverged node's block")
	limit := flags.Uint16("limit", 20, "number of differences to print")
	tokenPath := flags.String("token-file", "", "`file` with the member's API token")
	caPath := flags.String("ca-file", "", "`file` with the certificates that verify the nodes")
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if (len(arguments) == 1) != (*networkPath != "") {
			return errors.New("expected two states, or one diverged directory with --network-dir")
		}
		options, err := sdk.ReadOptions(*tokenPath, *caPath)
		if err != nil {
			return err
		}
		sources := [2]string(append(arguments, "the executable spec"))
		var states [2]*types.State
		if *networkPath == "" {
			states, err = statediff.LoadPair(command.Context(), sources, sdk.ID(*stateID), options)
		} else {
			states, err = loadDivergence(*networkPath, arguments[0])
		}
		if health.IsNotReady(err) {
			return fmt.Errorf("%w\n%s", err, health.UnreadyNodeAdvice)
		}
		if err != nil && !errors.Is(err, statediff.ErrFinalityConflict) {
			return err
		}
		conflictErr := err

		report := stateDiffReport{Result: statediff.Compare(states[0], states[1], int(*limit))}
		for index, state := range states {
			report.States[index] = stateSummary{sources[index], state.Core.Position.GetSlot(), state.Core.Position, ssz.HashTreeRoot(state)}
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), report)
		} else {
			err = printStateDiff(command.OutOrStdout(), report)
		}
		if err == nil && report.DifferenceCount > 0 {
			err = fmt.Errorf("the states differ in %d fields", report.DifferenceCount)
		}
		return errors.Join(conflictErr, err)
	}
	return command
}

func loadDivergence(networkPath, directory string) ([2]*types.State, error) {
	network, err := networkdir.Open(networkPath)
	if err != nil {
		return [2]*types.State{}, err
	}
	return statediff.LoadDivergence(network.GetChain(), directory)
}

func printStateDiff(output io.Writer, report stateDiffReport) error {
	for index, state := range report.States {
		fmt.Fprintf(output, "%c: %s, slot %d, position %d, root %s\n", 'A'+index, state.Source, state.Slot, state.Position, state.Root)
	}
	if report.DifferenceCount == 0 {
		_, err := fmt.Fprintln(output, "The states are equal. A node that reports another root for this state hashes it wrongly.")
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FIELD\tA\tB")
	for _, difference := range report.Differences {
		fmt.Fprintf(table, "%s\t%s\t%s\n", difference.Path, difference.First, difference.Second)
	}
	return table.Flush()
}
