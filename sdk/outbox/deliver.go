package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// progressInterval is the time between two calls of the onProgress of Deliver.
const progressInterval = 100 * time.Millisecond

// Stage is how far a payment has come.
type Stage uint8

// The stages. Only a finalized payment is certain. One that is acknowledged or included stays
// in the queue, and is sent again if its node is lost, for as long as the outbox is open.
const (
	stageQueued Stage = iota
	StageAcknowledged
	StageIncluded
	StageFinalized
)

// Progress counts the payments of a call that have reached at least each stage.
type Progress struct{ Total, Acknowledged, Included, Finalized int }

// GetCount returns the count for stage.
func (p Progress) GetCount(stage Stage) int {
	return [...]int{p.Total, p.Acknowledged, p.Included, p.Finalized}[stage]
}

// delivery is one call of Deliver or WaitFor. The loop owns it until done is closed.
type delivery struct {
	tracker *deliveryTracker
	batch   []Payment
	stage   Stage
	// entries has one element for each payment, or is nil if one is not enqueued.
	entries []*entry
	counts  [StageFinalized + 1]int

	// unwatchContext ends the wait for the caller's context. Callers do not select on it, because thousands may share one.
	unwatchContext func() bool

	// isAbandoned is set by a caller that returns while the loop is stalled. The loop then reads batch no more.
	isAbandoned  bool
	abandonMutex sync.Mutex

	isFinished bool
	done       chan struct{}
	statuses   []sdk.TransferStatus // Nil if every payment is finalized, and otherwise zero for those that are.
	progress   Progress
	err        error
	// resolvedResults replace unverified ones, by index in batch.
	resolvedResults map[uint64]Result
}

// deliveryList is immutable, so that the entries of a large batch can share one.
type deliveryList struct {
	delivery *delivery
	next     *deliveryList
}

// prependUnfinished returns tail with the deliveries of others that have not finished.
func prependUnfinished(others, tail *deliveryList) *deliveryList {
	for ; others != nil; others = others.next {
		if !others.delivery.isFinished {
			tail = &deliveryList{others.delivery, tail}
		}
	}
	return tail
}

func (d *delivery) getProgress() Progress {
	progress := Progress{Total: len(d.batch), Finalized: d.counts[StageFinalized]}
	progress.Included = progress.Finalized + d.counts[StageIncluded]
	progress.Acknowledged = progress.Included + d.counts[StageAcknowledged]
	return progress
}

func (d *delivery) finishDelivery(err error) {
	if d.isFinished {
		return
	}
	d.abandonMutex.Lock()
	defer d.abandonMutex.Unlock()
	if err == nil && !d.isAbandoned && d.stage < StageFinalized {
		err = d.checkForeignExpiries()
		if err != nil && len(d.batch) > 1 { // An error would hide the other payments' results.
			d.stage = StageFinalized
			return
		}
	}
	d.isFinished, d.progress, d.err = true, d.getProgress(), err
	if d.isAbandoned {
		return
	}
	// A finalized entry no longer changes, so the caller can read it. The loop may have thousands more to finish.
	if d.progress.Finalized < len(d.batch) {
		d.statuses = make([]sdk.TransferStatus, len(d.entries))
		for index, e := range d.entries {
			if e.stage != StageFinalized {
				d.statuses[index] = e.getStatus()
			}
		}
	}
	d.tracker.callers.wakeCaller(d)
}

func (d *delivery) checkForeignExpiries() error {
	for index, e := range d.entries {
		if cause := e.checkForeignExpiry(d.batch[index]); cause != nil {
			return &PaymentError{index, e.UETR, cause}
		}
	}
	return nil
}

func (d *delivery) markAbandoned() {
	d.abandonMutex.Lock()
	defer d.abandonMutex.Unlock()
	d.isAbandoned = true
}

func (d *delivery) isUnfinalized(index int) bool {
	return d.statuses != nil && d.statuses[index].Status != ""
}

