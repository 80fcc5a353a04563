package state

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// applyTransfers executes the block's transfers and checks their results and signatures (step 4).
func (t *transition) applyTransfers(body *types.BlockBody) error {
	count := body.Transfers.Len()
	if count > t.transferRoom {
		return types.Reject("STF-TRANSFER-1", types.CodeTooManyTransfers, "transfers=%d, expected at most %d", count, t.transferRoom)
	}
	if len(body.Results) != count {
		return types.Reject("STF-TRANSFER-2", types.CodeWrongResultCount, "results=%d, expected %d", len(body.Results), count)
	}
	for index, hash := range body.GetTransferHashes() {
		transfer := body.Transfers.Get(index)
		if err := t.checkSequence(transfer); err != nil {
			return err
		}
		if result := t.getExpectedResult(transfer, body.Results[index]); body.Results[index] != result {
			return types.Reject("STF-TRANSFER-6", types.CodeWrongResult, "results[%d]=%d, expected %d", index, body.Results[index], result)
		}
		t.applyTransfer(transfer, [8]byte(hash[:]), body.Results[index])
	}
	if !t.options.SkipSignatures && !t.verifyTransfers(body) {
		return types.Reject("STF-TRANSFER-7", types.CodeBadTransferSignature, "a signature among transfers=%d does not verify under its sender's key", count)
	}
	return nil
}

// getExpectedResult trusts the results of a replayed block, so that the overlays that follow finality build no index.
func (t *transition) getExpectedResult(transfer *types.TransferRecord, claimed uint8) uint8 {
	if t.options.SkipSignatures && t.options.ComputeRoot == nil {
		return claimed
	}
	return t.computeResult(transfer)
}

// getParties reads a transfer of the state's own block, which has adopted the ledger shape if it has version 3.
func (s *State) getParties(transfer *types.TransferRecord) types.Parties {
	return transfer.GetParties(bool(s.Core.HasLedgers))
}

func (s *State) checkSequence(transfer *types.TransferRecord) error {
	senderIndex := s.getParties(transfer).Sender
	switch sender := s.readAccount(senderIndex, make([]byte, types.AccountSize)); {
	case sender == nil:
		return types.Reject("STF-TRANSFER-3", types.CodeUnknownSender, "sender=%d, expected below %d", senderIndex, s.GetAccountCount())
	case transfer.GetNonce() != sender.GetNonce():
		return types.Reject("STF-TRANSFER-4", types.CodeWrongNonce, "sender=%d: nonce=%d, expected %d", transfer.GetSender(), transfer.GetNonce(), sender.GetNonce())
	case transfer.GetPreviousHash() != sender.GetPreviousHash():
		return types.Reject("STF-TRANSFER-5", types.CodeWrongPreviousHash, "sender=%d: previous_hash=%#x, expected %#x",
			transfer.GetSender(), transfer.GetPreviousHash(), sender.GetPreviousHash())
	}
	return nil
}

// computeResult returns the result that transfer would have, without changing the state (STF-LEDGER-1).
func (s *State) computeResult(transfer *types.TransferRecord) uint8 {
	var senderBuffer, recipientBuffer types.AccountRecord
	parties := s.getParties(transfer)
	sender, recipient := s.readAccount(parties.Sender, senderBuffer[:]), s.readAccount(parties.Recipient, recipientBuffer[:])
	if result, isIgnored := s.checkReference(sender.GetMember(), transfer.GetReference(), &parties); isIgnored {
		return result
	}
	switch {
	case s.Core.Position.GetSlot() > transfer.GetExpirySlot():
		return types.ResultExpired
	case recipient == nil:
		return types.ResultUnknownRecipient
	case !s.Core.IsActiveMember(sender.GetMember()) || !s.Core.IsActiveMember(recipient.GetMember()):
		return types.ResultInactiveMember
	case bool(s.Core.HasLedgers) &&
		(s.isBlocked(sender.GetMember(), parties.Sender, types.SuspendsDebits) || s.isBlocked(recipient.GetMember(), parties.Recipient, types.SuspendsCredits)):
		return types.ResultBlocked
	case transfer.GetAmount() > sender.GetBalance():
		return types.ResultInsufficientFunds
	}
	return types.ResultSettled
}

