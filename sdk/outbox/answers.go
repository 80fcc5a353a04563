package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// answerHandler applies to the queues what a node or a key has answered. Only the loop may call its methods without a context.
type answerHandler struct {
	*environment
	payments  *paymentTable
	outgoing  *outgoingReader
	scheduler *scheduler
	session   *nodeSession
	sequencer *sequencer
	head      *headReader

	// repairSignal wakes readBehindAccounts.
	repairSignal signal
	// isVerifying is set while verifyRefusal reads the chain.
	isVerifying bool
}

func (a *answerHandler) applySubmissionAnswers(items []batchItem, answers []sdk.TransferStatus) {
	var refused *senderQueue
	acceptedCount, isPoolFull := 0, false
	for itemIndex := range answers {
		item, answer := items[itemIndex], &answers[itemIndex]
		index := item.queue.findIndex(item.transfer)
		switch {
		case index < 0 || item.queue == refused: // A sender's later transfers only meet the gap that a refusal leaves.
		case isAcknowledgement(answer, item.transfer):
			if item.wasAcknowledged {
				a.statistics.ResentCount++
			}
			acceptedCount++
			item.transfer.nodeNumber = a.session.nodeNumber
			a.applyAcknowledgement(item.queue, index, answer)
		default:
			refused, isPoolFull = item.queue, isPoolFull || answer.Code == sdk.ErrPoolFull
			a.applyRefusal(item.queue, index, answer)
		}
	}
	if !isPoolFull {
		a.session.batchLimit = min(4*a.session.batchLimit, maxSubmitBatch)
		return
	}
	a.statistics.BackpressureCount++
	a.session.batchLimit = max(acceptedCount, minSubmitBatch)
	if !a.payments.hasPendingTransfers() {
		a.nodes.ReportFailure(a.session.node, fmt.Errorf("%w, although the node holds no transfer of this outbox", sdk.ErrPoolFull))
	}
}

func isAcknowledgement(answer *sdk.TransferStatus, t *pendingTransfer) bool {
	isKnown := answer.Status == sdk.StatusPending || answer.Status == sdk.StatusIncluded || answer.Finalized && answer.Reason != sdk.ReasonSuperseded
	return isKnown && answer.Code == "" && answer.ID == t.id
}

// applyAcknowledgement takes no block and no result from the answer: those come from verified blocks.
func (a *answerHandler) applyAcknowledgement(q *senderQueue, index int, answer *sdk.TransferStatus) {
	if !answer.Finalized {
		q.markHeld(index + 1)
		return
	}
	// It is not marked as acknowledged: its caller would be told "pending" just before the result is read.
	q.heldCount = max(q.heldCount, index+1)
	a.markBehind(q)
}

func (a *answerHandler) markBehind(q *senderQueue) {
	q.isBehind = true
	a.repairSignal.notify()
}

func (a *answerHandler) applyRefusal(q *senderQueue, index int, answer *sdk.TransferStatus) {
	expectedIndex := q.getIndex(answer.ExpectedNonce)
	switch {
	case answer.Code == sdk.ErrPoolFull:
		a.warnings.addWarning("waiting for room in the node's pool", answer.Code)
		a.scheduler.blockQueue(q)
	case answer.Code == sdk.ErrNonceReused || answer.Code == sdk.ErrHistoryUnavailable || answer.Reason == sdk.ReasonSuperseded:
		a.markBehind(q)
		a.scheduler.blockQueue(q)
		a.verifyRefusal(q, q.pending[index])
	case answer.Code == sdk.ErrNonceConflict || answer.Code == sdk.ErrWrongPreviousHash:
		q.needsQueue = true
	case answer.Code == sdk.ErrStaleKey || answer.Code == sdk.ErrBadSignature:
		q.needsKey = true
		for _, t := range q.pending {
			t.deviceSignature = nil
		}
		a.scheduler.rewindQueue(q, q.includedCount)
	case answer.Code == sdk.ErrNonceGap && a.options.Testing.DisableResubmission && expectedIndex < q.heldCount:
		a.scheduler.blockQueue(q)
	case answer.Code == sdk.ErrNonceGap && 0 <= expectedIndex && expectedIndex < index:
		a.scheduler.rewindQueue(q, expectedIndex)
		q.resumeNonce = answer.ExpectedNonce
	case answer.Code == sdk.ErrNonceGap && expectedIndex < 0 && time.Since(a.session.hedgeTime) < maxHedgedLag:
		// Its predecessors were finalized through the second node. The next batch repeats it.
	default:
		a.session.leaveRefusingNode(q, fmt.Errorf("the answer for account=%d has status=%q and error=%w", q.account.Index, answer.Status, answer.Code))
	}
}

