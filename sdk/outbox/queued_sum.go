package outbox

import (
	"context"
	"math"

	"puddlewick.example/puddlewick/protocol/types"
)

// QueuedSum describes one account's payments without a final result. Amount is in minor units, and stops at 2^64-1.
type QueuedSum struct {
	Count  int
	Amount uint64
}

// SumQueued returns a QueuedSum for each sender that has payments without a final result. It omits transfers of zero.
// A cancelled payment counts until its UETR is decided, because its void can lose.
// A payment that has left the queue is in a block up to finalized, so a balance from that position on accounts for it.
func (o *Outbox) SumQueued(ctx context.Context) (_ map[uint64]QueuedSum, finalized types.Position, _ error) {
	sums := map[uint64]QueuedSum{}
	err := o.updateState(ctx, func() {
		for _, e := range o.payments.entries {
			if sum, amount := sums[e.Sender], e.getOrderedPayment().Amount; amount > 0 {
				sums[e.Sender] = QueuedSum{sum.Count + 1, sum.Amount + min(amount, math.MaxUint64-sum.Amount)}
			}
		}
	})
	if err != nil {
		return nil, finalized, err
	}
	return sums, o.verifier.GetProvedPosition(), nil
}
