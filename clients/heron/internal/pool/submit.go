package pool

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// signatureVerdict is the result of verifying a submission before the pool is locked.
type signatureVerdict uint8

const (
	verdictUnknown signatureVerdict = iota
	verdictValid
	verdictInvalid
)

// maxLockedSubmissions bounds the disk reads for which a batch delays an import (NET-PRIORITY-1).
const maxLockedSubmissions = 512

// maxBufferedPredecessors bounds the memory for the predecessors of HOLD-5, whose count grows with a stall (NODE-MEMORY-1).
const maxBufferedPredecessors = 1024

// submission is one batch in progress.
type submission struct {
	*lookup
	// held lists the transfers to append to the log.
	held []store.LoggedTransfer
	// heldEnds maps a sender to a nonce below which the head's unfinalized transfers are all held.
	heldEnds map[uint64]uint64
	// verifiedState holds the keys under which the verdicts were reached.
	verifiedState *state.State
	needsSync     bool
	accepted      []types.TransferID
}

// Submit implements SUBMIT-2 to SUBMIT-10. Whatever it acknowledges is fsynced (HOLD-1).
func (p *Pool) Submit(transfers []types.SignedTransfer) []Status {
	return p.SubmitIfReady(transfers, func() error { return nil })
}

// SubmitIfReady is Submit, but refuses transfers with the error that checkReady returns after the wait for the chain (SYNC-RETURN-2).
func (p *Pool) SubmitIfReady(transfers []types.SignedTransfer, checkReady func() error) []Status {
	hashes := types.HashTransfers(transfers)
	s := &submission{heldEnds: map[uint64]uint64{}}
	verdicts := p.verifySubmitted(s, transfers, hashes)
	statuses := make([]Status, len(transfers))
	for start := 0; start < len(transfers); start += maxLockedSubmissions {
		p.runLocked(func(*chain.View) {
			s.lookup, s.held = p.newLookup(), p.heldBuffer
			defer s.releaseBuffers()
			notReady := checkReady()
			clear(s.heldEnds)
			for index := start; index < min(start+maxLockedSubmissions, len(transfers)); index++ {
				submitted := &entry{transfers[index], hashes[index]}
				if notReady != nil {
					statuses[index] = Status{ID: submitted.getID(), Err: notReady}
				} else {
					statuses[index] = s.submitTransfer(submitted, verdicts[index])
				}
			}
			s.flushHeld()
		})
	}
	if len(s.accepted) > 0 {
		p.Hooks.OnAccepted(s.accepted)
	}
	if s.needsSync {
		p.chain.Store.HeldLog.Sync()
	}
	return statuses
}

// releaseBuffers ends a locked part. The lookup's block entries grow with a stall, and many
// submissions may wait for their next part (NODE-MEMORY-1).
func (s *submission) releaseBuffers() {
	s.close()
	s.heldBuffer = s.held[:0]
	s.lookup, s.held = nil, nil
}

// verifySubmitted verifies, in one batch and without a lock, the signatures that are needed and new.
func (p *Pool) verifySubmitted(s *submission, transfers []types.SignedTransfer, hashes []ssz.Hash) []signatureVerdict {
	verdicts := make([]signatureVerdict, len(transfers))
	var indices []int
	p.runLocked(func(view *chain.View) {
		s.verifiedState = view.HeadState
		for index := range transfers {
			transfer := &transfers[index].Transfer
			if account := view.HeadState.GetAccount(transfer.GetSender()); account != nil && !isNonceFinalized(view, transfer.GetSender(), transfer.Nonce) {
				verdicts[index] = verdictValid
				if !p.isVerified(&transfers[index], &account.PublicKey) {
					indices = append(indices, index)
				}
			}
		}
	})
	for _, index := range p.chain.Rules.FindInvalidTransfers(s.verifiedState, transfers, hashes, indices) {
		verdicts[index] = verdictInvalid
	}
	return verdicts
}

func (s *submission) isSignatureValid(submitted *entry, account *types.Account, verdict signatureVerdict) bool {
	if verdict != verdictUnknown && s.verifiedState.GetAccount(submitted.Transfer.GetSender()).PublicKey == account.PublicKey {
		return verdict == verdictValid
	}
	return s.chain.Rules.VerifyTransfer(&account.PublicKey, submitted.hash, &submitted.Signature)
}

func (s *submission) holdTransfer(submitted *entry, verifiedKey types.EdKey) {
	s.held = append(s.held, store.LoggedTransfer{SignedTransfer: submitted.SignedTransfer, VerifiedKey: verifiedKey})
	s.needsSync = true
}

