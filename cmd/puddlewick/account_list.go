package main

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

type listedAccount struct {
	Index     uint64      `json:"index,string"`
	PublicKey types.EdKey `json:"public_key"`
	*sdk.Freshness
}

func newAccountListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the indices and keys of a member's finalized accounts",
		Long: `List the indices and keys of a member's accounts in the finalized state, proved from the genesis.
"account show" gives an account's balance.`,
		Args: cobra.NoArgs,
	}
	flags, isJSON := addQueryFlags(command), addJSONFlag(command)
	var member uint64
	addDecimalFlag(command, &member, "member", "the member's `index`")
	requireFlags(command, "member")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		accounts, err := c.fetchMemberAccounts(command.Context(), member)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), accounts)
		}
		// A tabwriter would hold every row, and make a system call for each cell.
		table, indexWidth := bufio.NewWriter(command.OutOrStdout()), len("ACCOUNT")
		if len(accounts) > 0 {
			indexWidth = max(indexWidth, len(fmt.Sprint(accounts[len(accounts)-1].Index)))
		}
		fmt.Fprintf(table, "%-*s  PUBLIC KEY\n", indexWidth, "ACCOUNT")
		for _, account := range accounts {
			fmt.Fprintf(table, "%-*d  %s\n", indexWidth, account.Index, account.PublicKey)
		}
		fmt.Fprint(table, c.describeFreshness())
		return table.Flush()
	}
	return command
}

// fetchMemberAccounts holds only the member's part of the state, and records its freshness.
func (c *connection) fetchMemberAccounts(ctx context.Context, member uint64) ([]listedAccount, error) {
	nodes, verifier, err := c.openVerifyingPool(0)
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	var isActive bool
	keys, freshness, err := sdk.CallCurrent(ctx, nodes, func(client *sdk.Client) (map[uint64]types.EdKey, types.Position, error) {
		manifest, err := verifier.GetFinalizedManifest(ctx, client)
		if err != nil {
			return nil, types.Position{}, err
		}
		core, keys := &manifest.Core, map[uint64]types.EdKey{}
		if member >= uint64(len(core.Members)) {
			return nil, core.Position, sdk.NewAbsenceError(core.Position, fmt.Errorf("%w: member=%d, expected an index below %d at finalized slot=%d",
				sdk.ErrUnknownMember, member, len(core.Members), core.Position.GetSlot()))
		}
		isActive = core.Members[member].IsActive
		position, err := verifier.VisitKeys(ctx, client, member, func(account uint64, owner sdk.Owner) {
			if owner.Member == member {
				keys[account] = owner.PublicKey
			}
		})
		if err == nil && position.IsBefore(core.Position) {
			err = fmt.Errorf("%s proves accounts at position=%d, expected at least its state's %d", client.URL(), position, core.Position)
		}
		return keys, position, err
	})
	if err := c.recordFreshness(freshness, err); err != nil {
		return nil, err
	}
	if !isActive { // Its accounts never change again, and its own nodes receive no later proof.
		c.freshness.IsCurrent, c.notCurrentError = true, nil
	}
	accounts := make([]listedAccount, 0, len(keys))
	for _, index := range slices.Sorted(maps.Keys(keys)) {
		accounts = append(accounts, listedAccount{index, keys[index], c.freshness})
	}
	return accounts, nil
}
