package outbox

import (
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// finalizer stores the results of finalized blocks, and wakes their callers. Only the loop may use it.
type finalizer struct {
	*environment
	payments   *paymentTable
	outgoing   *outgoingReader
	writer     *writer
	gate       *sendGate
	scheduler  *scheduler
	session    *nodeSession
	sequencer  *sequencer
	head       *headReader
	deliveries *deliveryTracker
}

// applyFinalizedView implements readObserver. It advances a sender's finalized nonce over each transfer that
// is its next one. Any other is known already, or follows a gap and is only recorded.
func (f *finalizer) applyFinalizedView(view *blockView) error {
	if f.options.OnStatus == nil { // OnStatus gets each result in block order, as its record is stored.
		f.publishResults(view)
	}
	writer := f.store.NewRecordWriter(len(view.transfers))
	hasResult := false
	for offset := range view.transfers {
		transfer := &view.transfers[offset].Transfer
		account := f.store.FindAccount(transfer.Sender)
		isNext := transfer.Nonce == account.FinalizedNonce && transfer.PreviousHash == account.PreviousHash
		if !isNext && transfer.Nonce <= account.FinalizedNonce {
			continue
		}
		r := view.getRecord(offset)
		r.AdvancesNonce = isNext
		if f.payments.queues[r.Sender] != nil {
			f.session.idleSlotCount, f.session.omission, hasResult = 0, omission{}, true
		}
		if stamp, isOther := f.writer.findOtherStamp(view, offset); isOther {
			f.writer.limiter.noteFinalizedStamp(f.getMember(r.Sender), view.id.Position.GetSlot(), stamp)
		}
		if !types.IsIgnored(r.Result) {
			if err := errors.Join(f.compareClaim(&r, writer), f.checkOtherAccounts(&r, transfer.Writer != 0, writer)); err != nil {
				return err
			}
		}
		writer.PutRecord(r)
	}
	writer.Flush()
	f.session.countIdleFinalizedBlock(view.id.Position.GetSlot(), hasResult)
	return nil
}

// publishResults wakes the callers of a finalized block's payments before its records are stored, which takes longer. It covers
// only own transfers that continue a finalized nonce, so applyFinalizedView is certain to dequeue each of them.
func (f *finalizer) publishResults(view *blockView) {
	for sender, offsets := range view.offsetsBySender {
		q := f.payments.queues[sender]
		if q == nil {
			continue
		}
		for index, offset := range offsets[:min(len(offsets), len(q.pending))] {
			t := q.pending[index]
			if t.isForeign() || t.isCancellation || t.id.Hash() != view.hashes[offset] {
				break
			}
			// With a claim, another outbox may have signed the same transfer for other details.
			if types.IsIgnored(view.results[offset]) || t.entry.needsClaim() {
				continue
			}
			t.block, t.indexInBlock = view.id, view.indices[offset]
			t.entry.result = view.results[offset]
			t.entry.setStage(StageFinalized)
		}
	}
	if len(view.transfers) >= wakeUpGroupSize {
		f.deliveries.callers.flushWakeUps()
	}
}

// checkOtherAccounts precedes the storing of r, an outgoing decision. It ends a payment with its UETR
// that another account of the member has queued, and reports one that another account has settled.
func (f *finalizer) checkOtherAccounts(r *storage.Record, hasWriter bool, writer *storage.RecordWriter) error {
	queued := f.payments.entries[r.UETR]
	if r.UETR == (UETR{}) || Payment(r.Payment).isCancellation() || queued != nil && queued.Sender == r.Sender && !queued.isCancelled {
		return nil
	}
	isOtherAccount := func(account uint64) bool { return account != r.Sender && f.hasSameMember(account, r.Sender) }
	switch {
	case queued == nil || !isOtherAccount(queued.Sender):
	case hasWriter && r.Block.Position.IsSegment(): // The ledger ignores every later transfer with the UETR, also one with writer 0.
		writer.Flush() // The frames keep the order in which they were applied.
		f.store.PutRemoval(r.UETR)
	default:
		f.store.PutMetadata(storage.Metadata{Cancelled: []UETR{r.UETR}})
	}
	isPayment := func(r *storage.Record) bool { return r.Amount > 0 && r.Result == types.ResultSettled }
	if !isPayment(r) {
		return nil
	}
	records, err := f.store.FindRecords(r.UETR)
	records = append(records, writer.GetBuffered()...)
	index := slices.IndexFunc(records, func(other storage.Record) bool {
		return other.UETR == r.UETR && isPayment(&other) && isOtherAccount(other.Sender)
	})
	if index >= 0 {
		f.statistics.DuplicateCount++
		f.warnings.logger.Error("two accounts of the member have paid one UETR", "uetr", r.UETR,
			"first_sender", records[index].Sender, "first_id", records[index].ID, "second_sender", r.Sender, "second_id", r.ID)
	}
	return err
}

// handleReadEnd implements readObserver.
func (f *finalizer) handleReadEnd(members []uint64, finalized types.BlockHeader, proofTime time.Time) {
	if f.writer.advanceCheckedHeights(members, finalized) {
		f.scheduler.unblockQueues()
	}
	for _, member := range members {
		if !f.gate.caughtUp[member] {
			f.gate.caughtUp[member] = f.writer.members[member].hasHeight || f.nodes.IsCurrent(finalized.Position, f.outgoing.followedTime)
			f.head.trigger.notify()
		}
	}
	f.gate.timing.recordReadEnd(proofTime)
	f.gate.resumeGatedQueues()
}
