package gatewayapi

import "puddlewick.example/puddlewick/sdk"

// Position describes one account, or the sum of several, after the block of Freshness. Amounts are in minor units.
type Position struct {
	Balance uint64 `json:"balance,string"`
	// QueuedDebits sums the QueuedCount payments that have no final result at this gateway.
	QueuedDebits uint64 `json:"queued_debits,string"`
	QueuedCount  int    `json:"queued_payments,string"`
	// Today is nil while the gateway has not read all blocks of the day.
	Today *DayTotals `json:"today"`
	sdk.Freshness
}

// DayTotals sums the settled transfers, issuances and redemptions of one date.
type DayTotals struct {
	Date        string `json:"date"`
	Credits     uint64 `json:"credits,string"`
	Debits      uint64 `json:"debits,string"`
	CreditCount uint64 `json:"credit_count,string"`
	DebitCount  uint64 `json:"debit_count,string"`
}

// Account is the answer of GET /v1/accounts/{index}.
type Account struct {
	Index  uint64 `json:"index,string"`
	Member uint64 `json:"member,string"`
	Position
	// IsDebitBlocked and IsCreditBlocked tell which of its transfers the ledger rejects as blocked.
	IsDebitBlocked  bool `json:"is_debit_blocked"`
	IsCreditBlocked bool `json:"is_credit_blocked"`
}

// MemberPosition is the answer of GET /v1/position.
type MemberPosition struct {
	Member       uint64 `json:"member,string"`
	AccountCount int    `json:"accounts,string"`
	Position
}
