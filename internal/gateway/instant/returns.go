package instant

import (
	"context"
	"errors"
	"math"
	"slices"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// MaxReturnNumber bounds the returns of one payment, each of which looks up all earlier ones.
const MaxReturnNumber = 1000

func readReturn(text string, options paymentfile.Options, id ReturnID) (*paymentfile.InstantMessage, error) {
	message, err := paymentfile.ReadReturn(text, options)
	switch {
	case err != nil:
		return nil, describeReadError(err)
	case id.Number == 0 || id.Number > MaxReturnNumber:
		return nil, newInvalidError("number=%d, expected 1 to %d", id.Number, MaxReturnNumber)
	case message.Original.UETR != (sdk.UETR{}) && message.Original.UETR != id.OriginalUETR:
		return nil, newInvalidError("OrgnlUETR=%s, expected that of the returned payment, %s", message.Original.UETR, id.OriginalUETR)
	}
	return message, nil
}

// Return is Pay for a pacs.004. The ledger decides each number once, and a return needs the
// decisions of all lower ones. So the returns of all gateways together never exceed the original.
func (s *Service) Return(ctx context.Context, id ReturnID, text string, options MessageOptions) (Report, error) {
	message, err := readReturn(text, s.getPayerOptions(options), id)
	if err != nil {
		return Report{}, err
	}
	var account, receivedAmount uint64
	err = s.retryAfterCatchUp(ctx, func() (err error) {
		account, receivedAmount, err = s.findOriginal(ctx, id)
		return err
	})
	if err != nil {
		return Report{}, err
	}
	o := s.newReturnOrder(text, message, id, account)
	return s.settleOrder(ctx, o, func() (*refusal, error) {
		if err := s.checkOriginalAmount(message.Original, receivedAmount); err != nil {
			return nil, err
		}
		var returnedAmount uint64
		err := s.retryAfterCatchUp(ctx, func() (err error) {
			returnedAmount, err = s.sumEarlierReturns(ctx, id, o.item.Member)
			return err
		})
		if remainder := receivedAmount - min(returnedAmount, receivedAmount); err == nil && o.item.Amount > remainder {
			format := func(amount uint64) string { return paymentfile.FormatAmount(amount, s.Currency.Decimals) }
			return newRefusal(reasonWrongAmount, "amount=%s, expected at most %s, which remains of the original's %s",
				format(o.item.Amount), format(remainder), format(receivedAmount)), nil
		}
		return nil, err
	})
}

// retryAfterCatchUp repeats search once if it fails for lack of a transfer, which another gateway may have read already.
func (s *Service) retryAfterCatchUp(ctx context.Context, search func() error) error {
	if err := search(); !errors.Is(err, gatewayapi.ErrReturnOutOfOrder) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	if err := s.Outbox.CatchUp(ctx); err != nil {
		return err
	}
	return search()
}

// findOriginal returns the account that the sender has paid under the UETR, and how much. A faulty sender can have paid it more than once.
func (s *Service) findOriginal(ctx context.Context, id ReturnID) (account, amount uint64, err error) {
	known, err := s.Outbox.ListKnownPayments(ctx, id.OriginalUETR)
	if err != nil {
		return 0, 0, err
	}
	for _, result := range known[0] {
		if s.isAccountOf(result.Recipient, s.Members...) && isSettled(result) && result.Sender == id.Sender && (amount == 0 || result.Recipient == account) {
			account, amount = result.Recipient, addAmounts(amount, result.Amount)
		}
	}
	if amount == 0 {
		return 0, 0, gatewayapi.NewError(gatewayapi.ErrReturnOutOfOrder, "this gateway has read no settled payment from sender=%d with uetr=%s",
			id.Sender, id.OriginalUETR)
	}
	return account, amount, nil
}

func (s *Service) sumEarlierReturns(ctx context.Context, id ReturnID, member uint64) (total uint64, err error) {
	var uetrs []sdk.UETR
	for number := uint64(1); number < id.Number; number++ {
		uetrs = append(uetrs, ReturnID{id.OriginalUETR, id.Sender, number}.deriveUETR())
	}
	known, err := s.Outbox.ListKnownPayments(ctx, uetrs...)
	for index, results := range known {
		// Another member can send any UETR.
		results = slices.DeleteFunc(results, func(result outbox.Result) bool { return !result.Finalized || !s.isAccountOf(result.Sender, member) })
		if len(results) == 0 {
			return 0, gatewayapi.NewError(gatewayapi.ErrReturnOutOfOrder, "return number=%d has no final result, which number=%d needs; repeat its request first",
				index+1, id.Number)
		}
		for _, result := range results {
			if isSettled(result) {
				total = addAmounts(total, result.Amount)
			}
		}
	}
	return total, err
}

func isSettled(result outbox.Result) bool {
	return result.Finalized && result.Status == sdk.StatusSettled
}

// addAmounts saturates.
func addAmounts(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }
