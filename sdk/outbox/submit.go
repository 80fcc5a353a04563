package outbox

import (
	"context"
	"errors"
	"fmt"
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
	// minProbedLinks unsent transfers of one sender are worth a round trip to learn how many the node has.
	minProbedLinks = 256
	// submitPause follows a batch that was not full. It groups the next payments, and
	// leaves another outbox with the same accounts the time to append its own.
	submitPause = 5 * time.Millisecond
	// A node that answers probes but no submission is left after submitTimeoutSlots, and at least minSubmitTimeout.
	submitTimeoutSlots       = 2
	minSubmitTimeout         = 5 * time.Second
	submitTimeoutPerTransfer = 2 * time.Millisecond
)

// batchItem is a transfer in a request. Outside the loop, nothing of chain and only the id of link may be read.
type batchItem struct {
	chain    *chain
	link     *link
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
	// checkTime is the loopState.sendCheckTime that allowed the items.
	checkTime time.Time
}

// errCheckExpired reports a batch that was not sent, because its checkTime is older than maxReadAgeSlots.
var errCheckExpired = errors.New("the send check expired before the submission")

// scheduleChain has c visited by the next batch if it has something to send.
func (o *Outbox) scheduleChain(c *chain) {
	o.requestCheck(c)
	hasWork := c.hasReleasedWaiting() || c.checkedSequence > 0 && c.heldCount < len(c.links)
	if hasWork && !c.isScheduled && !c.isBlocked {
		c.isScheduled, o.scheduled = true, append(o.scheduled, c)
		o.submitSignal.notify()
	}
}

// blockChain postpones c until the next head, or for half a slot at most.
func (o *Outbox) blockChain(c *chain) {
	if !c.isBlocked {
		c.isBlocked, o.blocked = true, append(o.blocked, c)
	}
}

func (o *Outbox) unblockChains() {
	for _, c := range o.blocked {
		c.isBlocked = false
		o.scheduleChain(c)
	}
	o.blocked = nil
}

// submitBatches keeps one round in flight, so that a sender's transfers arrive in order.
func (o *Outbox) submitBatches(ctx context.Context) error {
	for {
		batches, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) ([]batch, error) { return o.submitRound(ctx, client) })
		if err != nil && !errors.Is(err, sdk.ErrRateLimited) {
			_ = o.update(ctx, func() { o.sendCheckTime = time.Time{} }) // The caller gets the error of the round.
		}
		if err != nil || len(batches) == 0 {
			return err
		}
		if first := &batches[0]; !first.isFull && len(first.queries) == 0 {
			_ = sdk.Sleep(ctx, submitPause) // The next call tests ctx.
		}
	}
}

func (o *Outbox) submitRound(ctx context.Context, client *sdk.Client) (batches []batch, err error) {
	err = o.update(ctx, func() {
		o.useNode(client)
		batches = o.takeRound()
	})
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	for _, b := range batches {
		group.Go(func() error { return o.submitBatch(ctx, client, b) })
	}
	return batches, group.Wait()
}

func (o *Outbox) computeSubmitTimeout(transferCount int) time.Duration {
	timeout := max(submitTimeoutSlots*o.slotDuration, minSubmitTimeout) + time.Duration(transferCount)*submitTimeoutPerTransfer
	return timeout * time.Duration(o.nodes.GetBackoffFactor())
}

func (o *Outbox) submitBatch(ctx context.Context, client *sdk.Client, b batch) (err error) {
	err = o.signBatch(ctx, &b, func(error) {}) // Only keys in memory are left to sign.
	requestContext, cancel := context.WithTimeout(ctx, o.computeSubmitTimeout(len(b.items)))
	defer cancel()
	var answers []sdk.TransferStatus
	if len(b.items) > 0 && err == nil {
		answers, err = o.postBatch(requestContext, client, &b)
	}
	isExpired := errors.Is(err, errCheckExpired)
	if err == nil || isExpired {
		err = o.runQueries(requestContext, client, b.queries)
	}
	updateError := o.update(ctx, func() {
		if errors.Is(err, sdk.ErrRateLimited) {
			o.statistics.BackpressureCount++
		}
		if isExpired {
			o.discardBatch(b.items)
		} else {
			o.applySubmissionAnswers(b.items, answers)
		}
		for _, item := range b.items {
			item.link.isSigned, item.chain.keyOutage = true, keyOutage{}
			item.chain.clearKeyFailure()
			if err != nil && !errors.Is(err, sdk.ErrRateLimited) {
				o.resetCheck(item.chain)
			}
			o.scheduleChain(item.chain)
		}
		for index := range b.queries {
			if !b.queries[index].isAnswered && !errors.Is(err, sdk.ErrRateLimited) {
				o.resetCheck(b.queries[index].chain)
			}
			o.applyQuery(&b.queries[index])
		}
	})
	return errors.Join(err, updateError)
}