// applyTransfer consumes the sender's nonce, records a decided reference, and moves the amount if result is settled (STF-LEDGER-1).
func (t *transition) applyTransfer(transfer *types.TransferRecord, hashPrefix [8]byte, result uint8) {
	t.editLedgerFields(transfer.GetSender()).SetSequence(transfer.GetNonce()+1, hashPrefix)
	parties := t.getParties(transfer)
	if result == types.ResultSettled {
		t.moveBalance(parties.Sender, parties.Recipient, transfer.GetAmount())
	}
	t.transferCount++
	if !t.Core.HasLedgers {
		return
	}
	t.Core.SlotTransferCount++
	if reference := transfer.GetReference(); reference != (types.Reference{}) && result != types.ResultDuplicate && result != types.ResultUnchecked {
		var buffer types.AccountRecord
		t.recordReference(t.readAccount(parties.Sender, buffer[:]).GetMember(), reference, parties.Writer)
	}
}

func (s *State) moveBalance(from, to, amount uint64) {
	debited, credited := s.editLedgerFields(from), s.editLedgerFields(to)
	debited.SetBalance(debited.GetBalance() - amount)
	credited.SetBalance(credited.GetBalance() + amount)
}

// AppendSenderKeys appends the key of each transfer's sender to keys. An unknown sender gives 32 zero
// bytes, which have small order.
func (s *State) AppendSenderKeys(keys []byte, transfers types.Transfers) []byte {
	var unknown, buffer types.AccountRecord
	keys = slices.Grow(keys, transfers.Len()*len(types.EdKey{}))
	for index := range transfers.Len() {
		keys = append(keys, cmp.Or(s.readAccount(transfers.Get(index).GetSender(), buffer[:]), &unknown).GetKey()[:]...)
	}
	return keys
}

// unverifiedTransfer locates a transfer of a block whose signature no cache vouches for.
type unverifiedTransfer struct {
	sender, index uint32
	fingerprint   fingerprint
}

// getFingerprintCache returns the cache of single transfers, or nil.
func (t *transition) getFingerprintCache() *SignatureCache {
	if t.options.SkipFingerprints {
		return nil
	}
	return t.options.SignatureCache
}

// listUnverified also reports whether a sender has a key that this block's version refuses.
func (t *transition) listUnverified(body *types.BlockBody) (unverified []unverifiedTransfer, hasWeakKey bool) {
	cache, isVerified := t.getFingerprintCache(), t.options.IsTransferVerified
	var keys []byte
	for partIndex, partRoot := range body.GetPartRoots() {
		part := body.Transfers.GetPart(partIndex)
		keys = t.AppendSenderKeys(keys[:0], part)
		if t.options.SignatureCache.hasPart(partRoot, keys) {
			continue
		}
		unverified = slices.Grow(unverified, body.Transfers.Len()-partIndex*types.PartTransfers)
		for index := range part.Len() {
			transfer, key := part.Get(index), (*types.EdKey)(keys[index*len(types.EdKey{}):])
			if t.refusesWeakKeys() && edverify.HasSmallOrder(key) {
				return nil, true
			}
			if isVerified != nil && isVerified(transfer, key) {
				continue
			}
			if value := cache.computeFingerprint(key, transfer); !cache.hasFingerprint(value) {
				unverified = append(unverified, unverifiedTransfer{uint32(transfer.GetSender()), uint32(partIndex*types.PartTransfers + index), value})
			}
		}
	}
	return unverified, false
}

// verifyTransfers verifies the signatures of the block's transfers (STF-TRANSFER-7). Transfers change no key, so the state has the parent's.
func (t *transition) verifyTransfers(body *types.BlockBody) bool {
	unverified, hasWeakKey := t.listUnverified(body)
	// A batch has one term for each key, so it is cheapest when a sender's transfers are adjacent.
	slices.SortFunc(unverified, func(a, b unverifiedTransfer) int { return cmp.Compare(a.sender, b.sender) })
	hashes := body.GetTransferHashes()
	messages := t.verifier.TransferDomain.ComputeSigningRoots(len(unverified), func(index int) types.Root { return hashes[unverified[index].index] })
	if hasWeakKey || !edverify.VerifyAll(len(unverified), func(index int) (*[32]byte, []byte, *[64]byte) {
		current := &unverified[index]
		return t.GetAccount(uint64(current.sender)).GetKey(), messages[index][:], body.Transfers.Get(int(current.index)).GetSignature()
	}) {
		return false
	}
	for index := range unverified {
		t.getFingerprintCache().addFingerprint(unverified[index].fingerprint)
	}
	return true
}
