package outbox

import (
	"context"
	"errors"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

const (
	// maxSmallBatches are in flight. More make a node group the requests, which takes longer than waiting for one (journal/bank-latency.md).
	maxSmallBatches = 1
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
)

// dispatchState has the queues that may have transfers to submit, and counts the batches in flight.
type dispatchState struct {
	// The queues of each list take turns. bulk ones were moved there from scheduled. blocked ones wait for the next head.
	scheduled, bulk, blocked []*senderQueue
	smallCount, bulkCount    int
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

// scheduleQueue has q visited by the next batch if it has something to send.
func (s *submitter) scheduleQueue(q *senderQueue) {
	s.requestGate(q)
	hasWork := q.hasSendableWaiting() || q.sendableSequence > 0 && q.heldCount < len(q.pending)
	if hasWork && !q.isScheduled && !q.isBlocked && !q.isInFlight {
		q.isScheduled, s.dispatch.scheduled = true, append(s.dispatch.scheduled, q)
		s.submitSignal.notify()
	}
}

// blockQueue postpones q until the next head, or for half a slot at most.
func (s *submitter) blockQueue(q *senderQueue) {
	if !q.isBlocked {
		q.isBlocked, s.dispatch.blocked = true, append(s.dispatch.blocked, q)
	}
}

func (s *submitter) unblockQueues() {
	for _, q := range s.dispatch.blocked {
		q.isBlocked = false
		s.scheduleQueue(q)
	}
	s.dispatch.blocked = nil
}

// submitBatches returns when no queue is scheduled.
func (s *submitter) submitBatches(ctx context.Context) error {
	for {
		isIdle, err := sdk.Call(ctx, s.nodes, func(client *sdk.Client) (bool, error) { return s.dispatchBatches(ctx, client) })
		if err != nil && !errors.Is(err, sdk.ErrRateLimited) {
			_ = s.update(ctx, func() { s.gate.timing.passTime = time.Time{} }) // The caller gets the error of the batch.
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
		err := s.update(ctx, func() {
			s.endBatch(ended)
			if isOpen {
				s.useNode(client)
				batches = s.takeBatches()
			}
		})
		if err != nil {
			firstError, batches = errors.Join(firstError, err), nil // The outbox has stopped.
		}
		for _, b := range batches {
			go func() { outcomes <- batchOutcome{b, s.submitBatch(ctx, client, b)} }()
		}
		inFlightCount += len(batches)
		if inFlightCount == 0 {
			return isOpen, firstError
		}
		select {
		case <-s.submitSignal:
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
	d := &s.dispatch
	if len(d.scheduled)+len(d.bulk) == 0 {
		return nil
	}
	s.limiter.resetLimits(s.queues)
	defer s.writer.stamps.Flush()
	for {
		maxCount := maxSmallBatches + maxBulkBatches
		if s.session.batchLimit < maxSubmitBatch { // The node's pool is full.
			maxCount = 1
		}
		var b *batch
		switch {
		case d.smallCount+d.bulkCount >= maxCount:
			return batches
		case len(d.scheduled) > 0 && d.smallCount < maxSmallBatches && (maxCount > 1 || len(d.bulk) == 0):
			b = s.takeBatch(false)
		case len(d.bulk) > 0 && d.bulkCount < maxBulkBatches:
			b = s.takeBatch(true)
		default:
			return batches
		}
		if len(b.queues) > 0 {
			*d.getCounter(b)++
			batches = append(batches, b)
		}
	}
}

func (d *dispatchState) getCounter(b *batch) *int {
	if b.isBulk || b.isFull {
		return &d.bulkCount
	}
	return &d.smallCount
}

// takeBatch visits the queues of one list in turn. Those that it takes from are scheduled again by endBatch.
func (s *submitter) takeBatch(isBulk bool) *batch {
	b, list := &batch{isBulk: isBulk}, &s.dispatch.scheduled
	if isBulk {
		list = &s.dispatch.bulk
	}
	for len(*list) > 0 && !b.isFull {
		q := (*list)[0]
		(*list)[0], *list = nil, (*list)[1:]
		s.applyBranch(q)
		if !isBulk && len(q.pending)-q.heldCount+q.countWaiting() >= minBulkTransfers {
			s.dispatch.bulk = append(s.dispatch.bulk, q)
			continue
		}
		s.expireGate(q)
		q.isScheduled = false
		signer, previousCount := s.signers[q.account.Index], len(b.items)+len(b.queries)
		switch {
		case q.isBlocked || q.queuedCount == 0 || q.sendableSequence == 0:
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
	b.sendDeadline = s.getSendDeadline()
	return b
}

// endBatch lets the senders of b, which may be nil, submit again.
func (s *submitter) endBatch(b *batch) {
	if b == nil {
		return
	}
	*s.dispatch.getCounter(b)--
	for _, q := range b.queues {
		q.isInFlight = false
		s.scheduleQueue(q)
	}
}
