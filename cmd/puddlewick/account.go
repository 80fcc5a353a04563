package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/sdk"
)

func newAccountCommand() *cobra.Command {
	return newCommandGroup("account", "Query accounts", newAccountShowCommand())
}

func newAccountShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show INDEX", Short: "Show an account's finalized balance", Args: cobra.ExactArgs(1)}
	state := addChoiceFlag(command, "state", "finalized", "the state to read; the head may be reverted", "finalized", "head")
	isVerified := command.Flags().Bool("verify", false, "prove the balance at the latest epoch checkpoint instead of trusting the node")
	command.MarkFlagsMutuallyExclusive("state", "verify")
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
		nodes, err := c.openAccountPool(index)
		if err != nil {
			return err
		}
		ctx, label := command.Context(), "finalized"
		var account sdk.Account
		switch {
		case *isVerified:
			var verifier *sdk.Verifier
			if verifier, err = sdk.NewVerifier(c.network); err == nil {
				account, err = sdk.Call(ctx, nodes, func(client *sdk.Client) (sdk.Account, error) { return verifier.GetAccount(ctx, client, index) })
			}
			label = "finalized, verified"
		case *state == "head":
			if account, err = nodes.GetHeadAccount(ctx, index); !account.Finalized {
				label = "not finalized"
			}
		default:
			account, err = nodes.GetAccount(ctx, index)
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
