package outbox

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

const (
	// A small batch waits for the answer to the previous one, because a node groups overlapping requests, which takes
	// longer (journal/bank-latency.md). After minOverlapDelay it does not, and up to maxSmallBatches are in flight.
	maxSmallBatches = 4
	minOverlapDelay = 50 * time.Millisecond
	// maxBulkBatches are in flight beside that. A busy node takes most of a second to answer,
	// which would limit one batch at a time to about 5,000 transfers a second (journal/outbox-delivery.md).
	maxBulkBatches = 4
	// minBulkTransfers unsent transfers of one sender go in a bulk batch: signing and verifying them would delay other accounts.
	minBulkTransfers = 256
	// A batch that is not full counts as in flight for an interval from its start. That groups the next payments.
	minSubmitInterval = 5 * time.Millisecond
	maxSubmitInterval = 200 * time.Millisecond
	// intervalPerTransfer of a recent block is small beside that block's import time. So it adds little to the
	// latency, and spares nodes near their capacity the cost of many small requests (journal/bank-latency.md).
	intervalPerTransfer = 4 * time.Microsecond
	// Another outbox needs up to five round trips without a submission to read an account's queue and continue it, and cannot ask
	// for them. So an account pauses for yieldDuration after maxBusyDuration, which delays under 1% of its payments.
	yieldDuration   = 400 * time.Millisecond
	maxBusyDuration = 45 * time.Second
)

// submitter signs the transfers of scheduled queues and posts them in batches. Only the loop may call its methods without a context.
type submitter struct {
	*environment
	payments  *paymentTable
	querier   *accountQuerier
	writer    *writer
	gate      *sendGate
	scheduler *scheduler
	session   *nodeSession
	sequencer *sequencer
	head      *headReader
	answers   *answerHandler
	lag       *lagMonitor

	// smallCount and bulkCount batches are in flight.
	smallCount, bulkCount int
	// overlapTime is when a small batch may start beside those in flight.
	overlapTime time.Time

	// hedgeTrigger wakes submitHedgedBatches. overdueCount requests have exceeded the hedge delay. Any goroutine may use the two.
	hedgeTrigger signal
	overdueCount atomic.Int32
	// roundTrip estimates the time of the current node's fastest answers, in nanoseconds.
	roundTrip atomic.Int64
	// signedMutex guards pendingTransfer.isSigned, because a transfer can be in a batch for each of two nodes.
	signedMutex sync.Mutex
}

// batchOutcome is a batch whose request has ended.
type batchOutcome struct {
	*batch
	err error
}

func (s *submitter) getSubmitInterval(b *batch) time.Duration {
	if b.isBulk { // Its senders have enough transfers for a request already.
		return minSubmitInterval
	}
	return min(max(time.Duration(s.verifier.GetRecentTransferCount())*intervalPerTransfer, minSubmitInterval), maxSubmitInterval)
}

// submitBatches returns when no queue is scheduled.
func (s *submitter) submitBatches(ctx context.Context) error {
	for {
		isIdle, err := sdk.Call(ctx, s.nodes, func(client *sdk.Client) (bool, error) { return s.dispatchBatches(ctx, client) })
		if err != nil && !errors.Is(err, sdk.ErrRateLimited) {
			_ = s.updateState(ctx, func() { s.gate.timing.passTime = time.Time{} }) // The caller gets the error of the batch.
		}
		if err != nil || isIdle {
			return err
		}
	}
}

// dispatchBatches starts a batch whenever one is due, until none is in flight. After an error or a change of node
// it only waits for those in flight, so every answer is applied before another node is used.
func (s *submitter) dispatchBatches(ctx context.Context, client *sdk.Client) (isIdle bool, firstError error) {
	outcomes := make(chan batchOutcome, maxSmallBatches+maxBulkBatches)
	var ended *batch
	for inFlightCount, isOpen := 0, true; ; {
		var batches []*batch
		var overlap <-chan time.Time
		err := s.updateState(ctx, func() {
			s.endBatch(ended)
			if isOpen {
				s.session.useNode(client)
				batches = s.takeBatches()
				if len(s.scheduler.scheduled) > 0 && s.overlapTime.After(s.commandTime) {
					overlap = time.After(time.Until(s.overlapTime))
				}
			}
		})
		if err != nil {
			firstError, batches, overlap = errors.Join(firstError, err), nil, nil // The outbox has stopped.
		}
		for _, b := range batches {
			go func() { outcomes <- batchOutcome{b, s.submitBatch(ctx, client, b)} }()
		}
		inFlightCount += len(batches)
		if inFlightCount == 0 {
			return isOpen, firstError
		}
		select {
		case <-s.scheduler.trigger:
			ended = nil
		case <-overlap:
			ended = nil
		case outcome := <-outcomes:
			ended, inFlightCount = outcome.batch, inFlightCount-1
			if firstError == nil {
				firstError = outcome.err
			}
		}
		isOpen = isOpen && firstError == nil && s.nodes.IsSelected(client)
	}
}

