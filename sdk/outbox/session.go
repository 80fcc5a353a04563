package outbox

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// The first change of node resends everything at once. If the next comes before those transfers are included,
// the network is probably overloaded, and each node that holds the backlog adds to that (journal/node-failover.md).
const (
	// minResendWindow transfers are resent after such a change. Each inclusion then allows two more.
	minResendWindow = 256
	// maxBackoffShift bounds the doubling of maxIdleSlots and overdueSlots.
	maxBackoffShift = 4
)

// nodeSession is what the outbox knows of the node to which it submits, and decides when to leave that.
type nodeSession struct {
	*environment
	payments  *paymentTable
	gate      *sendGate
	scheduler *scheduler

	// contentionSignal wakes joinCompetitor.
	contentionSignal signal
	// node is the one to which senderQueue.heldCount refers.
	node       *sdk.Client
	nodeNumber uint16 // It counts the changes of node, and may wrap around.
	// unrecoveredCount changes of node have not cleared the backlog. At the last, the queue ended with changeSequence.
	unrecoveredCount int
	changeSequence   uint64
	// resendWindow acknowledged transfers may be submitted again.
	resendWindow int
	batchLimit   int
	// refusedAt is when a node was last left for a refusal.
	refusedAt time.Time
	// hedgeTime is when a second node last acknowledged a transfer.
	hedgeTime time.Time
	// idleSlotCount consecutive slots have included nothing of what waits.
	idleSlotCount int
	idleFinality  idleFinality
	omission      omission
	// contestedSender, unless nil, has lost a nonce to a transfer that node did not hold.
	contestedSender *uint64
}

// useNode forgets what the previous node has acknowledged if client is another one.
func (s *nodeSession) useNode(client *sdk.Client) {
	if s.node == client {
		return
	}
	if s.node != nil {
		s.checkRecovery()
		s.unrecoveredCount++
		for _, q := range s.payments.queues {
			s.gate.resetGate(q)
		}
	}
	if s.unrecoveredCount > 1 {
		s.resendWindow = minResendWindow
	}
	s.nodeNumber++
	s.changeSequence = s.payments.lastSequence
	s.node, s.idleSlotCount, s.omission, s.batchLimit = client, 0, omission{}, maxSubmitBatch
	oldestFirst := slices.SortedFunc(maps.Values(s.payments.queues), func(a, b *senderQueue) int {
		return cmp.Compare(a.getOldestSequence(), b.getOldestSequence())
	})
	for _, q := range oldestFirst {
		q.needsProbe = true
		s.scheduler.rewindQueue(q, q.includedCount)
	}
	s.scheduler.unblockQueues()
}

// getOldestSequence returns that of the first transfer that the head does not include.
func (q *senderQueue) getOldestSequence() uint64 {
	if q.includedCount == len(q.pending) || q.pending[q.includedCount].entry == nil {
		return math.MaxUint64
	}
	return q.pending[q.includedCount].entry.sequence
}

// checkRecovery lifts the limits once the head includes everything that was queued at the last change of node.
func (s *nodeSession) checkRecovery() {
	if s.unrecoveredCount == 0 {
		return
	}
	if !s.payments.hasPendingTransfers() { // No inclusion could open the window.
		s.resendWindow = max(s.resendWindow, minResendWindow)
	}
	if s.payments.isIncludedThrough(s.changeSequence) {
		s.unrecoveredCount, s.resendWindow = 0, math.MaxInt32
	}
}

// countInclusions follows the first sight of count transfers of q in a block, which may already be finalized.
func (s *nodeSession) countInclusions(q *senderQueue, count int) {
	q.heldAt, q.queryCount = time.Now(), 0
	s.resendWindow += 2 * count
}

// leaveRefusingNode follows an answer that a correct and current node would not give.
func (s *nodeSession) leaveRefusingNode(q *senderQueue, cause error) {
	s.warnings.addWarning("a node refused a transfer", fmt.Errorf("%s: %w", s.node.URL(), cause))
	s.scheduler.blockQueue(q)
	// A change of node unblocks the queue. If every node refuses, the limit keeps that from spinning.
	if time.Since(s.refusedAt) > sdk.PollInterval {
		s.refusedAt = time.Now()
		s.nodes.ReportFailure(s.node, cause)
		s.scheduler.trigger.notify()
	}
}

// discardBatch follows errCheckExpired. The next batch is smaller, in case signing this one took too long.
func (s *nodeSession) discardBatch(items []batchItem) {
	s.batchLimit = max(len(items)/4, minSubmitBatch)
	for _, item := range items {
		if item.transfer.isAcknowledged {
			s.resendWindow++
		}
	}
}

// joinCompetitor moves to the node through which another outbox sends from the same account. On separate
// nodes their transfers compete for each nonce, and the busier outbox may win every time.
func (s *nodeSession) joinCompetitor(ctx context.Context) error {
	// The other outbox needs time to submit again. The delay is random, so that two do not swap nodes.
	if err := sdk.Sleep(ctx, s.slotDuration/4+rand.N(s.slotDuration/2)); err != nil {
		return err
	}
	var sender *uint64
	err := s.updateState(ctx, func() { sender, s.contestedSender = s.contestedSender, nil })
	if err != nil || sender == nil {
		return err
	}
	s.nodes.PreferNode(ctx, fmt.Errorf("another outbox sends from account=%d through that node", *sender), func(ctx context.Context, client *sdk.Client) bool {
		queue, err := client.GetQueue(ctx, *sender, 0)
		return err == nil && len(queue) > 0
	})
	return nil
}
