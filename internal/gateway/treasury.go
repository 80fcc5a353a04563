package gateway

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/balances"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// totalsTimeout is how long the first request waits for the totals of the day before it answers without them.
const totalsTimeout = 2 * time.Second

func (g *Gateway) getAccount(writer http.ResponseWriter, request *http.Request) error {
	index, err := strconv.ParseUint(request.PathValue("index"), 10, 64)
	if err != nil {
		return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "index=%.40q, expected an account index", request.PathValue("index"))
	}
	position, accounts, err := g.readPosition(request, []uint64{index}, nil)
	if err != nil {
		return err
	}
	if len(accounts) == 0 {
		return gatewayapi.NewError(gatewayapi.ErrNotFound, "account=%d is not one of member %v at %s", index, g.Members, position.FormatFinality())
	}
	writeData(writer, gatewayapi.Account{
		Position: position, Index: index, Member: accounts[0].Member, IsDebitBlocked: accounts[0].IsDebitBlocked, IsCreditBlocked: accounts[0].IsCreditBlocked,
	})
	return nil
}

func (g *Gateway) getPosition(writer http.ResponseWriter, request *http.Request) error {
	p := newParameters(request)
	member := p.parseMember("member", g.Members)
	if p.err != nil {
		return p.err
	}
	position, accounts, err := g.readPosition(request, nil, &member)
	if err != nil {
		return err
	}
	writeData(writer, gatewayapi.MemberPosition{Position: position, Member: member, AccountCount: len(accounts)})
	return nil
}

// readPosition sums the own accounts among indices, or those of member. It reads the queue before the
// balances, so that a payment that settles in between is counted twice instead of not at all.
func (g *Gateway) readPosition(request *http.Request, indices []uint64, member *uint64) (position gatewayapi.Position, accounts []balances.Account, err error) {
	p, receivedAt := newParameters(request), time.Now()
	needsCurrentProof := parseChoice(p, "wait", "current") != ""
	if err := errors.Join(p.err, g.requireCheckedMember()); err != nil {
		return position, nil, err
	}
	ctx, cancel := g.withProofTimeout(request.Context())
	defer cancel()
	var queued map[uint64]outbox.QueuedSum
	read := func() (err error) {
		if needsCurrentProof {
			_, err = g.Nodes.WaitForCurrentProof(ctx, receivedAt)
		}
		if err == nil {
			queued, _, err = g.Outbox.SumQueued(ctx)
		}
		if err == nil {
			err = g.balances.Refresh(ctx)
		}
		return err
	}
	err = read()
	if err == nil && !needsCurrentProof && len(indices) > 0 && !g.balances.IsOpened(slices.Max(indices)) { // A later block may have opened it.
		needsCurrentProof = true
		err = read()
	}
	if err != nil {
		return position, nil, err
	}
	totalsContext, cancelTotals := context.WithTimeout(ctx, totalsTimeout)
	defer cancelTotals()
	g.balances.WaitForTotals(totalsContext)
	snapshot, err := g.balances.GetSnapshot(indices)
	position.Freshness = g.Nodes.GetFreshness(snapshot.Position, receivedAt)
	position.IsCurrent = position.IsCurrent || needsCurrentProof
	var totals balances.Totals
	for _, account := range snapshot.Accounts {
		if member == nil || account.Member == *member {
			accounts, totals = append(accounts, account), totals.Add(account.Totals)
			position.Balance += account.Balance
			position.QueuedCount += queued[account.Index].Count
			position.QueuedDebits = balances.AddSaturating(position.QueuedDebits, queued[account.Index].Amount)
		}
	}
	if snapshot.Date != "" {
		position.Today = &gatewayapi.DayTotals{
			Date: snapshot.Date, Credits: totals.Credits, Debits: totals.Debits, CreditCount: totals.CreditCount, DebitCount: totals.DebitCount,
		}
	}
	return position, accounts, err
}

// readBalances implements paymentbatch.BalanceReader.
func (g *Gateway) readBalances(ctx context.Context, indices []uint64, minPosition types.Position) (map[uint64]uint64, error) {
	g.Nodes.GetVerifier().AddProvedPosition(minPosition)
	if err := g.balances.Refresh(ctx); err != nil {
		return nil, err
	}
	snapshot, err := g.balances.GetSnapshot(indices)
	result := map[uint64]uint64{}
	for _, account := range snapshot.Accounts {
		result[account.Index] = account.Balance
	}
	return result, err
}

// getReceipt serves outgoing and incoming payments.
func (g *Gateway) getReceipt(writer http.ResponseWriter, request *http.Request) error {
	p := newParameters(request)
	uetr, sender, filter := p.parseUETR(), p.parseInteger("sender", 0, 0, math.MaxUint64), outbox.Filter{}
	if p.err != nil {
		return p.err
	}
	if p.query.Has("sender") {
		filter.Sender = &sender
	}
	results, err := g.findPayments(request.Context(), uetr, filter)
	if len(results) == 0 { // A final result has its receipt, also while further payments cannot be ruled out.
		return err
	}
	if len(results) > 1 {
		return describeAmbiguousUETR(results)
	}
	if !results[0].Finalized {
		return gatewayapi.NewError(gatewayapi.ErrUnavailable, "uetr=%s has status=%s, expected a final one for a receipt", uetr, results[0].Status)
	}
	ctx, cancel := g.withProofTimeout(request.Context())
	defer cancel()
	var proven sdk.FeedItem
	receipt, err := sdk.Call(ctx, g.Nodes, func(client *sdk.Client) (receipt []byte, err error) {
		receipt, proven, err = g.Nodes.GetVerifier().GetReceipt(ctx, client, results[0].ID)
		return receipt, err
	})
	if err != nil {
		return err
	}
	setWriteTimeout(writer, transferTimeout)
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Puddlewick-Transfer-Id", proven.ID.String())
	writer.Header().Set("Puddlewick-Transfer-Status", string(proven.Status))
	_, _ = writer.Write(receipt) // It fails only if the caller has disconnected.
	return nil
}
