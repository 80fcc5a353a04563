package outbox

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// maxSubmitBatch takes a node with one core about 50 ms to verify.
	maxSubmitBatch = 4096
	// minSubmitBatch is the size with which a full pool is tested: a node verifies a transfer before it refuses it.
	minSubmitBatch = 64
	// minProbedTransfers unsent transfers of one sender are worth a round trip to learn how many the node has.
	minProbedTransfers = 256
	// A node that answers probes but no submission is left after submitTimeoutSlots, and at least minSubmitTimeout.
	submitTimeoutSlots       = 2
	minSubmitTimeout         = 5 * time.Second
	submitTimeoutPerTransfer = 2 * time.Millisecond
)

// batchItem is a transfer in a request. Outside the loop, nothing of queue and only the id and isSigned of transfer may be read.
type batchItem struct {
	queue    *senderQueue
	transfer *pendingTransfer
	uetr     UETR
	signer   *accountSigner
	// wasAcknowledged is as of the request: a segment can include the transfer before the answer is read.
	wasAcknowledged bool
}

// batch is the work for one submission.
type batch struct {
	items     []batchItem
	transfers []types.SignedTransfer // One for each item.
	queries   []accountQuery
	// queues are those of the items and the queries.
	queues         []*senderQueue
	isBulk, isFull bool
	// sendDeadline, unless zero, is when the sendCheck of the items expires.
	sendDeadline time.Time
}

func (s *submitter) computeSubmitTimeout(transferCount int) time.Duration {
	timeout := max(submitTimeoutSlots*s.slotDuration, minSubmitTimeout) + time.Duration(transferCount)*submitTimeoutPerTransfer
	return timeout * time.Duration(s.nodes.GetBackoffFactor())
}

func (s *submitter) submitBatch(ctx context.Context, client *sdk.Client, b *batch) (err error) {
	startTime := time.Now()
	s.lag.trigger.notify()
	err = s.signBatch(ctx, b, func(error) {}) // Only keys in memory are left to sign.
	requestContext, cancel := context.WithTimeout(ctx, s.computeSubmitTimeout(len(b.items)))
	defer cancel()
	var answers []sdk.TransferStatus
	if len(b.items) > 0 && err == nil {
		stopHedgeTimer := s.startHedgeTimer(b)
		postContext, stopWatching := s.watchPolicy(requestContext, b)
		answers, err = s.postBatch(postContext, client, b)
		stopWatching()
		stopHedgeTimer()
	}
	isExpired := errors.Is(err, errCheckExpired)
	if err == nil || isExpired {
		err = s.querier.runQueries(requestContext, client, b.queries)
	}
	updateError := s.updateState(ctx, func() {
		if errors.Is(err, sdk.ErrRateLimited) {
			s.statistics.BackpressureCount++
		}
		if isExpired {
			s.session.discardBatch(b.items)
		} else {
			s.answers.applySubmissionAnswers(b.items, answers)
		}
		for _, item := range b.items {
			item.queue.keyOutage = keyOutage{}
			item.queue.clearKeyFailure()
			if err != nil && !errors.Is(err, sdk.ErrRateLimited) {
				s.gate.resetGate(item.queue)
			}
		}
		for index := range b.queries {
			if !b.queries[index].isAnswered && !errors.Is(err, sdk.ErrRateLimited) {
				s.gate.resetGate(b.queries[index].queue)
			}
			s.answers.applyQuery(&b.queries[index])
		}
	})
	if err == nil && !b.isFull && len(b.queries) == 0 {
		_ = sdk.Sleep(ctx, s.getSubmitInterval(b)-time.Since(startTime)) // The next command tests ctx.
	}
	return errors.Join(err, updateError)
}

