package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

const (
	// lookupTimeout lets an outbox read the blocks since it was last used.
	lookupTimeout = 30 * time.Second
	repeatWarning = "This does not show that the payment was not made. Do not pay again, except with the same UETR."
)

// ErrUnknownUETR is a PaymentFinder's error for a UETR that its source does not have.
var ErrUnknownUETR = errors.New("unknown UETR")

// PaymentFinder looks a UETR up in an outbox or a gateway, because nodes do not index UETRs. It never pays.
// It returns one payment for each sending account, and at least one. sender, unless nil, selects that account.
type PaymentFinder func(ctx context.Context, uetr sdk.UETR, sender *uint64) ([]outbox.Result, error)

// findTransfer asks every node if the first few have no answer: until a block has a transfer, only the nodes that admitted it know it.
func (s searcher) findTransfer(id types.TransferID) card {
	result := s.queryTransfer(id)
	if result.Fields != nil || !result.canChange {
		return result
	}
	s.clients = s.rankClients(s.allClients, func(ctx context.Context, client *sdk.Client) (uint64, error) {
		status, err := client.GetTransferStatus(ctx, id)
		if status.Finalized {
			return 1, err
		}
		return 0, err
	})
	if len(s.clients) == 0 && s.ctx.Err() == nil {
		return result
	}
	return s.queryTransfer(id)
}

func (s searcher) queryTransfer(id types.TransferID) card {
	return s.queryNodes("Transfer", "These nodes know no transfer with this id. "+repeatWarning, func(ctx context.Context, client *sdk.Client) (card, error) {
		status, err := client.GetTransferStatus(ctx, id)
		if err != nil {
			return card{}, err
		}
		// A node gives this "rejected" for any id whose sender and nonce a finalized transfer has, so also for a mistyped one.
		if status.Reason == sdk.ReasonSuperseded {
			notice := fmt.Sprintf("No finalized transfer has this id: account %d used nonce %d for one with another id. "+
				"The id may be mistyped, so search for the UETR. ", id.Sender(), id.Nonce())
			return card{Title: "Transfer", Notice: notice + repeatWarning}, nil
		}
		result := s.describeStatus("Transfer", status)
		if status.Index == nil {
			result.Fields = append(result.Fields, s.describeAccount("Sender", id.Sender()))
			return result, nil
		}
		part, err := client.GetBlockPart(ctx, sdk.AtRoot(status.BlockRoot), *status.Index/types.TransfersPerPart)
		if err != nil {
			return card{}, err
		}
		indexInPart := int(*status.Index % types.TransfersPerPart)
		if indexInPart >= len(part.Transfers) {
			return card{}, fmt.Errorf("the part has transfer count=%d, expected more than %d", len(part.Transfers), indexInPart)
		}
		transfer := part.Transfers[indexInPart].Transfer
		payment := outbox.Payment{UETR: transfer.Reference, Amount: transfer.Amount}
		payment.Sender, payment.Recipient = transfer.GetAccounts(status.BlockPosition)
		result.Fields = append(result.Fields, s.describePayment(payment)...)
		return result, nil
	})
}

func (s searcher) findUETR(uetr sdk.UETR, sender *uint64) card {
	const title = "Payment"
	if s.findPayment == nil {
		return card{Title: title, Notice: "Nodes cannot look up a UETR. Start the dashboard with --outbox or --gateway, or search for the transfer id."}
	}
	ctx, cancel := context.WithTimeout(s.ctx, lookupTimeout)
	defer cancel()
	payments, err := s.findPayment(ctx, uetr, sender)
	if errors.Is(err, ErrUnknownUETR) {
		const notice = "The dashboard's outbox or gateway knows no payment with this UETR. It has only the payments of the members that it follows. " +
			"For another member's, search for the transfer id, or click the UETR on its block's page. "
		return card{Title: title, Notice: notice + repeatWarning, canChange: true}
	}
	if err != nil && ctx.Err() != nil {
		return card{Title: title, Notice: fmt.Sprintf("The outbox or gateway has not answered yet (%.240s). The page keeps asking. %s", err, repeatWarning),
			canChange: true}
	}
	if err != nil {
		return card{Title: title, Notice: fmt.Sprintf("The outbox or gateway cannot answer (%.240s). %s", err, repeatWarning), canChange: true}
	}
	result := card{Title: title}
	for _, payment := range payments {
		status := s.describeStatus(title, payment.TransferStatus)
		result.Fields = slices.Concat(result.Fields, status.Fields, s.describePayment(payment.Payment))
		result.Notice, result.canChange = status.Notice, result.canChange || status.canChange
	}
	if len(payments) > 1 || !payments[0].IsOutgoing {
		result.Notice = "Any account can use a UETR, so each status concerns only the transfer of its sender. Another may be on its way. " + repeatWarning
		result.canChange = true
	} else if payment := payments[0]; payment.Status == sdk.StatusRejected {
		result.Notice += fmt.Sprintf(" That concerns only account %d. "+
			"Another account may have paid with this UETR, and the outbox or gateway knows only the transfers of the members that it follows.", payment.Sender)
		result.canChange = true
	}
	return result
}

func (s searcher) describeStatus(title string, status sdk.TransferStatus) card {
	statusText := strings.TrimSpace(string(cmp.Or(status.Status, sdk.StatusPending)) + " " + status.Reason)
	result := card{Title: title, Notice: explainStatus(status), Fields: []field{{Name: "Status", Value: statusText}}, canChange: !status.Finalized}
	if status.ID != (types.TransferID{}) {
		result.Fields = append(result.Fields, field{Name: "Id", Value: status.ID.String()}, field{Name: "Nonce", Value: fmt.Sprint(status.ID.Nonce())})
	}
	if status.Index != nil {
		result.Fields = append(result.Fields,
			field{"Block", fmt.Sprintf("slot %d, %s", status.BlockSlot, formatSlotTime(s.config, status.BlockSlot)), status.BlockRoot.String()})
	}
	return result
}

func explainStatus(status sdk.TransferStatus) string {
	switch {
	case status.Status == sdk.StatusIncluded:
		return "It is in a block that is not finalized, so it may still be reverted. Do not book it yet, and do not pay again."
	case status.Status == outbox.StatusUnverified:
		return "A transfer with this UETR and amount has settled, but its accounts or business details could not be compared. Do not pay again."
	case !status.Finalized:
		return "It is in no block yet, and may still settle. Do not pay again."
	case status.Status == sdk.StatusSettled:
		return "This is final: the money has moved."
	case status.Reason == outbox.ReasonConflict:
		return "A payment with this UETR and another recipient or amount was finalized instead. Check the account's statement."
	}
	return "This is final: the transfer moved no money."
}

func (s searcher) describePayment(payment outbox.Payment) []field {
	return []field{
		s.describeAccount("Sender", payment.Sender),
		s.describeAccount("Recipient", payment.Recipient),
		{Name: "Amount", Value: formatMoney(s.config, payment.Amount)},
		{Name: "UETR", Value: payment.UETR.String()},
	}
}

// describeAccount omits the owner if the first node does not answer.
func (s searcher) describeAccount(name string, index uint64) field {
	query := fmt.Sprintf("account %d", index)
	result := field{name, query, query}
	if len(s.clients) == 0 {
		return result
	}
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	account, err := s.clients[0].GetAccount(ctx, index)
	if err == nil {
		result.Value += " of " + formatMember(s.core, account.Member)
	}
	return result
}
