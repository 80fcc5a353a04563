package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// batchInterval is the least time between two requests of a bank that has no backlog.
	batchInterval = 50 * time.Millisecond
	// maxSubmitBatch takes a one-core node about 50 ms to verify.
	maxSubmitBatch = 4096
	// minSubmitBatch is the size with which a bank probes a full pool.
	minSubmitBatch = 64
)

// submission is a run of one sender's entries in a request.
type submission struct {
	queue   *senderQueue
	entries []*entry
}

// submitEntries keeps one request in flight, so that a sender's transfers arrive in order.
func (b *bank) submitEntries(ctx context.Context) {
	batchLimit := maxSubmitBatch
	for ctx.Err() == nil {
		startedAt := time.Now()
		current, submissions, transfers, hasDeferred := b.takeBatch(batchLimit)
		if len(transfers) == 0 && !hasDeferred {
			select {
			case <-b.entrySignal:
			case <-ctx.Done():
			}
			continue
		}
		pause := batchInterval
		if len(transfers) > 0 {
			requestTime := time.Now()
			statuses, err := current.API.SubmitTransfers(current.ctx, transfers)
			outcome := b.applyAnswers(current, requestTime, submissions, statuses)
			switch {
			case errors.Is(err, sdk.ErrRateLimited) || outcome.isPoolFull:
				// A node verifies a signature before it finds its pool full, so probe with few.
				batchLimit = max(outcome.acceptedCount, minSubmitBatch)
				pause = time.Since(startedAt) + max(sdk.GetRetryAfter(err), b.slotDuration/12)
				b.statistics.update(func(s *statistics) { s.report.BackpressureCount++ })
			case err != nil || outcome.nodeError != nil:
				b.failOver(ctx, current, errors.Join(err, outcome.nodeError))
			case len(transfers) == batchLimit:
				batchLimit, pause = min(4*batchLimit, maxSubmitBatch), 0
			}
		}
		_ = sdk.Sleep(ctx, pause-time.Since(startedAt)) // The loop tests ctx.
	}
}

// takeBatch takes up to limit entries, from one sender after another.
// hasDeferred reports that some sender is waiting for its retry time.
func (b *bank) takeBatch(limit int) (current *session, submissions []submission, transfers []types.SignedTransfer, hasDeferred bool) {
	now := time.Since(b.Start)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for remaining := len(b.scheduled); remaining > 0 && len(transfers) < limit; remaining-- {
		queue := b.scheduled[0]
		b.scheduled = b.scheduled[1:]
		if queue.retryAt > now {
			b.scheduled, hasDeferred = append(b.scheduled, queue), true
			continue
		}
		queue.sendNonce = max(queue.sendNonce, queue.firstNonce)
		entries := queue.entries[queue.sendNonce-queue.firstNonce:]
		entries = entries[:min(len(entries), limit-len(transfers))]
		if queue.isScheduled = len(entries) > 0; queue.isScheduled {
			// Finalization clears the queue's own slice while the request is in flight.
			submissions = append(submissions, submission{queue, append([]*entry(nil), entries...)})
			queue.sendNonce += uint64(len(entries))
			for _, e := range entries {
				transfers = append(transfers, e.signed)
			}
		}
	}
	return b.session, submissions, transfers, hasDeferred
}

type batchOutcome struct {
	acceptedCount int
	isPoolFull    bool
	nodeError     error // Another node may do better.
}

// applyAnswers returns the queues to the schedule. statuses is nil if the request failed.
func (b *bank) applyAnswers(current *session, requestTime time.Time, submissions []submission, statuses []sdk.TransferStatus) (outcome batchOutcome) {
	at := time.Now()
	now := at.Sub(b.Start)
	var firstCount, resentCount uint64
	b.mutex.Lock()
	for _, submitted := range submissions {
		queue, hasRefusal := submitted.queue, false
		b.scheduled = append(b.scheduled, queue)
		if statuses == nil {
			queue.sendNonce = min(queue.sendNonce, submitted.entries[0].id.Nonce())
			continue
		}
		for index, e := range submitted.entries {
			status := statuses[index]
			b.reportAnswer(requestTime, at, current.Index, e.row, SourceSubmission, status)
			switch {
			case status.ID != e.id || status.Reason == sdk.ReasonSuperseded:
				b.addProblem(fmt.Errorf("node=%d answered the submission of id=%s with id=%s status=%q reason=%q error=%q", current.Index, e.id, status.ID, status.Status, status.Reason, string(status.Code)))
			case status.Code == "":
				if e.isAcknowledged {
					resentCount++
				} else {
					firstCount++
				}
				e.isAcknowledged, e.acknowledgedAt = true, now
				outcome.acceptedCount++
			case !hasRefusal: // The sender's later transfers only meet the gap that this one leaves.
				hasRefusal, queue.sendNonce = true, min(queue.sendNonce, e.id.Nonce())
				b.handleRefusal(current, queue, status, now, &outcome)
			}
		}
		statuses = statuses[len(submitted.entries):]
	}
	b.mutex.Unlock()
	b.statistics.update(func(s *statistics) {
		s.progress.Acknowledged += firstCount
		s.report.ResentCount += resentCount
	})
	return outcome
}

// handleRefusal needs the mutex.
func (b *bank) handleRefusal(current *session, queue *senderQueue, status sdk.TransferStatus, now time.Duration, outcome *batchOutcome) {
	switch {
	case status.Code == sdk.ErrPoolFull:
		outcome.isPoolFull = true
	case status.Code == sdk.ErrNonceGap:
		if b.DisableResubmission || status.ExpectedNonce < queue.firstNonce || status.ExpectedNonce >= status.ID.Nonce() {
			queue.retryAt = now + b.slotDuration/2 // Only a later head of that node closes the gap.
		} else {
			b.rewindQueue(queue, status.ExpectedNonce)
		}
	case status.Retryable:
		outcome.nodeError = status.Err()
	default:
		queue.retryAt = now + b.slotDuration
		b.addProblem(fmt.Errorf("node=%d refused a valid transfer (does another program send from account=%d?): %w", current.Index, status.ID.Sender(), status.Err()))
	}
}
