package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/paymentbatch"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/sdk/outbox"
)

var fileParameters = []string{
	"wait", "require_funds", "dry_run", "parties", "envelope_element", "decimal_separator", "expected_total", "expected_count", "settlement_time_zone",
	"allow_future_dates", "allow_past_dates", "clearing_system", "ignore_column",
}

func (g *Gateway) postPaymentFile(writer http.ResponseWriter, request *http.Request) error {
	p := newParameters(request)
	options, stage, isDryRun := g.parseFileOptions(p), p.parseStage(outbox.StageFinalized), p.parseBoolean("dry_run")
	requiresFunds := p.parseBoolean("require_funds")
	if p.err != nil {
		return p.err
	}
	if err := g.requireCheckedMember(); err != nil {
		return err
	}
	file, err := g.acquireFile(writer, request, options)
	if err != nil {
		return err
	}
	defer g.releaseFile(file)
	batch := paymentbatch.New(file, g.Config, time.Now())
	if err := batch.CheckISOAmounts(g.Currency); err != nil {
		return err
	}
	ctx, cancel := g.monitor.cancelOnOutage(request.Context())
	defer cancel()
	counts, err := g.admitBatch(ctx, batch, isDryRun, requiresFunds)
	if err != nil {
		return err
	}
	if isDryRun {
		writeData(writer, gatewayapi.FileSummary{PaymentCount: len(batch.Payments), NewCount: counts.NewCount, LateCount: counts.LateCount, Total: batch.File.Total})
		return nil
	}
	results, err := g.Outbox.DeliverLarge(ctx, batch.Payments, stage, nil)
	if err != nil {
		return err
	}
	return writeXML(writer, func(output io.Writer) error {
		return paymentfile.WriteResultsPacs002(output, g.Currency, paymentfile.NewMessageHeader(), file, batch.ConvertResults(results))
	})
}

// admitBatch checks the funds of one file at a time and queues it before the next, so that two files cannot count on one balance.
func (g *Gateway) admitBatch(ctx context.Context, batch *paymentbatch.Batch, isDryRun, requiresFunds bool) (counts paymentbatch.Counts, err error) {
	if isDryRun || requiresFunds {
		counts, err = batch.Check(ctx, g.Outbox)
	}
	if err == nil && requiresFunds {
		if err := g.fundsPermit.Acquire(ctx, 1); err != nil {
			return counts, context.Cause(ctx)
		}
		defer g.fundsPermit.Release(1)
		err = batch.CheckFunds(ctx, g.Outbox, g.Currency, g.readBalances)
	}
	if err != nil || isDryRun {
		return counts, err
	}
	return batch.Enqueue(ctx, g.Outbox)
}

func (g *Gateway) parseFileOptions(p *parameters) paymentfile.Options {
	options := paymentfile.Options{
		Currency:         g.Currency,
		Mapping:          g.Mapping,
		Parties:          parseChoice(p, "parties", paymentfile.PartiesAgents, paymentfile.PartiesAccounts),
		DecimalSeparator: parseChoice(p, "decimal_separator", paymentfile.DecimalPoint, paymentfile.DecimalComma),
		AllowFutureDates: p.parseBoolean("allow_future_dates"),
		AllowPastDates:   p.parseBoolean("allow_past_dates"),
		IgnoredColumns:   p.query["ignore_column"],
		ClearingSystems:  p.query["clearing_system"],
		EnvelopeElements: slices.Concat(g.EnvelopeElements, p.query["envelope_element"]),
	}
	options.SettlementTimeZone = g.SettlementTimeZone
	options.GetFinalizedTime = func() time.Time {
		return paymentbatch.GetFinalizedTime(g.Config, g.Outbox.GetStatistics().FinalizedSlot)
	}
	if p.query.Has("settlement_time_zone") {
		zone, err := paymentfile.LoadSettlementZone(p.query.Get("settlement_time_zone"))
		p.recordError(err)
		options.SettlementTimeZone = zone
	}
	if p.query.Has("expected_total") {
		options.ExpectedTotal = new(p.query.Get("expected_total"))
	}
	if p.query.Has("expected_count") {
		options.ExpectedCount = new(p.parseInteger("expected_count", 0, 0, math.MaxUint64))
	}
	return options
}

// acquireFile parses the body. Its payments count against a limit until releaseFile is called.
func (g *Gateway) acquireFile(writer http.ResponseWriter, request *http.Request, options paymentfile.Options) (*paymentfile.File, error) {
	body := &uploadReader{writer: writer, body: request.Body}
	file, err := g.parseFile(request, body, options)
	switch {
	case request.Context().Err() != nil:
		return nil, context.Cause(request.Context())
	case errors.Is(body.err, os.ErrDeadlineExceeded):
		return nil, fmt.Errorf("less than %d bytes of the file arrived in %s", minProgressBytes, transferTimeout)
	case errors.Is(err, paymentfile.ErrFileTooLarge):
		return nil, gatewayapi.NewError(gatewayapi.ErrTooLarge, "%v", err)
	case err != nil:
		return nil, gatewayapi.NewError(gatewayapi.ErrInvalidPayment, "%v", err)
	}
	isAdmitted := g.filePaymentPermits.TryAcquire(int64(file.PaymentCount))
	if !isAdmitted {
		return nil, gatewayapi.NewError(gatewayapi.ErrRateLimited, "the files in progress would have more than %d payments", paymentfile.MaxRowCount)
	}
	return file, nil
}

func (g *Gateway) releaseFile(file *paymentfile.File) {
	g.filePaymentPermits.Release(int64(file.PaymentCount))
}

// parseFile makes only large files wait for each other, so that they never delay a single message.
func (g *Gateway) parseFile(request *http.Request, body *uploadReader, options paymentfile.Options) (*paymentfile.File, error) {
	if request.ContentLength > paymentfile.MaxFileBytes {
		return nil, paymentfile.ErrFileTooLarge
	}
	prefix, err := io.ReadAll(io.LimitReader(body, largeFileBytes))
	if err != nil {
		return nil, err
	}
	if len(prefix) == largeFileBytes {
		body.suspendTimeout()
		err = g.largeFilePermits.Acquire(request.Context(), 1)
		if err != nil {
			return nil, err
		}
		defer g.largeFilePermits.Release(1)
	}
	return paymentfile.Read(io.MultiReader(bytes.NewReader(prefix), body), options)
}

// uploadReader restarts the read timeout after each minProgressBytes, so that a slow upload
// completes and a stalled one releases its permit.
type uploadReader struct {
	writer         http.ResponseWriter
	body           io.Reader
	remainingBytes int   // Until the timeout restarts.
	err            error // In HTTP/1, a timeout that is set after the body's end would cancel the request.
}

func (r *uploadReader) Read(buffer []byte) (count int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	if r.remainingBytes <= 0 {
		setReadTimeout(r.writer, transferTimeout)
		r.remainingBytes = minProgressBytes
	}
	count, r.err = r.body.Read(buffer)
	r.remainingBytes -= count
	return count, r.err
}

// suspendTimeout lifts the timeout until the next Read.
func (r *uploadReader) suspendTimeout() {
	_ = http.NewResponseController(r.writer).SetReadDeadline(time.Time{}) // It fails on a closed connection.
	r.remainingBytes = 0
}