// verifyRefusal follows the node's word that another transfer has the nonce of t. It leaves the node unless a block shows one,
// or the member's history has a gap in which it can be.
func (a *answerHandler) verifyRefusal(q *senderQueue, t *pendingTransfer) {
	if a.isVerifying {
		return
	}
	a.isVerifying = true
	node := a.session.node
	a.goroutines.Go(func() {
		// The first read of the head may end at an announcement from before the refusal.
		err := errors.Join(a.outgoing.task.runTask(a.ctx), a.head.task.runTask(a.ctx), a.head.task.runTask(a.ctx))
		_ = a.updateState(a.ctx, func() { // It fails only if the outbox has stopped.
			a.isVerifying = false
			a.head.applyBranch(q)
			if err == nil && a.session.node == node && q.findIndex(t) >= q.heldCount && a.store.GetMember(a.getQueueMember(q)).OutgoingGap.IsEmpty() {
				a.session.leaveRefusingNode(q, fmt.Errorf("it refuses nonce=%d of account=%d as used, but shows no transfer with it", t.id.Nonce(), q.account.Index))
			}
		})
	})
}

func (a *answerHandler) applyQuery(query *accountQuery) {
	switch {
	case !query.isAnswered || query.queue.queuedCount == 0:
	case query.needsQueue:
		a.applyQueue(query.queue, query.held)
	default:
		a.applyKey(query)
	}
	a.scheduler.scheduleQueue(query.queue)
}

// applyQueue continues q after the transfers that another outbox has submitted to the node.
func (a *answerHandler) applyQueue(q *senderQueue, held []types.SignedTransfer) {
	q.needsQueue = false
	a.head.applyBranch(q)
	lastIndex := -1
	for index, hash := range types.HashTransfers(held) {
		lastIndex = max(lastIndex, a.sequencer.adoptTransfer(q, &held[index], hash))
	}
	if lastIndex < q.heldCount { // The other transfers are in a block that the outbox has not read, or further back.
		if q.heldCount <= q.includedCount && q.heldCount < len(q.pending) {
			a.verifyRefusal(q, q.pending[q.heldCount])
		}
		a.scheduler.blockQueue(q)
		a.scheduler.rewindQueue(q, q.includedCount)
		a.head.trigger.notify()
		return
	}
	q.markHeld(lastIndex + 1)
	a.session.contestedSender = nil // Both outboxes use this node.
}

func (a *answerHandler) applyKey(query *accountQuery) {
	q := query.queue
	q.needsKey, q.failure = false, nil
	a.sequencer.setSigner(query.sender, query.signer)
	isRotated := query.publicKey != q.account.PublicKey
	if isRotated {
		account := *q.account
		account.PublicKey = query.publicKey
		a.store.PutMetadata(storage.Metadata{Accounts: []storage.Account{account}})
	}
	switch {
	case query.keyError != nil && !errors.Is(query.keyError, sdk.ErrKeyNotFound):
		a.handleSignError(q, time.Now(), query.keyError)
	case query.keyError != nil:
		q.failure = signingError{fmt.Errorf("sign the queued payments: %w", query.keyError)}
		a.warnings.addWarning("an account's key is missing", q.failure)
		q.keyOutage.addFailure(time.Now(), q.failure)
		a.scheduler.blockQueue(q)
	case query.needsKey && !isRotated:
		a.session.leaveRefusingNode(q, fmt.Errorf("%w for account=%d, although its key is unchanged", sdk.ErrBadSignature, query.sender))
	}
}

// handleSignError retries later: a device may fail for a while. Only a service's callers get the
// error, since they can turn to another. A command would exit, and leave its payments unsent.
func (a *answerHandler) handleSignError(q *senderQueue, attemptedAt time.Time, cause error) {
	cause = fmt.Errorf("sign for account=%d: %w", q.account.Index, cause)
	a.warnings.addWarning("retrying after a failure to sign", cause)
	q.keyOutage.addFailure(attemptedAt, cause)
	if a.options.DeliverAll && q.keyOutage.failure != nil {
		q.failure = signingError{cause}
	}
	delete(a.sequencer.signers, q.account.Index)
	a.scheduler.blockQueue(q)
}

// readBehindAccounts handles the senders whose finalized account a node reports to be ahead of the file. Nearly always
// the outbox has just not read the latest block. Otherwise their transfers are in history that was skipped.
func (a *answerHandler) readBehindAccounts(ctx context.Context) error {
	if err := a.outgoing.task.runTask(ctx); err != nil {
		return err
	}
	var behind []uint64
	err := a.updateState(ctx, func() {
		for sender, q := range a.payments.queues {
			if q.isBehind {
				behind = append(behind, sender)
			}
		}
	})
	if err != nil {
		return err
	}
	failures := map[uint64]error{}
	err = a.nodes.Retry(ctx, a.warnings.addRetry, func() (lastFailure error) {
		for _, sender := range behind {
			failures[sender] = a.outgoing.readAccountHistory(ctx, sender)
			lastFailure = cmp.Or(failures[sender], lastFailure)
		}
		return lastFailure
	})
	if !sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) {
		return err
	}
	return a.updateState(ctx, func() {
		for sender, failure := range failures {
			if q := a.payments.queues[sender]; q != nil && q.isBehind {
				q.failure = failure
				if errors.Is(failure, sdk.ErrHistoryUnavailable) {
					q.historyError = failure
				}
			}
		}
	})
}