// takeBatches returns batches that share no sender with each other or with one in flight, so that a sender's transfers arrive in order.
func (s *submitter) takeBatches() (batches []*batch) {
	if len(s.scheduler.scheduled)+len(s.scheduler.bulk) == 0 {
		return nil
	}
	s.writer.limiter.resetLimits(s.payments.queues, s.writer.id)
	defer s.writer.stamps.Flush()
	for {
		maxCount := maxSmallBatches + maxBulkBatches
		if s.session.batchLimit < maxSubmitBatch { // The node's pool is full.
			maxCount = 1
		}
		var b *batch
		switch {
		case s.smallCount+s.bulkCount >= maxCount:
			return batches
		case len(s.scheduler.scheduled) > 0 && s.canStartSmallBatch() && (maxCount > 1 || len(s.scheduler.bulk) == 0):
			b = s.takeBatch(false)
		case len(s.scheduler.bulk) > 0 && s.bulkCount < maxBulkBatches:
			b = s.takeBatch(true)
		default:
			return batches
		}
		if len(b.queues) > 0 {
			*s.getCounter(b)++
			batches = append(batches, b)
			if !b.isBulk && !b.isFull {
				s.overlapTime = s.commandTime.Add(max(minOverlapDelay, 2*s.getSubmitInterval(b)) * time.Duration(s.nodes.GetBackoffFactor()))
			}
		}
	}
}

func (s *submitter) canStartSmallBatch() bool {
	return s.smallCount == 0 || s.smallCount < maxSmallBatches && !s.commandTime.Before(s.overlapTime)
}

func (s *submitter) getCounter(b *batch) *int {
	if b.isBulk || b.isFull {
		return &s.bulkCount
	}
	return &s.smallCount
}

// takeBatch visits the queues of one list in turn. Those that it takes from are scheduled again by endBatch.
func (s *submitter) takeBatch(isBulk bool) *batch {
	b, list := &batch{isBulk: isBulk}, &s.scheduler.scheduled
	if isBulk {
		list = &s.scheduler.bulk
	}
	for len(*list) > 0 && !b.isFull {
		q := (*list)[0]
		(*list)[0], *list = nil, (*list)[1:]
		s.head.applyBranch(q)
		if !isBulk && len(q.pending)-q.heldCount+q.countWaiting() >= minBulkTransfers {
			s.scheduler.bulk = append(s.scheduler.bulk, q)
			continue
		}
		s.gate.expireGate(q)
		q.isScheduled = false
		signer, previousCount := s.sequencer.signers[q.account.Index], len(b.items)+len(b.queries)
		switch {
		case q.isBlocked || q.queuedCount == 0 || q.sendableSequence == 0:
		case s.checkPolicyMark() != nil:
			q.failure = s.checkPolicyMark()
		case s.yieldNonces(q):
		case q.needsQueue:
			b.queries = append(b.queries, newAccountQuery(q))
		case q.needsKey || signer == nil:
			s.startKeyJob(q)
		default:
			s.takeTransfers(b, q, signer)
		}
		if len(b.items)+len(b.queries) > previousCount {
			q.isInFlight, b.queues = true, append(b.queues, q)
		}
		b.isFull = len(b.items) >= s.session.batchLimit || len(b.queries) >= maxAccountQueries
	}
	b.sendDeadline = s.gate.getSendDeadline()
	return b
}

// yieldNonces reports whether q must pause. It is then scheduled again.
func (s *submitter) yieldNonces(q *senderQueue) bool {
	remaining := yieldDuration - s.commandTime.Sub(q.answerTime)
	if remaining <= 0 {
		q.busyTime = s.commandTime
	}
	if s.commandTime.Sub(q.busyTime) < maxBusyDuration {
		return false
	}
	s.scheduler.blockQueue(q)
	time.AfterFunc(remaining, func() { _ = s.updateState(s.ctx, s.scheduler.unblockQueues) }) // It fails only if the outbox has stopped.
	return true
}

// endBatch lets the senders of b, which may be nil, submit again.
func (s *submitter) endBatch(b *batch) {
	if b == nil {
		return
	}
	*s.getCounter(b)--
	for _, q := range b.queues {
		q.isInFlight, q.answerTime = false, s.commandTime
		s.scheduler.scheduleQueue(q)
	}
}
