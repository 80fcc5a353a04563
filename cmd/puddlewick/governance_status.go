package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newGovernanceStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "List the members, their key groups and the money supply", Args: cobra.NoArgs}
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)
	state := addChoiceFlag(command, "state", "finalized", "the state to read", "finalized", "head")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		manifest, err := c.fetchManifest(command, sdk.ID(*state))
		if err != nil {
			return err
		}
		registry := governance.SummarizeRegistry(&manifest.Core, manifest.AccountCount)
		if *isJSON {
			return printJSON(command.OutOrStdout(), registry)
		}
		return c.printRegistry(command.OutOrStdout(), registry)
	}
	return command
}

func (c *connection) fetchManifest(command *cobra.Command, state sdk.ID) (*types.StateManifest, error) {
	pool, err := c.openPool(0)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	return governance.GetManifest(command.Context(), pool, state)
}

func (c *connection) printRegistry(output io.Writer, registry governance.Registry) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEMBER\tNAME\tACTIVE\tSTAKE\tGROUPS")
	for _, member := range registry.Members {
		groups := fmt.Sprint(member.ActiveGroups)
		if len(member.JoiningGroups) > 0 {
			groups += fmt.Sprintf(", joining %v", member.JoiningGroups)
		}
		fmt.Fprintf(table, "%d\t%q\t%t\t%.1f%%\t%s\n", member.Index, member.Name, member.IsActive, 100*float64(member.Stake)/float64(registry.TotalStake), groups)
	}
	fmt.Fprintf(table, "At slot %d: %d accounts hold %s. Validator set %d; change pending: %t. The next consortium operation has nonce %d and needs %d approvals.\n",
		registry.Slot, registry.AccountCount, c.formatMoney(registry.TotalSupply), registry.SetNumber, registry.IsChangePending, registry.Nonce, registry.RequiredApprovals)
	return table.Flush()
}
