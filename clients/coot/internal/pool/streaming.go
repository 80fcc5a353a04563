package pool

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// A segment with more than largeSegmentLength transfers is large (SEGMENT-BULK-1).
	largeSegmentLength = 65_536
	// An initial segment has the backlog of the slot before, and needs children for that to shrink.
	largeInitialSegmentLength = 196_608
	// maxStreamingLagSlots is how far the justified slot of a streaming node's head may be behind the clock.
	maxStreamingLagSlots = 4
	// A sender's transfers past its first senderSegmentShare leave room for other senders (SEGMENT-SHARE-1).
	senderSegmentShare = 256
	// streamBatchLength waiting candidates are verified without a delay (SEGMENT-FORWARD-1).
	streamBatchLength = 1024
)

// IsStreaming applies SEGMENT-BULK-1. It does not take the pool's lock.
func (p *Pool) IsStreaming() bool {
	view, network := p.chain.GetView(), p.chain.Network
	if network.GetSegmentLimit(&view.HeadState.StateCore) == 1 || p.chain.IsHalted() ||
		network.IsOlderThan(view.Head.Header.JustifiedPosition.GetSlot(), maxStreamingLagSlots, p.clock.Now()) {
		return false
	}
	root, bulkCount := view.Head.Root, 0
	if head, _ := p.backlog.summaries.Peek(root); head.isLarge {
		return false
	}
	for range backlogWindowSlots {
		summary, _ := p.backlog.summaries.Peek(root)
		if summary.hasBulk && summary.slot+backlogWindowSlots > view.Head.Header.GetSlot() {
			bulkCount++
		}
		root = summary.previousRoot
	}
	return bulkCount < backlogFullSlots
}

// IsBulk reports whether a recently imported block is bulk.
func (p *Pool) IsBulk(root types.Root) bool {
	summary, _ := p.backlog.summaries.Peek(root)
	return summary.isBulk
}

// IsSlotFull reports whether the slot of a recently imported block has reached the block limit with it.
func (p *Pool) IsSlotFull(root types.Root) bool {
	summary, _ := p.backlog.summaries.Peek(root)
	return summary.isFull
}

// getBulkLimit returns the length up to which a block of slot on parent takes more than senderSegmentShare from one sender.
func (p *Pool) getBulkLimit(parent *state.State, slot uint64) int {
	network := p.chain.Network
	blockLimit := network.GetBlockLimit(&parent.StateCore)
	reserved := blockLimit / 4
	if p.clock.Now().Sub(network.GetSlotStart(int64(slot))) >= network.GetDuration(timing.ReserveOffset) {
		reserved = blockLimit / 32
	}
	if parent.Position.GetSlot() == slot {
		reserved += int(parent.SlotTransferCount)
	}
	return blockLimit - reserved
}

// getExcessLimit returns how many transfers past senderSegmentShare a segment on parent may have beside otherCount others.
// A file would otherwise make segments so large that everyone's payments wait for them (SEGMENT-SHARE-1).
func (p *Pool) getExcessLimit(parent *state.State, otherCount int) int {
	// The latest import is the parent's, or else a later one, which errs toward a small segment.
	idleTime := min(p.clock.Elapsed()-time.Duration(p.backlog.importedAt.Load()), p.chain.GetCertificateAge(parent.Position))
	network, period := p.chain.Network, max(p.chain.GetSegmentInterval(), idleTime)
	return max(network.GetBlockLimit(&parent.StateCore)*int(period.Milliseconds())/int(network.SlotDurationMs), 2*otherCount)
}

// HasIncludable reports whether SelectForBlock would find a transfer for a version 3 block on parent, without verifying any.
func (p *Pool) HasIncludable(parent *state.State, isExcluded func(member uint64) bool) bool {
	defer p.lockAndFollowHead()()
	for _, lists := range []map[uint64]*senderList{p.queues.lists, p.candidates.lists} {
		for sender, list := range lists {
			account := parent.Accounts.Get(sender)
			if account != nil && (isExcluded == nil || !isExcluded(account.Member)) &&
				findSuccessor([2]*senderList{list}, account.PublicKey, getAccountLink(account)) != nil {
				return true
			}
		}
	}
	return false
}

// VerifyStreamedCandidates verifies the waiting candidates of all senders together. Run it when CandidateSignal is notified.
// It returns the time after which to call it again. Calls must not overlap.
func (p *Pool) VerifyStreamedCandidates() time.Duration {
	now := p.clock.Elapsed()
	dueAt := clock.Never
	p.withLock(func() {
		if len(p.unverified) > 0 {
			dueAt = p.unverified[0].receivedAt
		}
	})
	if dueAt == clock.Never {
		return clock.Never
	}
	if !p.IsProposing() {
		dueAt += p.chain.GetSegmentInterval() / 2 // A segment may bring them first, and its import has a longer batch.
	}
	if dueAt = max(dueAt, p.nextVerificationAt); now < dueAt {
		return dueAt - now
	}
	if p.verifyAfterImport(1) {
		p.nextVerificationAt = now + timing.StreamBatchInterval
	}
	return clock.Never
}

// verifyAfterImport is verifyCandidates that first lets a running import end. That import is on the path of the votes,
// and on a node that is behind with its candidates it has the same signatures.
func (p *Pool) verifyAfterImport(minCount int) (hasVerified bool) {
	if p.countUnverified() >= minCount {
		p.chain.WaitForRunningImport()
	}
	return p.verifyCandidates(minCount)
}

// ListContested returns the held transfers in the head if that is a view change without a certificate. Another proposer may still build beside it.
func (p *Pool) ListContested() (transfers []types.SignedTransfer) {
	defer p.lockAndFollowHead()()
	for _, signed := range p.getUncertifiedViewChangeTransfers() {
		if signed.Transfer.Nonce < p.heldTails[signed.Transfer.GetSender()].nonce {
			transfers = append(transfers, signed)
		}
	}
	return transfers
}

// getUncertifiedViewChangeTransfers returns the head's transfers if it is a view change without a certificate. The caller holds mutex.
func (p *Pool) getUncertifiedViewChangeTransfers() []types.SignedTransfer {
	block := p.backlog.viewChange.Load()
	if block == nil || block.Root != p.view.Head.Root || p.chain.FindCertificate(p.view.Head) != nil {
		return nil
	}
	return block.Body.Transfers
}

// MakeInclusionTest goes by the present head, or by its parent while the head is a view change without a certificate.
func (p *Pool) MakeInclusionTest() (isIncluded func(*types.Transfer) bool) {
	defer p.lockAndFollowHead()()
	head, parentNonces := p.view.HeadState, map[uint64]uint64{}
	for _, signed := range slices.Backward(p.getUncertifiedViewChangeTransfers()) {
		parentNonces[signed.Transfer.GetSender()] = signed.Transfer.Nonce
	}
	return func(transfer *types.Transfer) bool {
		parentNonce, isContested := parentNonces[transfer.GetSender()]
		return (!isContested || transfer.Nonce < parentNonce) && isPassed(head, transfer.GetSender(), transfer.Nonce)
	}
}

// FindSenderWaitingSince returns a sender whose first queued transfer has continued the head since cutoff, a monotonic time (SEGMENT-OMIT-1).
func (p *Pool) FindSenderWaitingSince(cutoff time.Duration) (sender uint64, isFound bool) {
	defer p.lockAndFollowHead()()
	for sender, queue := range p.queues.lists {
		if queue.waitingSince <= cutoff {
			return sender, true
		}
	}
	return 0, false
}
