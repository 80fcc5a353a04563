package main

import (
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

type listedAccount struct {
	Index     uint64      `json:"index,string"`
	PublicKey types.EdKey `json:"public_key"`
}

func newAccountListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the indices and keys of a member's finalized accounts",
		Long: `List the indices and keys of a member's accounts in a node's finalized state.
"account show" proves an account from the genesis, with its balance.`,
		Args: cobra.NoArgs,
	}
	flags, isJSON := addOperatorFlags(command), addJSONFlag(command)
	var member uint64
	addDecimalFlag(command, &member, "member", "the member's `index`")
	requireFlags(command, "member")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		state, err := c.fetchCurrentState(command.Context(), sdk.Finalized)
		if err != nil {
			return err
		}
		if member >= uint64(len(state.Core.Members)) {
			return fmt.Errorf("member=%d, expected an index below %d", member, len(state.Core.Members))
		}
		accounts := []listedAccount{}
		for index, account := range state.Accounts {
			if account.Member == member {
				accounts = append(accounts, listedAccount{uint64(index), account.PublicKey})
			}
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), accounts)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "ACCOUNT\tPUBLIC KEY")
		for _, account := range accounts {
			fmt.Fprintf(table, "%d\t%s\n", account.Index, account.PublicKey)
		}
		return table.Flush()
	}
	return command
}
