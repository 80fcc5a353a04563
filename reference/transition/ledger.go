package transition

import (
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

func (t *blockTransition) processTransfers() error {
	transfers, results, accounts := t.block.Body.Transfers, t.block.Body.Results, t.state.Accounts
	if uint64(len(transfers)) > t.Config.MaxTransfersPerBlock {
		return rule.Errorf("STF-TRANSFER-1", "too_many_transfers", "transfer count=%d, expected at most %d", len(transfers), t.Config.MaxTransfersPerBlock)
	}
	if len(results) != len(transfers) {
		return rule.Errorf("STF-TRANSFER-2", "wrong_result_count", "result count=%d, expected %d", len(results), len(transfers))
	}

	for index, signed := range transfers {
		transfer := signed.Transfer
		if transfer.Sender >= uint64(len(accounts)) {
			return rule.Errorf("STF-TRANSFER-3", "unknown_sender", "transfers[%d].sender=%d, expected below %d", index, transfer.Sender, len(accounts))
		}
		sender := accounts[transfer.Sender]
		if transfer.Nonce != sender.Nonce {
			return rule.Errorf("STF-TRANSFER-4", "wrong_nonce", "transfers[%d].nonce=%d, expected %d", index, transfer.Nonce, sender.Nonce)
		}
		if transfer.PreviousHash != sender.PreviousHash {
			return rule.Errorf("STF-TRANSFER-5", "wrong_previous_hash", "transfers[%d].previous_hash=%#x, expected %#x", index, transfer.PreviousHash, sender.PreviousHash)
		}
		result := applyTransfer(t.state, transfer)
		if t.isProposal {
			results[index] = result
		}
		if results[index] != result {
			return rule.Errorf("STF-TRANSFER-6", "wrong_result", "results[%d]=%d, expected %d", index, results[index], result)
		}
	}

	if index := parallel.FindInvalid(len(transfers), func(index int) bool {
		signed := &transfers[index]
		return t.isProposal || types.VerifyEd(accounts[signed.Transfer.Sender].PublicKey, &signed.Transfer, t.GenesisRoot, signed.Signature)
	}); index >= 0 {
		return rule.Errorf("STF-TRANSFER-7", "bad_transfer_signature", "transfers[%d].signature does not verify under the key of account=%d", index, transfers[index].Transfer.Sender)
	}
	return nil
}

// applyTransfer implements STF-LEDGER-1.
func applyTransfer(state *types.State, transfer types.Transfer) (result uint8) {
	sender := &state.Accounts[transfer.Sender]
	sender.Nonce++
	sender.PreviousHash = transfer.ID().NextPreviousHash()
	if state.Core.Slot > transfer.ExpirySlot {
		return types.ResultExpired
	}
	if transfer.Recipient >= uint64(len(state.Accounts)) {
		return types.ResultUnknownRecipient
	}
	recipient := &state.Accounts[transfer.Recipient]
	if !isActiveMember(&state.Core, sender.Member) || !isActiveMember(&state.Core, recipient.Member) {
		return types.ResultInactiveMember
	}
	if transfer.Amount > sender.Balance {
		return types.ResultInsufficientFunds
	}
	sender.Balance -= transfer.Amount
	recipient.Balance += transfer.Amount
	return types.ResultSettled
}
