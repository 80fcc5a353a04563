package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// applyTransfers implements STF-TRANSFER-1 to STF-TRANSFER-7.
func (e *execution) applyTransfers(block *types.Block) error {
	body, hashes := &block.Body, block.TransferHashes
	if limit := e.processor.GetBlockLimit(&e.StateCore); len(body.Transfers) > limit {
		return types.Reject("STF-TRANSFER-1", "too_many_transfers", "transfer_count=%d, expected at most %d", len(body.Transfers), limit)
	}
	if len(body.Results) != len(body.Transfers) {
		return types.Reject("STF-TRANSFER-2", "wrong_result_count", "result_count=%d, expected %d", len(body.Results), len(body.Transfers))
	}
	checks := make([]verify.TransferCheck, len(body.Transfers))
	for index := range body.Transfers {
		signed := &body.Transfers[index]
		sender, result, err := e.applyTransfer(&signed.Transfer, &hashes[index])
		if err != nil {
			return err
		}
		if result != body.Results[index] {
			return types.Reject("STF-TRANSFER-6", "wrong_result", "transfer %d has result=%d, expected %d", index, body.Results[index], result)
		}
		checks[index] = verify.TransferCheck{Key: &sender.PublicKey, Hash: &hashes[index], Signature: &signed.Signature}
	}
	if e.isTrusted {
		return nil
	}
	if index := slices.IndexFunc(checks, verify.TransferCheck.HasWeakKey); index >= 0 && e.refusesWeakKeys() {
		return types.Reject("STF-TRANSFER-7", "bad_transfer_signature", "the sender of transfer %d has a key of small order", index)
	}
	if e.processor.DropVerified != nil {
		checks = e.processor.DropVerified(block, checks)
	}
	if invalid := e.processor.FindInvalidTransfers(checks); invalid != nil {
		return types.Reject("STF-TRANSFER-7", "bad_transfer_signature", "the signature of transfer hash=%s does not verify", checks[invalid[0]].Hash)
	}
	return nil
}

// applyTransfer implements STF-TRANSFER-3 to STF-TRANSFER-5 and STF-LEDGER-1. An error leaves the state unchanged.
func (e *execution) applyTransfer(transfer *types.Transfer, hash *types.Root) (sender *types.Account, result uint8, err error) {
	if transfer.Sender >= e.Accounts.Len() {
		return nil, 0, types.Reject("STF-TRANSFER-3", "unknown_sender", "sender=%d, expected below %d", transfer.Sender, e.Accounts.Len())
	}
	sender = e.Accounts.GetMutable(transfer.Sender)
	if transfer.Nonce != sender.Nonce {
		return nil, 0, types.Reject("STF-TRANSFER-4", "wrong_nonce", "sender=%d nonce=%d, expected %d", transfer.Sender, transfer.Nonce, sender.Nonce)
	}
	if transfer.PreviousHash != sender.PreviousHash {
		return nil, 0, types.Reject("STF-TRANSFER-5", "wrong_previous_hash", "sender=%d previous_hash=%#x, expected %#x",
			transfer.Sender, transfer.PreviousHash, sender.PreviousHash)
	}
	sender.Nonce++
	sender.PreviousHash = hash.GetPrefix()
	if e.Slot > transfer.ExpirySlot {
		return sender, types.ResultExpired, nil
	}
	if transfer.Recipient >= e.Accounts.Len() {
		return sender, types.ResultUnknownRecipient, nil
	}
	recipient := e.Accounts.GetMutable(transfer.Recipient)
	if !e.IsActiveMember(sender.Member) || !e.IsActiveMember(recipient.Member) {
		return sender, types.ResultInactiveMember, nil
	}
	if transfer.Amount > sender.Balance {
		return sender, types.ResultInsufficientFunds, nil
	}
	sender.Balance -= transfer.Amount
	recipient.Balance += transfer.Amount
	return sender, types.ResultSettled, nil
}
