package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newAccountCommand() *cobra.Command {
	return newCommandGroup("account", "Query accounts", newAccountShowCommand(), newAccountListCommand())
}

func newAccountShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show INDEX", Short: "Show an account's finalized balance, proved from the genesis", Args: cobra.ExactArgs(1)}
	state := addChoiceFlag(command, "state", "finalized", "the state to read; the head is not proved and may be reverted", "finalized", "head")
	flags, isJSON := addQueryFlags(command), addJSONFlag(command)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		index, err := parseDecimalArgument("account", arguments[0])
		if err != nil {
			return err
		}
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		nodes, _, err := c.openAccountPool(index)
		if err != nil {
			return err
		}
		account, label := sdk.Account{}, "finalized"
		if *state == "head" {
			label = "head, not proved"
			account, err = getHeadAccount(command.Context(), nodes, index)
		} else {
			account, err = nodes.GetAccount(command.Context(), index)
		}
		if err := c.recordFreshness(account.Freshness, err); err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), account)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "account     %d\nmember      %d\nbalance     %s\nnonce       %d\npublic key  %s\nslot        %d (%s)\n%s",
			account.Index, account.Member, c.formatMoney(account.Balance), account.Nonce, account.PublicKey, account.Slot, label, c.describeFreshness())
		return err
	}
	return command
}

// getHeadAccount returns a node's unproved head account, with the Freshness of that node's finalized block.
func getHeadAccount(ctx context.Context, nodes *sdk.Pool, index uint64) (sdk.Account, error) {
	verifier := nodes.GetVerifier()
	account, freshness, err := sdk.CallCurrent(ctx, nodes, func(client *sdk.Client) (account sdk.Account, _ types.Position, _ error) {
		finalized, err := verifier.GetFinalizedHeader(ctx, client)
		if err == nil {
			account, err = client.GetHeadAccount(ctx, index)
		}
		if errors.Is(err, sdk.ErrNotFound) { // A node's statement does not show that.
			account, err = verifier.GetAccount(ctx, client, index)
			err = cmp.Or(err, fmt.Errorf("%s proves account=%d, but its head lacks it", client.URL(), index))
		}
		return account, finalized.Position, err
	})
	account.Finalized, account.Freshness = false, freshness
	return account, err
}
