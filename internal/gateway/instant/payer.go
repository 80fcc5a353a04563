package instant

import (
	"context"
	"errors"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// maxAskDuration covers the beneficiary's answer, and the outbox's first read of the member's history.
const maxAskDuration = 30 * time.Second

// ask is a payment from its arrival until the outbox has it or its void. A crash only loses it: the bank's retry asks again.
type ask struct {
	id   types.Root
	done chan struct{}
	err  error // It is set before done is closed.
}

// MessageOptions are the bank's own conventions, as in paymentfile.Options.
type MessageOptions struct{ EnvelopeElements, ClearingSystems []string }

func (s *Service) getPayerOptions(conventions MessageOptions) paymentfile.Options {
	options := s.getReadOptions(paymentfile.PartiesAgents)
	options.EnvelopeElements, options.ClearingSystems = conventions.EnvelopeElements, conventions.ClearingSystems
	options.IsReceived = false
	return options
}

// Pay returns the outcome of a pacs.008. Unless its UETR is queued or decided, it first asks the beneficiary's bank.
func (s *Service) Pay(ctx context.Context, text string, options MessageOptions) (Report, error) {
	message, err := paymentfile.ReadInstantPayment(text, s.getPayerOptions(options))
	if err != nil {
		return Report{}, describeReadError(err)
	}
	return s.settleOrder(ctx, s.newOrder(paymentfile.TypePayment, text, message), func() (*refusal, error) { return nil, nil })
}

// settleOrder calls checkNew before it starts an order whose UETR is unknown.
func (s *Service) settleOrder(ctx context.Context, o *order, checkNew func() (*refusal, error)) (_ Report, err error) {
	deadline := time.Now().Add(outcomeTimeout)
	if err := s.setMembers(ctx, o); err != nil {
		return Report{}, err
	}
	outcome, err := s.Outbox.WaitForPayerOutcome(ctx, o.payment, deadline)
	if err != nil || outcome.State != outbox.InstantUnknown {
		return s.buildReport(o, outcome, err)
	}
	if err := s.checkMessage(ctx, o); err != nil {
		return Report{}, err
	}
	refused, err := checkNew()
	if err != nil {
		return Report{}, err
	}
	current := s.startAsk(ctx, o, refused)
	select {
	case <-current.done:
		if current.id == o.item.ID { // Another message's error says nothing about this one.
			err = current.err
		}
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err == nil {
		outcome, err = s.Outbox.WaitForPayerOutcome(ctx, o.payment, deadline)
	}
	return s.buildReport(o, outcome, err)
}

func (s *Service) setMembers(ctx context.Context, o *order) (err error) {
	if o.item.Sender == o.item.Recipient {
		return newInvalidError("both agents have account=%d, expected two accounts", o.item.Sender)
	}
	o.item.Member, err = s.findOwnMember(ctx, "sender", o.item.Sender)
	if err == nil {
		o.item.ToMember, err = s.findMember(ctx, o.item.Recipient)
	}
	return err
}

// startAsk returns the ask in progress for the UETR of o, or a new one, which continues if the caller disconnects.
func (s *Service) startAsk(ctx context.Context, o *order, refused *refusal) *ask {
	s.askMutex.Lock()
	defer s.askMutex.Unlock()
	if existing := s.asks[o.getKey()]; existing != nil {
		return existing
	}
	started := &ask{id: o.item.ID, done: make(chan struct{})}
	s.asks[o.getKey()] = started
	go func() {
		defer close(started.done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxAskDuration)
		defer cancel()
		started.err = s.runAsk(ctx, o, refused)
		s.askMutex.Lock()
		defer s.askMutex.Unlock()
		delete(s.asks, o.getKey())
	}()
	return started
}

// runAsk queues the payment or its void.
func (s *Service) runAsk(ctx context.Context, o *order, refused *refusal) (err error) {
	result := answer{Refusal: refused}
	if refused == nil {
		result, err = s.askBeneficiary(ctx, o)
	}
	if err == nil && result.Refusal == nil {
		result.Refusal, err = s.checkPolicy(o) // It may have changed during the wait.
	}
	switch {
	case err != nil:
		return err
	case result.Refusal == nil:
		return s.Outbox.EnqueueInstant(ctx, o.payment, *result.Code)
	}
	s.refusals.ContainsOrAdd(o.getKey(), *result.Refusal)
	return s.Outbox.EnqueueVoid(ctx, o.payment.Terms.UETR, o.item.Sender)
}

func (s *Service) askBeneficiary(ctx context.Context, o *order) (answer, error) {
	refused, err := s.checkOrder(ctx, o)
	if refused != nil || err != nil {
		return answer{Refusal: refused}, err
	}
	if s.Peers == nil {
		return answer{}, errNoPeers
	}
	if err := s.CheckCredential(ctx, o.item.Member); err != nil {
		return answer{}, err
	}
	err = s.Outbox.CheckKey(ctx, o.item.Sender)
	if errors.Is(err, sdk.ErrKeyNotFound) {
		err = newInvalidError("%v", err)
	}
	if err != nil {
		return answer{}, err
	}
	result, err := s.deliverItem(ctx, o.item, s.getDeadline(o))
	if err != nil { // The timeout is the other bank's only if this gateway has no fault.
		return answer{Refusal: newRefusal(reasonTimeout, "%v", err)}, s.checkSending(ctx, o.item.Member)
	}
	return result, nil
}

// Cancel voids uetr unless a payment with it has a signature, and returns the chain's decision or, after outcomeTimeout, what is queued.
func (s *Service) Cancel(ctx context.Context, uetr sdk.UETR, sender uint64) (outbox.Result, error) {
	deadline := time.Now().Add(outcomeTimeout)
	member, err := s.findOwnMember(ctx, "sender", sender)
	if err != nil {
		return outbox.Result{}, err
	}
	enqueueContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := s.Outbox.Cancel(enqueueContext, uetr, sender); err != nil {
		return outbox.Result{}, err
	}
	s.refusals.ContainsOrAdd(paymentKey{member, uetr}, refusal{reasonCancelled, "the payer's bank has cancelled the payment"})
	return s.Outbox.WaitForDecision(ctx, uetr, sender, deadline)
}

var errNoPeers = gatewayapi.NewError(gatewayapi.ErrUnavailable,
	"this gateway reaches no other bank's; start it with --peer-listen, --peer-key and --peer-credential")
