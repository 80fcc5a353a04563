package instant

import (
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// Report is the content of the pacs.002 that answers Original.
type Report struct {
	Original *paymentfile.File
	Result   paymentfile.Result
}

// buildReport passes on the error of the call that has returned outcome.
func (s *Service) buildReport(o *order, outcome outbox.InstantOutcome, err error) (Report, error) {
	if err != nil {
		return Report{}, err
	}
	result := paymentfile.Result{Payment: o.message.Payments[0], Status: paymentfile.StatusPending}
	switch outcome.State {
	case outbox.InstantPending, outbox.InstantUnknown:
		return Report{&o.message.File, result}, nil
	case outbox.InstantConflict:
		return Report{}, gatewayapi.NewError(gatewayapi.ErrConflict, "member=%d has used uetr=%s for other terms or business details", o.item.Member, result.UETR)
	case outbox.InstantSettled:
		result.Status = paymentfile.StatusSettled
	case outbox.InstantUnverified:
		result.Status = paymentfile.StatusUnverified
	case outbox.InstantRejected:
		s.describeRejection(&result, o, outcome.Result)
	}
	if outcome.ID != (types.TransferID{}) {
		result.TransferID, result.BlockSlot, result.Time = outcome.ID.String(), outcome.BlockSlot, statement.GetSlotTime(s.Config, outcome.BlockSlot)
	}
	return Report{&o.message.File, result}, nil
}

// describeRejection takes the reason from decision, which is zero if the beneficiary has seen no transfer.
func (s *Service) describeRejection(result *paymentfile.Result, o *order, decision outbox.Result) {
	result.Status = paymentfile.StatusExpired
	switch {
	case decision.IsVoid():
		refused, isKnown := s.refusals.Get(o.getKey())
		if !isKnown {
			refused = refusal{reasonUnknown, "the UETR was voided, and this gateway does not know why"}
		}
		result.ISOReason, result.Reason = refused.Reason, refused.Cause
	case decision.Finalized:
		result.Status, result.Reason = paymentfile.Status(decision.Status), decision.Reason
	}
}
