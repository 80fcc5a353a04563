package paymentfile

import (
	"cmp"
	"fmt"
	"iter"
	"math/big"
	"time"
)

// Status is the state of a transfer. All but unknown, pending and included are final.
type Status string

// The statuses of a transfer.
const (
	StatusPending  Status = "pending"
	StatusIncluded Status = "included"
	StatusSettled  Status = "settled"
	StatusRejected Status = "rejected"
	StatusExpired  Status = "expired"
	// StatusUnverified is described by UnverifiedExplanation.
	StatusUnverified Status = "unverified"
	// StatusUnknown is that of a run that ended without the payment's status. It may have settled, or not even be stored.
	StatusUnknown Status = "unknown"
)

// UnverifiedExplanation tells the reader of a report what StatusUnverified means. It fits one AddtlInf.
const UnverifiedExplanation = "a transfer with this UETR and amount settled; its accounts or details could not be compared"

// isoStatusCodes reports an included transfer as pending, not as accepted
// (ACSP), because its block may be reverted or may reject it. An unverified
// payment is pending too, because RJCT would invite a second payment.
var isoStatusCodes = map[Status]string{
	StatusPending: "PDNG", StatusIncluded: "PDNG", StatusSettled: "ACSC", StatusRejected: "RJCT",
	StatusExpired: "RJCT", StatusUnverified: "PDNG", StatusUnknown: "PDNG",
}

// Result is the outcome of one payment.
type Result struct {
	Payment
	TransferID string
	Status     Status
	Reason     string    // Such as "insufficient_funds"; empty if there is none.
	ISOReason  string    // Unless empty, it replaces the ISO 20022 code that Reason or Status gives a rejection.
	BlockSlot  uint64    // Zero if no block includes the transfer.
	Time       time.Time // The block's time; zero if there is no block.
}

// GetISOStatus returns ACSC, PDNG, or RJCT with its ExternalStatusReason1Code.
func (r Result) GetISOStatus() (status, reason string) {
	status = isoStatusCodes[r.Status]
	if status == "RJCT" {
		reason = cmp.Or(r.ISOReason, isoReasonCodes[cmp.Or(r.Reason, string(r.Status))], "NARR")
	}
	return status, reason
}

// SumPaid returns the count of the settled payments, and their total in major units. An outbox's queue can exceed uint64.
func SumPaid(results iter.Seq[Result], currency Currency) (count int, total string) {
	var sum, amount big.Int
	for result := range results {
		if result.Status == StatusSettled {
			count++
			sum.Add(&sum, amount.SetUint64(result.Amount))
		}
	}
	return count, insertDecimalPoint(sum.String(), currency.Decimals)
}

func validateResults(results iter.Seq[Result], currency Currency) error {
	for result := range results {
		if isoStatusCodes[result.Status] == "" {
			return fmt.Errorf("result uetr=%s has status=%q, expected unknown, pending, included, settled, rejected, expired or unverified", result.UETR, result.Status)
		}
	}
	return currency.Validate()
}
