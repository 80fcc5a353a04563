package pool

import (
	"cmp"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// bulkQueueTransfers is the length from which a queue must leave an eighth of the pool to others.
const bulkQueueTransfers = 1024

// submission is the processing of one batch.
type submission struct {
	*Pool
	*Chain
	batch *Batch
	// held has the batch's transfers that are in the log although they are not queued.
	held map[types.TransferID][]heldlog.Record
	// isOverflowing has the batch's transfers that wait in the log for room in the queues (HOLD-2).
	isOverflowing map[types.TransferID]bool
	// extended has the detached senders whose queues the batch has extended, each with its next nonce.
	extended map[uint64]uint64

	staleCount        int
	memberStaleCounts map[uint64]int
}

func (s *submission) countStale() {
	for sender, detached := range s.detached {
		if account := s.Head.GetAccount(sender); account != nil {
			s.staleCount += detached.staleCount
			s.memberStaleCounts[account.GetMember()] += detached.staleCount
		}
	}
}

// checkCapacity enforces the pool's capacity limits for a sender of member whose queue has queueLength transfers (SUBMIT-9).
func (s *submission) checkCapacity(member, queueLength uint64) error {
	limit, memberLimit := s.limit, s.limit/2
	if queueLength >= bulkQueueTransfers {
		limit, memberLimit = limit-limit/8, memberLimit-memberLimit/8
	}
	count, memberCount := s.count+s.staleCount, s.memberCounts[member]+s.memberStaleCounts[member]
	if count >= limit || memberCount >= memberLimit {
		return types.Reject("SUBMIT-9", types.CodePoolFull, "the pool has %d transfers, %d of them of member=%d, expected fewer than %d and %d",
			count, memberCount, member, limit, memberLimit)
	}
	return nil
}

// Submit validates transfers and holds the accepted ones (SUBMIT-2 to SUBMIT-9). Before it passes on an answer, the caller must
// hold the predecessors that the batch needs (HOLD-5) and sync the log (HOLD-1). The returned error is fatal.
func (p *Pool) Submit(current *Chain, batch *Batch) ([]Answer, error) {
	p.ScheduleChecks(batch, current.Head, current.Finalized)
	batch.Verify()
	ids := batch.GetIDs()
	var unqueued, checked []types.TransferID
	for index, id := range ids {
		if senderNonce := id.GetSenderNonce(); !IsUsed(current.Finalized, senderNonce) && batch.checks[index].isChecked {
			if p.hasOverflow {
				checked = append(checked, id)
			}
			if p.detached[senderNonce.Sender].staleCount > 0 || current.Inclusions[senderNonce] != nil {
				unqueued = append(unqueued, id)
			}
		}
	}
	held, err := p.findHeld(unqueued)
	isOverflowing, overflowErr := p.findPending(current, checked)
	if err := cmp.Or(err, overflowErr, p.discountSuperseded(current)); err != nil {
		return nil, err
	}
	s := &submission{
		Pool: p, Chain: current, batch: batch, held: held, isOverflowing: isOverflowing, extended: map[uint64]uint64{}, memberStaleCounts: map[uint64]int{},
	}
	batch.predecessors = map[uint64]predecessorRange{}
	s.countStale()
	p.log.Reserve(len(ids))
	answers := make([]Answer, len(ids))
	for index, id := range ids {
		wasChainHeld := s.isChainHeld(id.GetSenderNonce().Sender)
		answers[index] = s.submitTransfer(index, id)
		answers[index].ID = id
		s.trackPredecessors(&answers[index], wasChainHeld)
	}
	maps.DeleteFunc(s.extended, func(sender, nonce uint64) bool {
		return nonce < p.detached[sender].minNonce || nonce > p.detached[sender].maxNonce
	})
	if len(s.extended) == 0 {
		return answers, nil
	}
	if err := p.enqueueSenders(current.Head, s.extended); err != nil {
		return nil, err
	}
	return answers, p.fillWindow(current.Head, p.getWindow())
}

func newRejection(rule string, code types.Code, format string, arguments ...any) Answer {
	return Answer{Err: types.Reject(rule, code, format, arguments...)}
}

func (s *submission) submitTransfer(index int, id types.TransferID) Answer {
	transfer, senderNonce := s.batch.transfers.Get(index), id.GetSenderNonce()
	// A version 2 block could still include the transfer, and would read a writer as a part of the account.
	parties := transfer.GetParties(bool(s.Finalized.Core.HasLedgers))
	account := s.Head.GetAccount(parties.Sender)
	if account == nil {
		return newRejection("SUBMIT-2", types.CodeUnknownSender, "sender=%d, expected below %d", parties.Sender, s.Head.GetAccountCount())
	}
	if IsUsed(s.Finalized, senderNonce) {
		if answer := s.answerFinalized(id); answer.Status != StatusSuperseded {
			return answer
		}
		return newRejection("SUBMIT-3", types.CodeNonceReused, "a different finalized transfer of sender=%d has nonce=%d",
			senderNonce.Sender, senderNonce.Nonce)
	}
	inclusion, isVerified := s.Inclusions[senderNonce], s.batch.checks[index].isValid
	if !isVerified && (inclusion == nil || inclusion.Transfer != *transfer) {
		return newRejection("SUBMIT-4", types.CodeBadSignature, "the signature does not verify under the key of sender=%d on this chain", senderNonce.Sender)
	}
	if inclusion != nil && inclusion.Hash == id.GetHash() {
		s.holdIncluded(id, transfer, account.GetKey(), isVerified)
		return Answer{Status: StatusIncluded, Inclusion: inclusion}
	}
	expectedNonce, expectedHash := s.getExpected(senderNonce.Sender, account)
	switch {
	case s.isQueued(senderNonce, id.GetHash()):
		return Answer{Status: StatusPending}
	case senderNonce.Nonce < expectedNonce:
		return newRejection("SUBMIT-5", types.CodeNonceConflict, "a different transfer of sender=%d has nonce=%d", senderNonce.Sender, senderNonce.Nonce)
	case s.isOverflowing[id]:
		return Answer{Status: StatusPending}
	case s.Head.GetAccount(parties.Recipient) == nil:
		return newRejection("SUBMIT-6", types.CodeUnknownRecipient, "recipient=%d, expected below %d", parties.Recipient, s.Head.GetAccountCount())
	case parties.Recipient >= s.Finalized.GetAccountCount():
		return newRejection("SUBMIT-10", types.CodeRecipientNotFinalized, "recipient=%d exists only in unfinalized blocks", parties.Recipient)
	case s.hasOverflow:
		return newRejection("SUBMIT-9", types.CodePoolFull, "a reorg or a restart returned more transfers than pool-transfers=%d", s.limit)
	case senderNonce.Nonce > expectedNonce:
		return Answer{Err: types.Reject("SUBMIT-7", types.CodeNonceGap, "nonce=%d, expected %d", senderNonce.Nonce, expectedNonce),
			ExpectedNonce: expectedNonce}
	case transfer.GetPreviousHash() != expectedHash:
		return newRejection("SUBMIT-8", types.CodeWrongPreviousHash, "previous_hash=%#x, expected %#x", transfer.GetPreviousHash(), expectedHash)
	}
	// A stale transfer that is signed again keeps its room.
	isRenewal := len(s.held[id]) > 0
	if err := s.checkCapacity(account.GetMember(), expectedNonce-account.GetNonce()); err != nil && !isRenewal {
		return Answer{Err: err}
	}
	s.log.Append(transfer, account.GetKey())
	s.enqueueTransfer(account, transfer, id.GetHash(), true)
	if detached, isDetached := s.detached[senderNonce.Sender]; isDetached {
		renewedCount := min(len(s.held[id]), 1, detached.staleCount)
		detached.staleCount -= renewedCount
		s.staleCount -= renewedCount
		s.memberStaleCounts[account.GetMember()] -= renewedCount
		s.detached[senderNonce.Sender] = detached
		s.extended[senderNonce.Sender] = senderNonce.Nonce + 1
	}
	return Answer{Status: StatusPending, IsFirstSubmission: !isRenewal}
}

// findPending returns those of ids whose status is pending. The log also has superseded and stale transfers.
func (p *Pool) findPending(current *Chain, ids []types.TransferID) (map[types.TransferID]bool, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	answers, err := p.StartStatusQuery(current, ids, nil).Finish()
	isPending := map[types.TransferID]bool{}
	for _, answer := range answers {
		isPending[answer.ID] = answer.Err == nil && answer.Status == StatusPending
	}
	return isPending, err
}

// holdIncluded appends a transfer of the head's chain to the log unless it is there (SUBMIT-5).
func (s *submission) holdIncluded(id types.TransferID, transfer *types.TransferRecord, key *types.EdKey, isVerified bool) {
	for _, record := range s.held[id] {
		if *record.GetTransfer() == *transfer {
			return
		}
	}
	if !isVerified {
		key = &types.EdKey{}
	}
	s.log.Append(transfer, key)
	s.held[id] = append(s.held[id], heldlog.Record(slices.Concat(transfer[:], key[:])))
}
