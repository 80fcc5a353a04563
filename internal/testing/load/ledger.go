package load

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// ledger replays the balances and nonces of the finalized chain. It shares no
// logic with a client or with the reference, and verifies no signature or root.
type ledger struct {
	slot           uint64
	root           types.Root
	accounts       []ledgerAccount
	isMemberActive []bool
	// rootBySlot has the replayed blocks, so that two finalized chains are detected.
	rootBySlot map[uint64]types.Root
}

type ledgerAccount struct{ balance, nonce, member uint64 }

func newLedger(initial *consensus.Snapshot) *ledger {
	l := &ledger{slot: initial.Block.Header.Position.Unreviewed(), root: initial.Block.Root(), rootBySlot: map[uint64]types.Root{}}
	for _, account := range initial.State.Accounts {
		l.accounts = append(l.accounts, ledgerAccount{account.Balance, account.Nonce, account.Member})
	}
	for _, member := range initial.State.Core.Members {
		l.isMemberActive = append(l.isMemberActive, member.IsActive)
	}
	return l
}

// applyBlock replays the next finalized block, and returns the first difference from it.
func (l *ledger) applyBlock(block sdk.Block) (firstError error) {
	if block.ParentRoot != l.root {
		firstError = fmt.Errorf("P1: finalized block=%s at slot=%d conflicts with finalized block=%s at slot=%d", block.Root, block.Position.Unreviewed(), l.root, l.slot)
	}
	l.slot, l.root, l.rootBySlot[block.Position.Unreviewed()] = block.Position.Unreviewed(), block.Root, block.Root
	for index := range block.Body.Transfers {
		err := l.applyTransfer(&block.Body.Transfers[index].Transfer, block.Body.Results[index])
		if err != nil && firstError == nil {
			firstError = fmt.Errorf("transfer at slot=%d index=%d: %w", block.Position.Unreviewed(), index, err)
		}
	}
	for _, signed := range block.Body.Operations {
		err := l.applyOperation(signed.Operation)
		if err != nil && firstError == nil {
			firstError = fmt.Errorf("operation at slot=%d: %w", block.Position.Unreviewed(), err)
		}
	}
	return firstError
}

// applyTransfer follows STF-LEDGER-1, and compares the block's result with its own.
func (l *ledger) applyTransfer(transfer *types.Transfer, result uint8) error {
	if transfer.Sender >= uint64(len(l.accounts)) || transfer.Nonce != l.accounts[transfer.Sender].nonce {
		return fmt.Errorf("STF-TRANSFER-4: nonce=%d is not the next one of sender=%d", transfer.Nonce, transfer.Sender)
	}
	sender, expected := &l.accounts[transfer.Sender], types.ResultSettled
	sender.nonce++
	switch {
	case l.slot > transfer.ExpirySlot:
		expected = types.ResultExpired
	case transfer.Recipient >= uint64(len(l.accounts)):
		expected = types.ResultUnknownRecipient
	case !l.isMemberActive[sender.member] || !l.isMemberActive[l.accounts[transfer.Recipient].member]:
		expected = types.ResultInactiveMember
	case transfer.Amount > sender.balance:
		expected = types.ResultInsufficientFunds
	default:
		sender.balance -= transfer.Amount
		l.accounts[transfer.Recipient].balance += transfer.Amount
	}
	if result != expected {
		return fmt.Errorf("STF-TRANSFER-6: result=%d, expected %d", result, expected)
	}
	return nil
}

func (l *ledger) applyOperation(operation types.Operation) error {
	payload, err := consensus.DecodePayload(operation)
	if err != nil {
		return err
	}
	switch payload := payload.(type) {
	case *types.Issue:
		return l.changeBalance(payload.Account, payload.Amount)
	case *types.Redeem:
		return l.changeBalance(payload.Account, -payload.Amount)
	case *types.AdmitMember:
		l.isMemberActive = append(l.isMemberActive, true)
	case *types.RemoveMember:
		if payload.Member >= uint64(len(l.isMemberActive)) {
			return fmt.Errorf("GOV-REMOVE-1: member=%d does not exist", payload.Member)
		}
		l.isMemberActive[payload.Member] = false
	case *types.OpenAccounts:
		if operation.Member >= uint64(len(l.isMemberActive)) {
			return fmt.Errorf("GOV-2: member=%d does not exist", operation.Member)
		}
		l.accounts = append(l.accounts, slices.Repeat([]ledgerAccount{{member: operation.Member}}, len(payload.PublicKeys))...)
	}
	return nil
}

// changeBalance adds difference modulo 2^64.
func (l *ledger) changeBalance(account, difference uint64) error {
	if account >= uint64(len(l.accounts)) {
		return fmt.Errorf("account=%d does not exist", account)
	}
	l.accounts[account].balance += difference
	return nil
}

// compareAccounts checks a node's accounts at the ledger's slot.
func (l *ledger) compareAccounts(accounts []types.Account) error {
	if len(accounts) != len(l.accounts) {
		return fmt.Errorf("account count=%d, expected %d", len(accounts), len(l.accounts))
	}
	for index, actual := range accounts {
		if expected := l.accounts[index]; actual.Balance != expected.balance || actual.Nonce != expected.nonce {
			return fmt.Errorf("account=%d has balance=%d and nonce=%d, expected %d and %d", index, actual.Balance, actual.Nonce, expected.balance, expected.nonce)
		}
	}
	return nil
}
