package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// lookupFlags select where a UETR is looked up. The chain has no index of UETRs.
type lookupFlags struct {
	*connectionFlags
	gateway *gatewayFlags
}

func addLookupFlags(command *cobra.Command) *lookupFlags {
	flags := &lookupFlags{addConnectionFlags(command), addGatewayFlags(command)}
	command.Flags().StringVar(&flags.outboxPath, "outbox", "", "outbox `file`, to look up UETRs")
	command.MarkFlagsMutuallyExclusive("outbox", "gateway")
	return flags
}

// parseIDOrUETR returns one of the two, and the other as zero.
func parseIDOrUETR(text string) (types.TransferID, sdk.UETR, error) {
	if uetr, err := sdk.ParseUETR(strings.TrimSpace(text)); err == nil {
		return types.TransferID{}, uetr, nil
	}
	id, err := parseTransferID(text)
	if err != nil {
		err = fmt.Errorf("%w, or a UETR", err)
	}
	return id, sdk.UETR{}, err
}

// explainAbsence keeps an answer that proves nothing from inviting a second payment.
func explainAbsence(err error) error {
	for _, absence := range []error{sdk.ErrTransferNotFound, sdk.ErrHistoryUnavailable, sdk.ErrSuperseded, outbox.ErrUnknownUETR, gatewayapi.ErrPaymentNotFound} {
		if errors.Is(err, absence) {
			return fmt.Errorf("%w\nthis does not show that the payment was not made; repeat it only with the same UETR", err)
		}
	}
	return err
}

// findPayment never pays. Of several payments with uetr, it returns an outgoing one. wait is a value of --wait, or empty.
func (f *lookupFlags) findPayment(ctx context.Context, command *cobra.Command, c *connection, uetr sdk.UETR, wait string) (outbox.Result, error) {
	gateway, err := f.gateway.openGatewayClient()
	if err != nil {
		return outbox.Result{}, err
	}
	if gateway == nil {
		return c.findOutboxPayment(ctx, command, uetr, wait)
	}
	payments, err := gateway.FindPayments(ctx, uetr, gatewayapi.Wait(wait))
	if err != nil {
		return outbox.Result{}, err
	}
	first := payments[0]
	return outbox.Result{Payment: outbox.Payment{UETR: uetr, Sender: first.Sender, Recipient: first.Recipient, Amount: first.Amount}, TransferStatus: first.GetStatus()}, nil
}

func (c *connection) findOutboxPayment(ctx context.Context, command *cobra.Command, uetr sdk.UETR, wait string) (outbox.Result, error) {
	if c.getOutboxPath() == "" {
		return outbox.Result{}, errors.New("a UETR needs --outbox FILE or --gateway URL, because nodes find only transfer ids")
	}
	if _, err := os.Stat(c.getOutboxPath()); err != nil { // A new outbox would know nothing.
		return outbox.Result{}, err
	}
	options, err := c.newOutboxOptions(0, command.ErrOrStderr())
	if err != nil {
		return outbox.Result{}, err
	}
	box, err := outbox.Open(c.getOutboxPath(), options)
	if err != nil {
		return outbox.Result{}, err
	}
	defer box.Close()
	var results []outbox.Result
	lookUp := func() (err error) {
		results, err = box.Lookup(ctx, uetr)
		return err
	}
	err = lookUp()
	if err != nil && wait != "" && !errors.Is(err, outbox.ErrUnknownUETR) && !errors.Is(err, outbox.ErrDamaged) {
		err = options.Nodes.Retry(ctx, nil, lookUp)
	}
	if err == nil && wait != "" {
		results, err = box.WaitFor(ctx, []outbox.Payment{results[0].Payment}, stageByName[wait])
	}
	if err != nil {
		return outbox.Result{}, err
	}
	return results[0], nil
}

// resolveFinalizedID returns the id that text is, or that of the finalized payment whose UETR it is.
func (f *lookupFlags) resolveFinalizedID(command *cobra.Command, c *connection, text string) (types.TransferID, sdk.UETR, error) {
	id, uetr, err := parseIDOrUETR(text)
	if err != nil || uetr == (sdk.UETR{}) {
		return id, uetr, err
	}
	result, err := f.findPayment(command.Context(), command, c, uetr, "")
	if err == nil && !result.Finalized {
		err = fmt.Errorf("%w: uetr=%s has status=%s, expected a finalized block to include it", sdk.ErrNoReceipt, uetr, result.Status)
	}
	return result.ID, uetr, explainAbsence(err)
}

// checkProvenUETR accepts any transfer if expected is zero.
func checkProvenUETR(proven sdk.FeedItem, expected sdk.UETR) error {
	if actual := sdk.UETR(proven.Reference); expected != (sdk.UETR{}) && actual != expected {
		return fmt.Errorf("the lookup gave id=%s, which has uetr=%s, expected %s", proven.ID, actual, expected)
	}
	return nil
}
