package paymentfile

import (
	"fmt"
	"math/bits"
	"time"
)

// EntryKind is the cause of a change of balance.
type EntryKind string

// The kinds of statement entry.
const (
	EntryTransfer   EntryKind = "transfer"   // A settled transfer.
	EntryIssuance   EntryKind = "issuance"   // Credits Recipient; Sender is ignored.
	EntryRedemption EntryKind = "redemption" // Debits Sender; Recipient is ignored.
)

// Entry is one finalized change of balance. Rejected and expired transfers are not entries.
type Entry struct {
	Kind       EntryKind
	UETR       UETR // Zero if there is none.
	Sender     uint64
	Recipient  uint64
	Amount     uint64
	TransferID string
	BlockSlot  uint64
	Time       time.Time
}

// Balance is an account's balance, in minor units, after the block at Slot.
type Balance struct {
	Amount uint64
	Slot   uint64
	Time   time.Time
}

// Statement lists an account's entries between two balances, in execution order.
// The writers refuse one whose entries do not lead from Opening to Closing.
type Statement struct {
	Account          uint64
	Opening, Closing Balance
	Entries          []Entry
}

// posting is one side of an entry. A transfer to oneself has two postings.
type posting struct {
	*Entry
	isCredit bool
	balance  uint64 // After the posting.
}

// reconcileStatements lets a writer fail before its first byte, without keeping the postings of every statement.
func reconcileStatements(currency Currency, statements []Statement) error {
	for _, statement := range statements {
		if _, err := statement.computePostings(currency); err != nil {
			return err
		}
	}
	return nil
}

// computePostings reconciles the statement.
func (s Statement) computePostings(currency Currency) ([]posting, error) {
	if err := currency.Validate(); err != nil {
		return nil, err
	}
	postings := make([]posting, 0, len(s.Entries))
	balance := s.Opening.Amount
	for index := range s.Entries {
		entry := &s.Entries[index]
		isDebit := entry.Sender == s.Account && (entry.Kind == EntryTransfer || entry.Kind == EntryRedemption)
		isCredit := entry.Recipient == s.Account && (entry.Kind == EntryTransfer || entry.Kind == EntryIssuance)
		if !isDebit && !isCredit {
			return nil, fmt.Errorf("statement entry %d has kind=%q sender=%d recipient=%d, expected a transfer, issuance or redemption of account=%d",
				index, entry.Kind, entry.Sender, entry.Recipient, s.Account)
		}
		previousBalance := balance
		var borrow, carry uint64
		if isDebit {
			balance, borrow = bits.Sub64(balance, entry.Amount, 0)
			postings = append(postings, posting{entry, false, balance})
		}
		if isCredit {
			balance, carry = bits.Add64(balance, entry.Amount, 0)
			postings = append(postings, posting{entry, true, balance})
		}
		// A transfer to oneself changes no balance, so both postings show the same one.
		if isDebit && isCredit {
			postings[len(postings)-2].balance = balance
		} else if borrow+carry != 0 {
			return nil, fmt.Errorf("statement entry %d with amount=%s takes balance=%s out of range, expected complete entries in execution order",
				index, FormatAmount(entry.Amount, currency.Decimals), FormatAmount(previousBalance, currency.Decimals))
		}
	}
	if balance != s.Closing.Amount {
		return nil, fmt.Errorf("statement of account=%d does not reconcile: opening balance plus entries=%s, expected closing balance=%s",
			s.Account, FormatAmount(balance, currency.Decimals), FormatAmount(s.Closing.Amount, currency.Decimals))
	}
	return postings, nil
}
