package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

func newTransferCommand() *cobra.Command {
	return newCommandGroup("transfer", "Send payments and query their status",
		newTransferSendCommand(), newTransferImportCommand(), newTransferResumeCommand(), newTransferStatusCommand())
}

var stageByName = map[string]outbox.Stage{"": outbox.StageAcknowledged, "included": outbox.StageIncluded, "finalized": outbox.StageFinalized}

func addWaitFlag(command *cobra.Command) *string {
	return addChoiceFlag(command, "wait", "", "wait for a block or for finality, not only for a node's acknowledgement", "included", "finalized")
}

// paymentOutput is an outbox result in JSON.
type paymentOutput struct {
	statusOutput
	UETR      string `json:"uetr"`
	Sender    uint64 `json:"sender,string"`
	Recipient uint64 `json:"recipient,string"`
	Amount    uint64 `json:"amount,string"`
}

func newTransferSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send --from INDEX --to INDEX --amount MINOR_UNITS",
		Short: "Send one payment through the outbox",
		Long: "Send one payment through the outbox. Repeating the command with the same --uetr never pays twice.\n" +
			"The exit status is 0 once the payment has come as far as --wait asks, whatever its result.",
		Example: "  puddlewick transfer send --devnet DIR --from 1 --to 2 --amount 1250 --wait finalized",
		Args:    cobra.NoArgs,
	}
	var payment outbox.Payment
	addDecimalFlag(command, &payment.Sender, "from", "sending account's `index`")
	addDecimalFlag(command, &payment.Recipient, "to", "receiving account's `index`")
	addDecimalFlag(command, &payment.Amount, "amount", "amount in `minor_units`, such as cents")
	addDecimalFlag(command, &payment.ExpirySlot, "expiry-slot", "last `slot` in which the payment may settle (default: no expiry)")
	uetrText := command.Flags().String("uetr", "", "the payment's `UUID` (default: a new one)")
	requireFlags(command, "from", "to", "amount")
	flags, wait, applyTimeout, isJSON := addOutboxFlags(command), addWaitFlag(command), addTimeoutFlag(command), addJSONFlag(command)

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if payment.UETR = outbox.NewUETR(); command.Flags().Changed("uetr") {
			if payment.UETR, err = outbox.ParseUETR(*uetrText); err != nil {
				return err
			}
		}
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		box, err := c.openOutbox(payment.Sender, command.ErrOrStderr())
		if err != nil {
			return err
		}
		ctx, cancel := applyTimeout()
		defer cancel()
		batch := []outbox.Payment{payment}
		if _, err := box.Enqueue(ctx, batch); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		if !*isJSON {
			fmt.Fprintf(command.OutOrStdout(), "payment  %s from account %d to account %d\nuetr     %s\n", c.formatMoney(payment.Amount), payment.Sender, payment.Recipient, payment.UETR)
		}
		results, err := box.Deliver(ctx, batch, stageByName[*wait], nil)
		if err != nil {
			return fmt.Errorf("%w\nthe payment is in the outbox and may still settle; to follow it without paying twice, repeat the command with --uetr %s", err, payment.UETR)
		}
		status := results[0].TransferStatus
		if *isJSON {
			return printJSON(command.OutOrStdout(), paymentOutput{newStatusOutput(status), payment.UETR.String(), payment.Sender, payment.Recipient, payment.Amount})
		}
		return printStatus(command, status)
	}
	return command
}

func printStatus(command *cobra.Command, status sdk.TransferStatus) error {
	_, err := fmt.Fprintf(command.OutOrStdout(), "id       %s\nstatus   %s\n", status.ID, describeStatus(status))
	return err
}

func newTransferStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status ID", Short: "Show the status of a transfer; a final result is proved from the genesis", Args: cobra.ExactArgs(1)}
	flags, applyTimeout, isJSON := addConnectionFlags(command), addTimeoutFlag(command), addJSONFlag(command)
	wait := addChoiceFlag(command, "wait", "", "wait for a block or for finality", "included", "finalized")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := parseTransferID(arguments[0])
		if err != nil {
			return err
		}
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		nodes, _, err := c.openAccountPool(id.Sender())
		if err != nil {
			return err
		}
		ctx, cancel := applyTimeout()
		defer cancel()
		var status sdk.TransferStatus
		if *wait == "" {
			status, err = nodes.GetTransferStatus(ctx, id)
		} else {
			status, err = nodes.WaitForTransfer(ctx, id, *wait == "finalized")
		}
		if errors.Is(err, sdk.ErrTransferNotFound) || errors.Is(err, sdk.ErrHistoryUnavailable) || errors.Is(err, sdk.ErrSuperseded) {
			return fmt.Errorf("%w\nthis does not show that the payment was not made; repeat it only with the same UETR", err)
		}
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), newStatusOutput(status))
		}
		return printStatus(command, status)
	}
	return command
}