func (o *Outbox) postBatch(ctx context.Context, client *sdk.Client, b *batch) ([]sdk.TransferStatus, error) {
	for index, item := range b.items {
		if o.options.Testing.OnSigned != nil && !item.isResent {
			o.options.Testing.OnSigned(b.transfers[index], item.link.id)
		}
	}
	// Signing, a write of the file or a pause of the process can have taken any time since takeBatch.
	requestTime := time.Now()
	if requestTime.Sub(b.checkTime) > maxReadAgeSlots*o.slotDuration && !o.options.Testing.DisableSendCheck {
		return nil, errCheckExpired
	}
	answers, err := client.SubmitTransfers(ctx, b.transfers)
	if err == nil {
		o.reportExchange(Exchange{Client: client, IsSubmission: true, RequestTime: requestTime, Answers: answers}, b.items)
	}
	return answers, err
}

// discardBatch follows errCheckExpired. The next batch is smaller, in case signing this one took too long.
func (o *Outbox) discardBatch(items []batchItem) {
	o.batchLimit = max(len(items)/4, minSubmitBatch)
	for _, item := range items {
		if item.link.isAcknowledged {
			o.resendWindow++
		}
	}
}

// takeRound returns batches that share no sender. While the node's pool is full, it returns at most one.
func (o *Outbox) takeRound() (batches []batch) {
	for len(batches) < maxRoundBatches {
		b := o.takeBatch()
		if len(b.items)+len(b.queries) > 0 {
			batches = append(batches, b)
		}
		if len(b.items) < maxSubmitBatch {
			break
		}
	}
	return batches
}

// takeBatch visits the scheduled chains in turn. Those that it takes from are scheduled again after the request.
func (o *Outbox) takeBatch() (b batch) {
	for len(o.scheduled) > 0 && !b.isFull {
		c := o.scheduled[0]
		o.scheduled[0] = nil
		o.scheduled = o.scheduled[1:]
		o.applyBranch(c)
		o.expireCheck(c)
		c.isScheduled = false
		signer := o.signers[c.account.Index]
		switch {
		case c.isBlocked || c.queuedCount == 0 || c.checkedSequence == 0:
		case c.needsQueue:
			b.queries = append(b.queries, newAccountQuery(c))
		case c.needsKey || signer == nil:
			o.startKeyJob(c)
		default:
			o.takeTransfers(&b, c, signer)
		}
		b.isFull = len(b.items) >= o.batchLimit || len(b.queries) >= maxAccountQueries
	}
	b.checkTime = o.sendCheckTime
	return b
}

func (o *Outbox) takeTransfers(b *batch, c *chain, signer *accountSigner) {
	start := max(c.heldCount, min(c.getPosition(c.resumeNonce), len(c.links)))
	c.resumeNonce = 0
	// After a restart or a failover the node may have most of a long queue. Its answer to the last transfer tells.
	if c.needsProbe && len(c.links)-start+len(c.waiting) >= minProbedLinks {
		unincluded := max(start, c.includedCount)
		if offset := slices.IndexFunc(c.links[unincluded:], (*link).isForeign); offset >= 0 {
			c.truncate(unincluded + offset) // The outbox cannot probe with a transfer that it must not sign.
		}
		c.deriveLinks(math.MaxInt)
		start = max(start, len(c.links)-1)
	}
	c.needsProbe = false
	count := min(len(c.links)-start+len(c.waiting), o.batchLimit-len(b.items))
	b.items, b.transfers = slices.Grow(b.items, count), slices.Grow(b.transfers, count)
	for position := start; len(b.items) < o.batchLimit; position++ {
		if position < len(c.links) && !c.links[position].isSignable() {
			if position < c.includedCount {
				o.blockChain(c) // The node lacks a block that another node had.
				return
			}
			c.truncate(position) // Only its own outbox can send it to this node, or a cancellation replaces it.
		}
		c.deriveLinks(position + 1)
		if position == len(c.links) {
			return
		}
		l := c.links[position]
		if l.isAcknowledged && o.resendWindow == 0 {
			o.blockChain(c)
			return
		}
		if signer.isInDevice() && !l.hasSignatureOf(signer) {
			if position == start && start > c.heldCount {
				c.resumeNonce = c.getNonce(start)
			}
			o.startDeviceJob(c, signer, position)
			return
		}
		if l.isAcknowledged {
			o.resendWindow--
		}
		b.addTransfer(c, position, signer)
	}
}

