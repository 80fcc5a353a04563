package outbox

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"puddlewick.example/puddlewick/sdk"
)

// The first change of node resends everything at once. If the next comes before those transfers are included,
// the network is probably overloaded, and each node that holds the backlog adds to that (journal/node-failover.md).
const (
	// minResendWindow transfers are resent after such a change. Each inclusion then allows two more.
	minResendWindow = 256
	// maxBackoffShift bounds the doubling of maxIdleBlocks and overdueSlots.
	maxBackoffShift = 4
)

// useNode forgets what the previous node has acknowledged if client is another one.
func (o *Outbox) useNode(client *sdk.Client) {
	if o.node == client {
		return
	}
	if o.node != nil {
		o.unrecoveredCount++
		for _, c := range o.chains {
			o.resetCheck(c)
		}
	}
	if o.unrecoveredCount > 1 {
		o.resendWindow = minResendWindow
	}
	o.nodeNumber++
	o.changeSequence = o.store.lastSequence
	o.node, o.idleBlockCount, o.batchLimit = client, 0, maxSubmitBatch
	oldestFirst := slices.SortedFunc(maps.Values(o.chains), func(a, b *chain) int { return cmp.Compare(a.getOldestSequence(), b.getOldestSequence()) })
	for _, c := range oldestFirst {
		c.needsProbe = true
		o.rewindChain(c, c.includedCount)
	}
	o.unblockChains()
}

// getOldestSequence returns that of the first transfer that the head does not include.
func (c *chain) getOldestSequence() uint64 {
	if c.includedCount == len(c.links) || c.links[c.includedCount].entry == nil {
		return math.MaxUint64
	}
	return c.links[c.includedCount].entry.sequence
}

// rewindChain has the links from position on submitted again.
func (o *Outbox) rewindChain(c *chain, position int) {
	if !o.options.Testing.DisableResubmission {
		c.heldCount, c.resumeNonce = min(c.heldCount, position), 0
		o.scheduleChain(c)
	}
}

// checkRecovery lifts the limits once the head includes everything that was queued at the last change of node.
func (o *Outbox) checkRecovery() {
	if o.unrecoveredCount == 0 {
		return
	}
	if !o.hasPendingTransfers() { // No inclusion could open the window.
		o.resendWindow = max(o.resendWindow, minResendWindow)
	}
	if o.isIncludedThrough(o.changeSequence) {
		o.unrecoveredCount, o.resendWindow = 0, math.MaxInt32
	}
}

// isIncludedThrough reports whether the head includes every submitted payment up to sequence.
func (o *Outbox) isIncludedThrough(sequence uint64) bool {
	for _, c := range o.chains {
		if c.failure == nil && c.getOldestSequence() <= min(sequence, c.releasedSequence) {
			return false
		}
	}
	return true
}
