package outbox

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxBatchPayments keeps a batch, which is written as one frame with its claims, within a frame's 32-bit length.
const maxBatchPayments = 25_000_000

// Check does everything that Enqueue does, except storing the payments. It fails at once if no node answers,
// and with sdk.ErrInconclusive if no current proof shows soon that a payment is new.
func (o *Outbox) Check(ctx context.Context, batch []Payment) ([]Result, error) {
	return (&admission{Outbox: o, batch: batch}).collectResults(ctx)
}

// CheckWithRetry is Check, but retries until ctx ends, as Enqueue does.
func (o *Outbox) CheckWithRetry(ctx context.Context, batch []Payment) ([]Result, error) {
	return (&admission{Outbox: o, batch: batch, isRetried: true}).collectResults(ctx)
}

// Enqueue checks the payments and stores them durably, all or none. Without Options.DeliverAll it sends nothing.
// A payment that the outbox or the finalized chain has already gets its current result; the same UETR with
// another sender, recipient, amount or digest gives ErrConflict; with Options.DeliverAll, only once the UETR is decided.
// Both accounts must exist in the finalized state.
// Refusals are returned as PaymentErrors. It needs a node only for the first payment of a member,
// or for an account that it has not seen, and then retries until ctx ends. After an error without
// ErrPossiblyQueued, this call has stored nothing.
// While neither the outbox nor any node has some of the member's transfers, a new payment gives sdk.ErrHistoryUnavailable.
func (o *Outbox) Enqueue(ctx context.Context, batch []Payment) ([]Result, error) {
	return (&admission{Outbox: o, batch: batch, isStored: true}).collectResults(ctx)
}

// EnqueueLarge is Enqueue, but returns only each Result.IsNew. Results take more memory than the queue does.
func (o *Outbox) EnqueueLarge(ctx context.Context, batch []Payment) (isNew []bool, err error) {
	a := &admission{Outbox: o, batch: batch, isStored: true}
	if err := a.admitPayments(ctx); err != nil {
		return nil, err
	}
	return a.isNew, nil
}

// Submit is Enqueue, but starts to send the payments during its fsync, after those queued before them by the same senders.
func (o *Outbox) Submit(ctx context.Context, batch []Payment) error {
	return (&admission{Outbox: o, batch: batch, isStored: true, isSubmitted: true}).admitPayments(ctx)
}

// StartSubmit is Submit, but waits for an fsync only if a payment has a digest. It is for a caller that queues many batches
// in order. Until Sync returns, a power loss can drop them from the queue, so the caller must be able to repeat them.
func (o *Outbox) StartSubmit(ctx context.Context, batch []Payment) error {
	return (&admission{Outbox: o, batch: batch, isStored: true, isSubmitted: true, isAwaited: true}).admitPayments(ctx)
}

// Sync returns nil when every payment that was queued before the call is durable.
func (o *Outbox) Sync(ctx context.Context) error {
	deferred, release := o.deferCancellation(ctx)
	defer release()
	var synced <-chan struct{}
	if err := o.updateState(deferred, func() { synced = o.requestSync() }); err != nil {
		return err
	}
	return o.waitForSync(ctx, synced)
}

func (a *admission) collectResults(ctx context.Context) ([]Result, error) {
	a.results = make([]Result, len(a.batch))
	if err := a.admitPayments(ctx); err != nil {
		return nil, err
	}
	return a.results, nil
}

// admission is the state of one call of Check, Enqueue, Submit or BindDigests.
type admission struct {
	*Outbox
	batch                 []Payment
	isStored, isKnownOnly bool
	isRetried             bool // isStored implies it.
	isSubmitted           bool // It implies isStored.
	// isAwaited spares the fsync, for a call that returns only a final result or makes the fsync later.
	isAwaited bool
	// isFinalOnly skips the payments without a final result.
	isFinalOnly bool
	// isFinal, unless nil, has the payments whose final results were accepted before decideBatch.
	isFinal     []bool
	requestTime time.Time
	// instant, unless nil, makes the batch's only payment an instant payment or a void.
	instant *instantOrder

	// What the loop lacks before it can decide.
	needsOwners    bool
	highestAccount uint64 // Of those whose owner it lacks.
	staleMembers   map[uint64]bool
	missingKeys    map[uint64]types.EdKey
	// What was fetched for it.
	hasOwners      bool
	checkedMembers map[uint64]bool
	keys           map[uint64]*accountQuery
	tagKeys        tagKeySearch
	// gapError, unless nil, is why no payment can be shown to be new.
	gapError error
	// historyError is that of a new payment's senderQueue. Such payments would only fill the queue.
	historyError error
	// limitError is a *QueueFullError, ErrPolicyRequired, or nil.
	limitError error

	isNew   []bool
	results []Result // Nil if the caller needs none.
	// hasQueued is set if a payment has no final result.
	hasQueued bool
	refusals  PaymentErrors
	// knownCount counts the payments that are queued or finalized already, and not refused.
	knownCount int
	digests    []storedDigest
	// undecided has the conflicts with queued payments, whose decisions the call waits for.
	undecided PaymentErrors
	// claimedIndices has the new payments whose claims are finalized already.
	claimedIndices map[uint64]bool
	// hasStartedWrite is set once the batch is accepted, whether or not the call waits for an fsync.
	hasStartedWrite bool
	// synced, unless nil, is closed when the payments are durable.
	synced <-chan struct{}
	// isDetached is set if the call returns while the loop still uses the other fields.
	isDetached bool
}

// detachBatch returns the caller's slice to it. The loop therefore keeps no copy of a.batch across a read of the file.
func (a *admission) detachBatch() { a.batch, a.isDetached = slices.Clone(a.batch), true }