func (s *submitter) postBatch(ctx context.Context, client *sdk.Client, b *batch) ([]sdk.TransferStatus, error) {
	s.reportSignatures(b)
	// Signing, a write of the file or a pause of the process can have taken any time since takeBatch.
	requestTime := time.Now()
	if !b.sendDeadline.IsZero() && requestTime.After(b.sendDeadline) {
		return nil, errCheckExpired
	}
	answers, err := client.SubmitTransfers(ctx, b.transfers)
	if err == nil {
		s.reportExchange(Exchange{Client: client, IsSubmission: true, RequestTime: requestTime, Answers: answers}, b.items)
	}
	return answers, err
}

func (s *submitter) reportSignatures(b *batch) {
	if s.options.Testing.OnSigned == nil {
		return
	}
	s.signedMutex.Lock()
	defer s.signedMutex.Unlock()
	for index, item := range b.items {
		if !item.transfer.isSigned {
			item.transfer.isSigned = true
			s.options.Testing.OnSigned(b.transfers[index], item.transfer.id)
		}
	}
}

func (s *submitter) takeTransfers(b *batch, q *senderQueue, signer *accountSigner) {
	start := max(q.heldCount, min(q.getIndex(q.resumeNonce), len(q.pending)))
	q.resumeNonce = 0
	// After a restart or a failover the node may have most of a long queue. Its answer to the last transfer tells.
	if q.needsProbe && len(q.pending)-start+q.countWaiting() >= minProbedTransfers {
		unincluded := max(start, q.includedCount)
		if offset := slices.IndexFunc(q.pending[unincluded:], (*pendingTransfer).isForeign); offset >= 0 {
			q.truncatePending(unincluded + offset) // The outbox cannot probe with a transfer that it must not sign.
		}
		s.sequencer.deriveTransfers(q, math.MaxInt, s.writer.hasStamp)
		s.sequencer.deriveTransfers(q, len(q.pending)+1, s.writer.assignStamp)
		start = max(start, len(q.pending)-1)
	}
	q.needsProbe = false
	count := min(len(q.pending)-start+q.countWaiting(), s.session.batchLimit-len(b.items))
	end := math.MaxInt
	if s.writer.isActive {
		end = len(q.pending) + s.writer.limiter.getTurnLength(s.getQueueMember(q))
	}
	b.items, b.transfers = slices.Grow(b.items, count), slices.Grow(b.transfers, count)
	for index := start; index < end && len(b.items) < s.session.batchLimit; index++ {
		if index < len(q.pending) { // The policy may have changed while a device signed, or since a submission failed.
			s.writer.voidIfBlocked(q.pending[index].entry)
		}
		if index < len(q.pending) && !s.writer.canSign(q.pending[index]) {
			if index < q.includedCount {
				s.scheduler.blockQueue(q) // The node lacks a block that another node had.
				return
			}
			q.truncatePending(index)
		}
		s.sequencer.deriveTransfers(q, index+1, s.writer.assignStamp)
		if index == len(q.pending) {
			if index == start && q.hasSendableWaiting() {
				s.scheduler.blockQueue(q) // It waits for a stamp.
			}
			return
		}
		t := q.pending[index]
		if t.isAcknowledged && s.session.resendWindow == 0 {
			s.scheduler.blockQueue(q)
			return
		}
		if signer.isInDevice() && !t.hasSignatureOf(signer) {
			if index == start && start > q.heldCount {
				q.resumeNonce = q.getNonce(start)
			}
			s.startDeviceJob(q, signer, index)
			return
		}
		if t.isAcknowledged {
			s.session.resendWindow--
		}
		s.writer.storeStamp(q, t.entry)
		b.addTransfer(q, index, signer)
	}
}

func (b *batch) addTransfer(q *senderQueue, index int, signer *accountSigner) {
	t := q.pending[index]
	signed := types.SignedTransfer{Transfer: q.buildTransfer(t, index)}
	if t.hasSignatureOf(signer) {
		signed.Signature = t.deviceSignature.value
	}
	b.items, b.transfers = append(b.items, batchItem{q, t, t.entry.UETR, signer, t.isAcknowledged}), append(b.transfers, signed)
}
