package gateway

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// errPageReady ends FollowFeed.
var errPageReady = errors.New("the page is ready")

func (g *Gateway) getIncomingPayments(writer http.ResponseWriter, request *http.Request) error {
	p := newParameters(request)
	uetr := p.parseUETR()
	if p.err != nil {
		return p.err
	}
	results, err := g.findPayments(request.Context(), uetr, outbox.Filter{IsIncoming: true})
	if len(results) == 0 {
		return err
	}
	list := gatewayapi.IncomingList{IsComplete: err == nil}
	for _, result := range results {
		list.Data = append(list.Data, g.describePayment(result))
	}
	writeJSON(writer, http.StatusOK, list)
	return nil
}

func (g *Gateway) listCredits(writer http.ResponseWriter, request *http.Request) error {
	p := newParameters(request)
	cursor, limit := p.parseCursor(), int(p.parseInteger("limit", defaultPageSize, 1, sdk.MaxBatchSize))
	isWaiting := parseChoice(p, "wait", gatewayapi.WaitFinalized) != ""
	isXML := parseChoice(p, "format", "json", "camt.054") == "camt.054"
	member := p.parseInteger("member", g.Members[0], 0, math.MaxUint64)
	if p.err != nil {
		return p.err
	}
	if !slices.Contains(g.Members, member) || len(g.Members) > 1 && !p.query.Has("member") {
		return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "member=%q, expected one of %v", p.query.Get("member"), g.Members)
	}
	if err := g.requireCheckedMember(); err != nil {
		return err
	}
	isAdmitted := g.feedPermits.TryAcquire(1)
	if !isAdmitted {
		return gatewayapi.NewError(gatewayapi.ErrRateLimited, "%d readers of incoming payments are in progress, which is the limit", maxFeedReaderCount)
	}
	defer g.feedPermits.Release(1)
	page, err := g.readCredits(request.Context(), member, cursor, limit, isWaiting)
	if err != nil {
		return err
	}
	if isXML {
		return g.writeNotification(writer, page)
	}
	writeJSON(writer, http.StatusOK, page)
	return nil
}

func (g *Gateway) readCredits(ctx context.Context, member uint64, cursor sdk.Cursor, limit int, isWaiting bool) (gatewayapi.CreditPage, error) {
	ctx, cancel := g.monitor.cancelOnOutage(ctx)
	defer cancel()
	deadline := time.Now().Add(pollTimeout)
	page, err := g.readCreditPage(ctx, member, cursor, limit)
	isAtEnd := errors.Is(err, sdk.ErrInconclusive) || err == nil && len(page.Data) == 0 && page.IsComplete
	if !isAtEnd || !isWaiting {
		return page, err
	}
	pollContext, cancelPoll := context.WithDeadlineCause(ctx, deadline, errPageReady)
	defer cancelPoll()
	err = g.Nodes.FollowFeed(pollContext, member, page.NextCursor, func(feedPage sdk.FeedPage) error {
		page = g.selectCredits(feedPage, limit)
		if len(page.Data) > 0 {
			return errPageReady
		}
		return nil
	})
	switch {
	case len(page.Data) > 0:
		return page, nil
	case errors.Is(context.Cause(pollContext), errPageReady):
		return g.readCreditPage(ctx, member, page.NextCursor, limit)
	}
	return page, err
}

// readCreditPage calls a page complete only if its node is not behind. It fails in place of an empty one.
func (g *Gateway) readCreditPage(ctx context.Context, member uint64, cursor sdk.Cursor, limit int) (gatewayapi.CreditPage, error) {
	lagLimit := g.getLagLimit()
	feedPage, err := g.Nodes.GetFeedPage(ctx, member, cursor, limit)
	if err != nil {
		return gatewayapi.CreditPage{NextCursor: cursor}, err
	}
	page := g.selectCredits(feedPage, limit)
	if page.IsComplete {
		err = g.Nodes.CheckAbsence(ctx, sdk.Coverage{RequestTime: lagLimit, FinalizedPosition: feedPage.FinalizedPosition})
	}
	if err != nil && len(page.Data) > 0 {
		page.IsComplete, err = false, nil
	}
	return page, err
}

// selectCredits keeps the transfers that raised a balance of the member. A transfer to the
// sending account itself raises none.
func (g *Gateway) selectCredits(feedPage sdk.FeedPage, limit int) gatewayapi.CreditPage {
	page := gatewayapi.CreditPage{Data: []gatewayapi.Credit{}, NextCursor: feedPage.NextCursor, IsComplete: feedPage.IsComplete}
	for _, item := range feedPage.Items {
		if !item.IsIncoming || item.Status != sdk.StatusSettled || item.Sender == item.Recipient {
			continue
		}
		if len(page.Data) == limit {
			page.NextCursor, page.IsComplete = page.Data[limit-1].Cursor, false
			break
		}
		payment := outbox.Payment{UETR: sdk.UETR(item.Reference), Sender: item.Sender, Recipient: item.Recipient, Amount: item.Amount}
		page.Data = append(page.Data, gatewayapi.Credit{
			Payment: g.describePayment(outbox.Result{Payment: payment, TransferStatus: item.TransferStatus}),
			Cursor:  item.GetNextCursor(),
		})
	}
	return page
}

func (g *Gateway) writeNotification(writer http.ResponseWriter, page gatewayapi.CreditPage) error {
	entries := make([]paymentfile.Entry, len(page.Data))
	for index, credit := range page.Data {
		if err := paymentfile.CheckISOAmount(credit.Amount, g.Currency); err != nil {
			return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "the amount of uetr=%s does not fit camt.054; read this page with format=json", credit.UETR)
		}
		entries[index] = paymentfile.Entry{
			Kind: paymentfile.EntryTransfer, UETR: sdk.UETR(credit.UETR), Sender: credit.Sender, Recipient: credit.Recipient, Amount: credit.Amount,
			TransferID: credit.ID.String(), BlockSlot: *credit.BlockSlot, Time: credit.Time,
		}
	}
	writer.Header().Set("Puddlewick-Next-Cursor", page.NextCursor.String())
	writer.Header().Set("Puddlewick-Is-Complete", strconv.FormatBool(page.IsComplete))
	if len(entries) == 0 {
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	return writeXML(writer, func(output io.Writer) error {
		return paymentfile.WriteCreditsCamt054(output, g.Currency, paymentfile.NewMessageHeader(), entries)
	})
}
