package load

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// ledger replays the balances, nonces and references of the finalized chain. It shares no
// logic with a client or with the reference, and verifies no signature or root.
type ledger struct {
	position       types.Position
	root           types.Root
	accounts       []ledgerAccount
	isMemberActive []bool
	// members stay as they are in a block before version 3.
	members []*memberLedger
	// rootByPosition has the replayed blocks, so that two finalized chains are detected.
	rootByPosition map[types.Position]types.Root
}

type ledgerAccount struct{ balance, nonce, member uint64 }

func newLedger(initial *consensus.Snapshot) *ledger {
	l := &ledger{position: initial.Block.Header.Position, root: initial.Block.Root(), rootByPosition: map[types.Position]types.Root{}}
	for _, account := range initial.State.Accounts {
		l.accounts = append(l.accounts, ledgerAccount{account.Balance, account.Nonce, account.Member})
	}
	core := &initial.State.Core
	for index, member := range core.Members {
		l.isMemberActive = append(l.isMemberActive, member.IsActive)
		if len(core.Ledgers) == 0 {
			l.members = append(l.members, newMemberLedger())
		} else {
			l.members = append(l.members, loadMemberLedger(&core.Ledgers[index], initial.State.GetWindow(uint64(index))))
		}
	}
	return l
}

// applyBlock replays the next finalized block, and returns the first difference from it.
func (l *ledger) applyBlock(block sdk.Block) (firstError error) {
	if block.ParentRoot != l.root {
		firstError = fmt.Errorf("P1: finalized block=%s at position=%d conflicts with finalized block=%s at position=%d",
			block.Root, block.Position, l.root, l.position)
	}
	l.position, l.root = block.Position, block.Root
	l.rootByPosition[block.Position] = block.Root
	for index := range block.Body.Transfers {
		err := l.applyTransfer(&block.Body.Transfers[index].Transfer, block.Height, block.Body.Results[index])
		if err != nil && firstError == nil {
			firstError = fmt.Errorf("transfer at position=%d index=%d: %w", block.Position, index, err)
		}
	}
	for _, signed := range block.Body.Operations {
		err := l.applyOperation(signed.Operation)
		if err != nil && firstError == nil {
			firstError = fmt.Errorf("operation at position=%d: %w", block.Position, err)
		}
	}
	return firstError
}

// applyTransfer compares the block's result with its own.
func (l *ledger) applyTransfer(transfer *types.Transfer, height uint64, result uint8) error {
	sender, _ := transfer.GetAccounts(l.position)
	if sender >= uint64(len(l.accounts)) || transfer.Nonce != l.accounts[sender].nonce {
		return fmt.Errorf("STF-TRANSFER-4: nonce=%d is not the next one of sender=%d", transfer.Nonce, sender)
	}
	l.accounts[sender].nonce++
	if expected := l.executeTransfer(transfer, height); result != expected {
		return fmt.Errorf("STF-TRANSFER-6: result=%d, expected %d", result, expected)
	}
	return nil
}

// executeTransfer follows STF-LEDGER-1.
func (l *ledger) executeTransfer(transfer *types.Transfer, height uint64) (result uint8) {
	senderIndex, recipientIndex := transfer.GetAccounts(l.position)
	sender := &l.accounts[senderIndex]
	if l.position.IsSegment() {
		if result, isIgnored := l.members[sender.member].decideReference(transfer, height); isIgnored {
			return result
		}
	}
	if l.position.GetSlot() > transfer.ExpirySlot {
		return types.ResultExpired
	}
	if recipientIndex >= uint64(len(l.accounts)) {
		return types.ResultUnknownRecipient
	}
	recipient := &l.accounts[recipientIndex]
	switch {
	case !l.isMemberActive[sender.member] || !l.isMemberActive[recipient.member]:
		return types.ResultInactiveMember
	case l.members[sender.member].isDebitBlocked(senderIndex) || l.members[recipient.member].isCreditBlocked(recipientIndex):
		return types.ResultBlocked
	case transfer.Amount > sender.balance:
		return types.ResultInsufficientFunds
	}
	sender.balance -= transfer.Amount
	recipient.balance += transfer.Amount
	return types.ResultSettled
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
		l.members = append(l.members, newMemberLedger())
	case *types.SuspendMember:
		if payload.Member >= uint64(len(l.members)) {
			return fmt.Errorf("GOV-SUSPEND-1: member=%d does not exist", payload.Member)
		}
		l.members[payload.Member].suspension = payload.Suspension
	case *types.BlockAccounts:
		if operation.Member >= uint64(len(l.members)) {
			return fmt.Errorf("GOV-2: member=%d does not exist", operation.Member)
		}
		member := l.members[operation.Member]
		member.debitBlocked, member.creditBlocked = payload.DebitBlocked, payload.CreditBlocked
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

// compareAccounts checks a node's accounts at the ledger's position.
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