func (d *delivery) yieldResults(yield func(int, Result) bool) {
	for index, payment := range d.batch {
		result, isResolved := d.resolvedResults[uint64(index)]
		switch {
		case d.isUnfinalized(index):
			result = Result{Payment: payment, TransferStatus: d.statuses[index]}
		case !isResolved:
			result, _ = d.tracker.compareEntry(payment, d.entries[index])
		}
		if !yield(index, result) {
			return
		}
	}
}

// deliveryTracker attaches the calls of Deliver and WaitFor to their payments. Only the loop may use it.
type deliveryTracker struct {
	*environment
	payments  *paymentTable
	outgoing  *outgoingReader
	gate      *sendGate
	scheduler *scheduler

	callers callerWaker
}

// listDeliveries returns those that have not finished.
func (t *deliveryTracker) listDeliveries() []*delivery {
	isListed := map[*delivery]bool{}
	for _, e := range t.payments.entries {
		for list := e.deliveries; list != nil; list = list.next {
			if !list.delivery.isFinished {
				isListed[list.delivery] = true
			}
		}
	}
	return slices.Collect(maps.Keys(isListed))
}

// checkFailures finishes d if every payment has reached its stage or belongs to a sender that has failed.
func (d *delivery) checkFailures() {
	var failure error
	for _, e := range d.entries {
		if e.stage >= d.stage {
			continue
		}
		queueFailure := d.tracker.payments.queues[e.Sender].failure
		if queueFailure == nil {
			return
		}
		failure = cmp.Or(failure, queueFailure)
	}
	d.finishDelivery(failure)
}

// Deliver sends enqueued payments, after those queued before them by the same senders, and returns when all
// have reached stage. It retries after failures of the nodes until ctx ends. With an error it still returns
// the results so far, unless the file is stalled (CheckFile). In either case the outbox goes on delivering them until it is closed. onProgress may be nil.
// If another outbox's transfer stands for a payment and may settle after its ExpirySlot, a call for an earlier
// stage than StageFinalized fails if that is its only payment, and otherwise waits for StageFinalized.
func (o *Outbox) Deliver(ctx context.Context, batch []Payment, stage Stage, onProgress func(Progress)) ([]Result, error) {
	return collectResults(o.waitForStage(ctx, batch, stage, true, onProgress))
}

// DeliverLarge is Deliver, but builds final results only as they are iterated over, each with its index in batch.
// The iterator is nil where Deliver returns no results.
func (o *Outbox) DeliverLarge(ctx context.Context, batch []Payment, stage Stage, onProgress func(Progress)) (iter.Seq2[int, Result], error) {
	return o.waitForStage(ctx, batch, stage, true, onProgress)
}

func collectResults(sequence iter.Seq2[int, Result], err error) (results []Result, _ error) {
	if sequence == nil {
		return nil, err
	}
	for _, result := range sequence {
		results = append(results, result)
	}
	return results, err
}

// WaitFor is Deliver, but sends nothing that would not be sent without it.
func (o *Outbox) WaitFor(ctx context.Context, batch []Payment, stage Stage) ([]Result, error) {
	return collectResults(o.waitForStage(ctx, batch, stage, false, nil))
}

func (o *Outbox) waitForStage(ctx context.Context, batch []Payment, stage Stage, isReleased bool, onProgress func(Progress)) (iter.Seq2[int, Result], error) {
	d := &delivery{tracker: o.deliveries, batch: batch, stage: stage, entries: make([]*entry, len(batch)), done: make(chan struct{})}
	deferred, release := o.deferCancellation(ctx)
	defer release()
	if err := o.findFinalEntries(deferred, d); err != nil {
		return nil, err
	}
	detachBatch := func() { d.batch = slices.Clone(batch) }
	if err := o.executeDetachable(deferred, func() error { return o.deliveries.startDelivery(ctx, d, isReleased) }, detachBatch); err != nil {
		d.markAbandoned()
		return nil, err
	}
	if d.entries == nil {
		return nil, d.err
	}
	var ticks <-chan time.Time
	if onProgress != nil {
		ticks = time.Tick(progressInterval)
	}
	for {
		select {
		case <-deferred.Done(): // Even if d has finished, done is closed only after that transaction's write.
			d.markAbandoned()
			return nil, context.Cause(deferred)
		case <-d.done:
			if d.err != nil && o.ctx.Err() != nil {
				return nil, d.err
			}
			if onProgress != nil {
				onProgress(d.progress)
			}
			return d.yieldResults, cmp.Or(d.err, o.resolveVerdicts(ctx, d))
		case <-ticks:
			var progress Progress
			if err := o.updateState(deferred, func() { progress = d.getProgress() }); err == nil { // Otherwise another case follows.
				onProgress(progress)
			}
		}
	}
}

