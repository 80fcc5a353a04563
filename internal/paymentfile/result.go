package paymentfile

import (
	"fmt"
	"iter"
	"time"
)

// Status is the state of a transfer. Settled, rejected and expired are final.
type Status string

// The statuses of a transfer.
const (
	StatusPending  Status = "pending"
	StatusIncluded Status = "included"
	StatusSettled  Status = "settled"
	StatusRejected Status = "rejected"
	StatusExpired  Status = "expired"
)

// isoStatusCodes reports an included transfer as pending, not as accepted
// (ACSP), because its block may be reverted or may reject it.
var isoStatusCodes = map[Status]string{
	StatusPending: "PDNG", StatusIncluded: "PDNG", StatusSettled: "ACSC", StatusRejected: "RJCT", StatusExpired: "RJCT",
}

// Result is the outcome of one payment.
type Result struct {
	Payment
	TransferID string
	Status     Status
	Reason     string    // Such as "insufficient_funds"; empty if there is none.
	BlockSlot  uint64    // Zero if no block includes the transfer.
	Time       time.Time // The block's time; zero if there is no block.
}

func validateResults(results iter.Seq[Result], currency Currency) error {
	for result := range results {
		if isoStatusCodes[result.Status] == "" {
			return fmt.Errorf("result uetr=%s has status=%q, expected pending, included, settled, rejected or expired", result.UETR, result.Status)
		}
	}
	return currency.Validate()
}