// flushHeld appends s.held to the log, without an fsync.
func (s *submission) flushHeld() {
	s.chain.Store.HeldLog.Append(s.held)
	s.held = s.held[:0]
}

func (s *submission) submitTransfer(submitted *entry, verdict signatureVerdict) Status {
	transfer, head := &submitted.Transfer, s.view.HeadState
	id := submitted.getID()
	refuse := func(ruleID string, code rule.Code, format string, arguments ...any) Status {
		return Status{ID: id, Err: rule.NewError(ruleID, code, format, arguments...)}
	}
	// A reorg can undo the upgrade until it is final, and an earlier version would read the words as other accounts.
	sender, recipient := transfer.GetAccounts(s.view.FinalizedState.HasLedgers())
	account := head.GetAccount(sender)
	if account == nil {
		return refuse("SUBMIT-2", rule.CodeUnknownSender, "sender=%d, expected below %d", sender, head.Accounts.Len())
	}
	if isNonceFinalized(s.view, id.Sender, id.Nonce) {
		if status := s.getFinalizedStatus(id); status.Stage != StageSuperseded {
			return status
		}
		return refuse("SUBMIT-3", rule.CodeNonceReused, "a different finalized transfer has nonce=%d", id.Nonce)
	}
	inclusion, isIncluded := s.findIncluded(id)
	if s.isUnreadable(id, inclusion) {
		return newUnavailableStatus(id)
	}
	isValid := s.isSignatureValid(submitted, account, verdict)
	if !isValid && (!isIncluded || inclusion.Transfer.Signature != submitted.Signature) {
		return refuse("SUBMIT-4", rule.CodeBadSignature, "the signature does not verify under the key of sender=%d on this chain", id.Sender)
	}
	if isIncluded {
		s.needsSync = true
		isHeld := s.holdPredecessors(id)
		if !isHeld {
			return newUnavailableStatus(id)
		}
		if isValid {
			s.holdTransfer(submitted, account.PublicKey)
		} else if s.findHeld(id) == nil {
			s.holdTransfer(submitted, unknownKey)
		}
		return Status{ID: id, Stage: StageIncluded, Inclusion: inclusion}
	}
	q := s.queues[id.Sender]
	if q == nil {
		q = newQueue(id.Sender, account)
	}
	expected := q.getEnd()
	if q.hasTransfer(id) || q.isTruncated && s.isHeldAndValid(id, account) {
		s.needsSync = true // The request that stored it may not have fsynced yet.
		return Status{ID: id}
	}
	isSignedAgain := q.staleCount > 0 && id.Nonce == expected.nonce && s.findHeld(id) != nil
	totalLimit, memberLimit := s.getLimits(q)
	switch {
	case id.Nonce < expected.nonce:
		return refuse("SUBMIT-5", rule.CodeNonceConflict, "a different transfer has nonce=%d; the expected nonce is %d", id.Nonce, expected.nonce)
	case !head.HasAccount(recipient):
		return refuse("SUBMIT-6", rule.CodeUnknownRecipient, "recipient=%d, expected below %d", recipient, head.Accounts.Len())
	case !s.view.FinalizedState.HasAccount(recipient):
		return refuse("SUBMIT-10", rule.CodeRecipientNotFinalized,
			"recipient=%d is not finalized yet, so a reorg could give its index to another member", recipient)
	case q.isTruncated:
		return refuse("SUBMIT-9", rule.CodePoolFull, "the queue of sender=%d continues on disk, past the limit of %d transfers", id.Sender, s.getCapacity())
	case id.Nonce > expected.nonce:
		status := refuse("SUBMIT-7", rule.CodeNonceGap, "nonce=%d, expected %d", id.Nonce, expected.nonce)
		status.ExpectedNonce = expected.nonce
		return status
	case transfer.PreviousHash != expected.previousHash:
		return refuse("SUBMIT-8", rule.CodeWrongPreviousHash, "previous_hash=%#x, expected %#x", transfer.PreviousHash, expected.previousHash)
	case !isSignedAgain && (s.queuedCount+s.staleCount >= totalLimit || s.memberCounts[q.member] >= memberLimit):
		return refuse("SUBMIT-9", rule.CodePoolFull, "the queues hold %d transfers and member=%d has %d, expected fewer than %d and %d",
			s.queuedCount+s.staleCount, q.member, s.memberCounts[q.member], totalLimit, memberLimit)
	}
	if len(q.hashes) == 0 { // Otherwise they were held with the queue's first transfer.
		isHeld := s.holdPredecessors(id)
		if !isHeld {
			return newUnavailableStatus(id)
		}
	}
	if isSignedAgain {
		s.addToStaleCounts(q, -1)
	}
	s.acceptedCount.Add(1)
	s.accepted = append(s.accepted, id)
	s.holdTransfer(submitted, account.PublicKey)
	s.appendSubmitted(q, submitted)
	s.hasAccepted, s.lastAcceptedSlot = true, s.chain.GetClockSlot()
	if q.hasOthers {
		s.extendQueue(q, s.getCursor(q.sender))
	}
	return Status{ID: id}
}

