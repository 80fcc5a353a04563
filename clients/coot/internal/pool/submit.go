package pool

import (
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// submission is one transfer of a batch.
type submission struct {
	LogEntry
	// checkedKey is the key against which the signature was checked, or nil.
	checkedKey *types.EdKey
	isValid    bool
	// origin and receivedAt, a monotonic time, are a candidate's.
	origin     quotaKey
	receivedAt time.Duration
}

// SubmitTransfers checks and holds transfers in order (SUBMIT-2 to SUBMIT-9), and returns once what it acknowledges is durable (HOLD-1).
func (p *Pool) SubmitTransfers(transfers []types.SignedTransfer) (answers []Answer, err error) {
	answers, submittedAt := make([]Answer, len(transfers)), p.clock.Elapsed()
	// The parts have equal lengths, because FindInvalid may delay a short one.
	partCount := (len(transfers) + maxPartLength - 1) / maxPartLength
	for part := 0; part < partCount && err == nil; part++ {
		start, end := part*len(transfers)/partCount, (part+1)*len(transfers)/partCount
		err = p.submitPart(transfers[start:end], answers[start:end], submittedAt)
		p.HandleQueued()
	}
	p.log.Sync()
	return answers, err
}

func (p *Pool) submitPart(transfers []types.SignedTransfer, answers []Answer, submittedAt time.Duration) (err error) {
	submissions := make([]submission, len(transfers))
	for index, hash := range types.HashTransfers(transfers) {
		submissions[index].LogEntry = LogEntry{Signed: transfers[index], Hash: hash}
	}
	// Signatures are verified without the lock. If a key changes meanwhile, the second pass checks that sender's again.
	p.verifyWithoutLock(submissions, false)
	p.withLock(func() {
		checks, checked := p.listChecks(submissions)
		markInvalid(checked, p.chain.Processor.FindRefusedTransfers(checks))
		err = p.acceptBatch(submissions, answers, submittedAt)
	})
	return err
}

func (p *Pool) verifyWithoutLock(submissions []submission, isUrgent bool) {
	var checks []verify.TransferCheck
	var checked []*submission
	p.withLock(func() { checks, checked = p.listChecks(submissions) })
	markInvalid(checked, p.batcher.FindInvalid(checks, isUrgent))
}

// listChecks returns the signatures that SUBMIT-4 needs and that have not been checked under the head's key.
func (p *Pool) listChecks(submissions []submission) (checks []verify.TransferCheck, checked []*submission) {
	for index := range submissions {
		current := &submissions[index]
		transfer := &current.Signed.Transfer
		account := p.view.HeadState.Accounts.Get(transfer.GetSender())
		if account == nil || current.checkedKey != nil && *current.checkedKey == account.PublicKey ||
			isPassed(p.view.FinalizedState, transfer.GetSender(), transfer.Nonce) {
			continue
		}
		current.checkedKey, current.isValid = &account.PublicKey, true
		if !p.hasVerified(&current.Signed, current.checkedKey) {
			checks = append(slices.Grow(checks, len(submissions)-index), current.makeCheck(current.checkedKey))
			checked = append(slices.Grow(checked, len(submissions)-index), current)
		}
	}
	return checks, checked
}

func markInvalid(checked []*submission, invalid []int) {
	for _, index := range invalid {
		checked[index].isValid = false
	}
}

func (p *Pool) acceptBatch(submissions []submission, answers []Answer, submittedAt time.Duration) error {
	lookups, ids := make([]lookup, len(submissions)), make([]types.TransferID, len(submissions))
	for index := range submissions {
		ids[index] = submissions[index].getID()
	}
	isIncluded := func(id types.TransferID) bool { return isPassed(p.view.HeadState, id.Sender, id.Nonce) }
	if err := p.lookUpIDs(ids, isIncluded, func(index int, found lookup) { lookups[index] = found }); err != nil {
		return err
	}
	p.queues.memberShare = p.queues.computeMemberShare()
	p.countStale()
	held := &heldBatch{p, make([]LogEntry, 0, len(submissions))}
	relinked, isOnDisk := map[uint64]bool{}, p.findInOverflow(submissions)
	for index := range submissions {
		current, isWritten := &submissions[index], false
		answers[index], isWritten = p.acceptTransfer(current, lookups[index], isOnDisk, held)
		if isWritten && !lookups[index].isSame {
			p.Arrivals.noteArrival(ids[index], submittedAt)
		}
		// An included transfer is behind the head, so it cannot link anything to the queue.
		if isWritten && !lookups[index].isSame && p.irregular[current.Signed.Transfer.GetSender()].hasUnlinked {
			relinked[current.Signed.Transfer.GetSender()] = true
		}
	}
	held.flushEntries()
	if len(relinked) > 0 {
		p.reloadQueues(relinked)
	}
	return nil
}

// acceptTransfer answers one transfer and queues it if it is new. isWritten says that it was added to held.
func (p *Pool) acceptTransfer(current *submission, found lookup, isOnDisk map[types.Root]bool, held *heldBatch) (answer Answer, isWritten bool) {
	transfer, accounts := &current.Signed.Transfer, &p.view.HeadState.Accounts
	id := current.getID()
	refuse := func(code types.Code, format string, arguments ...any) (Answer, bool) {
		return newItemError(id, code, format, arguments...), false
	}
	// Until a version 3 block is final, a block that reads the whole words could still include the transfer.
	sender, recipient := transfer.GetAccounts(p.view.HasFinalizedVersion3())
	account := accounts.Get(sender)
	if account == nil {
		return refuse(types.CodeUnknownSender, "SUBMIT-2: sender=%d, expected below %d", sender, accounts.Len())
	}
	if isPassed(p.view.FinalizedState, id.Sender, id.Nonce) {
		if found.Block != nil && !found.isSame {
			return refuse(types.CodeNonceReused, "SUBMIT-3: another finalized transfer of sender=%d has nonce=%d", id.Sender, id.Nonce)
		}
		return found.getFinalAnswer(id), false
	}
	if !current.isValid && (!found.isSame || found.Signed != current.Signed) {
		return refuse(types.CodeBadSignature, "SUBMIT-4: the signature does not verify under the key of sender=%d on this chain", id.Sender)
	}
	if id.Nonce < account.Nonce && found.Block == nil {
		return refuse(types.CodeSyncing, "%v", errHeadChanged)
	}
	if found.isSame {
		digest := merkle.HashBytes(current.Signed.AppendTo(make([]byte, 0, types.SignedTransferBytes)))
		if p.resubmitted.Contains(digest) {
			return found.getIncludedAnswer(id), false
		}
		if err := held.addSubmission(current, account); err != nil {
			return refuse(types.CodeSyncing, "%v", err)
		}
		p.resubmitted.Add(digest, struct{}{})
		return found.getIncludedAnswer(id), true
	}
	expected := p.queues.getTail(id.Sender, account)
	if p.queues.lists[id.Sender].findHash(id.Nonce, id.Hash) != nil || isOnDisk[id.Hash] {
		return Answer{ID: id, Status: StatusPending}, false
	}
	switch {
	case id.Nonce < expected.nonce:
		return refuse(types.CodeNonceConflict, "SUBMIT-5: another transfer of sender=%d has nonce=%d", id.Sender, id.Nonce)
	case recipient >= accounts.Len():
		return refuse(types.CodeUnknownRecipient, "SUBMIT-6: recipient=%d, expected below %d", recipient, accounts.Len())
	case recipient >= p.view.FinalizedState.Accounts.Len():
		return refuse(types.CodeRecipientNotFinalized, "SUBMIT-10: recipient=%d, expected below the finalized account count %d",
			recipient, p.view.FinalizedState.Accounts.Len())
	case id.Nonce > expected.nonce:
		answer = newItemError(id, types.CodeNonceGap, "SUBMIT-7: nonce=%d, expected %d", id.Nonce, expected.nonce)
		answer.ExpectedNonce = expected.nonce
		return answer, false
	case transfer.PreviousHash != expected.previousHash:
		return refuse(types.CodeWrongPreviousHash, "SUBMIT-8: previous_hash=%#x, expected %#x", transfer.PreviousHash, expected.previousHash)
	}
	if err := p.reserveRoom(id, account); err != nil {
		return refuse(types.CodePoolFull, "%v", err)
	}
	if err := held.addSubmission(current, account); err != nil {
		return refuse(types.CodeSyncing, "%v", err)
	}
	p.queues.appendItem(account, item{SignedTransfer: current.Signed, hash: current.Hash})
	if p.queues.overflows[id.Sender] != nil {
		isOnDisk[id.Hash] = true
	}
	p.forwarding.noteQueued(id)
	return Answer{ID: id, Status: StatusPending}, true
}

// countStale counts the stale transfers that no new signature has replaced.
func (p *Pool) countStale() {
	clear(p.staleCounts)
	for sender, marked := range p.irregular {
		if account := p.view.HeadState.Accounts.Get(sender); account != nil && marked.staleEnd > 0 {
			p.staleCounts[account.Member] += int(marked.staleEnd - min(marked.staleEnd, p.queues.getTail(sender, account).nonce))
		}
	}
}

// reserveRoom applies SUBMIT-9 to the transfer that follows its sender's queue.
func (p *Pool) reserveRoom(id types.TransferID, account *state.Account) error {
	if id.Nonce < p.irregular[id.Sender].staleEnd {
		p.staleCounts[account.Member]-- // It takes the place of a stale one.
		return nil
	}
	totalLimit, memberLimit := p.queues.maxItemCount, p.queues.maxItemCount/2
	if id.Nonce-account.Nonce >= bulkQueueLength {
		totalLimit, memberLimit = totalLimit-totalLimit/8, memberLimit-memberLimit/8
	}
	totalCount, memberCount := p.queues.countAll(), p.queues.countMember(account.Member)+p.staleCounts[account.Member]
	for _, staleCount := range p.staleCounts {
		totalCount += staleCount
	}
	if totalCount >= totalLimit || memberCount >= memberLimit {
		return fmt.Errorf("SUBMIT-9: %d transfers are held, %d of them of member=%d; the limits for this sender are %d and %d",
			totalCount, memberCount, account.Member, totalLimit, memberLimit)
	}
	return nil
}
