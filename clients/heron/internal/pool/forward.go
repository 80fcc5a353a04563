package pool

import (
	"maps"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// BulkThreshold transfers of one sender are served like any others. Further ones leave room for
// other senders, in the pool and in each slot's forwarding.
const BulkThreshold = 1024

// forwardProgress says which transfers of a queue were taken for Pool.forwardSlot: those at the
// indices below resentEnd, and those in deferredEnd..sentEnd. The ones between were sent for the
// previous slot, whose block is likely to include them.
type forwardProgress struct {
	resentEnd, deferredEnd, sentEnd int
	takenCount                      int
}

func (f *forwardProgress) shiftIndices(count int) {
	f.resentEnd, f.deferredEnd, f.sentEnd = max(0, f.resentEnd-count), max(0, f.deferredEnd-count), max(0, f.sentEnd-count)
}

// markTaken records index if it starts or extends one of the two ranges.
func (f *forwardProgress) markTaken(index int) {
	switch {
	case f.sentEnd == 0:
		f.deferredEnd, f.sentEnd = index, index+1
	case index == f.sentEnd:
		f.sentEnd++
	case index == f.resentEnd && index < f.deferredEnd:
		f.resentEnd++
	}
	f.takenCount++
}

func (f *forwardProgress) countDeferred() int { return f.deferredEnd - f.resentEnd }

// startNextSlot defers the transfers that the previous slot's proposer got without a gap.
func (f *forwardProgress) startNextSlot() {
	end := f.sentEnd
	if f.countDeferred() > 0 {
		end = f.resentEnd
	}
	*f = forwardProgress{deferredEnd: end, sentEnd: end}
}

// ForwardRequest describes a moment of FORWARD-3.
type ForwardRequest struct {
	Slot uint64
	// IsResendDue is set once the previous slot's block is imported or late.
	IsResendDue bool
	// ReservedCount of the block limit, or the same share of a lower limit, is not available to bulk transfers.
	ReservedCount int
	// IsHeadFrozen is set if the head shows no inclusions. Each slot then continues where the last one stopped.
	IsHeadFrozen bool
}

// AppendUnsent appends to sent the queued transfers that it has not yet taken for request.Slot, up
// to the block limit in all (FORWARD-3).
func (p *Pool) AppendUnsent(sent []types.SignedTransfer, request ForwardRequest) []types.SignedTransfer {
	p.runLocked(func(view *chain.View) {
		p.startForwardSlot(request)
		if p.isProgressLost {
			p.restoreProgress(sent)
		}
		sent = p.appendContested(sent, request.Slot)
		l := p.newLookup()
		defer l.close()
		limit := p.getForwardLimit(request)
		reservedCount := request.ReservedCount * limit / p.chain.GetBlockLimit()
		for _, q := range p.unsent {
			// If the previous slot is missed, later nonces are not includable without these, so they keep their room.
			if !request.IsResendDue {
				limit -= q.progress.countDeferred()
			}
		}
		sent = l.appendShares(sent, request, limit, BulkThreshold)
		sent = l.appendShares(sent, request, limit-reservedCount, math.MaxInt)
	})
	return sent
}

// restoreProgress marks what was sent in this slot before the queues were reloaded (FORWARD-3, step 2).
// Orphaned transfers stay unmarked (step 1): a receiver whose head included them has dropped its copies.
func (p *Pool) restoreProgress(sent []types.SignedTransfer) {
	p.isProgressLost = false
	for sentIndex, hash := range types.HashTransfers(sent) {
		transfer := &sent[sentIndex].Transfer
		if q := p.queues[transfer.GetSender()]; q != nil && transfer.Nonce >= q.orphanedEndNonce &&
			q.hasTransfer(types.TransferID{Nonce: transfer.Nonce, Hash: hash}) {
			q.progress.markTaken(q.findIndex(transfer.Nonce))
		}
	}
	for _, q := range p.queues {
		q.orphanedEndNonce = 0
	}
}

func (p *Pool) startForwardSlot(request ForwardRequest) {
	previousSlot := p.forwardSlot
	p.forwardSlot = request.Slot
	if request.Slot == previousSlot || request.IsHeadFrozen && len(p.unsent) > 0 {
		return
	}
	p.unsent = maps.Clone(p.queues)
	for _, q := range p.queues {
		if request.Slot == previousSlot+1 {
			q.progress.startNextSlot()
		} else {
			q.progress = forwardProgress{}
		}
	}
}

// appendShares fills sent up to limit, fairly, with at most senderLimit transfers of each sender in the slot.
func (l *lookup) appendShares(sent []types.SignedTransfer, request ForwardRequest, limit, senderLimit int) []types.SignedTransfer {
	if len(sent) >= limit {
		return sent
	}
	var runs []senderRun
	for sender, q := range l.unsent {
		count := len(q.hashes) - q.progress.sentEnd
		if request.IsResendDue {
			count += q.progress.countDeferred()
		}
		if count := min(count, senderLimit-q.progress.takenCount); count > 0 {
			runs = append(runs, senderRun{q.member, sender, count})
		}
	}
	shareFairly(runs, limit-len(sent), request.Slot, len(l.view.HeadState.Core.Members))
	// A slow connection keeps the array that it is writing, so a long list is allocated only once.
	capacity := len(sent) + sumCounts(runs)
	if slotLimit := l.getForwardLimit(request); 2*capacity > slotLimit {
		capacity = max(capacity, slotLimit)
	}
	sent = slices.Grow(sent, capacity-len(sent))
	for _, r := range runs {
		q := l.unsent[r.sender]
		progress, resentCount := &q.progress, 0
		if request.IsResendDue {
			resentCount = min(r.count, progress.countDeferred())
		}
		transfers := l.loadTransfers(q, progress.sentEnd+r.count-resentCount)
		sent = append(append(sent, transfers[progress.resentEnd:][:resentCount]...), transfers[progress.sentEnd:]...)
		progress.resentEnd += resentCount
		progress.takenCount += r.count
		progress.sentEnd = len(transfers)
		if progress.sentEnd == len(q.hashes) && progress.countDeferred() == 0 {
			delete(l.unsent, r.sender)
		}
	}
	return sent
}
