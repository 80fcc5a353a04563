package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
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
	listing, err := g.listPayments(request.Context(), uetr, outbox.Filter{IsIncoming: true})
	if len(listing.Results) == 0 {
		return err
	}
	list := gatewayapi.IncomingList{IsComplete: listing.IsComplete, Freshness: listing.Freshness}
	for _, result := range listing.Results {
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
	member := p.parseMember("member", g.Members)
	if p.err != nil {
		return p.err
	}
	if err := g.requireCheckedMember(); err != nil {
		return err
	}
	isAdmitted := g.feedPermits.TryAcquire(1)
	if !isAdmitted {
		return gatewayapi.NewError(gatewayapi.ErrRateLimited, "%d readers of incoming payments are in progress, which is the limit", maxFeedReaderCount)
	}
	defer g.feedPermits.Release(1)
	page, err := g.readCredits(request.Context(), creditQuery{member, limit, time.Now()}, cursor, isWaiting)
	if err != nil {
		return err
	}
	if isXML {
		return g.writeNotification(writer, page)
	}
	writeJSON(writer, http.StatusOK, page)
	return nil
}

// creditQuery is one request for a page of credits.
type creditQuery struct {
	member     uint64
	limit      int
	receivedAt time.Time
}

// readCredits answers at once if there are credits. Otherwise it waits for a current proof or, with isWaiting, for a credit.
func (g *Gateway) readCredits(ctx context.Context, query creditQuery, cursor sdk.Cursor, isWaiting bool) (gatewayapi.CreditPage, error) {
	ctx, cancel := g.monitor.cancelOnOutage(ctx)
	defer cancel()
	page, isAtEnd, err := g.readCreditPage(ctx, query, cursor)
	switch {
	case err != nil || len(page.Data) > 0 || !isAtEnd:
		return page, err
	case isWaiting:
		return g.waitForCredit(ctx, query, page.NextCursor)
	}
	err = g.Nodes.RetryInconclusive(ctx, func() error {
		if err := g.Nodes.CheckAbsence(ctx, sdk.Coverage{RequestTime: query.receivedAt, FinalizedPosition: page.FinalizedPosition}); err == nil {
			page.IsComplete, page.IsCurrent = true, true
			return nil
		}
		next, isAtEnd, err := g.readCreditPage(ctx, query, page.NextCursor)
		if err != nil {
			return err // page keeps the cursor.
		}
		page = next
		if len(page.Data) == 0 && isAtEnd && !page.IsCurrent {
			return sdk.ErrInconclusive
		}
		return nil
	})
	if errors.Is(err, sdk.ErrInconclusive) && ctx.Err() == nil { // The page says that it is old.
		return page, nil
	}
	return page, err
}

func (g *Gateway) waitForCredit(ctx context.Context, query creditQuery, cursor sdk.Cursor) (gatewayapi.CreditPage, error) {
	pollContext, cancelPoll := context.WithDeadlineCause(ctx, query.receivedAt.Add(pollTimeout), errPageReady)
	defer cancelPoll()
	page := gatewayapi.CreditPage{NextCursor: cursor}
	err := g.Nodes.FollowFeed(pollContext, query.member, cursor, func(feedPage sdk.FeedPage) error {
		page = g.buildCreditPage(ctx, query, feedPage)
		if len(page.Data) > 0 {
			return errPageReady
		}
		return nil
	})
	switch {
	case len(page.Data) > 0:
		return page, nil
	case errors.Is(context.Cause(pollContext), errPageReady):
		page, _, err = g.readCreditPage(ctx, query, page.NextCursor)
	}
	return page, err
}

// readCreditPage also reports whether it has read to the end of its node's finalized chain.
func (g *Gateway) readCreditPage(ctx context.Context, query creditQuery, cursor sdk.Cursor) (_ gatewayapi.CreditPage, isAtEnd bool, _ error) {
	feedPage, err := g.Nodes.GetFeedPage(ctx, query.member, cursor, query.limit)
	if err != nil {
		return gatewayapi.CreditPage{}, false, err
	}
	return g.buildCreditPage(ctx, query, feedPage), feedPage.IsComplete, nil
}

// buildCreditPage calls a page complete only if its node is at most maxLagSlots behind.
func (g *Gateway) buildCreditPage(ctx context.Context, query creditQuery, feedPage sdk.FeedPage) gatewayapi.CreditPage {
	page := g.selectCredits(feedPage, query.limit)
	if page.IsComplete {
		page.IsComplete = g.Nodes.CheckAbsence(ctx, sdk.Coverage{RequestTime: g.getLagLimit(), FinalizedPosition: feedPage.FinalizedPosition}) == nil
	}
	page.Freshness = g.Nodes.GetFreshness(feedPage.FinalizedPosition, query.receivedAt)
	return page
}

// selectCredits keeps the bookings that raised a balance of the member. One to the sending account itself raises none.
func (g *Gateway) selectCredits(feedPage sdk.FeedPage, limit int) gatewayapi.CreditPage {
	page := gatewayapi.CreditPage{Data: []gatewayapi.Credit{}, NextCursor: feedPage.NextCursor, IsComplete: feedPage.IsComplete}
	for _, item := range feedPage.Items {
		if !item.IsIncoming || !sdk.IsBooking(item.Status, item.Amount) || item.Sender == item.Recipient {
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
	writer.Header().Set("Puddlewick-Is-Current", strconv.FormatBool(page.IsCurrent))
	writer.Header().Set("Puddlewick-Finalized-Slot", strconv.FormatUint(page.FinalizedSlot, 10))
	if len(entries) == 0 {
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	return writeXML(writer, func(output io.Writer) error {
		return paymentfile.WriteCreditsCamt054(output, g.Currency, paymentfile.NewMessageHeader(), entries)
	})
}
