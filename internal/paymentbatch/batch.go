// Package paymentbatch puts a payment file into an outbox, for the import command and the gateway.
package paymentbatch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// Batch is a payment file as orders for an outbox.
type Batch struct {
	File     *paymentfile.File
	Payments []outbox.Payment // In the order of File.Payments, which may be nil.
	// lineNumbers and ids replace File.Payments, which Enqueue frees before the outbox allocates its queue.
	lineNumbers []int32
	ids         paymentfile.PackedIDs
	config      types.Config
	clockSlot   int64
	isNew       []bool // By the latest check.
}

// Counts describes the payments that neither the outbox nor the chain had before.
type Counts struct {
	NewCount int
	// LateCount of them are past their deadline, and get the result expired.
	LateCount int
}

// New converts the payments of file.
func New(file *paymentfile.File, config types.Config, now time.Time) *Batch {
	clockSlot := config.SlotAt(now.UnixMilli())
	payments := make([]outbox.Payment, len(file.Payments))
	for index := range file.Payments {
		payment := &file.Payments[index]
		details := payment.GetDetails()
		payments[index] = outbox.Payment{UETR: payment.UETR, Sender: payment.Sender, Recipient: payment.Recipient, Amount: payment.Amount, Digest: details.Digest}
		if details.DeadlineMs == 0 {
			continue
		}
		// A late payment is sent too: only the chain knows whether another outbox sent it in time.
		lastSlot := config.SlotAt(details.DeadlineMs) - 1     // The last one that ends by the deadline.
		payments[index].ExpirySlot = uint64(max(lastSlot, 1)) // Zero would mean no expiry.
		if lastSlot < 1 && clockSlot <= 1 {
			payment.Restriction = fmt.Errorf("time limit=%s, expected one after the network's first slot", time.UnixMilli(details.DeadlineMs).UTC().Format(time.RFC3339))
		}
	}
	return &Batch{File: file, Payments: payments, config: config, clockSlot: clockSlot}
}

// FromQueue wraps payments that the outbox has already.
func FromQueue(queued []outbox.Payment, config types.Config) *Batch {
	return &Batch{File: &paymentfile.File{Format: paymentfile.FormatCSV}, Payments: queued, config: config}
}

// Check does what Enqueue does, but stores nothing, and does not wait through an outage.
func (b *Batch) Check(ctx context.Context, box *outbox.Outbox) (Counts, error) {
	return b.checkResults(box.Check(ctx, b.Payments))
}

// CheckWithRetry is Check, but retries until ctx ends.
func (b *Batch) CheckWithRetry(ctx context.Context, box *outbox.Outbox) (Counts, error) {
	return b.checkResults(box.CheckWithRetry(ctx, b.Payments))
}

func (b *Batch) checkResults(results []outbox.Result, err error) (Counts, error) {
	if err != nil {
		return Counts{}, b.addLineNumbers(err)
	}
	var refusals paymentfile.ValidationErrors
	for index, payment := range b.File.Payments {
		if payment.Restriction != nil && results[index].IsNew && len(refusals) < paymentfile.MaxReportedErrors {
			refusals = append(refusals, paymentfile.LineError{Line: payment.Line, Cause: payment.Restriction})
		}
	}
	if len(refusals) > 0 {
		return Counts{}, refusals
	}
	b.isNew = make([]bool, len(results))
	for index := range results {
		b.isNew[index] = results[index].IsNew
	}
	return b.countNewPayments(), nil
}

// Enqueue stores all payments or none. Refusals are returned as paymentfile.ValidationErrors.
func (b *Batch) Enqueue(ctx context.Context, box *outbox.Outbox) (Counts, error) {
	if slices.ContainsFunc(b.File.Payments, func(payment paymentfile.Payment) bool { return payment.Restriction != nil }) {
		_, err := b.CheckWithRetry(ctx, box)
		if err != nil {
			return Counts{}, err
		}
	}
	b.releaseRows()
	isNew, err := box.EnqueueLarge(ctx, b.Payments)
	if err != nil {
		return Counts{}, b.addLineNumbers(err)
	}
	b.isNew = isNew
	return b.countNewPayments(), nil
}

// CheckISOAmounts refuses a batch for which no pacs.002 could be written after paying it.
func (b *Batch) CheckISOAmounts(currency paymentfile.Currency) error {
	for _, payment := range b.File.Payments {
		if err := paymentfile.CheckISOAmount(payment.Amount, currency); err != nil {
			return paymentfile.ValidationErrors{{Line: payment.Line, Cause: err}}
		}
	}
	return nil
}

func (b *Batch) countNewPayments() (counts Counts) {
	for index, payment := range b.Payments {
		if !b.isNew[index] {
			continue
		}
		counts.NewCount++
		if payment.ExpirySlot != 0 && int64(payment.ExpirySlot) <= b.clockSlot {
			counts.LateCount++
		}
	}
	return counts
}

func (b *Batch) addLineNumbers(err error) error {
	refusals, isRefusal := errors.AsType[outbox.PaymentErrors](err)
	if !isRefusal {
		return err
	}
	var lineErrors paymentfile.ValidationErrors
	for _, refusal := range refusals {
		lineErrors = append(lineErrors, paymentfile.LineError{Line: b.getRow(refusal.Index).Line, Cause: refusal})
	}
	return lineErrors
}

// ConvertResults joins the outbox's results with the file's payments, one at a time and in order.
func (b *Batch) ConvertResults(results iter.Seq2[int, outbox.Result]) iter.Seq[paymentfile.Result] {
	return func(yield func(paymentfile.Result) bool) {
		ids := b.ids
		for index, result := range results {
			row := paymentfile.Result{Payment: b.getRow(index), Status: paymentfile.Status(result.Status), Reason: result.Reason, BlockSlot: result.BlockSlot}
			ids = ids.UnpackNext(&row.Payment)
			row.Sender, row.Recipient = result.Sender, result.Recipient // The mapping may have changed since it was paid.
			if result.ID != (types.TransferID{}) {
				row.TransferID = result.ID.String()
			}
			if result.BlockSlot != 0 {
				row.Time = statement.GetSlotTime(b.config, result.BlockSlot)
			}
			if !yield(row) {
				return
			}
		}
	}
}

// releaseRows keeps only each row's line number, for refusals, and its ids, for pacs.002.
func (b *Batch) releaseRows() {
	b.ids = b.File.PackIDs()
	for index := range b.File.Payments {
		b.lineNumbers = append(b.lineNumbers, int32(b.File.Payments[index].Line))
	}
	b.File.Payments = nil
}

func (b *Batch) getRow(index int) paymentfile.Payment {
	if b.File.Payments != nil {
		return b.File.Payments[index]
	}
	payment := b.Payments[index]
	row := paymentfile.Payment{UETR: payment.UETR, Sender: payment.Sender, Recipient: payment.Recipient, Amount: payment.Amount}
	if b.lineNumbers != nil {
		row.Line = int(b.lineNumbers[index])
	}
	return row
}
