package outbox

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// applyFinalizedView implements readObserver. It advances a sender's finalized nonce over each transfer that
// is its next one. Any other is known already, or follows a gap and is only recorded.
func (s *submitter) applyFinalizedView(view *blockView) error {
	if s.options.OnStatus == nil { // OnStatus gets each result in block order, as its record is stored.
		s.publishResults(view)
	}
	writer := s.store.NewRecordWriter(len(view.transfers))
	hasResult := false
	for offset := range view.transfers {
		transfer := &view.transfers[offset].Transfer
		account := s.store.FindAccount(transfer.Sender)
		isNext := transfer.Nonce == account.FinalizedNonce && transfer.PreviousHash == account.PreviousHash
		if !isNext && transfer.Nonce <= account.FinalizedNonce {
			continue
		}
		r := view.getRecord(offset)
		r.AdvancesNonce = isNext
		if s.queues[r.Sender] != nil {
			s.session.idleSlotCount, hasResult = 0, true
		}
		if stamp, isOther := s.writer.findOtherStamp(view, offset); isOther {
			s.limiter.noteFinalizedStamp(s.getMember(r.Sender), view.id.Position.GetSlot(), stamp)
		}
		if !types.IsIgnored(r.Result) {
			if err := errors.Join(s.compareClaim(&r, writer), s.checkOtherAccounts(&r, transfer.Writer != 0, writer)); err != nil {
				return err
			}
		}
		writer.PutRecord(r)
	}
	writer.Flush()
	s.countIdleFinalizedBlock(view.id.Position.GetSlot(), hasResult)
	return nil
}

// publishResults wakes the callers of a finalized block's payments before its records are stored, which takes longer. It covers
// only own transfers that continue a finalized nonce, so applyFinalizedView is certain to dequeue each of them.
func (s *submitter) publishResults(view *blockView) {
	for sender, offsets := range view.offsetsBySender {
		q := s.queues[sender]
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
		s.callers.flushWakeUps()
	}
}

// checkOtherAccounts precedes the storing of r, an outgoing decision. It ends a payment with its UETR
// that another account of the member has queued, and reports one that another account has settled.
func (s *submitter) checkOtherAccounts(r *storage.Record, hasWriter bool, writer *storage.RecordWriter) error {
	queued := s.entries[r.UETR]
	if r.UETR == (UETR{}) || Payment(r.Payment).isCancellation() || queued != nil && queued.Sender == r.Sender && !queued.isCancelled {
		return nil
	}
	isOtherAccount := func(account uint64) bool { return account != r.Sender && s.hasSameMember(account, r.Sender) }
	switch {
	case queued == nil || !isOtherAccount(queued.Sender):
	case hasWriter && r.Block.Position.IsSegment(): // The ledger ignores every later transfer with the UETR, also one with writer 0.
		writer.Flush() // The frames keep the order in which they were applied.
		s.store.PutRemoval(r.UETR)
	default:
		s.store.PutMetadata(storage.Metadata{Cancelled: []UETR{r.UETR}})
	}
	isPayment := func(r *storage.Record) bool { return r.Amount > 0 && r.Result == types.ResultSettled }
	if !isPayment(r) {
		return nil
	}
	records, err := s.store.FindRecords(r.UETR)
	records = append(records, writer.GetBuffered()...)
	index := slices.IndexFunc(records, func(other storage.Record) bool {
		return other.UETR == r.UETR && isPayment(&other) && isOtherAccount(other.Sender)
	})
	if index >= 0 {
		s.statistics.DuplicateCount++
		s.warnings.logger.Error("two accounts of the member have paid one UETR", "uetr", r.UETR,
			"first_sender", records[index].Sender, "first_id", records[index].ID, "second_sender", r.Sender, "second_id", r.ID)
	}
	return err
}

// readBehindAccounts handles the senders whose finalized account a node reports to be ahead of the file. Nearly always
// the outbox has just not read the latest block. Otherwise their transfers are in history that was skipped.
func (s *submitter) readBehindAccounts(ctx context.Context) error {
	if err := s.reader.task.run(ctx); err != nil {
		return err
	}
	var behind []uint64
	err := s.update(ctx, func() {
		for sender, q := range s.queues {
			if q.isBehind {
				behind = append(behind, sender)
			}
		}
	})
	if err != nil {
		return err
	}
	failures := map[uint64]error{}
	err = s.nodes.Retry(ctx, s.warnings.addRetry, func() (lastFailure error) {
		for _, sender := range behind {
			failures[sender] = s.reader.readAccountHistory(ctx, sender)
			lastFailure = cmp.Or(failures[sender], lastFailure)
		}
		return lastFailure
	})
	if !sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) {
		return err
	}
	return s.update(ctx, func() {
		for sender, failure := range failures {
			if q := s.queues[sender]; q != nil && q.isBehind {
				q.failure = failure
				if errors.Is(failure, sdk.ErrHistoryUnavailable) {
					q.historyError = failure
				}
			}
		}
	})
}