// holdPredecessors holds the unfinalized transfers of the head's chain before id (HOLD-5). It reports
// false if one is in a damaged block. It logs them by ascending nonce, so that neither such a block
// nor a crash leaves a held transfer without its predecessors.
func (s *submission) holdPredecessors(id types.TransferID) bool {
	firstNonce, isReadable := s.findFirstMissingNonce(id)
	if !isReadable {
		return false
	}
	for start := firstNonce; start < id.Nonce; start += maxBufferedPredecessors {
		if !s.holdIncludedRange(id.Sender, start, min(start+maxBufferedPredecessors, id.Nonce)) {
			return false
		}
		if len(s.held) >= maxBufferedPredecessors {
			s.flushHeld()
		}
	}
	s.heldEnds[id.Sender] = max(s.heldEnds[id.Sender], id.Nonce+1)
	return true
}

// findFirstMissingNonce returns the nonce of id's first predecessor that is neither finalized nor held,
// or id.Nonce. The search ends at a held one, since its own predecessors are held too.
func (s *submission) findFirstMissingNonce(id types.TransferID) (nonce uint64, isReadable bool) {
	for nonce = id.Nonce; nonce > s.heldEnds[id.Sender] && !isNonceFinalized(s.view, id.Sender, nonce-1); nonce-- {
		// A logged transfer that differs from the head's has been indexed by advanceQueues or reloadQueues.
		if s.chain.Store.HeldLog.HasUnindexed(id.Sender, nonce-1) {
			break
		}
		inclusion := s.transfers.Find(id.Sender, nonce-1)
		if inclusion == nil {
			return 0, false
		}
		if s.findHeld(types.TransferID{Sender: id.Sender, Nonce: nonce - 1, Hash: ssz.Root(&inclusion.Transfer.Transfer)}) != nil {
			break
		}
	}
	return nonce, true
}

// holdIncludedRange holds sender's transfers of the head's chain from startNonce to before endNonce.
// It reports false, and holds nothing, if one is in a damaged block.
func (s *submission) holdIncludedRange(sender, startNonce, endNonce uint64) bool {
	missing := make([]types.SignedTransfer, 0, endNonce-startNonce)
	for nonce := startNonce; nonce < endNonce; nonce++ {
		inclusion := s.transfers.Find(sender, nonce)
		if inclusion == nil {
			return false
		}
		missing = append(missing, inclusion.Transfer)
	}
	indices := make([]int, len(missing))
	for index := range indices {
		indices[index] = index
	}
	invalid := s.chain.Rules.FindInvalidTransfers(s.view.HeadState, missing, types.HashTransfers(missing), indices)
	for index, transfer := range missing {
		key := *s.view.HeadState.Accounts.GetKey(int(sender))
		if _, isInvalid := slices.BinarySearch(invalid, index); isInvalid {
			key = unknownKey
		}
		s.holdTransfer(&entry{SignedTransfer: transfer}, key)
	}
	return true
}

// unknownKey is stored for a signature that only an earlier key verified; isStale verifies it again.
var unknownKey types.EdKey

func (s *submission) isHeldAndValid(id types.TransferID, account *types.Account) bool {
	held := s.findHeld(id)
	return held != nil && !held.IsSuperseded && !s.isStale(held, &account.PublicKey)
}

// getLimits implements SUBMIT-9: a bulk file leaves an eighth of each limit to other accounts.
func (s *submission) getLimits(q *queue) (totalLimit, memberLimit int) {
	totalLimit = s.getCapacity()
	memberLimit = totalLimit / 2
	if len(q.hashes) >= BulkThreshold {
		return totalLimit - totalLimit/8, memberLimit - memberLimit/8
	}
	return totalLimit, memberLimit
}
