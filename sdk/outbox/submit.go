package outbox

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// maxSubmitBatch takes a node with one core about 50 ms to verify.
	maxSubmitBatch = 4096
	// maxRoundBatches are in flight during a backlog. A busy node takes most of a second to answer,
	// which would limit one batch at a time to about 5,000 transfers a second (journal/outbox-delivery.md).
	maxRoundBatches = 4
	// minSubmitBatch is the size with which a full pool is tested: a node verifies a transfer before it refuses it.
	minSubmitBatch = 64
	// minProbedTransfers unsent transfers of one sender are worth a round trip to learn how many the node has.
	minProbedTransfers = 256
	// submitPause follows a batch that was not full. It groups the next payments, and
	// leaves another outbox with the same accounts the time to append its own.
	submitPause = 5 * time.Millisecond
	// A node that answers probes but no submission is left after submitTimeoutSlots, and at least minSubmitTimeout.
	submitTimeoutSlots       = 2
	minSubmitTimeout         = 5 * time.Second
	submitTimeoutPerTransfer = 2 * time.Millisecond
)

// batchItem is a transfer in a request. Outside the loop, nothing of queue and only the id of transfer may be read.
type batchItem struct {
	queue    *senderQueue
	transfer *pendingTransfer
	uetr     UETR
	signer   *accountSigner
	isResent bool // It has been signed before.
}

// batch is the work for one submission.
type batch struct {
	items     []batchItem
	transfers []types.SignedTransfer // One for each item.
	queries   []accountQuery
	isFull    bool
	// sendDeadline, unless zero, is when the sendCheck of the items expires.
	sendDeadline time.Time
}

// scheduleQueue has q visited by the next batch if it has something to send.
func (s *submitter) scheduleQueue(q *senderQueue) {
	s.requestGate(q)
	hasWork := q.hasSendableWaiting() || q.sendableSequence > 0 && q.heldCount < len(q.pending)
	if hasWork && !q.isScheduled && !q.isBlocked {
		q.isScheduled, s.scheduled = true, append(s.scheduled, q)
		s.submitSignal.notify()
	}
}

// blockQueue postpones q until the next head, or for half a slot at most.
func (s *submitter) blockQueue(q *senderQueue) {
	if !q.isBlocked {
		q.isBlocked, s.blocked = true, append(s.blocked, q)
	}
}

func (s *submitter) unblockQueues() {
	for _, q := range s.blocked {
		q.isBlocked = false
		s.scheduleQueue(q)
	}
	s.blocked = nil
}

// submitBatches keeps one round in flight, so that a sender's transfers arrive in order.
func (s *submitter) submitBatches(ctx context.Context) error {
	for {
		batches, err := sdk.Call(ctx, s.nodes, func(client *sdk.Client) ([]batch, error) { return s.submitRound(ctx, client) })
		if err != nil && !errors.Is(err, sdk.ErrRateLimited) {
			_ = s.update(ctx, func() { s.gate.timing.passTime = time.Time{} }) // The caller gets the error of the round.
		}
		if err != nil || len(batches) == 0 {
			return err
		}
		if first := &batches[0]; !first.isFull && len(first.queries) == 0 {
			_ = sdk.Sleep(ctx, submitPause) // The next call tests ctx.
		}
	}
}

func (s *submitter) submitRound(ctx context.Context, client *sdk.Client) (batches []batch, err error) {
	err = s.update(ctx, func() {
		s.useNode(client)
		batches = s.takeRound()
	})
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	for _, b := range batches {
		group.Go(func() error { return s.submitBatch(ctx, client, b) })
	}
	return batches, group.Wait()
}

func (s *submitter) computeSubmitTimeout(transferCount int) time.Duration {
	timeout := max(submitTimeoutSlots*s.slotDuration, minSubmitTimeout) + time.Duration(transferCount)*submitTimeoutPerTransfer
	return timeout * time.Duration(s.nodes.GetBackoffFactor())
}

func (s *submitter) submitBatch(ctx context.Context, client *sdk.Client, b batch) (err error) {
	err = s.signBatch(ctx, &b, func(error) {}) // Only keys in memory are left to sign.
	requestContext, cancel := context.WithTimeout(ctx, s.computeSubmitTimeout(len(b.items)))
	defer cancel()
	var answers []sdk.TransferStatus
	if len(b.items) > 0 && err == nil {
		answers, err = s.postBatch(requestContext, client, &b)
	}
	isExpired := errors.Is(err, errCheckExpired)
	if err == nil || isExpired {
		err = s.runQueries(requestContext, client, b.queries)
	}
	updateError := s.update(ctx, func() {
		if errors.Is(err, sdk.ErrRateLimited) {
			s.statistics.BackpressureCount++
		}
		if isExpired {
			s.discardBatch(b.items)
		} else {
			s.applySubmissionAnswers(b.items, answers)
		}
		for _, item := range b.items {
			item.transfer.isSigned, item.queue.keyOutage = true, keyOutage{}
			item.queue.clearKeyFailure()
			if err != nil && !errors.Is(err, sdk.ErrRateLimited) {
				s.resetGate(item.queue)
			}
			s.scheduleQueue(item.queue)
		}
		for index := range b.queries {
			if !b.queries[index].isAnswered && !errors.Is(err, sdk.ErrRateLimited) {
				s.resetGate(b.queries[index].queue)
			}
			s.applyQuery(&b.queries[index])
		}
	})
	return errors.Join(err, updateError)
}

