package instant

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/peer"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/statement"
)

// Receive answers a request to RequestPath, with a value to encode as JSON. After an error, the caller tries another gateway.
func (s *Service) Receive(ctx context.Context, caller peer.Caller, encodedItem, text string) (any, error) {
	var item gatewayapi.InboxItem
	if err := json.Unmarshal([]byte(encodedItem), &item); err != nil {
		return nil, gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "the query parameter item is not an inbox item: %.200v", err)
	}
	if item.Terms == nil {
		return s.receiveMessage(ctx, caller, text)
	}
	item.Message = text
	return s.receiveOrder(ctx, caller, item)
}

func refuseInvalid(err error) (answer, error) {
	if failure, isClassified := errors.AsType[*gatewayapi.Error](err); isClassified {
		return answer{Refusal: newRefusal(reasonInvalid, "%s", failure.Message)}, nil
	}
	return answer{}, err
}

func (s *Service) receiveOrder(ctx context.Context, caller peer.Caller, item gatewayapi.InboxItem) (answer, error) {
	refused, err := s.checkAccounts(ctx, caller, item.Terms)
	if refused != nil || err != nil {
		return answer{Refusal: refused}, err
	}
	o, err := s.readItem(item, paymentfile.PartiesAgents)
	if err == nil {
		err = s.checkMessage(ctx, o)
	}
	if err != nil {
		return refuseInvalid(err)
	}
	o.item.Member, o.item.ToMember = caller.Member, caller.LocalMember
	refused, err = s.checkOrder(ctx, o)
	if refused != nil || err != nil {
		return answer{Refusal: refused}, err
	}
	code, err := s.Outbox.ComputeAcceptanceCode(ctx, o.payment)
	if err != nil { // Its text names the bank's files.
		s.reportKeyError(err)
		return answer{}, gatewayapi.NewError(gatewayapi.ErrUnavailable, "this gateway cannot use the key of recipient=%d", o.item.Recipient)
	}
	decision, err := s.inbox.waitForDecision(ctx, o.item, s.getDeadline(o), statement.GetSlotTime(s.Config, o.item.ExpirySlot+1))
	switch {
	case errors.Is(err, errOtherContent):
		return answer{Refusal: newRefusal(reasonDuplicate, "uetr=%s was sent with other terms or business details", o.item.UETR)}, nil
	case err != nil:
		return answer{}, err
	case decision.Decision == gatewayapi.DecisionAccept:
		return answer{Code: &code}, nil
	}
	return answer{Refusal: newRefusal(decision.Reason, "its own system has answered %s", decision.Reason)}, nil
}

func (s *Service) reportKeyError(err error) {
	s.keyLogThrottle.Do(func() { s.Logger.Warn("an incoming payment cannot be accepted", "error", err) })
}

func (s *Service) checkAccounts(ctx context.Context, caller peer.Caller, terms *gatewayapi.Terms) (*refusal, error) {
	highest := max(terms.Sender, terms.Recipient)
	if !s.isKnownAccount(highest) {
		// Any member can name an unknown account, so the nodes are asked once a second at most. After a failure the account stays unknown.
		s.ownerRefresh.Do(func() { _ = s.refreshOwners(ctx) })
	}
	switch {
	case !s.isKnownAccount(highest):
		return nil, gatewayapi.NewError(gatewayapi.ErrUnavailable, "this gateway knows no account=%d", highest)
	case !s.isAccountOf(terms.Sender, caller.Member):
		return newRefusal(reasonForbidden, "sender=%d, expected an account of the caller, member=%d", terms.Sender, caller.Member), nil
	case !s.isAccountOf(terms.Recipient, caller.LocalMember) || terms.Recipient == terms.Sender:
		return newRefusal(reasonWrongCreditor, "recipient=%d, expected an account of member=%d other than the sender", terms.Recipient, caller.LocalMember), nil
	}
	return nil, nil
}

// GetOutcome returns the beneficiary's outcome of an item that any of the bank's gateways has offered.
func (s *Service) GetOutcome(ctx context.Context, item gatewayapi.InboxItem) (Report, error) {
	deadline := time.Now().Add(outcomeTimeout)
	o, err := s.readItem(item, paymentfile.PartiesNone)
	if err != nil {
		return Report{}, err
	}
	o.item.ToMember, err = s.findOwnMember(ctx, "recipient", item.Recipient)
	if err == nil {
		o.item.Member, err = s.findMember(ctx, item.Sender)
	}
	if err != nil {
		return Report{}, err
	}
	outcome, err := s.Outbox.WaitForBeneficiaryOutcome(ctx, o.payment, deadline)
	return s.buildReport(o, outcome, err)
}