func (t *deliveryTracker) describeTimeout(ctx context.Context) error {
	cause, recent := context.Cause(ctx), t.warnings.getRecentCause()
	if recent == nil || errors.Is(recent, cause) {
		return cause
	}
	return fmt.Errorf("%w; last error: %w", cause, recent)
}

func (t *deliveryTracker) startDelivery(ctx context.Context, d *delivery, isReleased bool) (err error) {
	for index := range d.batch {
		if d.entries[index] != nil {
			continue
		}
		payment := d.batch[index] // A caller that returns during a read replaces d.batch.
		d.entries[index], err = t.payments.findEntry(payment)
		if err != nil {
			return err
		}
		if d.entries[index] == nil {
			d.entries, d.err = nil, &PaymentError{index, payment.UETR, ErrNotEnqueued}
			return nil
		}
	}
	d.unwatchContext = context.AfterFunc(ctx, func() {
		cause := t.describeTimeout(ctx)
		_ = t.updateState(t.ctx, func() { d.finishDelivery(cause) }) // If the outbox has stopped, so has the call.
	})
	onlyThis := &deliveryList{delivery: d} // Shared by the entries that have no other.
	for _, e := range d.entries {
		d.counts[e.stage]++
		if e.stage == StageFinalized {
			continue
		}
		e.deliveries = prependUnfinished(e.deliveries, onlyThis)
		q := t.payments.queues[e.Sender]
		t.outgoing.followMember(t.getQueueMember(q))
		if isReleased && q.failure != nil {
			q.failure, q.isBlocked = nil, false
			t.gate.trigger.notify()
		}
		if isReleased {
			t.scheduler.releasePayment(e)
		}
	}
	if d.getProgress().GetCount(d.stage) == len(d.batch) {
		d.finishDelivery(nil)
	}
	return nil
}

// failDeliveries ends every waiting call with an error that a retry would repeat.
func (t *deliveryTracker) failDeliveries(cause error) {
	for _, d := range t.listDeliveries() {
		d.finishDelivery(cause)
	}
}

// wakeUpGroupSize callers are woken by one goroutine.
const wakeUpGroupSize = 512

// callerWaker closes the channels of finished deliveries on other goroutines: waking a caller costs more than finalizing its payment.
type callerWaker struct {
	goroutines *sync.WaitGroup
	wakeUps    []*delivery
}

func (w *callerWaker) wakeCaller(d *delivery) {
	w.wakeUps = append(w.wakeUps, d)
	if len(w.wakeUps) == wakeUpGroupSize {
		w.flushWakeUps()
	}
}

func (w *callerWaker) flushWakeUps() {
	wakeUps := w.wakeUps
	w.wakeUps = nil
	if len(wakeUps) == 0 {
		return
	}
	w.goroutines.Go(func() {
		for _, d := range wakeUps {
			close(d.done)
		}
		for _, d := range wakeUps {
			d.unwatchContext()
		}
	})
}

func (t *deliveryTracker) checkFailures() {
	for _, q := range t.payments.queues {
		if q.failure != nil {
			for _, d := range t.listDeliveries() {
				d.checkFailures()
			}
			return
		}
	}
}
