package paymentbatch

import (
	"time"

	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/types"
)

// GetFinalizedTime is for paymentfile.Options.GetFinalizedTime. The genesis block shows no time, because it exists before its own.
func GetFinalizedTime(config types.Config, finalizedSlot uint64) time.Time {
	if finalizedSlot == 0 {
		return time.Time{}
	}
	return statement.GetSlotTime(config, finalizedSlot)
}
