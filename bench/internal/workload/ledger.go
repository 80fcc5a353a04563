package workload

import (
	"fmt"

	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
)

// Ledger has the expected accounts after a set of generated transfers. Their order does not
// matter, because only traffic.UnfundedAmount can exceed a balance in a benchmark.
type Ledger []Account

// Account is the part of an account that transfers change.
type Account struct{ Balance, Nonce uint64 }

// NewLedger returns the genesis accounts.
func NewLedger(accountCount, initialBalance uint64) Ledger {
	ledger := make(Ledger, accountCount)
	for index := range ledger {
		ledger[index].Balance = initialBalance
	}
	return ledger
}

// ApplyTransfer consumes a nonce and moves the amount, unless it is unfunded.
func (l Ledger) ApplyTransfer(transfer types.Transfer) {
	l[transfer.Sender].Nonce++
	if transfer.Amount != traffic.UnfundedAmount {
		l[transfer.Sender].Balance -= transfer.Amount
		l[transfer.Recipient].Balance += transfer.Amount
	}
}

// CheckAccount compares a node's answer with the ledger.
func (l Ledger) CheckAccount(index uint64, actual Account) error {
	if actual != l[index] {
		return fmt.Errorf("account=%d is %+v, expected %+v", index, actual, l[index])
	}
	return nil
}
