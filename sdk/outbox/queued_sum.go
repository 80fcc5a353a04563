package outbox

import (
	"context"
	"math"
)

// QueuedSum describes one account's payments without a final result. Amount is in minor units, and stops at 2^64-1.
type QueuedSum struct {
	Count  int
	Amount uint64
}

// SumQueued returns a QueuedSum for each sender that has payments without a final result. It omits transfers of zero.
func (o *Outbox) SumQueued(ctx context.Context) (map[uint64]QueuedSum, error) {
	sums := map[uint64]QueuedSum{}
	err := o.update(ctx, func() {
		for _, e := range o.submitter.entries {
			if sum := sums[e.Sender]; e.Amount > 0 {
				sums[e.Sender] = QueuedSum{sum.Count + 1, sum.Amount + min(e.Amount, math.MaxUint64-sum.Amount)}
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return sums, nil
}
