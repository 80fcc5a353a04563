package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// applyTransfers checks and executes the block's transfers in order (STF-TRANSFER-1 to STF-TRANSFER-7), except what it leaves to verifyTransfers.
// The accounts of prefetchLength transfers are loaded together.
const prefetchLength = merkle.PrefetchLength / 2

func (e *execution) applyTransfers(block *types.Block) error {
	body, hashes := &block.Body, block.TransferHashes
	if limit := e.processor.GetBlockLimit(&e.StateCore) - int(e.SlotTransferCount); len(body.Transfers) > limit {
		return types.Reject("STF-TRANSFER-1", types.CodeTooManyTransfers, "transfer_count=%d, expected at most %d", len(body.Transfers), limit)
	}
	if len(body.Results) != len(body.Transfers) {
		return types.Reject("STF-TRANSFER-2", types.CodeWrongResultCount, "result_count=%d, expected %d", len(body.Results), len(body.Transfers))
	}
	e.countTransfers(len(body.Transfers))
	checks := make([]verify.TransferCheck, len(body.Transfers))
	for index := range body.Transfers {
		if index%prefetchLength == 0 {
			e.prefetchAccounts(body.Transfers[index:min(index+prefetchLength, len(body.Transfers))])
		}
		signed := &body.Transfers[index]
		sender, result, err := e.applyTransfer(&signed.Transfer, &hashes[index])
		if err != nil {
			return err
		}
		if result != body.Results[index] {
			return types.Reject("STF-TRANSFER-6", types.CodeWrongResult, "transfer %d has result=%d, expected %d", index, body.Results[index], result)
		}
		checks[index] = verify.TransferCheck{Key: &sender.PublicKey, Hash: &hashes[index], Signature: &signed.Signature}
	}
	if e.isTrusted {
		return nil
	}
	if index := slices.IndexFunc(checks, verify.TransferCheck.HasWeakKey); index >= 0 && e.refusesWeakKeys() {
		return types.Reject("STF-TRANSFER-7", types.CodeBadTransferSignature, "the sender of transfer %d has a key of small order", index)
	}
	e.transferChecks = checks
	return nil
}

func (e *execution) prefetchAccounts(transfers []types.SignedTransfer) {
	indices := make([]uint64, 0, merkle.PrefetchLength)
	for index := range transfers {
		sender, recipient := transfers[index].Transfer.GetAccounts(e.version >= types.Version3)
		indices = append(indices, sender, recipient)
	}
	e.Accounts.Prefetch(indices)
}

// verifyTransfers ends STF-TRANSFER-7. It reads nothing that the rest of the transition writes.
func (e *execution) verifyTransfers(block *types.Block) error {
	checks := e.transferChecks
	if len(checks) == 0 {
		return nil
	}
	if e.processor.DropVerified != nil {
		checks = e.processor.DropVerified(block, checks)
	}
	if invalid := e.processor.FindInvalidTransfers(checks); invalid != nil {
		return types.Reject("STF-TRANSFER-7", types.CodeBadTransferSignature, "the signature of transfer hash=%s does not verify", checks[invalid[0]].Hash)
	}
	return nil
}

func (e *execution) countTransfers(transferCount int) {
	if e.version >= types.Version3 {
		e.SlotTransferCount += uint64(transferCount)
	}
}

// applyTransfer consumes the nonce and returns the result (STF-TRANSFER-3 to STF-TRANSFER-5, STF-LEDGER-1). An error leaves the state unchanged.
func (e *execution) applyTransfer(transfer *types.Transfer, hash *types.Root) (sender state.Account, result uint8, err error) {
	senderIndex, recipientIndex := transfer.GetAccounts(e.version >= types.Version3)
	if senderIndex >= e.Accounts.Len() {
		return sender, 0, types.Reject("STF-TRANSFER-3", types.CodeUnknownSender, "sender=%d, expected below %d", senderIndex, e.Accounts.Len())
	}
	sender = e.Accounts.EditAccount(senderIndex)
	if transfer.Nonce != sender.Nonce {
		return sender, 0, types.Reject("STF-TRANSFER-4", types.CodeWrongNonce, "sender=%d nonce=%d, expected %d", senderIndex, transfer.Nonce, sender.Nonce)
	}
	if transfer.PreviousHash != sender.PreviousHash {
		return sender, 0, types.Reject("STF-TRANSFER-5", types.CodeWrongPreviousHash, "sender=%d previous_hash=%#x, expected %#x",
			senderIndex, transfer.PreviousHash, sender.PreviousHash)
	}
	sender.Nonce++
	sender.PreviousHash = hash.GetPrefix()
	if e.version >= types.Version3 && transfer.Reference != (types.Reference{}) {
		switch {
		case e.HasReference(sender.Member, transfer.Reference):
			return sender, types.ResultDuplicate, nil
		case transfer.GetCheckedHeight() < getRequiredHeight(&e.Ledgers[sender.Member], transfer.GetWriter()):
			return sender, types.ResultUnchecked, nil
		}
		e.AddReference(sender.Member, transfer.Reference, transfer.GetWriter())
	}
	return sender, e.decidePayment(transfer, sender, recipientIndex), nil
}

// getRequiredHeight returns the height of the latest entry of another writer that the window has lost.
// A writer that has not searched the chain up to there may be repeating that entry's reference (STF-LEDGER-2).
func getRequiredHeight(ledger *types.MemberLedger, writer uint64) uint64 {
	if writer == ledger.EvictedWriter {
		return ledger.OtherHeight
	}
	return ledger.EvictedHeight
}

// decidePayment moves the amount if it returns ResultSettled.
func (e *execution) decidePayment(transfer *types.Transfer, sender state.Account, recipientIndex uint64) (result uint8) {
	if e.Position.GetSlot() > transfer.ExpirySlot {
		return types.ResultExpired
	}
	if recipientIndex >= e.Accounts.Len() {
		return types.ResultUnknownRecipient
	}
	recipient := e.Accounts.EditAccount(recipientIndex)
	switch {
	case !e.IsActiveMember(sender.Member) || !e.IsActiveMember(recipient.Member):
		return types.ResultInactiveMember
	case e.version >= types.Version3 && (e.IsDebitBlocked(sender.Member, transfer.GetSender()) || e.IsCreditBlocked(recipient.Member, recipientIndex)):
		return types.ResultBlocked
	case transfer.Amount > sender.Balance:
		return types.ResultInsufficientFunds
	}
	sender.Balance -= transfer.Amount
	recipient.Balance += transfer.Amount
	return types.ResultSettled
}
