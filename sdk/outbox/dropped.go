package outbox

import (
	"context"
	"maps"
	"slices"
)

// ListDropped returns the payments that version 0.2.0 had stored and then lost from the queue when its disk was full, by
// sender and in order. They are not sent, because the bank may have made them in another way since. One is listed until it
// is enqueued again, or the outbox reads a result for it. Until none is left, each call reads the whole file.
func (o *Outbox) ListDropped(ctx context.Context) ([]Payment, error) {
	var header fileHeader
	var log logFile // A reader of its own, so that the loop does not wait.
	err := o.execute(ctx, func() (err error) {
		log = logFile{file: o.store.log.file.(monitoredFile).storageFile, salt: o.store.log.salt, length: o.store.log.length}
		header, err = readFileHeader(o.store.log.file)
		return err
	})
	if err != nil || header.IsQueueComplete {
		return nil, err
	}
	unfinalized, err := runAbandonable(func() ([]*entry, error) { return log.listUnfinalized(ctx) }, func() error { return context.Cause(ctx) })
	if err != nil {
		return nil, o.wrapFileError(err)
	}
	var dropped []Payment
	err = o.execute(ctx, func() error {
		for _, e := range unfinalized {
			results, _, err := o.findResults(e.UETR)
			if err != nil {
				return err
			}
			if !e.isClaim() && !slices.ContainsFunc(results, func(result Result) bool { return result.IsOutgoing }) {
				dropped = append(dropped, e.Payment)
			}
		}
		if len(dropped) == 0 {
			o.store.log.isQueueComplete = true
			o.requestSync()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return dropped, nil
}

// listUnfinalized returns the payments that no record follows. It relies on no snapshot.
func (l *logFile) listUnfinalized(ctx context.Context) ([]*entry, error) {
	entries := map[UETR]*entry{}
	var sequence uint64
	_, err := l.visitFrames(headerBytes, l.length, func(_ int64, f frame) error {
		if f.getKind() == paymentsFrame {
			for input := decoder(f.getPayload()); len(input) > 0; sequence++ {
				payment := input.readPayment()
				entries[payment.UETR] = &entry{Payment: payment, sequence: sequence}
			}
		}
		if f.getKind() == recordsFrame {
			for r := range decodeRecords(f.getPayload(), nil) {
				if e := entries[r.UETR]; e != nil && e.Sender == r.Sender {
					delete(entries, r.UETR)
				}
			}
		}
		return context.Cause(ctx)
	})
	return slices.SortedFunc(maps.Values(entries), compareEntries), err
}