func (s *submitter) postBatch(ctx context.Context, client *sdk.Client, b *batch) ([]sdk.TransferStatus, error) {
	for index, item := range b.items {
		if s.options.Testing.OnSigned != nil && !item.isResent {
			s.options.Testing.OnSigned(b.transfers[index], item.transfer.id)
		}
	}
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

// discardBatch follows errCheckExpired. The next batch is smaller, in case signing this one took too long.
func (s *submitter) discardBatch(items []batchItem) {
	s.session.batchLimit = max(len(items)/4, minSubmitBatch)
	for _, item := range items {
		if item.transfer.isAcknowledged {
			s.session.resendWindow++
		}
	}
}

// takeRound returns batches that share no sender. While the node's pool is full, it returns at most one.
func (s *submitter) takeRound() (batches []batch) {
	s.resetStampLimits()
	defer s.writer.stamps.Flush()
	for len(batches) < maxRoundBatches {
		b := s.takeBatch()
		if len(b.items)+len(b.queries) > 0 {
			batches = append(batches, b)
		}
		if len(b.items) < maxSubmitBatch {
			break
		}
	}
	return batches
}

// takeBatch visits the scheduled queues in turn. Those that it takes from are scheduled again after the request.
func (s *submitter) takeBatch() (b batch) {
	for len(s.scheduled) > 0 && !b.isFull {
		q := s.scheduled[0]
		s.scheduled[0] = nil
		s.scheduled = s.scheduled[1:]
		s.applyBranch(q)
		s.expireGate(q)
		q.isScheduled = false
		signer := s.signers[q.account.Index]
		switch {
		case q.isBlocked || q.queuedCount == 0 || q.sendableSequence == 0:
		case q.needsQueue:
			b.queries = append(b.queries, newAccountQuery(q))
		case q.needsKey || signer == nil:
			s.startKeyJob(q)
		default:
			s.takeTransfers(&b, q, signer)
		}
		b.isFull = len(b.items) >= s.session.batchLimit || len(b.queries) >= maxAccountQueries
	}
	b.sendDeadline = s.getSendDeadline()
	return b
}

func (s *submitter) takeTransfers(b *batch, q *senderQueue, signer *accountSigner) {
	start := max(q.heldCount, min(q.getIndex(q.resumeNonce), len(q.pending)))
	q.resumeNonce = 0
	// After a restart or a failover the node may have most of a long queue. Its answer to the last transfer tells.
	if q.needsProbe && len(q.pending)-start+len(q.waiting) >= minProbedTransfers {
		unincluded := max(start, q.includedCount)
		if offset := slices.IndexFunc(q.pending[unincluded:], (*pendingTransfer).isForeign); offset >= 0 {
			q.truncate(unincluded + offset) // The outbox cannot probe with a transfer that it must not sign.
		}
		s.deriveTransfers(q, math.MaxInt, s.hasStamp)
		s.deriveTransfers(q, len(q.pending)+1, s.assignStamp)
		start = max(start, len(q.pending)-1)
	}
	q.needsProbe = false
	count := min(len(q.pending)-start+len(q.waiting), s.session.batchLimit-len(b.items))
	end := math.MaxInt
	if s.isShared(s.getQueueMember(q)) {
		end = len(q.pending) + maxSharedTurnTransfers
	}
	b.items, b.transfers = slices.Grow(b.items, count), slices.Grow(b.transfers, count)
	for index := start; index < end && len(b.items) < s.session.batchLimit; index++ {
		if index < len(q.pending) && !s.canSign(q.pending[index]) {
			if index < q.includedCount {
				s.blockQueue(q) // The node lacks a block that another node had.
				return
			}
			q.truncate(index)
		}
		s.deriveTransfers(q, index+1, s.assignStamp)
		if index == len(q.pending) {
			if index == start && q.hasSendableWaiting() {
				s.blockQueue(q) // It waits for a stamp.
			}
			return
		}
		t := q.pending[index]
		if t.isAcknowledged && s.session.resendWindow == 0 {
			s.blockQueue(q)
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
		b.addTransfer(q, index, signer)
	}
}

func (b *batch) addTransfer(q *senderQueue, index int, signer *accountSigner) {
	t := q.pending[index]
	signed := types.SignedTransfer{Transfer: q.buildTransfer(t, index)}
	if t.hasSignatureOf(signer) {
		signed.Signature = t.deviceSignature.value
	}
	b.items, b.transfers = append(b.items, batchItem{q, t, t.entry.UETR, signer, t.isSigned}), append(b.transfers, signed)
}
