package outbox

import (
	"cmp"
	"fmt"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// entry is a payment that is, or has been, in the queue.
type entry struct {
	Payment
	sequence uint64
	// transfer is nil if it has none yet. At StageFinalized it is the member's decision, or nil if that is unread.
	transfer   *pendingTransfer
	deliveries *deliveryList
	// replaced, unless nil, is the payment that this void has replaced. A node may hold it, so it can settle until the UETR is decided.
	replaced *Payment
	// stamp is that of its own transfers. It is zero before its first transfer in protocol version 3, and for a claim.
	stamp       storage.Stamp
	stage       Stage
	result      uint8 // At StageFinalized.
	isWaiting   bool  // It is in a waitingList.
	isInstant   bool  // It was queued behind an instant claim.
	isCancelled bool  // A cancellation replaces it.
	// isConflict is set while transfer is unfinalized, and is that of another payment with its UETR.
	isConflict bool
}

// getOrderedPayment returns the payment that was enqueued, also after a void has replaced it.
func (e *entry) getOrderedPayment() *Payment { return cmp.Or(e.replaced, &e.Payment) }

// getStatus returns that of transfer. Only compareEntry tells whether a final one is a caller's result.
func (e *entry) getStatus() sdk.TransferStatus {
	switch {
	case e.transfer == nil || e.isConflict:
		return sdk.TransferStatus{Status: sdk.StatusPending}
	case e.stage == StageFinalized:
		return newFinalStatus(e.transfer.id, *e.transfer.block, uint64(e.transfer.indexInBlock), e.result)
	case e.stage == StageIncluded:
		return newIncludedStatus(e.transfer.id, *e.transfer.block, uint64(e.transfer.indexInBlock))
	}
	return sdk.TransferStatus{ID: e.transfer.id, Status: sdk.StatusPending}
}

// getDecidedPayment returns the terms of transfer at StageFinalized.
func (e *entry) getDecidedPayment() Payment {
	if e.transfer.isForeign() {
		return *e.transfer.foreign
	}
	return e.Payment
}

// updateStage follows a change of transfer. e may be nil, as for a foreign transfer.
func (e *entry) updateStage() {
	switch {
	case e == nil:
	case e.transfer == nil || e.isConflict:
		e.setStage(stageQueued)
	case e.transfer.block != nil && !e.transfer.isIgnored:
		e.setStage(StageIncluded)
	case e.transfer.isAcknowledged:
		e.setStage(StageAcknowledged)
	default:
		e.setStage(stageQueued)
	}
}

// setDecision takes the member's decision, or nil if that is unread. e must have left the queue.
func (e *entry) setDecision(r *storage.Record) {
	if r != nil {
		if e.transfer == nil {
			e.transfer = &pendingTransfer{id: r.ID}
		}
		if decided := Payment(r.Payment); decided != e.Payment {
			e.transfer = &pendingTransfer{id: r.ID, foreign: new(decided)}
		}
		e.transfer.block, e.transfer.indexInBlock, e.result = r.Block, uint32(r.Index), r.Result
	}
	e.isConflict = false
	e.setStage(StageFinalized)
}

// countTransfers includes the claim.
func (e *entry) countTransfers() int {
	if e.isInstant || e.needsClaim() {
		return 2
	}
	return 1
}

func (e *entry) setStage(stage Stage) {
	previous := e.stage
	if previous == StageFinalized { // Callers read such an entry outside the loop, and have acted on it.
		panic(fmt.Sprintf("uetr=%s gets stage=%d, expected no change after its final result", e.UETR, stage))
	}
	e.stage = stage
	for list := e.deliveries; list != nil; list = list.next {
		d := list.delivery
		d.counts[previous]--
		d.counts[stage]++
		if d.getProgress().GetCount(d.stage) == len(d.batch) {
			d.finishDelivery(nil)
		}
	}
}
