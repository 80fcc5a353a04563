package instant

import (
	"cmp"
	"context"

	"puddlewick.example/puddlewick/internal/paymentfile"
)

// checkMessage returns why neither bank starts o. An order that has an outcome is not checked, so that it still reports that.
func (s *Service) checkMessage(ctx context.Context, o *order) error {
	if restriction := o.message.Payments[0].Restriction; restriction != nil {
		return newInvalidError("%v", restriction)
	}
	original := o.message.Original
	return cmp.Or(s.checkAgent(ctx, "InstgAgt", original.Recipient, o.item.Sender), s.checkAgent(ctx, "InstdAgt", original.Sender, o.item.Recipient))
}

// checkAgent compares members, because the mapping has one account for a bank, and a return goes to whichever has paid.
func (s *Service) checkAgent(ctx context.Context, name string, namedAccount *uint64, account uint64) error {
	if namedAccount == nil {
		return nil
	}
	namedMember, err := s.findMember(ctx, *namedAccount)
	if err == nil && !s.isAccountOf(account, namedMember) {
		return newInvalidError("%s has account=%d of member=%d, expected the member of account=%d, as in the original payment",
			name, *namedAccount, namedMember, account)
	}
	return err
}

func (s *Service) checkOriginalAmount(original paymentfile.OriginalPayment, receivedAmount uint64) error {
	if original.Amount == 0 || original.Amount == receivedAmount {
		return nil
	}
	return newInvalidError("OrgnlIntrBkSttlmAmt=%s, expected the original payment's amount, %s",
		paymentfile.FormatAmount(original.Amount, s.Currency.Decimals), paymentfile.FormatAmount(receivedAmount, s.Currency.Decimals))
}
