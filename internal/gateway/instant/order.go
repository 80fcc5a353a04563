package instant

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/google/uuid"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// Returns stay on the chain, so the derivation of their UETRs may not change.
const returnDomain = "puddlewick/1/return"

// order is a payment or a return, as both banks derive it from its message.
type order struct {
	message *paymentfile.InstantMessage
	payment outbox.InstantPayment
	item    gatewayapi.InboxItem
}

func (o *order) getKey() paymentKey { return paymentKey{o.item.Member, o.payment.Terms.UETR} }

// ReturnID identifies the return with Number, counted from 1, of the payment that Sender has made with OriginalUETR.
type ReturnID struct {
	OriginalUETR   sdk.UETR
	Sender, Number uint64
}

func (id ReturnID) deriveUETR() sdk.UETR {
	name := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte(returnDomain), id.Sender), id.Number)
	return sdk.UETR(uuid.NewHash(sha256.New(), uuid.UUID(id.OriginalUETR), name, 4)) // ISO 20022 accepts only the version bits of a random UUID.
}

// newOrder takes the accounts from the payment of message. The caller sets the members.
func (s *Service) newOrder(messageType paymentfile.MessageType, text string, message *paymentfile.InstantMessage) *order {
	parsed := message.Payments[0]
	expirySlot := uint64(max(s.Config.SlotAt(message.StartedAt.Add(expiryDelay).UnixMilli()), 1)) // Zero would mean no expiry.
	payment := outbox.NewInstantPayment(outbox.Payment{
		UETR: parsed.UETR, Sender: parsed.Sender, Recipient: parsed.Recipient, Amount: parsed.Amount, ExpirySlot: expirySlot, Digest: parsed.GetDetails().Digest,
	})
	terms := &gatewayapi.Terms{UETR: uuid.UUID(parsed.UETR), Sender: parsed.Sender, Recipient: parsed.Recipient, Amount: parsed.Amount, ExpirySlot: expirySlot}
	return &order{message, payment, gatewayapi.InboxItem{ID: payment.ContentHash, Type: string(messageType), Terms: terms, Message: text}}
}

// newReturnOrder pays from sender, which has received the original, to id.Sender.
func (s *Service) newReturnOrder(text string, message *paymentfile.InstantMessage, id ReturnID, sender uint64) *order {
	parsed := &message.Payments[0]
	parsed.UETR, parsed.Sender, parsed.Recipient = id.deriveUETR(), sender, id.Sender
	o := s.newOrder(paymentfile.TypeReturn, text, message)
	o.item.OriginalUETR, o.item.Number = uuid.UUID(id.OriginalUETR), id.Number
	return o
}

func (s *Service) getReadOptions(parties paymentfile.Parties) paymentfile.Options {
	return paymentfile.Options{Currency: s.Currency, Mapping: s.Mapping, Parties: parties, IsReceived: true}
}

// readItem derives the order of item's message, and fails unless that has item's id and terms. With
// PartiesNone it takes the accounts from item, so that a change of the mapping cannot hide an outcome.
func (s *Service) readItem(item gatewayapi.InboxItem, parties paymentfile.Parties) (o *order, err error) {
	var message *paymentfile.InstantMessage
	switch {
	case item.Terms == nil:
		return nil, newInvalidError("the item has no terms, expected those of a payment or a return")
	case item.Type == string(paymentfile.TypeReturn):
		id := ReturnID{sdk.UETR(item.OriginalUETR), item.Recipient, item.Number}
		message, err = readReturn(item.Message, s.getReadOptions(parties), id)
		if err != nil {
			return nil, err
		}
		o = s.newReturnOrder(item.Message, message, id, item.Sender)
	case item.Type == string(paymentfile.TypePayment):
		message, err = paymentfile.ReadInstantPayment(item.Message, s.getReadOptions(parties))
		if err != nil {
			return nil, describeReadError(err)
		}
		if parties == paymentfile.PartiesNone {
			message.Payments[0].Sender, message.Payments[0].Recipient = item.Sender, item.Recipient
		}
		o = s.newOrder(paymentfile.TypePayment, item.Message, message)
	default:
		return nil, newInvalidError("type=%.20q, expected %s or %s", item.Type, paymentfile.TypePayment, paymentfile.TypeReturn)
	}
	if *o.item.Terms != *item.Terms {
		return nil, newInvalidError("the item has terms=%+v, but its message gives %+v", *item.Terms, *o.item.Terms)
	}
	if o.item.ID != item.ID {
		return nil, newInvalidError("the item has id=%s, but its message gives %s; pass the message unchanged", item.ID, o.item.ID)
	}
	return o, nil
}

func describeReadError(err error) error {
	if errors.Is(err, paymentfile.ErrMessageTooLarge) {
		return gatewayapi.NewError(gatewayapi.ErrTooLarge, "%v", err)
	}
	return newInvalidError("%v", err)
}

// getDeadline returns when the beneficiary's answer to o is due.
func (s *Service) getDeadline(o *order) time.Time { return o.message.StartedAt.Add(s.Timeout) }

// checkOrder returns the refusal that either bank gives o at this time, or nil. With an error, the refusal does not count.
func (s *Service) checkOrder(ctx context.Context, o *order) (*refusal, error) {
	age := time.Since(o.message.StartedAt).Round(time.Millisecond)
	if age >= s.Timeout {
		return newRefusal(reasonLate, "the payment started %s ago, expected less than %s", age, s.Timeout), s.CheckClock(ctx)
	}
	if age < -maxClockLead {
		return newRefusal(reasonFutureTime, "the payment starts in %s, expected at most %s; check the clocks", -age, maxClockLead), s.CheckClock(ctx)
	}
	return s.checkPolicy(o)
}

func (s *Service) checkPolicy(o *order) (*refusal, error) {
	err := s.Policy.Check(o.item.Sender, o.item.Recipient, o.item.Amount)
	if violation, isViolation := errors.AsType[*policy.Violation](err); isViolation {
		return newRefusal(violation.Reason, "a gateway's policy forbids the payment"), nil // Its limits are not for other banks.
	}
	return nil, err
}
