package legacy

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// ListUnfinalized returns the stored payments that neither a record nor a removal follows, by sender and in order.
// Version 0.2.0 could leave some of them out of a snapshot when its disk was full.
func ListUnfinalized(ctx context.Context, scanner *storage.Scanner) (payments []storage.Payment, err error) {
	type numberedPayment struct {
		storage.Payment
		number int
	}
	unfinalized := map[sdk.UETR]numberedPayment{}
	count := 0
	err = scanner.VisitChanges(func(change storage.Change) error {
		for _, payment := range change.Payments {
			unfinalized[payment.UETR] = numberedPayment{payment, count}
			count++
		}
		for _, r := range change.Records {
			if unfinalized[r.UETR].Sender == r.Sender {
				delete(unfinalized, r.UETR)
			}
		}
		if change.Removed != nil {
			delete(unfinalized, *change.Removed)
		}
		return context.Cause(ctx)
	})
	compare := func(a, b numberedPayment) int {
		return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.number, b.number))
	}
	for _, numbered := range slices.SortedFunc(maps.Values(unfinalized), compare) {
		payments = append(payments, numbered.Payment)
	}
	return payments, err
}
