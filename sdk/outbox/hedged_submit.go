package outbox

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// While the current node is late, a second one gets copies of the transfers that it delays (journal/hedging.md). The current node
// still gets every transfer, and only its answers change a stage or a queue. A block can include a transfer once.
const (
	// minHedgeDelay is about twice a healthy node's answer.
	minHedgeDelay = 40 * time.Millisecond
	// One request of up to maxHedgedTransfers is in flight at the second node.
	maxHedgedTransfers = 256
	// maxHedgedQueues bounds the search for those transfers, which runs on the loop.
	maxHedgedQueues = 4096
	// A second node that is late too is spared for hedgePauseFactor times its lateness.
	hedgePauseFactor = 8
	// The estimate of the round trip falls at once, and rises over about roundTripSampleCount answers.
	roundTripSampleCount = 16
	// maxHedgedLag after a hedge, the current node may still lack the blocks that finalized it.
	maxHedgedLag = 2 * time.Second
)

// getHedgeDelay returns when the answer of a node at a distance of roundTrip is late.
func getHedgeDelay(hedge sdk.Hedge, roundTrip time.Duration) time.Duration {
	return minHedgeDelay + roundTrip + 2*hedge.ImportTime
}

// startHedgeTimer counts the request for b as overdue from the hedge delay until stop is called. A file's requests are always slow.
func (s *submitter) startHedgeTimer(b *batch) (stop func()) {
	hedge, exists := s.nodes.GetHedge()
	if !exists || b.isBulk || b.isFull {
		return func() {}
	}
	// A node that is always slow must not pass for a distant one, so the second node's round trip is the limit.
	startTime, roundTrip := time.Now(), time.Duration(s.roundTrip.Load())
	timer := time.AfterFunc(getHedgeDelay(hedge, min(roundTrip, hedge.RoundTrip)), func() {
		s.overdueCount.Add(1)
		s.hedgeTrigger.notify()
	})
	return func() {
		duration := time.Since(startTime)
		s.roundTrip.Store(int64(min(duration, roundTrip+(duration-roundTrip)/roundTripSampleCount)))
		if !timer.Stop() {
			s.overdueCount.Add(-1)
		}
	}
}

// submitHedgedBatches runs until the outbox stops.
func (s *submitter) submitHedgedBatches() {
	for !s.options.Testing.DisableResubmission && s.hedgeTrigger.wait(s.ctx) {
		for s.ctx.Err() == nil {
			hedge, exists := s.nodes.GetHedge()
			isOverdue, isBehind := s.overdueCount.Load() > 0, !hedge.AheadSince.IsZero()
			if !exists || !isOverdue && !isBehind {
				break
			}
			pause := minSubmitInterval + hedge.ImportTime/2
			if isLagging := isBehind && time.Since(hedge.AheadSince) >= getHedgeDelay(hedge, 0); isOverdue || isLagging {
				pause = max(pause, s.submitHedgedBatch(hedge, isLagging))
			}
			_ = sdk.Sleep(s.ctx, pause) // The loop tests the context.
		}
	}
}

// submitHedgedBatch returns how long the second node must be spared.
func (s *submitter) submitHedgedBatch(hedge sdk.Hedge, isLagging bool) (pause time.Duration) {
	var b batch
	if s.updateState(s.ctx, func() { s.takeHedgedBatch(&b, isLagging) }) != nil || len(b.items) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(s.ctx, minSubmitTimeout)
	defer cancel()
	err := s.signBatch(ctx, &b, func(error) {}) // Only keys in memory are left to sign.
	startTime := time.Now()
	var answers []sdk.TransferStatus
	if err == nil {
		go s.cancelIfForbidden(ctx, cancel, &b)
		answers, err = s.postBatch(ctx, hedge.GetClient(), &b)
	}
	duration := time.Since(startTime)
	if err != nil || s.updateState(s.ctx, func() { s.applyHedgeAnswers(b.items, answers) }) != nil {
		return max(s.slotDuration, sdk.GetRetryAfter(err))
	}
	return hedgePauseFactor * max(duration-getHedgeDelay(hedge, hedge.RoundTrip), 0)
}

// cancelIfForbidden is watchPolicy for a copy. It makes no void, because the request at the current node would then not be aborted.
func (s *submitter) cancelIfForbidden(ctx context.Context, cancel func(), b *batch) {
	for s.options.IsBlocked != nil && sdk.Sleep(ctx, policyCheckInterval) == nil {
		_ = s.updateState(ctx, func() { // It fails only if the request has ended or the outbox has stopped.
			if slices.ContainsFunc(b.items, func(item batchItem) bool { return s.isForbidden(item.transfer) }) {
				cancel()
			}
		})
	}
}

func (s *submitter) isForbidden(t *pendingTransfer) bool {
	return s.options.IsBlocked != nil && !t.isAcknowledged && s.options.IsBlocked(t.getPayment())
}

// takeHedgedBatch takes the senders that wait for the current node's answer. If that lags, it may not forward either, so it takes all.
func (s *submitter) takeHedgedBatch(b *batch, isLagging bool) {
	isCongested := s.session.unrecoveredCount > 1 || s.session.batchLimit < maxSubmitBatch || len(s.payments.queues) > maxHedgedQueues
	if isCongested || !s.writer.isActive || s.checkPolicyMark() != nil {
		return
	}
	s.writer.limiter.resetLimits(s.payments.queues, s.writer.id)
	defer s.writer.stamps.Flush()
	for _, q := range s.payments.queues {
		isDelayed := isLagging || q.isInFlight || q.isScheduled
		if !isDelayed || s.commandTime.Sub(q.hedgeRefusalTime) < minHedgeDelay {
			continue
		}
		s.head.applyBranch(q)
		s.gate.expireGate(q)
		signer := s.sequencer.signers[q.account.Index]
		isSendable := !q.isBlocked && !q.needsQueue && !q.needsKey && signer != nil && q.queuedCount > 0 && q.sendableSequence > 0
		if isSendable && len(q.pending)-q.includedCount+q.countWaiting() < minBulkTransfers {
			s.takeHedgedTransfers(b, q, signer)
		}
	}
}

// takeHedgedTransfers starts after the head, because the second node accepts a transfer only with its predecessors.
// It leaves whatever needs a repair or a device to takeTransfers.
func (s *submitter) takeHedgedTransfers(b *batch, q *senderQueue, signer *accountSigner) {
	start := q.includedCount
	for start < len(q.pending) && q.pending[start].isHedged {
		start++
	}
	for index := start; len(b.items) < maxHedgedTransfers; index++ {
		s.sequencer.deriveTransfers(q, index+1, s.writer.assignStamp)
		if index >= len(q.pending) {
			return
		}
		t := q.pending[index]
		if !s.writer.canSign(t) || s.isForbidden(t) || signer.isInDevice() && !t.hasSignatureOf(signer) {
			return
		}
		s.writer.storeStamp(q, t.entry)
		b.addTransfer(q, index, signer)
	}
}

func (s *submitter) applyHedgeAnswers(items []batchItem, answers []sdk.TransferStatus) {
	var refused []*senderQueue
	for index, item := range items {
		if isAcknowledgement(&answers[index], item.transfer) {
			item.transfer.isHedged, s.session.hedgeTime = true, s.commandTime
		} else {
			refused = append(refused, item.queue)
		}
	}
	for _, q := range slices.Compact(refused) { // The predecessors may have gone to an earlier second node.
		q.hedgeRefusalTime = s.commandTime
		for _, t := range q.pending {
			t.isHedged = false
		}
	}
}
