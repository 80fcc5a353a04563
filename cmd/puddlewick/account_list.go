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

// memberKeys has the key of each account of a member. The member exists if it is below len(members).
type memberKeys struct {
	members []types.Member
	keys    map[uint64]types.EdKey
}

// fetchMemberAccounts holds only the member's part of the state, and records its freshness.
func (c *connection) fetchMemberAccounts(ctx context.Context, member uint64) ([]listedAccount, error) {
	nodes, verifier, err := c.openVerifyingPool(0)
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	readKeys := func(client *sdk.Client) (memberKeys, types.Position, error) {
		manifest, err := verifier.GetFinalizedManifest(ctx, client)
		if err != nil {
			return memberKeys{}, types.Position{}, err
		}
		result, position := memberKeys{manifest.Core.Members, map[uint64]types.EdKey{}}, manifest.Core.Position
		if member < uint64(len(result.members)) {
			position, err = verifier.VisitKeys(ctx, client, member, func(account uint64, owner sdk.Owner) {
				if owner.Member == member {
					result.keys[account] = owner.PublicKey
				}
			})
		}
		if err == nil && position.IsBefore(manifest.Core.Position) {
			err = fmt.Errorf("%s proves accounts at position=%d, expected at least its state's %d", client.URL(), position, manifest.Core.Position)
		}
		return result, position, err
	}
	result, freshness, err := sdk.CallRecent(ctx, nodes, readKeys)
	if err == nil && member >= uint64(len(result.members)) {
		result, freshness, err = sdk.CallCurrent(ctx, nodes, readKeys)
	}
	if err := c.recordFreshness(freshness, err); err != nil {
		return nil, err
	}
	if member >= uint64(len(result.members)) {
		return nil, c.describeUnknownMember(member, len(result.members))
	}
	if !result.members[member].IsActive { // Its accounts never change again, and its own nodes receive no later proof.
		c.freshness.IsCurrent, c.notCurrentError = true, nil
	}
	accounts := make([]listedAccount, 0, len(result.keys))
	for _, index := range slices.Sorted(maps.Keys(result.keys)) {
		accounts = append(accounts, listedAccount{index, result.keys[index], c.freshness})
	}
	return accounts, nil
}

// describeUnknownMember says that a member does not exist only after a current proof.
func (c *connection) describeUnknownMember(member uint64, memberCount int) error {
	if !c.freshness.IsCurrent {
		return fmt.Errorf("%w: member=%d did not exist at %s, and no later proof is known", sdk.ErrInconclusive, member, c.freshness.FormatFinality())
	}
	return fmt.Errorf("%w: member=%d, expected an index below %d at %s", sdk.ErrUnknownMember, member, memberCount, c.freshness.FormatFinality())
}
