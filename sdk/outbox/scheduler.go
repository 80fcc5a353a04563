package outbox

// scheduler has the queues that may have transfers to submit. Only the loop may use it, except for trigger.
type scheduler struct {
	*environment
	payments *paymentTable
	outgoing *outgoingReader
	gate     *sendGate

	// trigger wakes submitter.submitBatches.
	trigger signal
	// The queues of each list take turns. bulk ones were moved there from scheduled. blocked ones wait for the next head.
	scheduled, bulk, blocked []*senderQueue
}

// releasePayment has e sent, after its sender's earlier payments.
func (s *scheduler) releasePayment(e *entry) {
	q := s.payments.queues[e.Sender]
	if e.sequence > q.releasedSequence {
		q.releasedSequence, q.check.releaseTime = e.sequence, s.commandTime
	}
	s.outgoing.followMember(s.getQueueMember(q))
	s.scheduleQueue(q)
}

// scheduleQueue has q visited by the next batch if it has something to send.
func (s *scheduler) scheduleQueue(q *senderQueue) {
	s.gate.requestGate(q)
	hasWork := q.hasSendableWaiting() || q.sendableSequence > 0 && q.heldCount < len(q.pending)
	if hasWork && !q.isScheduled && !q.isBlocked && !q.isInFlight {
		q.isScheduled, s.scheduled = true, append(s.scheduled, q)
		s.trigger.notify()
	}
}

// blockQueue postpones q until the next head, or for half a slot at most.
func (s *scheduler) blockQueue(q *senderQueue) {
	if !q.isBlocked {
		q.isBlocked, s.blocked = true, append(s.blocked, q)
	}
}

func (s *scheduler) unblockQueues() {
	for _, q := range s.blocked {
		q.isBlocked = false
		s.scheduleQueue(q)
	}
	s.blocked = nil
}

// rewindQueue has the pending transfers from index on submitted again.
func (s *scheduler) rewindQueue(q *senderQueue, index int) {
	if !s.options.Testing.DisableResubmission {
		q.heldCount, q.resumeNonce = min(q.heldCount, index), 0
		s.scheduleQueue(q)
	}
}

// handleQueueChange deletes q if it has no payment left, and otherwise schedules it.
func (s *scheduler) handleQueueChange(q *senderQueue) {
	if q.queuedCount > 0 {
		s.scheduleQueue(q)
		return
	}
	q.truncatePending(0) // Only foreign transfers can remain.
	delete(s.payments.queues, q.account.Index)
}
