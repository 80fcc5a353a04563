package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/sdk"
)

func newAccountCommand() *cobra.Command {
	return newCommandGroup("account", "Query accounts", newAccountShowCommand(), newAccountListCommand())
}

func newAccountShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show INDEX", Short: "Show an account's finalized balance, proved from the genesis", Args: cobra.ExactArgs(1)}
	state := addChoiceFlag(command, "state", "finalized", "the state to read; the head is not proved and may be reverted", "finalized", "head")
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)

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
		ctx, label := command.Context(), "finalized"
		var account sdk.Account
		if *state == "head" {
			account, err = nodes.GetHeadAccount(ctx, index)
			account.Finalized, label = false, "head, not proved"
		} else {
			account, err = getProvedAccount(ctx, nodes, index)
		}
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), account)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "account     %d\nmember      %d\nbalance     %s\nnonce       %d\npublic key  %s\nslot        %d (%s)\n",
			account.Index, account.Member, c.formatMoney(account.Balance), account.Nonce, account.PublicKey, account.Slot, label)
		return err
	}
	return command
}

// getProvedAccount says that an account does not exist only if a current state lacks it.
func getProvedAccount(ctx context.Context, nodes *sdk.Pool, index uint64) (account sdk.Account, err error) {
	coverage := sdk.Coverage{RequestTime: time.Now(), Subject: sdk.NewExistenceSubject()}
	err = nodes.RetryInconclusive(ctx, func() (err error) {
		account, err = sdk.Call(ctx, nodes, func(client *sdk.Client) (sdk.Account, error) {
			account, err := nodes.GetVerifier().GetAccount(ctx, client, index)
			coverage.FinalizedSlot = max(coverage.FinalizedSlot, account.Slot)
			return account, err
		})
		if errors.Is(err, sdk.ErrNotFound) {
			return cmp.Or(nodes.CheckAbsence(ctx, coverage), err)
		}
		return err
	})
	return account, err
}
