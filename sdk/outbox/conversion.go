package outbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/legacy"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// Backup writes a copy of the outbox file at path to output, and verifies every checksum. It is safe
// while the outbox is in use, and does not delay it. The copy has every payment that was enqueued before the call.
func Backup(path string, output io.Writer) error { return storage.Backup(path, output) }

// ErrNotPrefix reports that ExtendBackup has changed nothing, and that the file needs a whole Backup.
var ErrNotPrefix = storage.ErrNotPrefix

// ExtendBackup is Backup for only what the earlier backup at backupPath lacks. It appends that.
// After a crash that file has at least its previous content.
func ExtendBackup(path, backupPath string) error { return storage.ExtendBackup(path, backupPath) }

// openStore first converts a file of format version 1. Package storage reads the later ones as they are.
func (e *environment) openStore(queue storage.Queue) (*storage.Store, error) {
	store, err := storage.Open(e.path, e.nodes.GetGenesisRoot(), queue)
	if !errors.Is(err, storage.ErrUnknownFormat) {
		return store, err
	}
	if err := legacy.ConvertFormat1(e.path, e.nodes.GetGenesisRoot(), e.checkFullHistory); err != nil {
		return nil, err
	}
	return storage.Open(e.path, e.nodes.GetGenesisRoot(), queue)
}

// checkFullHistory reports whether a node has every block. It fails if none has, unless the options allow that.
func (e *environment) checkFullHistory() (bool, error) {
	history := e.nodes.GetHistory(e.ctx)
	isAvailable := history.EarliestSlot <= 1
	switch {
	case !isAvailable && !history.IsFinal():
		return false, fmt.Errorf("%w: its conversion needs all history, and a node that may have it is down or syncing; the file is unchanged", sdk.ErrInconclusive)
	case isAvailable || e.options.AllowHistoryGap:
		return isAvailable, nil
	}
	return false, fmt.Errorf("%w; the file is unchanged: open it once with a node that keeps all history or, if your own software has repeated a reference, "+
		"with --allow-history-gap (Options.AllowHistoryGap), after which the UETR of a lost record could be paid again", sdk.ErrHistoryUnavailable)
}

// ListDropped returns the payments that version 0.2.0 had stored and then lost from the queue when its disk was full, by
// sender and in order. They are not sent, because the bank may have made them in another way since. One is listed until it
// is enqueued again, or the outbox reads a result for it. Until none is left, each call reads the whole file.
func (o *Outbox) ListDropped(ctx context.Context) ([]Payment, error) {
	var isComplete bool
	var scanner *storage.Scanner
	err := o.executeCommand(ctx, func() (err error) {
		scanner = o.store.NewScanner(o.store.GetFile().(monitoredFile).File) // The loop does not wait for it.
		isComplete, err = o.store.IsQueueComplete()
		return err
	})
	if err != nil || isComplete {
		return nil, err
	}
	listUnfinalized := func() ([]storage.Payment, error) { return legacy.ListUnfinalized(ctx, scanner) }
	unfinalized, err := runAbandonable(listUnfinalized, func() error { return context.Cause(ctx) })
	if err != nil {
		return nil, o.wrapFileError(err)
	}
	var dropped []Payment
	err = o.executeCommand(ctx, func() error {
		for _, stored := range unfinalized {
			results, _, err := o.findResults(stored.UETR)
			if err != nil {
				return err
			}
			if payment := Payment(stored); !payment.isClaim() && !slices.ContainsFunc(results, func(result Result) bool { return result.IsOutgoing }) {
				dropped = append(dropped, payment)
			}
		}
		if len(dropped) == 0 {
			o.store.MarkQueueComplete()
			o.requestSync()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return dropped, nil
}
