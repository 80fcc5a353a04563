package state

import (
	"cmp"
	"slices"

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
	t.undo.Evictions = slices.Grow(t.undo.Evictions, evictionSize*min(count, len(t.Core.Ledgers)*types.WindowEntries))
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
	if !t.options.SkipSignatures && !t.options.SkipTransferSignatures && !t.verifyTransfers(body) {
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
