package main

import (
	"context"
	"errors"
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

// fetchAccountState returns a finalized state with all of member's accounts. They never change after
// its removal, so any state that has the removal suffices; its own nodes receive no later one.
func (c *connection) fetchAccountState(ctx context.Context, member uint64) (*types.State, error) {
	state, currentErr := c.fetchCurrentState(ctx, sdk.Finalized)
	if !errors.Is(currentErr, sdk.ErrInconclusive) {
		return state, currentErr
	}
	pool, err := c.openOperatorPool(0)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	return sdk.Call(ctx, pool, func(client *sdk.Client) (*types.State, error) {
		state, _, err := client.GetState(ctx, sdk.Finalized)
		if err == nil && (member >= uint64(len(state.Core.Members)) || state.Core.Members[member].IsActive) {
			return nil, currentErr
		}
		return state, err
	})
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
		state, err := c.fetchAccountState(command.Context(), member)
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
