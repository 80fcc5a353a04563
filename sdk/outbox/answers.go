package outbox

import (
	"fmt"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

func (s *submitter) applySubmissionAnswers(items []batchItem, answers []sdk.TransferStatus) {
	var refused *senderQueue
	acceptedCount, isPoolFull := 0, false
	for itemIndex := range answers {
		item, answer := items[itemIndex], &answers[itemIndex]
		index := item.queue.findIndex(item.transfer)
		switch {
		case index < 0 || item.queue == refused: // A sender's later transfers only meet the gap that a refusal leaves.
		case isAcknowledgement(answer, item.transfer):
			if item.wasAcknowledged {
				s.statistics.ResentCount++
			}
			acceptedCount++
			item.transfer.nodeNumber = s.session.nodeNumber
			s.applyAcknowledgement(item.queue, index, answer)
		default:
			refused, isPoolFull = item.queue, isPoolFull || answer.Code == sdk.ErrPoolFull
			s.applyRefusal(item.queue, index, answer)
		}
	}
	if !isPoolFull {
		s.session.batchLimit = min(4*s.session.batchLimit, maxSubmitBatch)
		return
	}
	s.statistics.BackpressureCount++
	s.session.batchLimit = max(acceptedCount, minSubmitBatch)
	if !s.hasPendingTransfers() {
		s.nodes.ReportFailure(s.session.node, fmt.Errorf("%w, although the node holds no transfer of this outbox", sdk.ErrPoolFull))
	}
}

// hasPendingTransfers reports whether the node holds a transfer that the head does not include.
func (s *submitter) hasPendingTransfers() bool {
	for _, q := range s.queues {
		if q.heldCount > q.includedCount {
			return true
		}
	}
	return false
}

func isAcknowledgement(answer *sdk.TransferStatus, t *pendingTransfer) bool {
	isKnown := answer.Status == sdk.StatusPending || answer.Status == sdk.StatusIncluded || answer.Finalized && answer.Reason != sdk.ReasonSuperseded
	return isKnown && answer.Code == "" && answer.ID == t.id
}

// applyAcknowledgement takes no block and no result from the answer: those come from verified blocks.
func (s *submitter) applyAcknowledgement(q *senderQueue, index int, answer *sdk.TransferStatus) {
	if !answer.Finalized {
		q.markHeld(index + 1)
		return
	}
	// It is not marked as acknowledged: its caller would be told "pending" just before the result is read.
	q.heldCount = max(q.heldCount, index+1)
	s.markBehind(q)
}

func (s *submitter) markBehind(q *senderQueue) {
	q.isBehind = true
	s.repairSignal.notify()
}

func (s *submitter) applyRefusal(q *senderQueue, index int, answer *sdk.TransferStatus) {
	expectedIndex := q.getIndex(answer.ExpectedNonce)
	switch {
	case answer.Code == sdk.ErrPoolFull:
		s.warnings.addWarning("waiting for room in the node's pool", answer.Code)
		s.blockQueue(q)
	case answer.Code == sdk.ErrNonceReused || answer.Code == sdk.ErrHistoryUnavailable || answer.Reason == sdk.ReasonSuperseded:
		s.markBehind(q)
		s.blockQueue(q)
	case answer.Code == sdk.ErrNonceConflict || answer.Code == sdk.ErrWrongPreviousHash:
		q.needsQueue = true
	case answer.Code == sdk.ErrStaleKey || answer.Code == sdk.ErrBadSignature:
		q.needsKey = true
		for _, t := range q.pending {
			t.deviceSignature = nil
		}
		s.rewindQueue(q, q.includedCount)
	case answer.Code == sdk.ErrNonceGap && s.options.Testing.DisableResubmission && expectedIndex < q.heldCount:
		s.blockQueue(q)
	case answer.Code == sdk.ErrNonceGap && 0 <= expectedIndex && expectedIndex < index:
		s.rewindQueue(q, expectedIndex)
		q.resumeNonce = answer.ExpectedNonce
	default:
		s.leaveRefusingNode(q, fmt.Errorf("the answer for account=%d has status=%q and error=%w", q.account.Index, answer.Status, answer.Code))
	}
}

// leaveRefusingNode follows an answer that a correct and current node would not give.
func (s *submitter) leaveRefusingNode(q *senderQueue, cause error) {
	s.warnings.addWarning("a node refused a transfer", fmt.Errorf("%s: %w", s.session.node.URL(), cause))
	s.blockQueue(q)
	// A change of node unblocks the queue. If every node refuses, the limit keeps that from spinning.
	if time.Since(s.session.refusedAt) > sdk.PollInterval {
		s.session.refusedAt = time.Now()
		s.nodes.ReportFailure(s.session.node, cause)
		s.submitSignal.notify()
	}
}
