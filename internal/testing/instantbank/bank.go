// Package instantbank is a bank's own system for tests and benchmarks. It uses its gateways as docs/bank/instant-payments.md says.
package instantbank

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk"
)

const retryDelay = 100 * time.Millisecond

// StatusConflict is the Outcome.Status of the error uetr_conflict.
const StatusConflict = "conflict"

// Outcome is a pacs.002's result, or a conflict.
type Outcome struct {
	Status, Reason, TransferID string
	IsFinal                    bool
}

// Bank is safe for concurrent use.
type Bank struct {
	// GatewayURLs are tried in turn.
	GatewayURLs []string
	Token       string
	Client      *http.Client
}

// NewClient multiplexes requests over unencrypted HTTP/2.
func NewClient() *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: transport}
}

// SelectGateway returns the bank with only one of its gateways.
func (b Bank) SelectGateway(index int) Bank {
	b.GatewayURLs = b.GatewayURLs[index : index+1]
	return b
}

// Call sends "METHOD target" to the first gateway once. An error response gives a *gatewayapi.Error.
func (b Bank) Call(ctx context.Context, line, body string) (http.Header, []byte, error) {
	method, target, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(ctx, method, b.GatewayURLs[0]+target, strings.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+b.Token)
	response, err := b.Client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil { // A gateway that is killed after its headers has not answered.
		return nil, nil, err
	}
	if response.StatusCode >= http.StatusBadRequest {
		failure := &gatewayapi.Error{}
		if err := json.Unmarshal(content, failure); err != nil {
			return nil, nil, fmt.Errorf("status=%d: %w", response.StatusCode, err)
		}
		return nil, nil, failure
	}
	return response.Header, content, nil
}

// GetOutcome makes one request that a pacs.002 answers.
func (b Bank) GetOutcome(ctx context.Context, line, body string) (Outcome, error) {
	header, _, err := b.Call(ctx, line, body)
	if errors.Is(err, gatewayapi.ErrConflict) {
		return Outcome{Status: StatusConflict, IsFinal: true}, nil
	}
	return Outcome{header.Get(gatewayapi.HeaderStatus), header.Get(gatewayapi.HeaderReason),
		header.Get(gatewayapi.HeaderTransferID), header.Get(gatewayapi.HeaderIsFinal) == "true"}, err
}

// WaitForOutcome repeats a request at each gateway in turn until its outcome is final, it is invalid, or ctx ends.
func (b Bank) WaitForOutcome(ctx context.Context, line, body string) (Outcome, error) {
	for attempt := 0; ; attempt++ {
		outcome, err := b.SelectGateway(attempt%len(b.GatewayURLs)).GetOutcome(ctx, line, body)
		failure, isAnswered := errors.AsType[*gatewayapi.Error](err)
		if outcome.IsFinal || isAnswered && failure.HTTPStatus == http.StatusBadRequest {
			return outcome, err
		}
		if sdk.Sleep(ctx, retryDelay) != nil {
			return outcome, errors.Join(ctx.Err(), err)
		}
	}
}

// Pay is WaitForOutcome for an instant payment.
func (b Bank) Pay(ctx context.Context, payment Payment) (Outcome, error) {
	return b.WaitForOutcome(ctx, "POST /v1/instant-payments", payment.FormatMessage())
}

// WaitForItem is WaitForOutcome for an item of the inbox.
func (b Bank) WaitForItem(ctx context.Context, item gatewayapi.InboxItem) (Outcome, error) {
	encoded, _ := json.Marshal(item) // The API's types always encode.
	return b.WaitForOutcome(ctx, "POST /v1/instant-outcomes", string(encoded))
}

// AnswerItems polls every gateway until ctx ends. It calls decide concurrently, for each offer of an item.
func (b Bank) AnswerItems(ctx context.Context, decide func(gatewayapi.InboxItem) gatewayapi.InboxDecision) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for index := range b.GatewayURLs {
		goroutines.Go(func() {
			for gateway := b.SelectGateway(index); ctx.Err() == nil; {
				for _, item := range gateway.pollInbox(ctx) {
					goroutines.Go(func() {
						decision, _ := json.Marshal(decide(item))
						_, _, _ = gateway.Call(ctx, "PUT /v1/inbox/"+item.ID.String(), string(decision)) // The item is offered again, or has timed out.
					})
				}
			}
		})
	}
}

func (b Bank) pollInbox(ctx context.Context) []gatewayapi.InboxItem {
	var page gatewayapi.Response[[]gatewayapi.InboxItem]
	_, body, err := b.Call(ctx, "GET /v1/inbox", "")
	if err != nil || json.Unmarshal(body, &page) != nil {
		_ = sdk.Sleep(ctx, retryDelay) // The caller tests ctx.
	}
	return page.Data
}
