package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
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
	// sender is nil without --sender.
	sender *uint64
}

func addLookupFlags(command *cobra.Command) *lookupFlags {
	flags := &lookupFlags{connectionFlags: addConnectionFlags(command), gateway: addGatewayFlags(command)}
	command.Flags().StringVar(&flags.outboxPath, "outbox", "", "outbox `file`, to look up UETRs")
	command.MarkFlagsMutuallyExclusive("outbox", "gateway")
	return flags
}

func (f *lookupFlags) addSenderFlag(command *cobra.Command) {
	command.Flags().Func("sender", "`index` of the account that sent the UETR; needed for an incoming payment", func(text string) error {
		sender, err := strconv.ParseUint(text, 10, 64)
		f.sender = &sender
		return err
	})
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

// findPayment returns the payment of --sender, or else the only outgoing one. Any member can put any UETR on
// a transfer, and a bank that passes a payment on keeps its UETR, so an incoming one never stands in for it.
func (f *lookupFlags) findPayment(ctx context.Context, command *cobra.Command, c *connection, uetr sdk.UETR, wait string) (outbox.Result, error) {
	results, err := f.findPayments(ctx, command, c, uetr, wait)
	if err != nil {
		return outbox.Result{}, err
	}
	if f.isFirstSelected(results) {
		return results[0], nil
	}
	var descriptions []string
	for _, result := range results {
		descriptions = append(descriptions, fmt.Sprintf("--sender %d: %s to account %d", result.Sender, c.formatMoney(result.Amount), result.Recipient))
	}
	return outbox.Result{}, fmt.Errorf("uetr=%s does not identify one outgoing payment, although one may still be on its way; select a transfer:\n%s",
		uetr, strings.Join(descriptions, "\n"))
}

func (f *lookupFlags) isFirstSelected(results []outbox.Result) bool {
	return f.sender != nil || results[0].IsOutgoing && (len(results) == 1 || !results[1].IsOutgoing)
}

// findPayments never pays. It returns at least one payment, outgoing ones first. wait is a value of --wait, or empty.
func (f *lookupFlags) findPayments(ctx context.Context, command *cobra.Command, c *connection, uetr sdk.UETR, wait string) ([]outbox.Result, error) {
	gateway, err := f.gateway.openGatewayClient()
	if err != nil {
		return nil, err
	}
	if gateway == nil {
		return f.findOutboxPayments(ctx, command, c, uetr, wait)
	}
	return f.findGatewayPayments(ctx, gateway, uetr, gatewayapi.Wait(wait))
}

func (f *lookupFlags) findGatewayPayments(ctx context.Context, gateway *gatewayapi.Client,
	uetr sdk.UETR, wait gatewayapi.Wait) (results []outbox.Result, err error) {
	payments := make([]gatewayapi.Payment, 1)
	if f.sender == nil {
		payments[0], err = gateway.GetPayment(ctx, uetr, wait)
	} else {
		payments[0], err = gateway.GetSenderPayment(ctx, uetr, *f.sender, wait)
	}
	// A finalized incoming transfer of --sender is an answer, although the gateway cannot rule out an outgoing one.
	var inconclusiveError error
	if f.sender != nil && (errors.Is(err, gatewayapi.ErrNoHistory) || errors.Is(err, gatewayapi.ErrUnavailable)) {
		inconclusiveError = err
	}
	isIncoming := inconclusiveError != nil || errors.Is(err, gatewayapi.ErrPaymentNotFound)
	if isIncoming {
		payments, err = gateway.GetIncomingPayments(ctx, uetr)
	}
	if err != nil {
		return nil, cmp.Or(inconclusiveError, err)
	}
	for _, found := range payments {
		if f.sender == nil || found.Sender == *f.sender {
			payment := outbox.Payment{UETR: uetr, Sender: found.Sender, Recipient: found.Recipient, Amount: found.Amount}
			results = append(results, outbox.Result{Payment: payment, TransferStatus: found.GetStatus(), IsOutgoing: !isIncoming, IsIncoming: isIncoming})
		}
	}
	if len(results) == 0 {
		return nil, cmp.Or(inconclusiveError,
			fmt.Errorf("the gateway lists only other senders' transfers with uetr=%s; this does not show that the payment was not made", uetr))
	}
	return results, nil
}

func (f *lookupFlags) findOutboxPayments(ctx context.Context, command *cobra.Command, c *connection, uetr sdk.UETR, wait string) ([]outbox.Result, error) {
	if c.getOutboxPath() == "" {
		return nil, errors.New("a UETR needs --outbox FILE or --gateway URL, because nodes find only transfer ids")
	}
	if _, err := os.Stat(c.getOutboxPath()); err != nil { // A new outbox would know nothing.
		return nil, err
	}
	options, err := c.newOutboxOptions(0, command.ErrOrStderr())
	if err != nil {
		return nil, err
	}
	box, err := c.openOutboxFile(ctx, options)
	if err != nil {
		return nil, err
	}
	defer box.Close()
	var results []outbox.Result
	lookUp := func() (err error) {
		results, err = box.LookupFiltered(ctx, uetr, outbox.Filter{Sender: f.sender})
		return err
	}
	err = lookUp()
	if err != nil && wait != "" && !errors.Is(err, outbox.ErrUnknownUETR) && !errors.Is(err, outbox.ErrDamaged) {
		err = options.Nodes.Retry(ctx, nil, lookUp)
	}
	if err != nil || wait == "" || !f.isFirstSelected(results) {
		return results, err
	}
	awaited, err := box.WaitFor(ctx, []outbox.Payment{results[0].Payment}, stageByName[wait])
	if err != nil {
		return nil, err
	}
	results[0].TransferStatus = awaited[0].TransferStatus
	if results[0].Reason == outbox.ReasonConflict || results[0].Status == outbox.StatusUnverified {
		err = lookUp() // The question is about the UETR, not about the queued order that another transfer has replaced.
	}
	return results, err
}

// resolveFinalizedTransfer returns a result with only the id that text is, or the finalized payment whose UETR it is.
func (f *lookupFlags) resolveFinalizedTransfer(command *cobra.Command, c *connection, text string) (outbox.Result, error) {
	id, uetr, err := parseIDOrUETR(text)
	if err != nil || uetr == (sdk.UETR{}) {
		return outbox.Result{TransferStatus: sdk.TransferStatus{ID: id}}, err
	}
	result, err := f.findPayment(command.Context(), command, c, uetr, "")
	if err == nil && !result.Finalized {
		err = fmt.Errorf("%w: uetr=%s has status=%s, expected a finalized block to include it", sdk.ErrNoReceipt, uetr, result.Status)
	}
	result.UETR = uetr
	return result, explainAbsence(err)
}

// checkProvenUETR accepts any transfer if expected is zero.
func checkProvenUETR(proven sdk.FeedItem, expected sdk.UETR) error {
	if actual := sdk.UETR(proven.Reference); expected != (sdk.UETR{}) && actual != expected {
		return fmt.Errorf("the lookup gave id=%s, which has uetr=%s, expected %s", proven.ID, actual, expected)
	}
	return nil
}
