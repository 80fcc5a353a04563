package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

func newTransferStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status ID|UETR",
		Short: "Show the status of a transfer or a payment, without paying",
		Long: "Show the status of a transfer, or of the payment that an outbox or a gateway has under a UETR. It never pays.\n" +
			"A final result is proved from the genesis, with --gateway by the gateway. The exit status is 3 if it is rejected or expired.",
		Args: cobra.ExactArgs(1),
	}
	flags, applyTimeout, isJSON := addLookupFlags(command), addTimeoutFlag(command), addJSONFlag(command)
	flags.addSenderFlag(command)
	wait := addChoiceFlag(command, "wait", "", "wait for a block or for finality", "included", "finalized")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, uetr, err := parseIDOrUETR(arguments[0])
		if err != nil {
			return err
		}
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		ctx, cancel := applyTimeout()
		defer cancel()
		var result outbox.Result
		if uetr == (sdk.UETR{}) {
			result.TransferStatus, err = c.getTransferStatus(ctx, id, *wait)
		} else {
			result, err = flags.findPayment(ctx, command, c, uetr, *wait)
		}
		if err != nil {
			return explainAbsence(err)
		}
		return cmp.Or(c.printResult(command, result, *isJSON), checkNotRejected(result.TransferStatus))
	}
	return command
}

func (c *connection) getTransferStatus(ctx context.Context, id types.TransferID, wait string) (sdk.TransferStatus, error) {
	nodes, verifier, err := c.openAccountPool(id.Sender())
	if err != nil {
		return sdk.TransferStatus{}, err
	}
	if wait != "" {
		return nodes.WaitForTransfer(ctx, id, wait == "finalized")
	}
	status, err := queryTransfer(ctx, nodes, id, func() (sdk.TransferStatus, error) { return nodes.GetTransferStatus(ctx, id) })
	if err != nil || status.Finalized {
		return status, err
	}
	// A stale node calls a finalized transfer pending or included.
	sample, err := nodes.SampleFinality(ctx)
	if err != nil {
		return status, err
	}
	isUnknownAtSample := false
	latest, err := sdk.CallAt(ctx, nodes, sample.HighestPosition, func(client *sdk.Client) (latest sdk.TransferStatus, _ types.Position, _ error) {
		finalized, err := verifier.GetFinalizedHeader(ctx, client)
		if err == nil {
			latest, err = verifier.GetTransferStatus(ctx, client, id)
		}
		if latest.Finalized { // No later block changes it.
			return latest, verifier.GetProvedPosition(), err
		}
		isUnknownAtSample = isUnknownAtSample || errors.Is(err, sdk.ErrTransferNotFound) && !finalized.Position.IsBefore(sample.HighestPosition)
		return latest, finalized.Position, err
	})
	if err != nil && isUnknownAtSample && !errors.Is(err, sdk.ErrSuperseded) && !errors.Is(err, sdk.ErrHistoryUnavailable) {
		// The transfer has not reached the nodes that are ahead, so none of their blocks has it.
		if !status.BlockPosition.IsAfter(sample.HighestPosition) { // Such a block can never be finalized.
			status = sdk.TransferStatus{ID: id, Status: sdk.StatusPending}
		}
		return status, nil
	}
	return latest, err
}

// queryTransfer returns the sdk.ErrTransferNotFound of query only after a current proof that no finalized block has used id's nonce.
func queryTransfer[T any](ctx context.Context, nodes *sdk.Pool, id types.TransferID, query func() (T, error)) (T, error) {
	result, err := query()
	if !errors.Is(err, sdk.ErrTransferNotFound) {
		return result, err
	}
	sender, proofError := nodes.GetAccount(ctx, id.Sender())
	if sender.IsCurrent && sender.Nonce <= id.Nonce() { // An account that does not exist has nonce 0.
		return result, fmt.Errorf("%w\nno block up to %s has it", err, sender.FormatFinality())
	}
	// The pool has moved to the node with the latest proof.
	result, err = query()
	if !errors.Is(err, sdk.ErrTransferNotFound) {
		return result, err
	}
	cause := cmp.Or(proofError, fmt.Errorf("a finalized block has used nonce=%d of account=%d; add another node", id.Nonce(), id.Sender()))
	return result, fmt.Errorf("%w: the nodes do not report id=%s, which may be finalized: %s", sdk.ErrInconclusive, id, cause.Error())
}

// printResult prints only the status if result has no payment.
func (c *connection) printResult(command *cobra.Command, result outbox.Result, isJSON bool) error {
	hasPayment := result.UETR != sdk.UETR{}
	switch {
	case isJSON && hasPayment:
		return printJSON(command.OutOrStdout(), newPaymentOutput(result))
	case isJSON:
		return printJSON(command.OutOrStdout(), newStatusOutput(result.TransferStatus))
	case hasPayment:
		if err := c.printPayment(command, result.Payment); err != nil {
			return err
		}
	}
	return printStatus(command, result.TransferStatus)
}
