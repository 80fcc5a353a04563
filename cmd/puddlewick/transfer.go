package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

func newTransferCommand() *cobra.Command {
	return newCommandGroup("transfer", "Send payments and query their status",
		newTransferSendCommand(), newTransferImportCommand(), newTransferResumeCommand(), newTransferStatusCommand())
}

var stageByName = map[string]outbox.Stage{"acknowledged": outbox.StageAcknowledged, "included": outbox.StageIncluded, "finalized": outbox.StageFinalized}

func addWaitFlag(command *cobra.Command) *string {
	return addChoiceFlag(command, "wait", "finalized", "return at this stage; only a finalized result is certain", "acknowledged", "included", "finalized")
}

// paymentOutput is an outbox result in JSON.
type paymentOutput struct {
	statusOutput
	UETR      string `json:"uetr"`
	Sender    uint64 `json:"sender,string"`
	Recipient uint64 `json:"recipient,string"`
	Amount    uint64 `json:"amount,string"`
}

func newPaymentOutput(result outbox.Result) paymentOutput {
	return paymentOutput{newStatusOutput(result.TransferStatus), result.UETR.String(), result.Sender, result.Recipient, result.Amount}
}

func newTransferSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send --from INDEX --to INDEX --amount MINOR_UNITS",
		Short: "Send one payment through the outbox",
		Long: "Send one payment through the outbox. Repeating the command with the same --uetr never pays twice.\n" +
			"Without --uetr, each run is a new payment, and prints its UETR before it sends.\n" +
			"The exit status is 0 if it has settled or come as far as --wait asks, and 3 if it is rejected or expired.\n" +
			"After any other, the payment may still settle: repeat the command with the same --uetr.",
		Example: "  puddlewick transfer send --devnet DIR --from 1 --to 2 --amount 1250",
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
		postponeFirstCollection()
		payment.UETR = sdk.NewUETR()
		if command.Flags().Changed("uetr") {
			payment.UETR, err = sdk.ParseUETR(*uetrText)
			if err != nil {
				return err
			}
		}
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		box, err := c.openOutbox(applyTimeout, payment.Sender, command.ErrOrStderr())
		if err != nil {
			return err
		}
		defer box.Close()
		// A caller that kills the command needs the UETR, so it is out before the payment is stored.
		if *isJSON {
			_, err = fmt.Fprintf(command.ErrOrStderr(), "uetr     %s\n", payment.UETR)
		} else {
			err = c.printPayment(command, payment)
		}
		if err != nil {
			return err
		}
		ctx, cancel := applyTimeout()
		defer cancel()
		result, err := sendPayment(ctx, box, payment, stageByName[*wait])
		if err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), newPaymentOutput(result))
		} else {
			err = printStatus(command, result.TransferStatus)
		}
		if err != nil {
			return describeUnknownOutcome(err, payment)
		}
		return checkNotRejected(result.TransferStatus)
	}
	return command
}

func sendPayment(ctx context.Context, box *outbox.Outbox, payment outbox.Payment, stage outbox.Stage) (outbox.Result, error) {
	batch := []outbox.Payment{payment}
	err := box.Submit(ctx, batch)
	if errors.Is(err, outbox.ErrPossiblyQueued) {
		return outbox.Result{}, describeUnknownOutcome(err, payment)
	}
	if err != nil {
		return outbox.Result{}, fmt.Errorf("%w\nthis run sent nothing, but an earlier one with uetr=%s may have paid; repeat a payment only with the same --uetr",
			err, payment.UETR)
	}
	results, err := box.Deliver(ctx, batch, stage, nil)
	if err != nil {
		return outbox.Result{}, describeUnknownOutcome(err, payment)
	}
	return results[0], nil
}

func describeUnknownOutcome(cause error, payment outbox.Payment) error {
	return fmt.Errorf("%w\nthe payment may have settled or may still settle; to follow it without paying twice, repeat the command with --uetr %s",
		cause, payment.UETR)
}

// checkNotRejected gives the exit status for a final result other than settled. Only one that moved no money gets exitRejected.
func checkNotRejected(status sdk.TransferStatus) error {
	err := fmt.Errorf("payment result: %s", describeStatus(status))
	switch {
	case !status.Finalized || status.Status == sdk.StatusSettled:
		return nil
	case status.Status == sdk.StatusRejected || status.Status == sdk.StatusExpired:
		return exitError{exitRejected, err}
	case status.Status == outbox.StatusUnverified:
		return exitError{exitUnverified, err}
	case status.Status == sdk.StatusIgnored:
		return fmt.Errorf("the transfer is %s, which is no result of its payment; look that up by its UETR", describeStatus(status))
	}
	return err
}

func (c *connection) printPayment(command *cobra.Command, payment outbox.Payment) error {
	_, err := fmt.Fprintf(command.OutOrStdout(), "payment  %s from account %d to account %d\nuetr     %s\n",
		c.formatMoney(payment.Amount), payment.Sender, payment.Recipient, payment.UETR)
	return err
}

func printStatus(command *cobra.Command, status sdk.TransferStatus) error {
	text := fmt.Sprintf("status   %s\n", describeStatus(status))
	if status.ID != (types.TransferID{}) {
		text = fmt.Sprintf("id       %s\n%s", status.ID, text)
	}
	_, err := io.WriteString(command.OutOrStdout(), text)
	return err
}