func (a *admission) hasNeeds() bool {
	return a.needsOwners || len(a.staleMembers) > 0 || len(a.missingKeys) > 0 || len(a.tagKeys.requestedKeys) > 0
}

func (a *admission) isBlockedByGap() bool {
	return a.historyError != nil || a.gapError != nil && slices.Contains(a.isNew, true)
}

func (a *admission) admitPayments(ctx context.Context) error {
	if len(a.batch) == 0 {
		return nil
	}
	if len(a.batch) > maxBatchPayments {
		return fmt.Errorf("the batch has %d payments, expected at most %d", len(a.batch), maxBatchPayments)
	}
	a.requestTime = time.Now()
	if !a.isKnownOnly {
		if err := a.admitFinalPayments(ctx); err != nil {
			return err
		}
	}
	err := a.executeDetachable(ctx, a.decideBatch, a.detachBatch)
	for err == nil && (a.hasNeeds() || len(a.undecided) > 0 && len(a.refusals) == 0) {
		if a.hasNeeds() {
			err = a.fetchNeeds(ctx)
		} else {
			err = a.waitForDecisions(ctx)
		}
		if err == nil {
			err = a.executeDetachable(ctx, a.decideBatch, a.detachBatch)
		}
	}
	if err == nil && len(a.refusals) > 0 {
		if last := a.refusals[len(a.refusals)-1]; a.knownCount > 0 && !a.isKnownOnly {
			last.Cause = fmt.Errorf("%w; %d other payments of this batch were accepted earlier, so a corrected batch must keep their UETRs, "+
				"or the identifiers from which those derive", last.Cause, a.knownCount)
		}
		return a.refusals
	}
	if err == nil && a.isBlockedByGap() {
		return cmp.Or(a.gapError, a.historyError)
	}
	if err == nil && a.limitError != nil {
		return a.limitError
	}
	if !a.isStored || !a.isDetached && !a.hasStartedWrite {
		return err
	}
	if err == nil && a.synced != nil {
		err = a.waitForSync(ctx, a.synced)
	}
	if err != nil && !a.isKnownOnly {
		return fmt.Errorf("%w; %w", err, ErrPossiblyQueued)
	}
	return err
}

// decideBatch runs on the loop. It either finds needs, or refuses the batch, or accepts it.
func (a *admission) decideBatch() error {
	a.needsOwners, a.staleMembers, a.missingKeys, a.refusals, a.digests = false, nil, nil, nil, nil
	a.isNew, a.hasQueued, a.knownCount = make([]bool, len(a.batch)), false, 0
	a.tagKeys.requestedKeys, a.undecided, a.historyError = nil, nil, nil
	firstIndexByUETR := make(map[UETR]int32, len(a.batch))
	for index := range a.batch {
		payment := a.batch[index] // See detachBatch.
		firstIndex, isRepeated := firstIndexByUETR[payment.UETR]
		if !isRepeated {
			firstIndexByUETR[payment.UETR] = int32(index)
			if err := a.decidePayment(index); err != nil {
				return err
			}
			continue
		}
		if first := a.batch[firstIndex]; !first.hasSameTerms(payment) || first.Digest != payment.Digest {
			a.refusals.addError(index, payment, describeConflict(payment, first))
		} else if a.isNew[firstIndex] {
			a.checkExpiry(index, first)
		} else if queued := a.payments.entries[payment.UETR]; queued != nil {
			a.checkExpiry(index, queued.Payment)
		}
		if a.results != nil {
			a.results[index] = Result{Payment: payment, TransferStatus: a.results[firstIndex].TransferStatus}
		}
	}
	a.limitError = a.checkQueueLimit()
	if a.hasNeeds() || len(a.refusals)+len(a.undecided) > 0 || a.isBlockedByGap() || a.limitError != nil || !a.isStored {
		return nil
	}
	return a.storeBatch()
}

func (a *admission) countNewPayments() (count int) {
	for _, isNew := range a.isNew {
		if isNew {
			count++
		}
	}
	return count
}

// checkQueueLimit lets known payments through, so that a full queue hides no result.
func (a *admission) checkQueueLimit() error {
	full := QueueFullError{QueuedCount: a.updater.CountPayments(), NewCount: a.countNewPayments(), MaxQueuedCount: a.options.MaxQueuedCount}
	switch {
	case full.NewCount == 0:
		return nil
	case full.MaxQueuedCount == 0 || full.QueuedCount+full.NewCount <= full.MaxQueuedCount:
		return a.checkPolicyMark()
	}
	return new(full)
}

// requireHistory has the member's history read, unless this process has caught up with it.
func (a *admission) requireHistory(member uint64) {
	if !a.gate.caughtUp[member] {
		a.requestHistory(member)
	}
}

// requestHistory has the member's history read, once in each call.
func (a *admission) requestHistory(member uint64) {
	if !a.checkedMembers[member] {
		a.staleMembers = setElement(a.staleMembers, member, true)
	}
}

func (a *admission) markNew(index int) {
	a.setResult(index, Result{Payment: a.batch[index], TransferStatus: sdk.TransferStatus{Status: sdk.StatusPending}, IsNew: true})
}

func (a *admission) setResult(index int, result Result) {
	a.isNew[index], a.hasQueued = result.IsNew, a.hasQueued || !result.Finalized
	if a.results != nil {
		a.results[index] = result
	}
}

// setElement allocates the map if it is nil. Most calls need none.
func setElement[Value any](elements map[uint64]Value, key uint64, value Value) map[uint64]Value {
	if elements == nil {
		elements = map[uint64]Value{}
	}
	elements[key] = value
	return elements
}