func (b *batch) addTransfer(c *chain, position int, signer *accountSigner) {
	l := c.links[position]
	signed := types.SignedTransfer{Transfer: c.buildLinkTransfer(l, position)}
	if l.hasSignatureOf(signer) {
		signed.Signature = l.deviceSignature.value
	}
	b.items, b.transfers = append(b.items, batchItem{c, l, l.entry.UETR, signer, l.isSigned}), append(b.transfers, signed)
}

func (o *Outbox) applySubmissionAnswers(items []batchItem, answers []sdk.TransferStatus) {
	var refused *chain
	acceptedCount, isPoolFull := 0, false
	for index := range answers {
		item, answer := items[index], &answers[index]
		position := item.chain.findPosition(item.link)
		switch {
		case position < 0 || item.chain == refused: // A sender's later transfers only meet the gap that a refusal leaves.
		case isAcknowledgement(answer, item.link):
			if item.link.isAcknowledged {
				o.statistics.ResentCount++
			}
			acceptedCount++
			item.link.nodeNumber = o.nodeNumber
			o.applyAcknowledgement(item.chain, position, answer)
		default:
			refused, isPoolFull = item.chain, isPoolFull || answer.Code == sdk.ErrPoolFull
			o.applyRefusal(item.chain, position, answer)
		}
	}
	if !isPoolFull {
		o.batchLimit = min(4*o.batchLimit, maxSubmitBatch)
		return
	}
	o.statistics.BackpressureCount++
	o.batchLimit = max(acceptedCount, minSubmitBatch)
	if !o.hasPendingTransfers() {
		o.nodes.ReportFailure(o.node, fmt.Errorf("%w, although the node holds no transfer of this outbox", sdk.ErrPoolFull))
	}
}

// hasPendingTransfers reports whether the node holds a transfer that the head does not include.
func (o *Outbox) hasPendingTransfers() bool {
	for _, c := range o.chains {
		if c.heldCount > c.includedCount {
			return true
		}
	}
	return false
}

func isAcknowledgement(answer *sdk.TransferStatus, l *link) bool {
	isKnown := answer.Status == sdk.StatusPending || answer.Status == sdk.StatusIncluded || answer.Finalized && answer.Reason != sdk.ReasonSuperseded
	return isKnown && answer.Code == "" && answer.ID == l.id
}

// applyAcknowledgement takes no block and no result from the answer: those come from verified blocks.
func (o *Outbox) applyAcknowledgement(c *chain, position int, answer *sdk.TransferStatus) {
	if !answer.Finalized {
		c.markHeld(position + 1)
		return
	}
	// It is not marked as acknowledged: its caller would be told "pending" just before the result is read.
	c.heldCount = max(c.heldCount, position+1)
	o.markBehind(c)
}

func (o *Outbox) markBehind(c *chain) {
	c.isBehind = true
	o.repairSignal.notify()
}

func (o *Outbox) applyRefusal(c *chain, position int, answer *sdk.TransferStatus) {
	expectedPosition := c.getPosition(answer.ExpectedNonce)
	switch {
	case answer.Code == sdk.ErrPoolFull:
		o.warnings.addWarning("waiting for room in the node's pool", answer.Code)
		o.blockChain(c)
	case answer.Code == sdk.ErrNonceReused || answer.Code == sdk.ErrHistoryUnavailable || answer.Reason == sdk.ReasonSuperseded:
		o.markBehind(c)
		o.blockChain(c)
	case answer.Code == sdk.ErrNonceConflict || answer.Code == sdk.ErrWrongPreviousHash:
		c.needsQueue = true
	case answer.Code == sdk.ErrStaleKey || answer.Code == sdk.ErrBadSignature:
		c.needsKey = true
		for _, l := range c.links {
			l.deviceSignature = nil
		}
		o.rewindChain(c, c.includedCount)
	case answer.Code == sdk.ErrNonceGap && o.options.Testing.DisableResubmission && expectedPosition < c.heldCount:
		o.blockChain(c)
	case answer.Code == sdk.ErrNonceGap && 0 <= expectedPosition && expectedPosition < position:
		o.rewindChain(c, expectedPosition)
		c.resumeNonce = answer.ExpectedNonce
	default:
		o.leaveRefusingNode(c, fmt.Errorf("the answer for account=%d has status=%q and error=%w", c.account.Index, answer.Status, answer.Code))
	}
}

// leaveRefusingNode follows an answer that a correct and current node would not give.
func (o *Outbox) leaveRefusingNode(c *chain, cause error) {
	o.warnings.addWarning("a node refused a transfer", fmt.Errorf("%s: %w", o.node.URL(), cause))
	o.blockChain(c)
	// A change of node unblocks the chain. If every node refuses, the limit keeps that from spinning.
	if time.Since(o.refusedAt) > sdk.PollInterval {
		o.refusedAt = time.Now()
		o.nodes.ReportFailure(o.node, cause)
		o.submitSignal.notify()
	}
}
