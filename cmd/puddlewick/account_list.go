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
	sdk.Freshness
}

func newAccountListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the indices and keys of a member's finalized accounts",
		Long: `List the indices and keys of a member's accounts in the finalized state, proved from the genesis.
"account show" gives an account's balance.`,
		Args: cobra.NoArgs,
	}
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)
	var member uint64
	addDecimalFlag(command, &member, "member", "the member's `index`")
	requireFlags(command, "member")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		state, err := c.fetchFinalizedState(command.Context())
		if err != nil {
			return err
		}
		if member >= uint64(len(state.Core.Members)) {
			return c.describeUnknownMember(member, len(state.Core.Members))
		}
		if !state.Core.Members[member].IsActive { // Its accounts never change again, and its own nodes receive no later proof.
			c.freshness.IsCurrent, c.notCurrentError = true, nil
		}
		accounts := []listedAccount{}
		for index, account := range state.Accounts {
			if account.Member == member {
				accounts = append(accounts, listedAccount{uint64(index), account.PublicKey, *c.freshness})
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
		fmt.Fprint(table, c.describeFreshness())
		return table.Flush()
	}
	return command
}

// describeUnknownMember says that a member does not exist only after a current proof.
func (c *connection) describeUnknownMember(member uint64, memberCount int) error {
	if !c.freshness.IsCurrent {
		return fmt.Errorf("%w: member=%d did not exist at %s, and no later proof is known", sdk.ErrInconclusive, member, c.freshness.FormatFinality())
	}
	return fmt.Errorf("%w: member=%d, expected an index below %d at %s", sdk.ErrUnknownMember, member, memberCount, c.freshness.FormatFinality())
}
