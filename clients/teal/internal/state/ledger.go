package state

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// applyTransfers implements step 4.
func (t *transition) applyTransfers(body *types.BlockBody) error {
	count := body.Transfers.Len()
	if uint64(count) > t.verifier.MaxTransfersPerBlock {
		return types.Reject("STF-TRANSFER-1", types.CodeTooManyTransfers, "transfers=%d, expected at most %d", count, t.verifier.MaxTransfersPerBlock)
	}
	if len(body.Results) != count {
		return types.Reject("STF-TRANSFER-2", types.CodeWrongResultCount, "results=%d, expected %d", len(body.Results), count)
	}
	for index, hash := range body.GetTransferHashes() {
		transfer := body.Transfers.Get(index)
		if err := t.checkSequence(transfer); err != nil {
			return err
		}
		if result := t.computeResult(transfer); body.Results[index] != result {
			return types.Reject("STF-TRANSFER-6", types.CodeWrongResult, "results[%d]=%d, expected %d", index, body.Results[index], result)
		}
		t.applyTransfer(transfer, [8]byte(hash[:]), body.Results[index])
	}
	if !t.options.SkipSignatures && !t.verifyTransfers(body) {
		return types.Reject("STF-TRANSFER-7", types.CodeBadTransferSignature, "a signature among transfers=%d does not verify under its sender's key", count)
	}
	return nil
}

func (s *State) checkSequence(transfer *types.TransferRecord) error {
	switch sender := s.readAccount(transfer.GetSender(), make([]byte, types.AccountSize)); {
	case sender == nil:
		return types.Reject("STF-TRANSFER-3", types.CodeUnknownSender, "sender=%d, expected below %d", transfer.GetSender(), s.GetAccountCount())
	case transfer.GetNonce() != sender.GetNonce():
		return types.Reject("STF-TRANSFER-4", types.CodeWrongNonce, "sender=%d: nonce=%d, expected %d", transfer.GetSender(), transfer.GetNonce(), sender.GetNonce())
	case transfer.GetPreviousHash() != sender.GetPreviousHash():
		return types.Reject("STF-TRANSFER-5", types.CodeWrongPreviousHash, "sender=%d: previous_hash=%#x, expected %#x",
			transfer.GetSender(), transfer.GetPreviousHash(), sender.GetPreviousHash())
	}
	return nil
}

// computeResult implements the decision of STF-LEDGER-1.
func (s *State) computeResult(transfer *types.TransferRecord) uint8 {
	var senderBuffer, recipientBuffer types.AccountRecord
	switch sender, recipient := s.readAccount(transfer.GetSender(), senderBuffer[:]), s.readAccount(transfer.GetRecipient(), recipientBuffer[:]); {
	case s.Core.Slot > transfer.GetExpirySlot():
		return types.ResultExpired
	case recipient == nil:
		return types.ResultUnknownRecipient
	case !s.Core.IsActiveMember(sender.GetMember()) || !s.Core.IsActiveMember(recipient.GetMember()):
		return types.ResultInactiveMember
	case transfer.GetAmount() > sender.GetBalance():
		return types.ResultInsufficientFunds
	}
	return types.ResultSettled
}

// applyTransfer implements the effect of STF-LEDGER-1.
func (t *transition) applyTransfer(transfer *types.TransferRecord, hashPrefix [8]byte, result uint8) {
	t.editLedgerFields(transfer.GetSender()).SetSequence(transfer.GetNonce()+1, hashPrefix)
	if result == types.ResultSettled {
		t.moveBalance(transfer.GetSender(), transfer.GetRecipient(), transfer.GetAmount())
	}
	t.transferCount++
}

func (s *State) moveBalance(from, to, amount uint64) {
	debited, credited := s.editLedgerFields(from), s.editLedgerFields(to)
	debited.SetBalance(debited.GetBalance() - amount)
	credited.SetBalance(credited.GetBalance() + amount)
}

// verifyTransfers implements STF-TRANSFER-7. Transfers change no key, so the state has the parent's.
func (t *transition) verifyTransfers(body *types.BlockBody) bool {
	type position struct{ sender, index uint32 }
	unverified := make([]position, 0, body.Transfers.Len())
	cache := t.options.SignatureCache
	fingerprints := cache.computeFingerprints(t.State, body.Transfers)
	for index := range body.Transfers.Len() {
		if cache != nil && *cache.getEntry(fingerprints[index]) == fingerprints[index] {
			continue
		}
		transfer := body.Transfers.Get(index)
		if isVerified := t.options.IsTransferVerified; isVerified == nil || !isVerified(transfer, t.GetAccount(transfer.GetSender()).GetKey()) {
			unverified = append(unverified, position{uint32(transfer.GetSender()), uint32(index)})
		}
	}
	// A batch has one term for each key, so it is cheapest when a sender's transfers are adjacent.
	slices.SortFunc(unverified, func(a, b position) int { return cmp.Compare(a.sender, b.sender) })
	hashes := body.GetTransferHashes()
	messages := t.verifier.TransferDomain.ComputeSigningRoots(len(unverified), func(index int) types.Root { return hashes[unverified[index].index] })
	if !edverify.VerifyAll(len(unverified), func(index int) (*[32]byte, []byte, *[64]byte) {
		current := unverified[index]
		return t.GetAccount(uint64(current.sender)).GetKey(), messages[index][:], body.Transfers.Get(int(current.index)).GetSignature()
	}) {
		return false
	}
	for _, verified := range fingerprints {
		*cache.getEntry(verified) = verified
	}
	return true
}
