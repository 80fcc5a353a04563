package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// matchConcurrency lets the outbox group the node requests and the commits of one message.
const matchConcurrency = 256

func (g *Gateway) matchMessage(writer http.ResponseWriter, request *http.Request) error {
	p := newParameters(request)
	options := g.parseFileOptions(p)
	if p.err != nil {
		return p.err
	}
	file, err := g.acquireFile(writer, request, options)
	if err != nil {
		return err
	}
	defer g.releaseFile(file)
	if file.EnvelopeError != nil {
		return gatewayapi.NewError(gatewayapi.ErrInvalidPayment, "%v", file.EnvelopeError)
	}
	receivedAt := time.Now() // With a time of its own, each unpaid transaction would wait for another proof.
	matches := make([]gatewayapi.Match, len(file.Payments))
	group, ctx := errgroup.WithContext(request.Context())
	group.SetLimit(matchConcurrency)
	for index, payment := range file.Payments {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			matches[index], err = g.matchPayment(ctx, payment, receivedAt)
			return err
		})
	}
	err = group.Wait()
	if err != nil {
		return err
	}
	writeData(writer, matches)
	return nil
}

// matchPayment ignores Restriction, which concerns only when to send.
func (g *Gateway) matchPayment(ctx context.Context, claimed paymentfile.Payment, receivedAt time.Time) (gatewayapi.Match, error) {
	details := claimed.GetDetails()
	match := gatewayapi.Match{
		Outcome: gatewayapi.MatchNotFound, UETR: uuid.UUID(claimed.UETR),
		InstructionID: details.InstructionID, EndToEndID: details.EndToEndID, TransactionID: details.TransactionID,
	}
	actual, err := g.findClaimedTransfer(ctx, claimed, receivedAt)
	if failure, ok := errors.AsType[*gatewayapi.Error](err); ok && failure.Code == gatewayapi.ErrPaymentNotFound {
		match.Freshness = failure.Freshness
		return match, nil
	}
	if err != nil {
		return match, err
	}
	match.Payment = new(g.describePayment(actual))
	switch {
	case actual.Sender != claimed.Sender || actual.Recipient != claimed.Recipient || actual.Amount != claimed.Amount:
		match.Outcome = gatewayapi.MatchMismatch
	case actual.Status != sdk.StatusSettled || actual.Sender == actual.Recipient:
		match.Outcome = gatewayapi.MatchRejected
	default:
		match.Outcome, err = g.bindDetails(ctx, actual, details)
	}
	return match, err
}

// findClaimedTransfer returns the sender's transfer with the claimed recipient and amount, or else its first.
// Any member can put any UETR on a transfer, so only the named sender's counts.
func (g *Gateway) findClaimedTransfer(ctx context.Context, claimed paymentfile.Payment, receivedAt time.Time) (outbox.Result, error) {
	hasClaimedTerms := func(result outbox.Result) bool {
		return result.Sender == claimed.Sender && result.Recipient == claimed.Recipient && result.Amount == claimed.Amount
	}
	results, err := g.findPayments(ctx, claimed.UETR, outbox.Filter{IsIncoming: true, Sender: &claimed.Sender, RequestTime: receivedAt})
	if errors.Is(err, gatewayapi.ErrPaymentNotFound) && g.Mapping != nil {
		return g.findMemberTransfer(ctx, claimed, receivedAt, err)
	}
	if err != nil {
		return outbox.Result{}, err
	}
	first := results[0]
	if first.Status == sdk.StatusSettled && !slices.ContainsFunc(results, hasClaimedTerms) {
		// A lookup for one sender ends at a settled transfer. Only the whole list shows that no later one exists.
		results, err = g.findPayments(ctx, claimed.UETR, outbox.Filter{IsIncoming: true, RequestTime: receivedAt})
	}
	if index := slices.IndexFunc(results, hasClaimedTerms); index >= 0 {
		return results[index], nil
	}
	return first, err
}

// findMemberTransfer returns a transfer from another account of the claimed sender's member, or else notFoundError.
// The mapping may have named that account when the message was paid.
func (g *Gateway) findMemberTransfer(ctx context.Context, claimed paymentfile.Payment, receivedAt time.Time, notFoundError error) (outbox.Result, error) {
	results, _ := g.findPayments(ctx, claimed.UETR, outbox.Filter{IsIncoming: true, RequestTime: receivedAt}) // It has the final ones after an error too.
	owners := g.Nodes.GetVerifier().GetOwners()
	for _, result := range results {
		if max(result.Sender, claimed.Sender) < owners.GetAccountCount() && owners.GetMember(result.Sender) == owners.GetMember(claimed.Sender) {
			return result, nil
		}
	}
	return outbox.Result{}, notFoundError
}

// bindDetails stores the first matching transaction's digest, so that one transfer cannot cover two customers.
// The claim of an instant payment has bound its transfer already.
func (g *Gateway) bindDetails(ctx context.Context, settled outbox.Result, details paymentfile.Details) (gatewayapi.MatchOutcome, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	isClaimed, err := g.Outbox.IsClaimedByOther(ctx, settled, details.Digest)
	if errors.Is(err, outbox.ErrUnconfirmedAcceptance) {
		return gatewayapi.MatchUnverified, nil
	}
	if isClaimed || err != nil {
		return gatewayapi.MatchDuplicate, err
	}
	payment := settled.Payment
	payment.Digest = details.Digest
	err = g.Outbox.BindDigests(ctx, []outbox.Payment{payment})
	if errors.Is(err, outbox.ErrConflict) {
		return gatewayapi.MatchDuplicate, nil
	}
	return gatewayapi.MatchSettled, err
}
