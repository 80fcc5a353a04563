package gateway

import (
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/google/uuid"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

func (g *Gateway) putPayment(writer http.ResponseWriter, request *http.Request) error {
	p, receivedAt := newParameters(request), time.Now()
	uetr, stage := p.parseUETR(), p.parseStage(outbox.StageAcknowledged)
	if p.err != nil {
		return p.err
	}
	order, err := readOrder(writer, request)
	if err != nil {
		return err
	}
	batch := []outbox.Payment{{UETR: uetr, Sender: order.Sender, Recipient: order.Recipient, Amount: order.Amount, ExpirySlot: order.ExpirySlot}}
	if err := g.requireCheckedMember(); err != nil {
		return err
	}
	ctx, cancel := g.withProofTimeout(request.Context())
	defer cancel()
	_, err = g.Outbox.Enqueue(ctx, batch)
	if err != nil {
		return err
	}
	results, err := g.waitForStage(request.Context(), batch, stage)
	if err != nil {
		return err
	}
	return g.writePayment(writer, results[0], receivedAt)
}

// getPayment leaves out incoming payments: a bank that passes one on keeps its UETR, and must
// not read the incoming transfer's result as that of its own.
func (g *Gateway) getPayment(writer http.ResponseWriter, request *http.Request) error {
	p, receivedAt := newParameters(request), time.Now()
	uetr, stage, sender := p.parseUETR(), p.parseStage(0), p.parseInteger("sender", 0, 0, math.MaxUint64)
	if p.err != nil {
		return p.err
	}
	filter := outbox.Filter{IsOutgoing: true}
	if p.query.Has("sender") {
		filter.Sender = &sender
	}
	results, err := g.findPayments(request.Context(), uetr, filter)
	if err != nil {
		return err
	}
	if p.query.Has("wait") && !results[0].Finalized { // A queued order is listed first.
		results, err = g.waitForUETR(request.Context(), results, filter, stage)
	}
	if err != nil {
		return err
	}
	if len(results) > 1 {
		return describeAmbiguousUETR(results)
	}
	return g.writePayment(writer, results[0], receivedAt)
}

func describeAmbiguousUETR(results []outbox.Result) error {
	return gatewayapi.NewError(gatewayapi.ErrConflict, "uetr=%s was used by sender=%d and sender=%d; add the parameter sender",
		results[0].UETR, results[0].Sender, results[1].Sender)
}

// waitForUETR waits for the queued order in known[0]. If another transfer has replaced that order, it returns that transfer.
func (g *Gateway) waitForUETR(ctx context.Context, known []outbox.Result, filter outbox.Filter, stage outbox.Stage) ([]outbox.Result, error) {
	queued := known[0].Payment
	queued.Digest, queued.ExpirySlot = outbox.Digest{}, 0 // The request has neither business details nor an expiry, so it has no conflict of them.
	awaited, err := g.waitForStage(ctx, []outbox.Payment{queued}, stage)
	if err != nil || len(known) == 1 && awaited[0].Reason != outbox.ReasonConflict {
		return awaited, err
	}
	results, err := g.findPayments(ctx, queued.UETR, filter)
	if errors.Is(err, gatewayapi.ErrPaymentNotFound) { // filter.Sender is that of the order that has lost.
		return awaited, nil
	}
	return results, err
}

// findPayments returns at least one result, or gatewayapi.ErrPaymentNotFound.
func (g *Gateway) findPayments(ctx context.Context, uetr sdk.UETR, filter outbox.Filter) ([]outbox.Result, error) {
	listing, err := g.listPayments(ctx, uetr, filter)
	return listing.Results, err
}

func (g *Gateway) listPayments(ctx context.Context, uetr sdk.UETR, filter outbox.Filter) (outbox.Listing, error) {
	if err := g.requireCheckedMember(); err != nil {
		return outbox.Listing{}, err
	}
	ctx, cancel := g.withProofTimeout(ctx)
	defer cancel()
	listing, err := g.Outbox.ListPayments(ctx, uetr, filter)
	if !errors.Is(err, outbox.ErrUnknownUETR) {
		return listing, err
	}
	failure := gatewayapi.NewError(gatewayapi.ErrPaymentNotFound,
		"neither this gateway nor the chain up to %s has such a payment with uetr=%s; it may still be on its way, so pay it only under the same UETR",
		listing.Freshness.FormatFinality(), uetr)
	failure.Freshness = &listing.Freshness
	return listing, failure
}

func (g *Gateway) writePayment(writer http.ResponseWriter, result outbox.Result, receivedAt time.Time) error {
	if result.Reason == outbox.ReasonConflict {
		return gatewayapi.NewError(gatewayapi.ErrConflict, "uetr=%s was finalized with other terms, through another gateway or outbox", result.UETR)
	}
	g.responses.runInOrder(receivedAt, func() { writeData(writer, g.describePayment(result)) })
	return nil
}

func (g *Gateway) describePayment(result outbox.Result) gatewayapi.Payment {
	payment := gatewayapi.Payment{TransferStatus: result.TransferStatus, UETR: uuid.UUID(result.UETR),
		Sender: result.Sender, Recipient: result.Recipient, Amount: result.Amount}
	if result.BlockSlot != 0 {
		payment.BlockSlot, payment.Time = new(result.BlockSlot), statement.GetSlotTime(g.Config, result.BlockSlot)
	}
	return payment
}
