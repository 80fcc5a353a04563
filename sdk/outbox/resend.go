package outbox

import (
	"cmp"
	"maps"
	"math"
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

// nodeSession is what the submitter knows of the node to which it submits.
type nodeSession struct {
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
	// idleSlotCount consecutive slots have included nothing of what waits.
	idleSlotCount int
	idleFinality  idleFinality
	// contestedSender, unless nil, has lost a nonce to a transfer that node did not hold.
	contestedSender *uint64
}

// useNode forgets what the previous node has acknowledged if client is another one.
func (s *submitter) useNode(client *sdk.Client) {
	if s.session.node == client {
		return
	}
	if s.session.node != nil {
		s.session.unrecoveredCount++
		for _, q := range s.queues {
			s.resetGate(q)
		}
	}
	if s.session.unrecoveredCount > 1 {
		s.session.resendWindow = minResendWindow
	}
	s.session.nodeNumber++
	s.session.changeSequence = s.lastSequence
	s.session.node, s.session.idleSlotCount, s.session.batchLimit = client, 0, maxSubmitBatch
	oldestFirst := slices.SortedFunc(maps.Values(s.queues), func(a, b *senderQueue) int { return cmp.Compare(a.getOldestSequence(), b.getOldestSequence()) })
	for _, q := range oldestFirst {
		q.needsProbe = true
		s.rewindQueue(q, q.includedCount)
	}
	s.unblockQueues()
}

// getOldestSequence returns that of the first transfer that the head does not include.
func (q *senderQueue) getOldestSequence() uint64 {
	if q.includedCount == len(q.pending) || q.pending[q.includedCount].entry == nil {
		return math.MaxUint64
	}
	return q.pending[q.includedCount].entry.sequence
}

// rewindQueue has the pending transfers from index on submitted again.
func (s *submitter) rewindQueue(q *senderQueue, index int) {
	if !s.options.Testing.DisableResubmission {
		q.heldCount, q.resumeNonce = min(q.heldCount, index), 0
		s.scheduleQueue(q)
	}
}

// checkRecovery lifts the limits once the head includes everything that was queued at the last change of node.
func (s *submitter) checkRecovery() {
	if s.session.unrecoveredCount == 0 {
		return
	}
	if !s.hasPendingTransfers() { // No inclusion could open the window.
		s.session.resendWindow = max(s.session.resendWindow, minResendWindow)
	}
	if s.isIncludedThrough(s.session.changeSequence) {
		s.session.unrecoveredCount, s.session.resendWindow = 0, math.MaxInt32
	}
}

// isIncludedThrough reports whether the head includes every submitted payment up to sequence.
func (s *submitter) isIncludedThrough(sequence uint64) bool {
	for _, q := range s.queues {
		if q.failure == nil && q.getOldestSequence() <= min(sequence, q.releasedSequence) {
			return false
		}
	}
	return true
}
