package outbox

import (
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// entry is a payment that is, or has been, in the queue.
type entry struct {
	Payment
	sequence uint64
	// transfer is nil if it has none yet.
	transfer   *pendingTransfer
	deliveries *deliveryList
	// stamp is that of its own transfers. It is zero before its first signature in protocol version 3, and for a claim.
	stamp  storage.Stamp
	stage  Stage
	result uint8 // At StageFinalized.
	// isConflict is set if another payment has its UETR.
	isConflict   bool
	hasPaidTerms bool // At StageFinalized, transfer has its accounts and amount.
	isUnverified bool // At StageFinalized, the details of transfer are unknown.
	isWaiting    bool // It is in a waitingList.
	isInstant    bool // It was queued behind an instant claim.
	isCancelled  bool // A cancellation replaces it.
	// hasConflictingClaim is set if the finalized claim for its terms has other details.
	hasConflictingClaim bool
}

func (e *entry) getStatus() sdk.TransferStatus {
	switch {
	case e.stage == StageFinalized && e.isConflict:
		return conflictStatus
	case e.stage == StageFinalized:
		return qualifyStatus(e.getChainStatus(), e.isUnverified)
	case e.stage == StageIncluded:
		return newIncludedStatus(e.transfer.id, *e.transfer.block, uint64(e.transfer.indexInBlock))
	case e.transfer == nil || e.isConflict:
		return sdk.TransferStatus{Status: sdk.StatusPending}
	}
	return sdk.TransferStatus{ID: e.transfer.id, Status: sdk.StatusPending}
}

func (e *entry) getChainStatus() sdk.TransferStatus {
	return newFinalStatus(e.transfer.id, *e.transfer.block, uint64(e.transfer.indexInBlock), e.result)
}

// getCallerStatus is getStatus for a caller that waits with payment. The entry's business details may be another caller's.
func (e *entry) getCallerStatus(payment Payment) sdk.TransferStatus {
	if e.stage == StageFinalized && !e.isVoid() && !payment.hasSameTerms(e.Payment) { // The caller has waited for a void, which has lost.
		return conflictStatus
	}
	if e.hasPaidTerms && !payment.hasDigest() {
		return e.getChainStatus()
	}
	return qualifyStatus(e.getStatus(), payment.isUnverifiedBy(e.Payment))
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

// setResult follows the decision r of its own account.
func (e *entry) setResult(r *storage.Record) {
	if e.stage == StageFinalized {
		return // publishResults has set it, and a caller may be reading it.
	}
	if e.transfer == nil || e.transfer.id != r.ID {
		e.transfer = &pendingTransfer{id: r.ID}
	}
	e.transfer.block, e.transfer.indexInBlock = r.Block, uint32(r.Index)
	decided := Payment(r.Payment)
	if e.isVoid() {
		e.Payment = decided
	}
	e.result = r.Result
	e.isConflict = e.hasConflictingClaim || e.conflictsWith(decided)
	e.isUnverified = e.isUnverifiedBy(decided)
	e.hasPaidTerms = e.hasSameTerms(decided)
	e.setStage(StageFinalized)
}

// setConflict follows a decision of another account.
func (e *entry) setConflict() {
	if e.stage != StageFinalized {
		e.isConflict = true
		e.setStage(StageFinalized)
	}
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
