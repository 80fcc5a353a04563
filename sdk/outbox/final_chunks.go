package outbox

import (
	"context"
	"errors"
	"slices"
)

// finalChunkPayments take the loop about 10 ms if each needs a read of the file.
const finalChunkPayments = 1024

// visitFinalChunks calls visit with a copy of each part of a large batch whose first or last payment has a record. A final
// result never changes, so a repeated batch can be compared in many commands, between which the loop serves other calls.
func (o *Outbox) visitFinalChunks(ctx context.Context, batch []Payment, visit func(start int, chunk []Payment) error) error {
	for start := 0; start < len(batch) && len(batch) > finalChunkPayments; start += finalChunkPayments {
		chunk := batch[start:min(start+finalChunkPayments, len(batch))]
		firstUETR, lastUETR, hasRecord := chunk[0].UETR, chunk[len(chunk)-1].UETR, false
		err := o.executeCommand(ctx, func() error {
			first, firstError := o.store.FindRecords(firstUETR)
			last, lastError := o.store.FindRecords(lastUETR)
			hasRecord = len(first)+len(last) > 0
			return errors.Join(firstError, lastError)
		})
		if err == nil && hasRecord {
			err = visit(start, slices.Clone(chunk))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// admitFinalPayments sets a.isFinal. It leaves a chunk with a refusal to decideBatch.
func (a *admission) admitFinalPayments(ctx context.Context) error {
	return a.visitFinalChunks(ctx, a.batch, func(start int, chunk []Payment) error {
		part := &admission{Outbox: a.Outbox, batch: chunk, isStored: a.isStored, isRetried: a.isRetried, isFinalOnly: true}
		results, err := part.collectResults(ctx)
		if _, isRefusal := errors.AsType[PaymentErrors](err); isRefusal {
			return nil
		}
		if a.isFinal == nil {
			a.isFinal = make([]bool, len(a.batch))
		}
		for offset, result := range results {
			a.isFinal[start+offset] = result.Finalized
		}
		if a.results != nil {
			copy(a.results[start:], results)
		}
		return err
	})
}

// findFinalEntries sets the elements of d.entries that are final.
func (o *Outbox) findFinalEntries(ctx context.Context, d *delivery) error {
	return o.visitFinalChunks(ctx, d.batch, func(start int, chunk []Payment) error {
		return o.executeCommand(ctx, func() error {
			for offset, payment := range chunk {
				e, err := o.payments.findEntry(payment)
				if err != nil {
					return err
				}
				if e != nil && e.stage == StageFinalized {
					d.entries[start+offset] = e
				}
			}
			return nil
		})
	})
}
