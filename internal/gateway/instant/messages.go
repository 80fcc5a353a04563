package instant

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/peer"
	"puddlewick.example/puddlewick/internal/paymentfile"
)

const messageDomain = "puddlewick/1/message"

// newMessageItem gives a repeated message the same id.
func newMessageItem(from, to uint64, text string) (gatewayapi.InboxItem, error) {
	messageType, err := paymentfile.ReadMessageType(text)
	if err != nil {
		return gatewayapi.InboxItem{}, describeReadError(err)
	}
	id := sha256.Sum256(fmt.Appendf(nil, "%s %d %d %s", messageDomain, from, to, text))
	return gatewayapi.InboxItem{ID: id, Type: string(messageType), Member: from, ToMember: to, Message: text}, nil
}

// SendMessage returns when the bank of member to has answered a message that moves no money.
func (s *Service) SendMessage(ctx context.Context, from, to uint64, text string) error {
	item, err := newMessageItem(from, to, text)
	if err != nil {
		return err
	}
	if s.Peers == nil {
		return errNoPeers
	}
	if err := s.CheckCredential(ctx, from); err != nil {
		return err
	}
	result, err := s.deliverItem(ctx, item, time.Now().Add(MaxTimeout))
	if err != nil {
		return gatewayapi.NewError(gatewayapi.ErrUnavailable, "%v; it may have the message all the same", err)
	}
	if result.Refusal != nil {
		return newInvalidError("%s (%s)", result.Refusal.Cause, result.Refusal.Reason)
	}
	return nil
}

// receiveMessage takes either decision of the bank for a confirmation of delivery.
func (s *Service) receiveMessage(ctx context.Context, caller peer.Caller, text string) (answer, error) {
	item, err := newMessageItem(caller.Member, caller.LocalMember, text)
	if err != nil {
		return refuseInvalid(err)
	}
	deadline := time.Now().Add(MaxTimeout)
	_, err = s.inbox.waitForDecision(ctx, item, deadline, deadline)
	return answer{Code: new(uint32)}, err
}
